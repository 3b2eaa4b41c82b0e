# The simulation's tests of the old ballot path

What became of each when [the simulation moved to edition 3](simulation.md#edition-3). A test that is not here kept its schedule and its demands. Seeds that tests name still stand for the same
network, polls and faults, though they play out differently. [Somebody else has checked these changes](changed-tests.md#a-check-of-the-fault-tests-that-changed-for-edition-3).

| Test | Now | Why |
|---|---|---|
| Those that paused the committee so that voters had to wait | pause a shard | members take no ballots |
| The three `…LosesNoSlowVoter` | the upload takes 8 s, and the stub none | there the way to a second gateway took 8 s. A stub goes to two at once, and one that is slower than W is not promised |
| `TestOneGatewaysFailureLosesNobodyWhoLeftOnceInLine` | gone; `…LosesNobodyInLine` has the harm for voters with tickets | a voter must now keep trying |
| `TestAFalseReleaseLosesNobodyWhoWasToldInLine` | the gateway's beats clear falsely, and voters stay | the same |
| `TestVotersWhoFoundTheLineFullAreInTheRelease` | `TestVotersWhoFindTheQueueFullAreCounted` | stricter: they were lost, with a warning |
| `TestTheOnlyGatewayHasTimeToComeBackForItsVoters` | **weaker:** nobody is lost to an absence of 1.5 s, where it was 10. A longer one must warn | [the design](edition-3.md) seals at the close + W |
| `TestAnOutageFromTheSealOnBlamesNoMember` | also an outage from the total on | the seal and the total are now two leaves |
| `TestADeadCommitteeIsNamedInAShortWindowOnAFarNetwork` | **weaker:** a window of 5 s, where it was 3 | at 300 ms the boxes take over half of 3 s, which is [the ledger's fault by rule](bugs/dead-committee-is-excused.md) |
| The limits on the seal and the tally | **weaker:** by 60 ms; the tally by 3.5 round trips too, and by 0.4 s more across an election | [a known issue](bugs/tally-waits-for-the-boxes.md), whose test has the old limit. Those on keys and receipts are unchanged |
| `TestBugAReceiptWaitsBehindAnAnchor`, `TestBugAPollsFirstReceiptWaitsForItsKey` | gone; `TestLimitsWithNobodyInLine` has their limit | no receipt waits for a member |
| `TestAFalseReleaseLeavesTheResultUnmarked`, `TestATicketThatACutHoldsBackComesAfterTheSeal`, three of `TestBugStarvedReplicasSealLate…` | must pass; they were expected to fail | their causes went with the holds |
| Mutants of holds, lapses and tickets | those named `seal/`, `awaited/` and `signatures/` | |
| Mutants of clashes | `rows/` and `total/` | nothing is subtracted, or skipped, at the ledger |
| The mutant that believed `Gone` | none; lying replicas' refusals are still drawn | a gateway's cores get no replica's word |

With `-short` or the race detector, tests that loop over seeds now take one in thirteen. The plain run takes all.
