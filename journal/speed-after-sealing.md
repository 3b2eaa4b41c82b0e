# Speed after sealing and cosigning

Sealing, cosigning, streams and the smaller ballot arrived together, untuned. This is one hour's work on them, and most targets are still missed.
Figures are from a quiet 32-core machine unless marked. "Cut" is `rush` closing at 40 s with a third of its ballots, which keeps the surge's rate.

| One run each | Version 1 | After this work | Target |
|---|--:|--:|--:|
| `rush`: worst tally wait | 0.77 s | 1.41 s | no slower |
| receipt wait, p99 | 0.52 s | 0.30 s | |
| CPU a poll | 1.79 s | 2.33 s | 0.85 times |
| of which replicas, operators, gateways, in all | 154, 312, 70 s | 218, 379, 103 s | |
| network a poll | 54.4 MB | 45.4 MB | 44 MB |
| fewest cores for the nodes on which `rush` passes | | 10 | 4 |

By the medians of three more runs of each, in turn (f12dae1 and c0ae78a), the tally took 1.52 times as long, and a poll 1.24 times the CPU. [Version 2's figures](version-2-performance.md#against-version-1) have the same for d461799.

The profile is flat. No function of ours has a tenth of a replica, and a sampling profiler saw only a third of the time that the kernel charged to it.
We take the rest to be wake-ups, which are dear on a virtual machine. So we looked for messages that could go away.

## The second after the close

Nearly all 300 polls are verified within 30 ms of one another, so the wait is the sum of the work and not any one poll's path.
A third of the operators' part was hearing news: each of 3,000 seats got three records, and checked a proof of each.

- **Most members hear only of the total at once.** The combiner and two backups are told of the last share. The others get it, or the result, with their next
  keepalive. So a member told that its share is too late now believes that until it would have confirmed an accepted one; a liar could already accept a share and drop it.
  The price is that a fourth publisher starts up to 2.5 s late.
- A replica with many polls under way asks no spare peer to attest a share.
- Proofs share the log's hashes through a small table, where each had read its own from the database.

## A round of consensus for every batch

Most batches hold one ballot, and each had a round of raft, often another for its tick, a sync of the floor at every replica and six messages of signatures.
The leader now gathers the batches and anchors of open polls for 50 ms. That does what many batches in one entry would, with no change of format.
Gathering every command would have put 50 ms on each of a tally's three writes.

| Cut, alternately; both changes together | Before | After |
|---|--:|--:|
| worst tally wait, s (version 1: 0.82) | 1.69, 1.52 | 1.34, 1.16 |
| replicas' CPU, s (version 1: 129) | 207, 186 | 156, 165 |
| receipt wait, p50, s | 0.12, 0.08 | 0.11, 0.11 |

The first run before was disturbed by the host. The parts were not measured apart.

## Round trips

A quiet tally at 80 ms took 10.5 round trips: 0.5 to the seal, 3.5 to the first share, 0.5 to the last, 2.5 to publishing and 3 to the observer.
Two of those halves were watches on the leader. With two signers of three, a follower has the leader's signature along with the commit, and the leader waits a hop for a follower's.
Distant watches now avoid it. Sixteen quiet polls on a shared machine, median and worst: 0.85 and 0.88 s before; 0.81 and 0.82 s with gateways' watches moved.
Moving members' too cut the wait for the last share from 41 to 14 ms, in a run whose other steps were disturbed (0.81 and 0.85 s). Sharing acknowledgements was not tried.

## Six cores

`rush-tight` fails. The surge asks for about eleven cores, half the polls are sealed only by their time limit, and thousands of owed ballots are lost. No answer was wrong.

Our guess was a storm of handshakes: a member redialled, twice a second, any gateway that left a ping unanswered for a second, and there are 5,000 streams.
A busy machine's kernel still acknowledges what it is sent, and a dead one's does not, so members now look at that. A starved gateway also sends fewer batches.
Afterwards its profile shows no handshakes, but we have no profile from before, and **the run still fails**: 1,842 owed ballots were lost on six cores (a shared machine), and 15 on eight.
On ten it passes, with a tally of 7.3 s. The runs on eight and ten shared a machine with each other.

What is left there, by the profile and the counters:

- A gateway read about three uploads for each ballot, since voters who are not told "in line" within 0.4 s try the next.
- Members stored a sixth more than on a free machine, for a tenth fewer ballots: copies, and spare members.
- 5,000 pings a second go on until the seal.
- Polls that are sealed decrypt at once, in competition with the ballots of those that are not.

The network carried 60 MB a poll against 45, so the repeated uploads are the first thing to look at.
We also tried keeping copies on standby, and waiting two seconds more for a slow member, while a gateway is starved. The one run was worse (3,214 owed ballots lost, on a busier machine), so it is out.

## Not settled

- **A large poll.** `full-poll` cut to 11,500 ballots, before these changes: 6.7 ms of CPU a ballot against version 1's 6.1, 256 KB of network against 399, and 82 KB kept against 122.
  Three quarters of a member's time is the batch itself: proofs, signatures and the pieces' root. The gateway's own check of proofs is 3% of the whole, so it stays.
- **Spacing of 200 or 500 ms.** Version 1, at 500, made 12,500 batches where we make 14,900. Our one direct comparison was on a machine at load 200 to 300, and shows nothing.
- **`procpace`, `timerslack`, `heappace`, the ballast and the governor** were each taken out for one run on that same machine. Its load swamped the CPU figures. Only one result stands out:
  without `heappace` a replica reached 1.8 GB, against 1.2 to 1.4. All of them stay, unjudged.

## A second look

[Overload](overload-at-the-close.md) has its own entry. These figures are from sampling every process, on 16 cores of a shared machine.

**The tally is bound by CPU, and has no one cause.** In a cut `rush` it takes about 24 CPU-seconds, where version 1 takes about 14: replicas 11 against 5, operators 10 against 7. Each share is now
verified by two replicas and its signatures by all, and each member checks a proof of the close. No function has a tenth.

| Idea | Worth, of the 24 | |
|---|--:|---|
| A member's news leaves out what its proof has, and the proof is sent once | 1.55 to 1.38 s of tally, in one run each | kept |
| No spare shares unless asked for, where the leader is near | a further 0.07 s, in one run | dropped. It is one condition in `firstToGo`, and would help only on one machine |
| Tell members that have no anchor of the close later | about 0.9 | not built: they are the spares |
| No probe of the replica just after the close | about 0.8 | not built: a paused replica would cost half a second more |
| Send only the new leaf with the close | about 1 | not built |
| Remember signatures that a replica has just checked | about 0.3 | not built |

All of them together would leave the tally a third slower than version 1's.

**Across a network the leader was the bottleneck.** Distant members sent every share to it, to save a hop. In `rush-10000` on 50 machines that took 4.0 s, of which 2.3 s were
the wait for shares. Now a replica says when a rush is due, and each poll's shares go to the replica that its number picks. By poll and not by member, so that one
replica still sees all of a poll's shares, and verifies no more than it needs. With 150 polls at 80 ms, and each replica on two cores of its own, alternately:

| Tally wait, s | Median | Worst |
|---|--:|--:|
| all to the leader | 1.51, 1.33 | 1.97, 2.27 |
| shared out | 1.25, 1.82 | 1.88, 2.26 |

Other work began on the same cores during the last of those, so they settle nothing. [On real machines](rush-at-a-distance.md), alternately, the worst tally of `rush-10000` fell from 3.38 and 3.36 s to 2.26 and 2.40.

**A ballot.** In `full-poll` a member spends 0.34 ms on one: 0.18 on its proof, 0.07 on its signatures and hash, and 0.05 on the pieces' root. Six members and a gateway make that nearly half of
the whole 5 ms. The rest is the fixed cost of batches and of waking up. Reaching 0.7 of version 1 would take fewer checks, or a proof that can be verified in batches.

**A batch of one** costs about 18 ms of all nodes in `rush`, where thousands of processes take turns and every cache is cold: a proof there takes twice as long as in a benchmark.
Each member's anchor also has a replica read and hash the poll's dealings again, which is about 3% of the run. Members of a poll could anchor together and share that; it would not have shown above our noise.

**5,000 idle operators** with pieces of 600 polls took 1.0 cores over a minute: 0.58 themselves, 0.45 the replicas, of which 0.04 was scrubbing, and 0.02 the gateways. About half is heartbeats and half keepalives.
Fewer of either would reach the 0.7, but dead operators would be drawn for longer, or a paused replica could hide a poll for longer. We left them.

**A wrong guess.** `full-poll` had shown 372 KB of network for a ballot, and we looked for the extra copies. There were none: the lab counts the whole machine's interfaces, and others were using them.
