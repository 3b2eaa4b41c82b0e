# A crowd's ballots waited in the lab until after the close

**Found by.** [The runs of `crush` and `brownout`](../what-the-fixes-cost.md#crush-and-brownout) that measured version 3.1.

**Showed.** Some runs lost thousands of owed ballots as `TooLate`: the first on a fresh machine, and many of `brownout` on 16 cores.

**Cause.** The lab's, and not the nodes'. A build made for the purpose timed each request at both ends. These are the lost voters of the first runs below, by the request that a gateway dated first. Times are medians, in seconds after the history says that the ballot was sent.

| | Had a connection | Written | Dated by the gateway |
|---|--:|--:|--:|
| `crush` | 2.1 | 3.6 | 3.6 |
| `brownout` | 2.5 | 3.3 | 3.4 |

So the sockets were not full, and the requests had queued for their connections' locks, in a process with up to 14,000 goroutines ready to run. Voters took that for silence, and sent more.
In `crush` the stall came as the lab's heap grew into memory that the host had yet to supply. In `brownout` the nodes left the lab about three cores.

**Fix.** No workload changed, and the checker owes the same ballots as before.

- *Warm.* The lab writes to its own heap before the run, and keeps it. The nodes still meet fresh memory.
- *Joined.* Its connections join small writes, as the nodes' do.
- *Nice.* Nodes that share its cores give way to it. Those of `crush` have their own.

A history now has when each ballot's first request left, and a violation says if that was too late. To owe nothing for such a ballot was not chosen: a gateway that stopped reading would be excused.

**Test.** The runs below, since only a real shortage shows it. `TestAWarmHeapKeepsItsGoalUntilItIsReleased` and `TestANodeHasItsNiceness` test the parts.

Each series had a fresh virtual machine of 32 AMD EPYC cores, and played two workloads side by side, on 16 each, with the timing built in. Every run is here, in order. **Bold runs failed.**

| Series | | The lab | Steal, % | Lost | Of those, owed | Worst tally, s |
|---|---|---|--:|--:|--:|--:|
| 1 | `crush` | as it was | **1.2**, 0, 0 | **10,226**, 577, 44 | **4,970**, 0, 0 | **50**, 39, 33 |
| | `brownout` | as it was | **1.0, 0.1**, 0 | **3,691, 662**, 345 | **1,105, 6**, 0 | **16, 11**, 12 |
| 2 | `crush` | warm | 3.8, 10.2, 3.4 | 74, 39, 54 | 0, 0, 0 | 49, 48, 50 |
| | `brownout` | warm, nice 10 | **4.9, 16, 6.4** | **4,597, 1,523, 2,395** | **1,095, 3, 247** | **27, 16, 30** |
| 3 | `crush` | warm, joined | 0.2, 0.2, 0.1 | 64, 43, 86 | 0, 0, 0 | 45, 43, 42 |
| | `brownout` | warm, joined | **0.2, 0.3, 0.1** | **3,410, 1,197, 1,191** | **342, 43, 410** | **14, 9, 8** |
| 4 | `brownout` | warm, joined, nice 19 | 0.6, 0.7, 0.7 | 234, 341, 385 | 0, 0, 0 | 23, 27, 30 |
| | a copy with `node_cores` of 10 | warm, joined | 0.5, 0.6, 0.7 | 17, 16, 15 | 0, 0, 0 | 31, 22, 21 |

Then 11038071 played each alone on a fresh machine, and [both passed three times of three](../what-the-fixes-cost.md#with-the-mended-lab). Of `brownout`'s 100 results, 1, 77 and none warned. It slows a gateway at the close, so that is allowed, but the spread was not traced.

Four of the failed `brownout`s also lost 8 to 18 voters who had tickets, as `NotCounted`. No run that passed lost any. [The lab's stalls explain them](#the-voters-with-tickets).

**Cost.** Up to 8 GiB. On 16 cores the nodes of `brownout` now get less of the processors, and all of the load on time, so its worst tally takes over twice as long. On 32 it took 5.7 to 10.5 s, against 4.9 to 5.4 s in an earlier build, and we do not know why. Other workloads with such a surge were not measured again.

## The voters with tickets

In those runs requests waited a median of 3.3 s in the lab, and a gateway gives up a voter who is silent for 3 s. Their logs had no reasons, so gateways now log one for each voter.
A small copy of `brownout`, with 4,076 ballots and a slow gateway and replica, was then played twice on four cores.

| The lab | Its worst lag, s | `TooLate` | `NotCounted` | The gateways' reason, in every line |
|---|--:|--:|--:|---|
| ran on | 0.1 | 57 | 0 | none was given up |
| was stopped for 4.5 s at the close | 4.7 | 618 | 216 | free to upload, and fell silent |

So a stall of the lab is enough, and every result warned. `brownout` itself was not played again. To wait W + D for every ticket holder was not chosen, since any closed tab would add 30 s to a tally.

**`TooLate` to a ticket holder** has the same cause. Near a close the first upload leaves beside the stub, so it shows no ticket. If a stall holds it until the seal, the gateway has forgotten the voter, and sees a late ballot. With the ticket it says `NotCounted`. `TestAVoterWhoStallsIsGivenUpAndTheLogSaysWhy` shows both answers. Only the client knows of the ticket, so it is the client that must choose the word.

One cause in the gateway was found by reading: a voter whose connections were turned away counted as silent. That time no longer counts, and `TestSilenceDoesNotCountWhileConnectionsAreTurnedAway` shows it.
