# Read errors were taken for absence

**Found by.** An independent test of leavers on failing disks, on real processes. A developer then read every stat and read of a file in the product's Go code.

**Showed.** A leaver whose keys folder gave EIO exited with 0 and no `left` file. The rest were found by reading.

**Cause.** Each place asked only whether a call had worked.

| Where | What could follow | Now |
|---|---|---|
| A leaver's `leaving`, `left` and `rejoined` | It staked again unasked, or did not rejoin when asked | They are read when they matter, until they can be. `leaving` is renamed to `left`, and the operator stays until that has worked |
| A replica's `ORIGIN`, `OPENED`, and the status of its promises | A restored machine passed for sound | The start fails |
| `handover finish` | It left an old share of the beacon, and exited with 0 | It fails |
| A reset's report, `handover join`, a newcomer's charter, a stayer's old share | A check was skipped | The error is returned, or the replica is not ready |
| Saved payments | A second payment | Nothing is sent |
| A late voter's file of passes | The same passes for somebody else | They count as written |
| A voter's tickets, pending poll and change code | A ballot refused as late, a note replaced, a code not shown | `vote` fails, or for the code says so |

**A wrong first try** took what could not be read for a copy. An independent test showed that a passing error at two replicas of three then marked both for good, and closed the ledger. `TestAReadErrorMakesNoOriginalACopy` has that case. **A second** started if the other folder was surely the original. Another test showed that the run then adopted the copy, and a restore in two steps lost 6 of 9 ballots.

**Left on purpose.** An operator's `log-head`, a lone replica's `CLOCK`, saved records of eras, a snapshot's parity and agreed claim, and a box's two stamps are treated as damaged if they cannot be read: a bad block there must not keep a node down. A leaver that cannot write `leaving` still erases its secrets. Killed before it can, it rejoins.

**Cost.** None on a sound disk. A bad block in `ORIGIN` kept a replica down until its keeper marked it and deleted that file. From version 4.1 it does both by itself, but only if a majority of the replicas says that it serves.
So the mark is durable before any write can hide a copy, and a passing error at most replicas marks none. `TestAReplicaWhoseOriginIsUnreadableCatchesUpBesideSoundPeers` and `TestAPassingReadErrorAtMostReplicasMarksNone` have the two cases.

**Test.** `TestALeaverThatCannotReadItsNoteDoesNotRejoin`, `TestALeaverStaysUntilItHasNotedThatItLeft`, `TestAReadErrorHidesNoCopy`, `TestFinishingAHandoverFailsWhileAnOldShareCannotBeRead`, and `internal/cli/misread_test.go`. The table's fourth row and the change code have none.
