# Cheaper keys

## The problem

All nodes' CPU in `rush` was 0.95 of version 3.1's, against a target of 0.7, and keys are the largest part. **This gains 5 to 10%, and the rest is flat.**

`rush` was cut to 50 polls of 6 of 10 and 333 operators, and profiled by `perf` on four cores of a crowded virtual machine. There a processor is 1.5 to 2.5 times slower than in a lone benchmark.

| ms of CPU a poll | Measured | The arithmetic alone, in a benchmark |
|---|--:|--:|
| Operators' page faults | 175 | |
| Making six dealings | 89 | 49 |
| Preparing eight shares | 68 | 46 |
| All else at the operators, until the result | 125 | |
| Checking each dealing at two boxes | 52 | 19 |
| The beacon, at three replicas | 21 | |
| All else at the replicas, while keys are made | 185 | |

So the limit is about 115 ms a poll, or 0.4 billion cycles. A key moves about 9 MB between processes, and writes 6.6 MB. Boxes' copying, hashing and rereading were each under 2% of the whole: their cost is the transport's, spread over HTTP/2, TLS, the scheduler and growing stacks.

## Each change

| Change | Its own gain | How it was measured |
|---|---|---|
| An operator's heap grows by huge pages | 5, 11 and 9% of the operators' CPU | the quiet machine, below |
| Columns are hashed from their rows, a proof takes less memory, and sockets do not wake the runtime's monitor | 1, 2 and 3% of the operators' CPU, and 0 to 2% of the replicas' | the same, and only together |
| The first of those alone | laying out the columns took 12.6 ms a poll, and takes 2.4 | two profiles |
| The last alone | 5% of an idle replica, 7% of an idle gateway, and nothing for an operator | side by side, once |
| SHA-256's rounds have a shorter chain, with the schedule beside them | 223 ns for sixteen blocks, then 186 | `BenchmarkSum`, four times in turn |
| A replica works its era's id out once | 3.3 ms a poll, and more with a larger genesis | a profile |
| [Shorter queues on full processors](#boxes-apart-on-full-processors) | 932 ms a poll, then 801 | side by side, once |

No proof's bytes or parameters changed.

On 32 quiet AMD EPYC cores, three networks of 90 polls and 600 operators ran side by side on nine cores each, with five ballots a poll. The builds took turns with 3.1, and swapped cores. The build is e13e698d, which lacks the last three changes.

| ms of all nodes' CPU a poll | 1 | 2 | 3 |
|---|--:|--:|--:|
| Version 3.1, the median of its three networks | 1,366 | 1,001 | 998 |
| Without these changes | 966 | 886 | 985 |
| With all but huge pages | 954 | 877 | 966 |
| With all | 926 | 823 | 928 |

The first run of 3.1 had memory that had never been touched. In the third of the others the host withheld 0.6% of the time, and every role was slower by an eighth.

## Huge pages

| µs for each 4 KiB that is first touched | The host has the page | It must find one |
|---|--:|--:|
| In small pages | 2.5, and 0.7 to give it back | 3.1 |
| Asked for in one call | 2.3 | 2.4 |
| In huge pages | 0.13 | 7.1 |

[An earlier trial](members-at-the-boxes.md) found no gain, on a machine that gives its free huge pages back to its host. There they can lose: with 96 MB of each heap advised, 100 busy operators spent 114 ms a poll on faults, against 37 with none, since Go gives memory back and takes it again.
So only 16 MB are advised, which is about what one seat touches. **The figures above are for 96 MB,** and the smaller size was not measured by itself. An idle operator holds 0.7 MB more.

## What lost

| Tried | Result |
|---|---|
| Proofs in an arena of huge pages, which go back to the kernel after each proof (9c2c2f5d and da4922ea; dropped in e13e698d) | I expected the next operator to get the same pages. It got cold ones, at about 9 ms a dealing |
| Huge pages for a replica's heap | `BenchmarkAPollsLife` showed nothing beyond its noise, in two pairs |

| Weighed, and not built | Would gain | Why not |
|---|---|---|
| No keepalives: a second replica tells a member that its poll is stuck | up to 7% of `rush` | After a cut, or a power loss at every replica, an operator would learn of its dead connection in 10 s and not 3.5 |
| A faster library for the beacon's pairings | 1 to 3% | Its arithmetic on secrets does not take constant time, so there would be two |
| k boxes check a dealing, and not Q | 3%, at 3 of 4 | Fewer keys could then have a false dealing taken |
| A verifier combines the three tests by its own randomness | a third of a check | A false proof would pass with odds of 2^-51 |
| One transform of each parity row for all seats | 0.5% | Too little for a change to a verifier |

## Boxes apart, on full processors

With 300 polls, 100 operators and one shard at 3 of 4 on three quiet cores, 3.1 took 635, 617 and 604 ms a poll, and e13e698d 719, 615 and 735. They completed 233, 300 and 300, and 300, 300 and 297.

**The pacer kept a queue that members took for a fault.** Its window is the flow of keys, and four polls more. At under three keys a second those four are 2 s. Members then send copies, and after 3 s every spare deals: boxes checked 23% more dealings than the keys took.
While processors are short, the lead is now one poll, and a key that takes a second is allowed 125 ms of queue in place of 500. These had 130 polls on two cores each:

| | From the draw to the key, median | Keys over 3 s | Operators wrote | ms a poll |
|---|--:|--:|--:|--:|
| Before | 2.7 s | 47 | 684 MB | 932 |
| After | 1.4 s | 10 | 506 MB | 801 |

That trial had the shorter queue for quick keys too. A lead of one and a half polls, with no shorter queue, gained nothing in one pair and a fifth in another.
The cost is that a network of slow links, whose leader has lagged, widens its window more slowly.

Beside 3.1 on the same four crowded cores, a poll took 900 ms against 851 before this, and **965 against 960** after, once each. Both completed all, with worst tallies of 15.5 and 15.7 s. The worst wait for a key was 36 s against 27.

## What stands in the way

- **Rounds of the log.** With ten ballots a second and no other work, three replicas take 0.39 cores and four gateways 0.18. With nothing at all to do, three replicas take 0.16. No function has 5% of that.
- **Operators at rest** take 164 µs a second each, which is 37 s of `rush`. Two fifths of it is the runtime's waking and dozing, for a keepalive every 2.5 s.
- **The proofs' formats,** which the verifiers of 3.1 must read. Half of a share's preparing is SHA-256.
