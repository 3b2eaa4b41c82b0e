# What a surge costs, and why little more came off

**The problem.** After [the last work on it](cheaper-ballot-path.md), a network kept about half of its best rate in a surge, against a target of 95%. A ballot took twice the processor time that it should.
**Both targets are still missed.** The changes here take 3 to 6% off the replicas, and nothing off the gateways. The target for the network, 130 KB a ballot, is met at 2 of 3.

## How it was measured

On 11 cores of a shared virtual machine. Runs of one build, one after another, differed by 7%, which hid every change. So builds ran **at the same time on the same cores,** each in its own network namespace. Differences of about 2% then show.
None of the stock workloads was run, since the lab needs 5 ms to make each ballot. These loads go into one poll, through four gateways:

| Load | Keepers | |
|---|---|---|
| *Calm* | 2 of 3 | 212 ballots a second for 40 s. Three quarters are near the close, and so have two stubs |
| *Brisk* | 2 of 3 | 500 a second for 30 s. The lab fell behind in these |
| *Surge* | 3 of 4 | 26,000 in 60 s, half in the last 6 s. Two networks' nodes shared four cores, and the lab fell behind at the close |
| *Crush on four* | 3 of 4 | `crush` with two thirds of its large poll's voters, on two thirds of its cores |

## Each change that was kept

| Change | Gain by itself |
|---|---|
| A proof's draws reuse their buffer | 234 → 227 µs a proof, and 74 → 56 KB |
| Its ciphertext is decoded into pooled memory | 234 → 232 µs, and 74 → 55 KB. With the draws: 220 µs and 37 KB |
| The registrar's key stays unpacked | A ballot's hashes and signatures, in a store of 32: 117 → 111 µs |
| A box opens a segment once for a run of ballots | Reading for the sums: from 2.8 to 4.1% of the replicas' profile to 1.5%, on different loads |
| A small heap that churns is collected half as often | Brisk: 4% of the replicas' time for a ballot. Calm: nothing. A busy replica's heap may now grow to 250 MB |
| A backlog's bundles share their rounds, as they do before the close | Surge: 28 syncs of the floor a second after the close, from 34. Its time was not measured alone |
| [A voter who asks again early keeps their place](bugs/false-ballots-outlast-the-crowd.md) | Crush on four, from the last sound ballot to the seal: 8 and 9 s → 5 and 8 s, which may be chance |

The first three are medians of five turns of `BenchmarkCheckStore`. The first four together took 1 to 2% off the replicas in Calm and Brisk, and nothing off the whole.

| All of them | Before | After |
|---|--:|--:|
| Surge, CPU s of replicas; gateways | 105; 81 | 99; 82 |
| Surge, ballots counted; tally, s | 25,168; 42 | 24,365; 39 |
| Crush on four, one after the other: ms a ballot; tally, s | 6.53; 52 | 6.45; 50 |

So for each ballot, Surge's replicas gained only 3%. The voters whom it did not count were late, and none was owed a receipt. The last build has other changes of the same day.
Both runs of Crush on four passed, with 8 and 10 s to spare. So did two more with the cheaper checks, at 5.50 and 6.42 ms, and 43 and 51 s. In those four, 630, 44, 43 and 733 voters who sent just before the close came late, and were not owed a receipt.

## What gained nothing

Each alone, in Calm, as a share of all nodes' time. None was kept.

| Trial | Change |
|---|--:|
| A build guided by a profile; also in Brisk | 0 to +1% |
| HTTP/2 frames of 256 KiB, not 32 | 0% |
| No deadlines and no flush for any request, which bounds what trimming those could gain | 0% |
| A ballast of 8 MB, not 64, to keep the heap warm | +2% |
| Signatures checked at once up to 200 a second, with no timer | 0% |
| An idle proxy's connection written at once, with no timer | −1% |
| Both of those waits lengthened to 20 ms | −2% |
| Rounds of 400 ms, which took a receipt's p99 from 0.49 to 0.68 s | −2% |
| A gateway's probes of the replicas only every 1.5 s | −1% |

## Where the time goes

In Crush on four, from the surge to the backlog's end, gateways take 45% and replicas 55%. Proofs are 15% of the whole, and ballots' signatures 7%. About 40% of a gateway is Go's HTTP/2 server and its goroutines. Outside those, nothing has over 4%.

- **A stub costs 0.2 to 0.3 ms, and a ballot nearly 4.** At three times its capacity, four first stubs for each voter take most of the processors. Receipts fell to 150 a second in the worst 5 s, from 920 at best. From the surge to the backlog's end they averaged about 70% of that. These are from the build before.
- **Those stubs cannot be spared.** A voter must be awaited by an honest gateway before the close, and cannot tell which is one. To keep 95%, one gateway's ticket would have to hold the seal, which is a change to the rules.
- **Voters who come back in vain** are about a fifth of the stubs there, and about half in Surge.

**The network** carried 120 to 124 KB a ballot at 2 of 3, against 246 for version 2.1 in Calm. Of that, 113 is the upload, two stores and one ciphertext. At 3 of 4 it is 170. Without a namespace the lab reported 203, since it counts the whole machine.
In that same pair of runs a ballot took 0.84 of version 2.1's time.

## Wrong guesses

- *Copies of the body and the proof's garbage are the cost.* Allocation is 8% of each kind of node, and no one place has 1%.
- *The rounds' fixed costs are a third of a calm network's time.* Half as many rounds saved 2%. A request costs a calm gateway about three times what it costs a busy one. Cold caches are the likely cause, which was not shown.
- *Better pauses would save `crush`.* By reckoning, a host on which they go far wrong is too slow to count everybody in time anyway. No such rule was built.
