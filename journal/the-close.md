# The close of a rush

All figures are ours unless they say otherwise. "The test machine" is a 32-core AMD EPYC virtual machine with AVX2 that ran nothing
else. "The workstation" is a 32-core one with AVX-512, which other work shared. "Cut down" means `rush` with a quarter of its
ballots and a close at about 35 s.

## The problem

300 polls close in one second, and the worst must be verified by an outsider within 1.5 s. The earlier prototype's proofs for
that cost 70 CPU-seconds, or 2.2 s of all 32 cores. The [baseline](first-rush.md) already committed to its share proofs during the
voting, and took 5.3 s. So work had to go away, or move before the close.

We found each step the same way: `perf record -a` across the close, split by kind of process and by tenths of a second.

## The steps

Cut down, on the workstation, one run each. Other work took up to ten cores, so trust the order and not the decimals.

| What the profile showed | Change | Worst tally |
|---|---|--:|
| plain Go field arithmetic | [vector instructions](vector-instructions.md) | 6.65 s |
| every spare proved, since its fixed delay ran out while the rush was still draining; page faults were 10 of the operators' 31 CPU-seconds | the ledger calls the spares (`d8cfa10`); a rehearsal keeps the prover's memory warm (`cf73b46`) | 3.3 s |
| the warm memory was not all kept; idle runtimes woke every 20 µs | keep more; 2 ms of timer slack (`df088df`) | 1.79 s |
| proofs waited for the slowest disk | [blobs go to a majority first](blobs.md), with direct I/O | 1.46 s |
| a prover was often handed a verifier's small arena, and faulted a large one in: 2.5 CPU-seconds | a pool for each kind of work (`acef499`) | 1.41–1.72 s, test machine |

By then the profile was flat. Of about 30 CPU-seconds, proving took 6.5 and verifying twice took 4. The rest was carrying 1,800
proofs of 98 KB to a replica, two disks, a gateway and the observer. No one part was worth tuning.

## Anchors

Before changing the cryptography we measured what a small proof would be worth, by running the same workload at the toy profile,
whose share is 21 KB. On the test machine it took 0.51–0.64 s, against 1.41–1.72 s. So the proof's size and cost were two thirds of the wait.

Of a share's 53,000 trits, nearly all show what the member's key share is. Only k equations mention the total.

| Option | Verdict |
|---|---|
| Open one commitment of the proof engine twice, before and after the close | not safe: its randomness hides exactly one opening |
| Commit to the key share as trits | 66,000 of them, which is more than before |
| Encrypt it again as a slice, and prove the decryption from that | 4N + 2k trits: just over the 8,192 of the smallest proof, so twice the size |
| A commitment with two polynomials of randomness | its hiding would rest on the key share itself; not a standard assumption |
| **A commitment with three** | 3N + 2k trits, a ballot-sized proof, and only ring-LWE |

Only the last was built. A member sets that commitment, its [anchor](../audit/version-2.md#anchor), during the voting, with the
large proof. The ledger and the observer check it then. The plain share stays, so that nothing depends on an anchor: a member that
restarted, or came late, gives one. The change had [its own review](cryptography-review.md), which found that my four fixed
polynomials should be each network's own.

| One core, AVX-512 | Before the close | After it | Verifying, after it | Bytes after it |
|---|--:|--:|--:|--:|
| plain | 7 ms | 3.2 ms | 0.43 ms | 98 KB |
| anchored | 8.3 ms | 0.54 ms | 0.26 ms | 46 KB |

The whole of `rush`, with its faults, on the test machine, alternately:

| | Worst tally | CPU a poll | Network a poll | Kept a poll |
|---|---|---|---|---|
| plain, `dce670e` | 2.32, 2.85, 1.50 s | 2.6, 2.5, 1.9 s | 50–53 MB | 24–26 MB |
| anchored, `1b68cad` | 0.91, 0.85, 0.86 s | 2.1, 2.3, 2.1 s | 54–56 MB | 27–28 MB |

The first two plain runs met cold memory and a busy host; 1.50 s is the fair figure to compare with. **The price is about 8% more
network and 10% more disk**, and at best no change in CPU. To keep it down, only the first t + 2 members to ask set an anchor. They
are the ones alive shortly before the close, and go first after it. If three of them are gone, a spare gives a plain share.

## Spares

With a fixed delay, a lone poll with a dead member wants a short one, and a rush wants a long one. We built both. On the test machine,
cut down and before AVX2, the fixed delay (`d5bcaf1`) used 706–757 CPU-seconds of operators and the ledger's call (`df088df`, with the
other changes up to it) 594–671. The ledger gives a job time in proportion to what all jobs lack, so the spares go as the rush drains.

## Wrong guesses

- That the arithmetic was the wall. After making it five times faster the close was no faster, because of page faults and spares.
- That operators starved the replicas, and that [a lower priority](pacing-draws.md) would shorten the close. It did not.
- That a smaller proof would need a new proof system. It needed one more linear statement for the old one.

## What is left

On the test machine, about 0.4 s passes before the first shares are in the log, 0.1 to 0.2 s goes on publishing, and 0.25 s on the observer.
The toy profile's 0.5 s is the floor for this design on one machine: 3,000 members are each told of three stages.
