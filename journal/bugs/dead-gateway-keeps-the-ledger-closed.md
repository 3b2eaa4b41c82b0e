# A dead gateway keeps the ledger closed for a minute beside an empty disk

**Found by.** [The eleventh outside check](../outside-check-11.md), on real processes.

**Showed.** One of two gateways was down. All four replicas were then killed for 2 s, and one came back with an empty disk. Each row is one run of that plan, on a crowded machine, with random polls.

| Build | Windows to decrypt | The ledger served nobody for | Polls that failed as `LedgerUnavailable` | Owed ballots lost |
|---|---|--:|--:|--:|
| 3.1 | 10 s to the default | under 4 s with the replicas up | 0 | 0 |
| 4 | the default | 63.7 s | 0 | 0 |
| 4 | 10 s to the default | 63.6 s | 2, with 16 s and 40 s | 19 |

In another run the replicas were upgraded before the gateways, against the runbook. Three total outages within 67 s each began the wait again, so the ledger was closed for 137 s, and seven polls with short windows failed.
Nothing that was confirmed was lost in any of them, and every fee was refunded.

**Cause.** It is the price of [gateways as witnesses](../witnesses.md). Beside an empty disk, fewer unmarked old disks would lose a write, so the gate waits a minute for every listed gateway, and not 2 s.
The runbook and the changelog said so. But [the promises](../../docs/promises.md#what-all-of-them-assume) still call these replicas a quorum, and owe receipts and results from then on.

**Not mended.**

| Weighed | Why not |
|---|---|
| Stop waiting once one gateway has spoken | That one may be stale, and would open the ledger on old disks. The review of the design refused this |
| A shorter wait | A gateway's machine may only be slower to boot, and a silent loss is worse than a refund |
| Wait by the age of the last entry, or only 2 s if the best log reaches every floor | A review lost writes with each, in 28 and 8 of 175 mixes of disks. `TestFreshSnapshotsBesideAnEmptyDiskWaitForASlowGateway` has a case for both |
| Skip a gateway whose own beat has told this process that it runs 3.1 | Built, and undone. A gateway beats only to a replica that says that it serves, so no such beat reaches a closed one. With a real gateway of 3.1 the ledger stayed closed for 60.6, 60.7 and 60.8 s. Nothing else that it sends shows its version, and what a disk remembers may be from before its upgrade |
| Let keepers waive one named gateway | It is a new setting, and version 4.1 adds none |
| Put the wait into the meaning of a quorum | That weakens every promise of time, and would give the checkers an allowance. It is listed as a miss instead |

**The short wait misses P5 too.** With every disk sound the replicas wait 2 s for a dead gateway, and only then elect a leader. So polls whose deadline fell in the outage fail late. An independent test of version 4.0 saw 2.3 s, where 2 are promised.
On real processes at round trips of 80 ms, they were seen to fail 0.9 s after the replicas' start with both gateways up, 1.1 s if one started with them, and 2.8 s if one stayed down. The wait would have to be near 1 s, and a live gateway that is 300 ms away needs nearly that to connect. It stays.

**Test.** `TestBugADeadGatewayPutsTheFirstEntryAfterAnOutagePastTwoSeconds`, and `TestBugADeadGatewayKeepsTheLedgerClosedBesideAnEmptyDisk`. Whoever mends it must also change `TestTheGateWaitsOnlySoLongForASilentGateway`, which holds the gate to the minute.
