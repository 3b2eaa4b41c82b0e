# Third review: the command line, the console and the runbook

**Read:** `internal/cli` but for most of `devnet`'s helpers, the console's pages, the units, the alerts and the four guides.

**Tried on real processes.** `transfer`, `poll create` and both kinds of `poll issue`, killed or given ENOSPC at a thread's first four syncs, renames, links, removals and writes, and then run again.
One failed sync [paid twice](paid-twice-after-a-late-error.md). So does a kill between the report of a payment and the exit, as the guide says.
A console of version 2.0, on a network of that version, was killed while it sent mail. This version finished, added, replaced and restored the old backup: all 22 voted once, and the audit passed.

**Found and mended.** Lost files: [a key](proposal-over-a-key.md), [a backup](empty-backup.md). Wrong voters: [a guess](replace-took-a-name-for-a-number.md), [titles](voter-taken-for-a-title.md),
[misread rows](rolls-misread-in-silence.md), [an earlier register](mail-went-by-an-earlier-register.md). False words: [exit codes](commands-exited-0-on-failure.md), [totals](console-rounded-large-totals.md),
[a clock](doctor-passed-a-clock-on-its-own-word.md). Also [a full disk](full-disk-repeats-a-message.md), [second runs](commands-that-could-not-be-run-again.md) and [odd bytes](formula-after-a-semicolon.md).

**`TestRunbook` was not as strict** as before [it throttled its load](tests-that-asserted-speed.md). While a wait was overdue, a node could be restarted with no poll begun. And every wait for a node had gone from one minute to five.
Now each fault waits for the throttle too, and a poll starts while each node is stopped, and before and after the replacement.
Forcing those polls without that wait failed three of four copies on two cores, with late ballots. Only replicas that are blank, or in the total outage, have five minutes.
It still does not pile polls on a network that has been stalled for 3 s; those under way must all be counted, as before.

**Left as it is.** `poll remind`, killed and run again, reminds some voters twice. Rows that a workbook hides are read. A CSV file's memory is bounded only by its size.
By reading, a disk with no hard links, such as FAT, takes no new key, backup or passes; the command says so.

**Not tried:** Windows, macOS, systemd itself, power cuts, and a real mail provider. The browser and the guides' commands were run only by their tests.
