# A lone replica's fast clock does lasting harm (open for a start)

**Found by.** An independent check of a record of requests.

**Showed.** Ledger time followed the leap, so polls closed early. Once the clock was set, time stood still until it had caught up.

**Cause.** One clock is a majority of one, and ledger time never goes back.

**Fix.** A lone replica that is running stops at a leap of over a minute, unless the machine was suspended for that long. It goes on when the clock is set, when it is restarted, or when the leap has stood for its own length. Serving on the monotonic clock was turned down: after a paused virtual machine, that would take votes past the close. At a start nothing tells a leap from an outage, so that stays open.

**Cost.** A lone replica whose virtual machine was paused for over a minute stays out as long again, or until it is restarted.

**Test.** `TestOnlyALeapThatNothingExplainsIsDoubted`. `TestBugALoneReplicaThatStartsOnAFastClockFreezesTime` fails, as expected.
