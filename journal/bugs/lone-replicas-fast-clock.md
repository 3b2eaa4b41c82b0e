# A lone replica's fast clock does lasting harm (open for a boot with no time service)

**Found by.** An independent check of a record of requests. A review of the first fix found, by reading, that it doubted a time service too.

**Showed.** Ledger time followed the leap, so polls closed early. Once the clock was set, time stood still until it had caught up. After the first fix, a machine that booted a year slow would stay out for a year once NTP had set it.

**Cause.** One clock is a majority of one, and ledger time never goes back.

**Fix.** A lone replica stops at a leap of over a minute, unless the machine was suspended for that long. It goes on when the clock is set, or when the leap has stood for its own length. Serving on the monotonic clock was turned down: after a paused virtual machine, that would take votes past the close.

On Linux it has two more witnesses:

| When | What it goes by |
|---|---|
| A restart within one boot | A file has the time of the boot as it last believed it, so a leap between runs is doubted too |
| A start after a boot | If a time service kept the clock in the last boot, it waits for that, until the machine has been up for two minutes |
| A time service first sets the clock, or keeps it at a start | The kernel says so, and the clock is believed at once |

To wait for the time service without end would shut out a laptop that is taken to a hall with no network.

**Left.** After a boot with no time service, and at any start off Linux, nothing tells a leap from an outage.

**Cost.** A lone replica whose virtual machine was paused for over a minute stays out as long again. A restart ends that if a time service keeps the clock. Otherwise the keeper must delete `data/CLOCK` too.

**Test.** `TestALoneReplicaThatRestartsOnAFastClockStampsNothing`, and those of package `leap`. They give the guard a false kernel; no real clock was stepped. `TestBugALoneReplicaThatStartsOnAFastClockFreezesTime` fails, as expected.
