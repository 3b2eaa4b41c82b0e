# A moved or restored replica was ready while its box was an old copy

**Found by.** [A review](review-of-replicas-and-boxes.md) of [the fix for an empty box](ready-with-an-empty-box.md), on real processes.

**Showed.** Each new machine was given a copy of its box's folder ahead of the move. The four replicas were moved in turn, each once the last said `ready`, which took 3 s. About 230 ballots of 240 with receipts were then in no box. A machine that was restored from a backup was ready as soon.

**Cause.** Only a folder with no stamp counted as copying. Nothing in a box's folder says that it is old.

**Fix.** The replica's folders tell. If it starts with no data, with the mark `restored` or with copied keys, its box counts as copying until it has caught up, over restarts too.

**Cost.** Such a replica is ready later, and not at all while its box cannot run. It serves meanwhile.

**Not chosen.** To wait for the box after every start would hold up a rolling upgrade for any fault of a box. So an old box beside a replica's own latest folders still shows only in `doctor` and the alerts.

**Test.** `TestAReplicaThatIsMovedWithAnOldBoxIsNotReadyWithoutItsBallots`.
