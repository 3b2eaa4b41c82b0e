# What a key and a tally cost in version 3

**The problem.** With boxes, `rush`'s worst tally was 3.06 s, against a target of about 1. `rush-4` failed a third of its polls. And 2,000 idle operators took 1.5 to 2.1 cores, against a target of 0.4.
**The tally and the idle cost still miss their targets.**

## Whole workloads

One run each of e00eb388 and 69456b2b, in turn, on a virtual machine of 32 cores. The later build has changes to gateways and boxes too, so these are not the gains of this entry alone.

| | Before | After |
|---|--:|--:|
| `rush`: tally, median; worst, s | 1.57; 2.41 | 1.71; 1.85 |
| `rush`: CPU s, ledger; operators; gateways | 234; 200; 76 | 161; 174; 56 |
| `rush`: CPU s a poll | 1.70 | 1.30 |
| `rush-80`, closing at 50 s with at most 100 ballots a poll: tally, median; worst | 3.27; 3.77, with 3% steal | 2.12; 2.58 |
| `rush-4`, beside the next | not recorded | passes: none lost, worst tally 13.1 s of 30 |
| `brownout` on 16 cores | loses owed ballots | passes: 291 lost, none owed, worst tally 15.0 s |

Then `rush` on version 2.1 and 199a8bb1, alternately, on a host that was busier. There was time for only two rounds, and 2.1's first run was stopped at 155 s. The rest passed.

| | 9bda0fe7 | 199a8bb1 | Ratio | Target |
|---|--:|--:|--:|--:|
| Steal, % | 3.0 | 1.4, 0.7 | | |
| Tally, median, s | 1.87 | 2.37, 1.83 | | |
| Tally, worst, s | 2.54 | 2.77, 2.02 | 1.09, 0.80 | 0.4 |
| CPU s a poll | 2.65 | 1.43, 1.35 | 0.54, 0.51 | 0.45 |

In the slower run the worst polls were three that needed their spares, 0.04 s behind the 99th percentile.

## Why `rush-4` failed

Four cores give 560 CPU-seconds by the deadline, and the build needed about 570. A profile on a machine that other work made slower, and whose lab had only two cores, showed what made it worse.
2,400 shares were prepared within 15 s, on three of the four cores, and left the replicas half of one. Idle operators took over a core. Gateways then held every poll to its last moment, and 3,000 seats fetched their polls.
That run had the first three changes below, and completed 21 polls. So `rush-4` passes only on cores that are quick enough.

## The small load

`workloads/small-rush.json` is a fifth of `rush`'s polls and operators, with few ballots. On six cores it takes 45 s, and its close is about as slow as that of `rush` on 32.
Those cores shared a busy machine, and one build's worst tally ranged from 1.16 to 1.83 s. So small gains are given in samples of `perf record -g`, and not in waits.

| CPU ms a poll, e00eb388 | Operators | Replicas | Warm, on a quiet core |
|---|--:|--:|--:|
| Six dealings, made; verified twice | 184 | 62 | about 52; 20 |
| Eight shares prepared | 117 | | about 48 |
| Slices read again, opened and synced | 28 | 25 | |
| The beacon | | 27 | |
| Garbage collection before the close | 67 | 15 | |
| After the close | 77 | 93 | 7.5 |
| … of which finishing and verifying shares | 9 | 9 | |

The last column is worked out from version 2's timings and the two versions' ratios. After the close, cryptography is a tenth. The rest is flat: HTTP/2, signatures, decoding, files and waking,
all in processes whose caches are cold. A watch's message takes 0.2 ms to decode there. The close is bound by CPU, so only fewer messages would halve it.

### Round trips and syncs, from the close to a checked result

Read from the code. None was removed: each is a step of the protocol, or the combiner's.

| Step | Round trips | Waits for a disk |
|---|--:|---|
| Gateways' beats; the seal is committed and cosigned | 2 | a commit |
| Boxes offer the total; it is committed and cosigned | 2 | a commit |
| Members hear, record their answer, and send shares | 1 | two syncs |
| A peer stores and attests each; they are committed | 2 | a blob, a commit |
| The combiner hears, and publishes | 1.5 | |
| The result is committed and cosigned, and reaches the observer | 2.5 | a commit |

That is 11, or 0.9 s at 80 ms. A ledger that published by itself at the t-th share would save 2.5, but we keep the combiner and its backups.

## Each change by itself

| Change | Gain |
|---|---|
| [No share is put off](bugs/shares-put-off-without-an-overload.md), and a backup waits two round trips, or 150 ms | The worst tally's lead over the median: 0.58 and 2.90 s before; 0.02 to 0.08 after. In `rush`, the three worst polls had been those whose combiners were killed. The median did not move |
| In a rush, a late answer brings a probe after 1 s, not 0.25 | Worst tally 1.72, 1.76, 1.93 before; 1.66, 1.83, 1.16 after: within the noise. A paused replica costs 0.75 s more in a rush |
| The disk is probed, and keys reread, once a minute; the time is asked each five | Idle, below |
| A heartbeat is a byte on a standing call | Idle, below |
| Shares are prepared over 45 s; seats look elsewhere later in an overload | Not measured by themselves |
| An operator learns the time at a poll's key, and not when it first erases | Handshakes and surveys after the close: 128 to 146 ms of operators' CPU before; 5 after |
| No spare is called while the backlog is falling fast | Shares made for nothing: 14, 518 and 535 ms of operators' CPU before; none in three runs after |

### Idle operators

`quorumglass devnet --operators 1000` on those six cores, from `schedstat` over 20 s. Replicas take 0.19 to 0.21 cores with one operator, which is taken off.

| Cores for 1,000 | Operators | Replicas |
|---|--:|--:|
| e00eb388 | 0.42, 0.43 | 0.22, 0.23 |
| fewer probes | 0.32, 0.32 | 0.22, 0.23 |
| and heartbeats as bytes | 0.26, 0.25 | 0.16, 0.14 |

That is 0.62 times, or 0.8 cores for 2,000 on this machine. Most of what is left is the watch's keepalive, each 2.5 s, at about 0.4 ms for both ends.
It bounds how long a paused replica or a dead connection can hide a poll from a member, and a poll is promised to complete if its members are live for 5 s. So it stays.
Watching two replicas, with rare keepalives, would cover the first and not the second; it was not built.

The price of fewer probes: a full disk or a failed write still stops the next heartbeat, but a quota, or a key file that has gone, is found within a minute and not 10 s.

## What failed, and wrong guesses

- **Huge pages.** A dealer spends up to a third of its time on page faults. But to touch 16 MB afresh took 10 ms in small pages, 11 with `MADV_POPULATE_WRITE`, and 23 to 63 in huge ones, most likely since the host must supply them too.
- **Calling no spares while a replica's own queue is long.** They still made 269 and 324 ms of needless shares.
- **Holding spares for ten times as long, after a fall, at a swamped replica.** Two runs of three had a worst tally of over 3 s, and keys came 2 s later.
- **Blaming the surveys on busy replicas' clocks.** More slack changed nothing. They came from erasing.
- **Probing the disk at every sixth heartbeat** left most of the probes' cost. The check of readiness made one too, every 10 s.
- **That the provers had waste to cut.** Their profile is hashing and transforms that are vectorised already, so no cryptographic code was changed.
