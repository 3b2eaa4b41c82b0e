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

## Opening, with real keys

Here every poll got its key, and a voter's client opened it. One program kept 64 under way, through two gateways. Each row is one run, on a machine at a load of 40 to 75, where a processor is two or three times slower than alone.

| Profile, committee | Replicas and boxes | Cores | Polls | Opened a second | ms of CPU a poll: replicas, boxes, gateways, operators |
|---|---|--:|--:|--:|---|
| toy, 3 | one, with its box inside | 4 | 22,000 | 94 to 121 | 15.3 with the box, 6.9, 10.1 |
| toy, 11 | four, and one shard apart | 2 | 600 | 9.3 | 77, 46, 21, 50 |
| standard, 11 | the same | 4 | 150 | 2.7 | 231, 547, 50, 583 |

**A poll's cost does not grow with those that are open.** These are the first row's, in turns of 2,000 polls.

| Polls open before | 0 | 4,000 | 8,000 | 12,000 | 16,000 | 18,000 | 20,000 |
|---|--:|--:|--:|--:|--:|--:|--:|
| The replica's CPU, ms from request to key | 14.5 | 15.0 | 16.8 | 17.1 | 13.0 | 15.1 | 17.6 |
| The gateways' | 6.4 | 6.6 | 7.3 | 7.3 | 6.0 | 6.3 | 7.8 |
| The replica's memory, MB | 364 | 854 | 1,032 | 1,221 | 1,287 | 1,384 | 1,500 |

Between the first profile and the last, only the collector and a box's look for polls that close soon had grown. That look comes twice a second, whatever is requested, and took 3% of a core. With 22,000 idle polls the replica took 0.11 cores.

So no queue, timer or lock holds one shard under 100 polls a second. **At the standard profile that rate has still not been seen:** it is a matter of processors, and four fifths of those are the boxes' and operators', which can be added.
A replica's largest piece is the beacon, about 4 ms a poll. Checking several beacons with one pair of pairings might halve it. That is under 1% of a standard key, and a change to the cryptography, so it was not built.

The two scripts hold on 1ce5bc88. All six new polls went to the sound shard. Of 450 requests to a network on one core, by a program that does not ask again, 131 were sold and all of those got keys.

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
