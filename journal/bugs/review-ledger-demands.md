# What the ledger must do, and the test that shows each

All are in `internal/node/ledger` or below it, unless another package is named. A star marks those on real processes.

| It must | Test |
|---|---|
| forget nothing at a power cut, with unsynced writes really dropped | `TestAPowerCutLeadsToTwoSignedHistories`, `TestPowerLoss`, `TestProcessesUnderFaults`\* for kills and lost disks |
| serve nobody and sign nothing when behind its floor or off the network's log | `TestARolledBackLedgerServesNobody`, `TestAReplicaOffTheNetworksLogServesNobodyUntilItIsMended`, `TestAReplicaSignsNothingOffItsFloor` |
| say why on `/readyz` and in `doctor`, and be mended by the runbook | `TestAProcessThatHasGoneAstraySaysWhyAndIsMendedByTheRunbook`\*, which is new |
| still take part in a reset | `TestAResetJoinsSplitFloors`\* |
| come back after an outage of any length | `TestALongOutageNeverEnds`, `TestAnOutageAddsNothingToTheLog` |
| go on when one replica's disk hangs | `TestTwoReplicasOfThreeServeWhileTheLeadersDiskHangs`\*, `TestAReplicaWhoseDiskHangsSaysSoAndTheRestGoOn` |
| lose nothing in a reset from a sound database with no snapshot | `TestAResetFromASoundDatabaseWithNoSnapshot` |
| install no snapshot on one replica's word | `TestAPoisonedSnapshotIsRefused`, and the act `snapshot`\* of `dishonest-replica`. The one exception takes every keeper's `--accept-unsigned-state` |
| make no write whose refusal was signed | `TestRefusalsThatMayNotLastAreNeverSigned`, `TestOldDisksDoNotUndoASignedRefusal`, `TestAResetWaitsUntil…`, `TestAReplicaWithANewDisk…`, and `refusals_test.go`\* in `lab/liar` |
| let one liar stop no process | `TestNoMessageStopsAReplica`, `TestOneLeaderStopsHonestOperatorsWithNoFork`\* in `lab/liar`, [the gateway's](liar-stops-a-gateway.md) |
| keep nothing of a liar's after a bar and a reset | `TestALiarsAddressOutlastsTheBarAndTheReset`, `TestALiarsEmptyEntriesOutlastTheBarAndTheReset`, `TestASweptEpochKeySinksEveryLaterPoll` |
| recover from a full disk or a failed sync, once it is started again | `TestAProcessThatCannotWriteStops`\*, `TestAFailedFsyncStopsTheNodeAndConfirmsNothing` |
| recover from a lost snapshot, a lagging signer, or a clock that is put right | `TestALostSnapshotIsMadeAgain`, `TestTheLedgerWaitsForASignerThatItNeeds`, `TestHonestStampsAreStoredAfterClocksGoBack` |

SECURITY.md's list of what one liar can do has one item fewer than in version 2.0, and none new. One item has narrowed a promise: the mark of a poll that was cut short is for ballots that were in line *before the close*.
