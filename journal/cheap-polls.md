# Cheaper polls

**The problem.** With the tally wait under a second, what counts is the CPU for each poll: about 2 s in `rush`. Its batches
hold two ballots and go to operators that are asleep, so we looked for fixed costs. **We found no large one.** What we kept saves
about 4% of the operators' CPU, and 2% of all nodes'.

## How it was measured

On six cores of a shared virtual machine, with `GODEBUG=cpu.avx512f=off`, and `rush` cut down to 200 operators and 30 polls that
close after 35 to 110 s. One build's total moved by 15% from run to run, which hides gains of this size. So the builds ran
**at the same time**, on the same cores. Their replicas and gateways, which the changes hardly touch, then mostly agreed within 3%.
Such runs are short of CPU at the close, and the machine stalled in some, so their waits mean nothing.

## Where it goes

CPU-seconds in `perf record -g`, for 400 operators and 60 polls, before any change. The two tables overlap.

| Operators, 59 in all | | Replicas, 28 | | Gateways, 14 | |
|---|--:|---|--:|---|--:|
| dealings | 16.4 | HTTP/2, TLS and sockets | 8 | HTTP/2, TLS and sockets | 6 |
| anchors | 10.3 | checking dealings, anchors and shares | 2.8 | ballots and signatures | 2.1 |
| verifying ballots | 9.6 | scheduler and monitor | 3.2 | scheduler and monitor | 1.6 |
| HTTP/2, TLS and sockets | 8 | applying entries | 2.1 | growing stacks | 0.9 |
| scheduler and monitor | 3.5 | the log's writes and fsyncs | 2 | TLS handshakes | 0.3 |
| storing pieces, of which fsync 1.7 | 2.7 | | | | |

| Throughout the operators | |
|---|--:|
| page faults | 4.6 |
| background collection | 1.9 |
| growing stacks | 1.2 |
| saving the log's head | 0.2 |

Replicas keep about 6 MB a poll each. By their sizes, 4.5 MB of that is the dealings, anchors and shares, which an audit needs.

## What we kept

- **Scratch memory grows by blocks.** It used to allocate a first proof's vectors one by one, and then an arena of their total size for
  the second. That suits a process that makes thousands of proofs. Most operators make two or three.
- **A commitment has one buffer for hashing its columns**, not one for each block of them.
- **Code points are worked out**, in a few products. Looking one up missed the cache, and made every verifier build the prover's tables.
  In a benchmark, whose cache is warm, there is no difference.

| CPU-seconds, before → after | 1 | 2 | 3 |
|---|---|---|---|
| operators, side by side | 33.8 → 33.3 | 38.3 → 36.9 | 30.8 → 28.8 |
| all nodes, side by side | 63.7 → 63.3 | 71.7 → 68.2 | 60.6 → 58.1 |
| operators, in turn | 35.4 → 34.2 | 31.6 → 30.5 | 30.5 → 32.1 |
| all nodes, in turn | 70.6 → 69.0 | 64.1 → 63.0 | 61.1 → 66.2 |
| operators, `full-poll` cut to 4,000 ballots, side by side | 34.0 → 33.6 | 41.3 → 39.6 | |

The runs in turn show nothing by themselves. In a profile, operators' allocating went from 3.05 s to 2.57, and marking from 1.68 to 1.23.
An operator that has just registered holds 5.4 MB, against 5.6. The whole of `rush` was not run for this entry.

## What lost

One run each, so only the large differences are sure.

| | Measured |
|---|---|
| Give memory back right after each dealing and anchor (3dd181d, reverted) | a quarter less memory, for 12% more of the operators' CPU |
| Keep only a small proof's scratch memory for the close (the same commit) | no change in either |
| The collector's pace at 50%, and 100% when busy | 17% less memory, 6% more CPU |
| Its pace at 300% | 72 s against 64 and 62, in turn |
| Rest after 120 s, not 15 | 36.3 s against 35.6 |
| Never more than one processor | 64 s against 64 and 62, in turn |
| Grow a handler's stack to 32 KiB in one step | operators' growing fell from 0.9 s to 0.6, which did not show in their total; gateways' rose |
| One write for a piece and its header, not two | 0.06 s of 37 |
| A plain NTT of our own, with Shoup's products and no reductions between layers (3cf5908, reverted) | 14.7 µs forward against Lattigo's 15.6, and 17.3 backward against 16.0 |
| Lattigo's lazy NTT, with a cheaper last reduction | 1 to 5% of an NTT |

So without AVX2 a ballot still takes about 32 NTTs to verify on this machine, which is its limit with nothing to spare.

## Wrong guesses

- That memory was being given back and taken again. Of the 4.3 GB that operators faulted in, they still held 3.4 at the close. A page costs
  2 µs here, and a collection is worth some hundreds of them, so the pace was already about right. On a machine whose memory has never been
  touched a page costs more, and the first row above might win; we had none to try.
- That Lattigo's NTT, which serves any modulus, had much to give up for ours.
