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
| Put the wait into the meaning of a quorum | That weakens every promise of time, and would give the checkers an allowance. It is listed as a miss instead |

**Test.** `TestBugADeadGatewayKeepsTheLedgerClosedBesideAnEmptyDisk`. Whoever mends it must also change `TestTheGateWaitsOnlySoLongForASilentGateway`, which holds the gate to the minute.
