# A review of the last changes

**The problem.** The nodes were changed after 45faed55, with little time left for soaks and the outside check. So each commit under `internal/node`, `net`, `protocol` and `crypto` was read by a model that wrote none of them.
It looked for lost or unsynced data, a fork, a check that had gone, a timely voter who is not awaited, a reused buffer, a race, an unbounded wait, and a stall by one liar or one dead node.
What follows is from reading, unless it gives a run. [changed-tests.md](changed-tests.md#the-last-changes-to-the-nodes) judges those commits' tests.

## The gate copies no expired blob (7370d7bd)

No blob that is kept, or can still be named, was found to be left out, but for the two narrow cases below.

| Attack | Why it fails |
|---|---|
| The lister lags | It reads its applied time before its references, and times only rise. An entry that it has yet to apply is too late to name that copy |
| It is rolled back | Its applied time goes back with its dates. It is also one of the bad disks that the gate allows for |
| It lies | The latest date wins, so an early one is no worse than silence. One too far ahead counts as none, and the next sweep sets it |
| A second put | That copy has no date, which wins in the index, within a batch, and when a segment is freed |
| A snapshot | References are installed before the time moves. A new database dates all its blobs afresh |
| A handover | Newcomers pass the same gate, and leavers give any blob that they have |

**Left as they are.**

- A date that the gate puts off, on a copy that it already has, is not synced until the log's next write. To matter, the power must fail within that moment, every other holder of the second put must lose its disk, and no entry may name the blob until after the next sweep. Another sync would lengthen every restart.
- A sweep that is under way can drop a copy whose date the gate has just put off. That takes an open replica that has gone back to its gate, and it has forgotten no promise.

**Wrong guess: that the list with no dates could go,** since the runbook stops every replica for the upgrade. But P45 says that edition 3 begins once Q replicas run it, and the outside check leaves one on version 2.
That one answers the others' polls, so they need its list. Built without the fallback, `blackbox -from OLD_BIN -replicas 4 -signers 3 -rounds 3 -load 10 -faults none` failed P45: the new replicas said `copying blobs failed: replica 1: not found`, and nothing was logged for 55 s. It stays.

## The parting (2aa3335a)

**One fault, mended:** [its wait was no outage](bugs/parting-uses-up-the-runs.md), and gateways' runs could lapse in it.

It cannot fork the log: past a charter, the old roster only repeats that head, and serves nobody. A record proves itself, so giving it early to a caller's key risks nothing.
A liar or a silent member costs 2 s, and the next gate needs that member anyway. A replica that is stopped during the wait has stored nothing, and finds the record again as after any crash.

## Pauses (783b0206)

No fault. No pause is longer than it was, and a paused voter is awaited as before. Hurried voters come back at up to twice the usual rate beside the others, so a gateway may see three times that rate where it saw twice.

Late stubs count as hurried, and so lengthen the timely voters' pauses. In the test's model, with the seal at 7.5 s and latecomers who all come in the second after the close:

| Latecomers | 0 | 1,000 | 2,000 | 5,000 |
|---|--:|--:|--:|--:|
| The last timely voter is counted at | 5.4 | 5.4 | 6.9 | 5.8 |
| If only timely voters count as hurried | 5.4 | 5.4 | 5.6 | 5.5 |

With the seal at 10 or 15 s there was no difference. Nobody was lost either way, and a stub that is late here may be timely elsewhere, so that change was not kept.

## Reading while idle (f86a2690)

No fault. Turns are given in the same order, under the same lock, and never to more than there is room for. Bytes are still dated before their turn.

## The line of sealed polls (6983cd82, b2c19c8c)

**One fault, mended:** [stuck polls could keep a sound one past its deadline](bugs/line-outlasts-a-deadline.md).
**One is open:** [members who are live for only 5 s can miss their poll's turn](bugs/turn-comes-after-five-seconds.md), against promise 4. Its author pointed that out; the first reading had missed it.

It changes when a box signs, and never what. Boxes that read the seals in different batches can fill their places with different polls, so that none has Q. That ends when those give up their places.

## The rest

None of these has a fault that was found.

| Commit | What was checked | Left |
|---|---|---|
| 7aff403b: pooled memory in a proof's check | One draw of many elements gives the same as several of few, rejections included. A pooled stream keeps nothing unread, and holds only public bytes. The ciphertext is wholly overwritten, and not returned. A kept key is verified by the same rule | |
| eff8accd: one open segment for a run | A running store never uses a segment's number twice, so an open file is never another's. Each read has its checksum. Boxes and gateways still check every proof | |
| 568bbaee: a backlog's bundles share rounds | A command is stamped before it waits, so none becomes late. Only the network's gateways are believed, and each for a second | A lying gateway can add 50 ms to a closed poll's bundles |
| d09cff56: a late upload is ended | Only a timely request for the same ballot does that. An answered request has left the list, so none is answered twice. The voter is still awaited | |
| e92d8547: asking again early | A pause can only shorten, and the time for which the voter is awaited cannot | |
| 2440def1, 7b8d0f20: a busy balance | Q replicas must still name one figure, each after its own barrier. A replica counts once, and for at most 101 figures | A gateway charges its caller less for such a read than replicas charge the gateway |
| 4251061c: spilled slices | What is read back must have the hash that memory holds. Summed slices are all of one size, though dealt ones are not | It can take 2 GB of the replica's disk, and a full disk stops a replica |
| 6a0f4bd3: overdue polls | Each turn is given back, even after an error. Results are proved as before | Each hint sends a poll to the back of that queue. So with over 32 overdue, a lying gateway can put off one's recheck, if the other stream is silent too |
| acfafaac, b48665f4: a swamped ledger | A false word costs a backup at most 3 s, and a share only its head start | |
| e81bfbaa: unused code | No check went with it | |
| c3c7ecfd: a ticket and `TooLate` | It changes only the name of a verdict that two gateways gave | |
| 5ea32104: erasing after a rush | The wait is at most 40 s, a restart takes it up again, and a leaver does not exit before it | An epoch may end in a pause, and the secret then outlasts its key by up to 10 s. The outside check allows 45 s for P44 |
| 19081c3d: slack for a listed date | A liar gains only the time between two sweeps | It has no test |

## The mends of this review, and a close that moves

Another model read these, and wrote none of them.

| Commit | Verdict | Left |
|---|---|---|
| e99080f3: a latecomer | Right, but [three more of its kind](bugs/latecomer-by-an-old-close.md#three-more-of-the-kind) were left, and are mended. An early close can now make a latecomer, but only of one whose timely ticket is another gateway's, which awaits them | See below |
| f9e402cc: no stamps while parting | No fault. Only a proved handover begins it, and it ends with the node, within 2 s | |
| 3aadfe70: the last call | No fault. The line is by deadline, so its head's last call is the soonest. A poll that goes without a place takes none | Polls with one deadline all go in together, as they did before the line |
| 56ff5ce7: names in a refusal | No fault. It changes only words | A host called just `jobs` is still reworded |

**What else is fixed by a close.** Every use of one in `internal/node` and the rules was looked at. The seal, its warnings and a run's clearing go by the close as it is, and a beat clears nothing until it has read the last move.
Held requests and ballots are judged again at a move. The rules use the requested close only before the key, or for polls of version 2, and neither can move. Two things in a gateway stay, from reading:

- It stays wary after an extension. That only has a true latecomer vetted first, and the gateway that gave their ticket awaits them.
- A voter whom it refuses for want of memory, and who is late by the old close, leaves no warning if an unread extension made them timely. They have no ticket.

## The last five mends

A third model read these, and wrote none of them. It found no fork, no unbounded wait or memory, and no voter whom they lose.

| Commit | Verdict | Left |
|---|---|---|
| 27d469c3: [the seal's wait](bugs/outage-uses-up-the-wait-for-gateways.md) | Safe, but not whole. A seal can only come later, and by the close + G. The lost time is saved, and counts from the close. Neither audit sees beats: of a seal's time, both ask that it follows the close, and is cut short just from + G | See below |
| 1d7ef82e: a voter's earliest date | No fault. A late voter who is kept is in no beat, and goes after W of silence | They count toward the gateway's bound on voters meanwhile |
| 541152d4: a jam, by the present close | No fault. It changes what a replica reports, and not how an entry is applied | |
| 514e4107: a key that is gone | No fault. A replica's denial counts once, and the call has a time limit. Only a poll that has ended is affected | With under Q in reach, an expired poll is `Unavailable`, not `Gone` |
| ec3b0e3f: a handover after a restart | No fault. The lease only sets how often records are asked for, and lasts two minutes. It signs nothing | |

**The seal's wait has three gaps.** The first two are older than the mend, and were played on the rules alone, with no voters. Both seals called the gateways absent. The first is a known issue, with a test.

- An outage counts as time for which a gateway has been live. One was first heard 1 s before the close, another not yet, and the ledger was out until + 5 s. The poll was sealed at + 6 s, without the second. docs/ballot-path.md promised W there, and is corrected.
- The W may all come before the outage. With every gateway dead, and the ledger out from + 4 s to + 20 s, its first entry sealed the poll. So a gateway that came back at + 5 s would not be awaited.
- If no beat was logged before the outage, the seal now comes 3 to 4 s after the ledger's return, as the mend's own test shows. With no gateway under a fault, it is due in 2 s.
