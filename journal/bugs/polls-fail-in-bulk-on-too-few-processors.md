# Polls failed in bulk on too few processors

**Found** by an independent test of version 4.0. With all nodes on one core, 263 of 400 polls missed their deadline, at a third of the rate that the core allowed.

**Cause.** The load fed itself, in four ways.

- The boxes' line never had fewer places than it began with, so each poll outlasted the 2 and 3 s after which members send copies and spares join in.
- [Members copied their shares through the replicas](copies-through-the-replicas-crowd-out-the-work.md).
- A replica said that it was swamped only with 200 callers. With fewer, members began their watches again, nearly all spares were called, and shares were prepared for polls far down the line.
- Nodes took polls with one deadline in different orders.

**Fix.** [The line narrows as far as that quickens polls](../a-line-that-narrows.md), which has the measurements. A replica that a rush has starved for a second says that it is swamped. Ties go by poll number.

**Cost.** In a long rush on starved replicas, a small network's clients are now as slow to leave a silent replica as a large one's.

**Tests.** `TestProcessorsThatAreFarTooFewEndPollsInOrderAtNearlyTheirRate` and `TestPollsThatAwaitASpareOrADiskDoNotNarrowTheLine` in `box/line`; `TestALongRushSwampsAStarvedReplicaThatHasFewCallers` in `ledger/load`; `TestPollsWithOneDeadlineGoByNumber` in `sys/sched`.

## With a tenth of the processors, or seconds to decrypt

After that fix, none of 3,700 polls completed on one core, and polls that were sealed with under ten seconds left still all missed.

**Cause.** Every seat that waited in line listened at a box, woke to look for its total, and went on preparing its share. So thousands that waited took the processors from the few whose turn it was. And polls with seconds left did not wait in the line at all.

**Fix.**

- In a rush only an operator's *front* listens and looks (`seat/front.go`): for each shard its 128 earliest deadlines, and more if the line is quick or those are stuck. The replica's hint of a total wakes any other seat.
- From the close, preparing is dropped if the poll is far back, or the ledger is swamped.
- Polls with seconds left go at once for a first round. The rest wait, but only while machines are busy and shares keep coming (`line/short.go`).
- Once a trial has proved a shortage, the line aims at 1.5 s a poll and not 1, since more then share each batch.

Polls of 3 of 5 at the toy profile, with 20 operators, four replicas and one shard, on real processes. All nodes were moved to one core 10 s before the close. When 400 closed evenly over 15 s, that core ended 19 a second.

| Polls that completed | That rate allows | Before | After |
|---|--:|--:|--:|
| Half: 760 polls, with 20 s | 380 | 427 | 383 |
| A tenth: 3,800 polls | 380 | 153 | 286; with the front, and preparing dropped in any rush, 224 |
| 400 polls, with 10 s | 190 | 0 | 253, before the line's new aim |
| Half, with boxes that see 16 cores | 380 | 519 | not run |

**Each figure is one run,** and the two of the final build had tests running on the next cores. Three of each were planned, but the machine's load then rose to 600. So the half shows neither a gain nor a loss. All polls that completed were among the first in order, and none that failed named a member. The ledger changed its leader once, in the tenth before the fix, around the time that the closes were set.

**Cost.** A poll that is far back and gets its total out of turn waits for the hint, which is up to 1.5 s. Beyond a first round, polls with seconds left wait 0.7 s on idle machines, and behind stuck ones on busy machines a quarter of their time. No large close was measured.

**Tests.** `front_test.go` in `operator/seat`, and `short_test.go` in `box/line`.

**Not changed.**

- **The line's first round.** With 128 first places, the round took 3.3 s, and ended polls faster than the narrow line after it. Boxes that begin with 256 were not tried.
- **`ResumeShare`.** Nine tenths of its 5 ms are the commitment: hashing and transforms, which are already in AVX-512. Less of either would be another proof.

## Still open

- **Members that each have one seat, and all prepare at once** on processors that fall short, finish none of their shares in time. `TestBugPollsSealedTogetherAllMissIfProcessorsFallShort` shows that in a model whose ledger never says that it is swamped. With the real line in that model, all 300 polls still missed. It would need separate processes to prepare in one order.
- **A tenth reaches 75% of the rate, and the aim was 80.** Replicas and boxes still walk over all waiting polls several times a second, which is about a tenth of their time.
- **Members can still be named.** In one run, on three tenths of a core and before the replicas said that they were swamped, five polls that had their totals early named live members. No later run showed it.
