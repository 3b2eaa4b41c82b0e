# Two restores and one move passed for a move (open if they agree)

**Found by.** An independent test of the keepers' tools, on real processes.

**Showed.** Two replicas of three were restored from backups. The third, which had been down, got a `chown -R` or was moved. The ledger opened with 3 of 9 receipted ballots.

**Cause.** Three copies were taken for a move, whatever they held.

**Fix.** In a true move, every entry that one replica has applied is in a majority's logs. The gate now checks that. It also shows up most restores of every replica, since their backups are seldom of one moment.

**Left.** If the third went down before the backups were made, and those end alike, the files are exactly those of a move. Only the keepers' mark tells. To have every move declared would close moved networks that version 3.0 opens.

**Cost.** A network that is copied while it runs may stay closed, until its keepers delete the marks or reset it.

**Test.** `TestAMovedLaggardDoesNotPassTwoRestoresOffAsAMove`. What is left is [the undeclared snapshot's](undeclared-snapshot.md).
