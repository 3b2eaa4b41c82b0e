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

## Still open

- **With ten seconds or less left at the seal,** polls do not wait in the line, since stuck ones could keep them past their deadline. `TestBugPollsSealedTogetherAllMissIfProcessorsFallShort` shows that. Ties by poll number cannot mend it, since its members have no operators to queue at.
- **The line learns only from polls that end.** Boxes that saw twelve cores began with 96 places. When all nodes then had one core, that first round took most of a 20 s window, and 79 of 2,000 polls completed. To begin with fewer places when the seals reach a box late was not tried: far shards would begin so too.
- **With a tenth of the processors** it is not met on real processes. Of 3,700 polls on one core none completed. Operators took over half of it, and were still preparing thousands of shares, and the ledger lost its leader. That build still said only now and then that it was swamped, and the run was not repeated.
- **Members can still be named.** In one run, on three tenths of a core and before the replicas said that they were swamped, five polls that had their totals early named live members. No later run showed it.
