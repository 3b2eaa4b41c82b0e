# A handover held receipts up for over 2 s (open for far keepers)

**Found by.** [The fourteenth outside check](../outside-check-14.md#the-alarms), which saw pauses of 2.7 to 6.1 s. P54 says a second or two.

**Cause.** Gateways and boxes are meant to take an era's record from the log itself. But a replica that has applied a charter serves nobody, so it ended their streams just before the run that had it.
Boxes that run apart then heard of the era only from its first checkpoint, and opened again after the ledger, instead of beside it.

**Fix.** Such a replica still sends that run, and no keepalive.

**Measured.** Four keepers, two gateways and twelve operators ran on three cores of a machine that others kept overfull, with 60 voters a second and two handovers a run. The pause is the longest time between two receipts.

| Round trip | Boxes | Pauses before, s | After | A voter's longest wait before, s | After |
|--:|---|---|---|---|---|
| 0 | inside | 0.9, 1.3 | 1.0, 1.2 | 1.8 | 1.3 |
| 0 | apart | not run | 0.9, 1.6 | | 1.7 |
| 80 ms | inside | 1.7, 2.0 | 2.1, 2.2 | 3.4 | 2.8 |
| 80 ms | apart | 3.1, 3.3 | 2.2, 2.3; 2.2, 2.6; 2.3, 2.5 | 5.0 | 2.8; 3.4; 3.1 |

With boxes inside, the last receipts of the old era used to come late, which split the pause in two. Two more runs met builds and tests on the same cores, and paused for 2.5 to 4.2 s. No run broke a promise that the lab checks.

**Still open.** On simulated time at 80 ms the pause is 1.5 s with boxes inside, and up to 1.8 s with boxes apart. That is about twenty round trips, one after another: passing the record on, dialling, the gate, an election, the boxes' settings, a store, and a signed bundle. Real restarts add half a second or more.

| Also tried, on simulated time | What came of it |
|---|---|
| Gateways and boxes ask for records every 80 ms in an outage | Nothing: a box saw no outage |
| A refused stream counts as an outage | A voter's wait fell by 0.1 s, and by no more beside the fix |
| Replicas dial the next era's members beforehand | They restarted 0.1 s later |

**Test.** `TestTheLogsFollowersHaveTheRecordBeforeTheReplicasRestart`. `TestBugAHandoverOfFarKeepersHoldsReceiptsForOverTwoSeconds` is expected to fail.
