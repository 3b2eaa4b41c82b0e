# What 20,000 open polls cost a replica

## Requests

Three replicas, eight shards and two gateways ran as processes on four crowded cores, with `capacity` at 40,000 and `doubling-polls` at 625. One program asked for 20,000 polls with a draw window, 128 at a time. The operators were paused, so most polls stayed in line.

| Polls open | 0 | 4,000 | 8,000 | 12,000 | 18,000 |
|---|--:|--:|--:|--:|--:|
| The charge | 112 | 112 | 224 | 448 | 896 |
| Requests a second | 207 | 171 | 209 | 187 | 183 |
| The replicas' CPU, ms a request | 10.7 | 13.5 | 10.1 | 11.3 | 11.3 |

92 were refused unpaid, since the charge doubled after their quotes.

**The cost did grow at first.** With no draw windows, the second 2,000 took 88 ms each at four replicas, where the first took 56. The rules were flat, but two things outside them were not:

- Every entry had each replica sort the line of undrawn polls. Looks are now spaced by 20 µs for each poll beyond 64.
- Each shard's pacer passed over all busy polls, fifty times a second. It now sees only its own that await dealings.

Those runs also made 24 to 39 requests a second, which I took for the same cause. It was the door, which holds a request with no draw window until a draw makes room.

**Draws go by deadline.** A motion that came behind an hour's polls used to wait for half of its time. `TestAJobThatClosesSoonIsDrawnBeforeThoseThatCanWait` has that.

**100 keys a second were not measured.** [`federation`](../workloads/federation.json) asks for 48, and got them with the replicas 29% busy and the operators 12%. The applying thread took 4.9 ms for each poll, with its ballots, which allows about 200 a second. A key is 450 ms of CPU, so 100 a second need 45 cores in all.

Two scripts that had shown bugs in 3.1 hold. No poll was sold into a dead shard. Of 450 requests by a program of 3.1, to a network on one core, 118 got keys and the rest were refused unpaid.

## The close

These come from the profiles of two runs of `federation` that collapsed. The third passed with all of them, and with others' changes. **None was measured by itself.**

| Seen | Now |
|---|---|
| Watches that began again took 11 to 15% of the replicas, in proving polls that their members already had | An operator names the leaves that it has. Leaves are named by index, so one that a liar left out is still sent |
| Each such watch was charged for 20,000 polls | It is charged for its operator's own |
| The collector never rested: 1.5 GB were live, the heap could grow by a quarter, and 350 MB a second were allocated. It took a third of the CPU, and stalled every goroutine that allocated | Each open poll raises the heap's ceiling, up to half of what the process may have. The third run's replicas peaked at 3.2 GB |
| 3,000 goroutines waited for the lock on the replicas' addresses, whose holder was stalled so | The addresses, the settings and an open poll's record are read with no lock, and the memo of hashes has 256 |
| Each chunk of a watch was encoded into fresh memory, only to be measured, and a batch of totals was copied twice | Neither is |

A replica with its boxes apart kept 103 KB for each of those polls, against a target of 200. With 130 to 150 polls it is 169 to 204 KB, most likely since the replicated log still has their 78 KB of key parts.
