# A review of the last changes

**The problem.** The nodes were changed after 45faed55, with little time left for soaks and the outside check. So each commit under `internal/node`, `net`, `protocol` and `crypto` was read by a model that wrote none of them.
It looked for lost or unsynced data, a fork, a check that had gone, a timely voter who is not awaited, a reused buffer, a race, an unbounded wait, and a stall by one liar or one dead node.
What follows is from reading, unless it gives a run. [changed-tests.md](changed-tests.md) judges those commits' tests.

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
