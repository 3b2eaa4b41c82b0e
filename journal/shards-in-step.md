# Shards that end together

**The problem.** Two shards tallied no more polls a second than one, in two runs of three. In [`federation`](federation.md) the shard with a dead box ended 7 s after the other seven, at 29 s.
On one machine `noon` took 7.8 s against a target of 5. [The cost of a close](the-cost-of-a-close.md) has what came before.

**The shards now end together, and no target is yet shown to be newly met.** What is left is the processors' time: the leader's on many machines, and everybody's on one.

## Each change

A gain marked * is that work's part of a profile of `federation`'s leader, and was not run by itself.

| Change | Its own gain |
|---|---|
| A poll's order of boxes comes from its number times the golden ratio, and not modulo the keepers | By count: with up to 16 shards and any one box dead, no box carries 15% over its part. Before, one of four could carry all, and a dead box's polls all went to the next |
| A shard that lags the others lets its polls take 3 s before it narrows its line | In a model of `federation`, the last shard ends at 22.0 s, from 27.0. The ledger needs 20. The other seven end 1.1 s later for it |
| The line begins with 8 places a processor, not 4, unless the boxes are far apart | The worst tally of 900 polls is 0.92 of what it was. See below |
| A member is proved only the leaves that it lacks. Before, all were proved and most thrown away | 6.6%* before, and 5.3% after |
| A few brief jobs are sent with no trial encoding | 3.5%* |
| A replica writes its tables 256 KB at a time, not 4 | A model of a close's writes took 0.61, 0.75 and 0.75 ms a poll, from 0.96, 0.86 and 0.89, in turns. Those writes were 11%* |
| A replica verifies a signature when it proposes a command, and not again when it applies it | up to 5%*, at the leader only |

**Why the golden ratio, and no hash.** A line holds some 16 to 128 polls with neighbouring numbers. A hash would give four boxes 4 ± 1.7 of 16, and the busiest sets the pace.

**Why a shard lagged.** Each line narrows when its polls take longer than its first round did. The shards share the ledger, so all feel its queue. One whose polls also wait for a dead box narrows first, and the others take what it leaves.
The model is `TestShardsThatShareALedgerEndTogether`. Without the rule it gives 19.3 and 27.0 s, where the real run gave 21.6 and 29.1.

**Wrong guess:** that 2 s would do for a shard that lags. In a first model it gained nothing, since the ledger's queue alone took nearly that.

### Places

900 polls of 6 of 10 closed at once, with 600 operators and `noon`'s faults among them, on 32 quiet AMD EPYC cores, in turns.

| | 4 a processor | 8 |
|---|--:|--:|
| Worst tally, s | 2.65, 2.25, 2.11 | 2.29, 2.07, 2.07 |
| Median tally, s | 1.72, 1.46, 1.52 | 1.43, 1.18, 1.30 |
| Nodes' CPU for a close, ms | 57, 44, 45 | 50, 45, 45 |
| Cores idle until 90% of the tallies, % | 21, 26, 26 | 20, 21, 17 |

The host took 3.7% of the first run, and at most 0.2% of the others.

## Where the time goes

| | 900 polls on 32 cores, the last run above | `federation`, at 6d30cf12, which lacks the third and the last two changes |
|---|---|---|
| From the first close to the last result | 2.07 s, with its check | 34.2 s. The last check came at 41.6, from an observer whose host took three quarters of its time |
| The limit | 0.5 s, at 17 ms a poll | 1.7 s |
| Tallies | half by 1.3 s, 99% by 1.8 | half by 20.8 s, 90% by 32.2 |
| Shards | | all eight between 30.8 and 32.6 s |
| Machines, until 90% | 64% computing, 16% sending, 3% on disk, 17% waiting | the leader had 11% idle, and its followers 30 to 50% |
| What polls waited for | their totals, 0.85 s at the median; then 0.31 s for the shares | the seals and an election for 8 s, in which about 1,000 ended. Then the leader, at 700 to 750 a second |
| Why the last were last | three of their first eight members were dead or paused | their place in the line |

**That run of `federation` was slower than the one before, and does not count,** since that observer's voters were sent late. Its hosts took 13 to 21%, and the same work cost 27% more CPU. So it shows that the shards end together, and nothing of speed.
It may also have lost a second or two to a change below: the line no longer widens during an election.

**What stands in the way.** On one machine, a flat 45 ms a poll at the nodes, and 10 more at the observer. No part of it is over a tenth. 3,000 polls then need 6 s of 27 cores.
On many, the leader, at about 7 ms a poll, which no number of shards divides. It took 5.1 cores where a follower took 4.0, and only 8 could be had.

## Stuck polls

[A poll's turn could come after its members' five seconds](bugs/turn-comes-after-five-seconds.md), behind polls that lack members. Those now give up their places to four times as many, on busy machines too.
The line also took an election for such polls, and widened just when the ledger could least bear it. It now waits while most of its polls lack their totals, or a share has been a second at the box.

## When processors fall short

**This is still not met.** 400 polls closed with 20 s to decrypt, and all 205 nodes were moved to one shared core just before. Of those 117 completed before these changes, and 137 after, once each, and in order.
That is 7 a second, at 150 ms each, where 20 could be had. The line had places for the five cores that the box began with, so each poll took 3 s, and spares and retries did the rest.

The model of `TestBugPollsSealedTogether…` now gives each poll its own number and each seat its own seed. These are the polls that miss, of 300. It allows 200 at 0.256.

| Processors, in the test's unit | 0.32 | 0.28 | 0.256 | 0.22 | 0.18 |
|---|--:|--:|--:|--:|--:|
| As it is | 0 | 300 | 300 | 300 | 300 |
| A poll's members prepare at one time, and seats that begin late spread over what is left of the usual time | 0 | 197 | 235 | 269 | 290 |
| The same, spread over three quarters of the time to the close | 0 | 166 | 205 | 245 | 275 |

Neither was kept. They help only because the model's seats begin 30 s before the close: with the usual minute, one time for each poll moved no edge. And the second delays the share of a close that is brought forward.
By reading, the edge is made after the seal. With 10 s left every poll passes the line at once, and 3 s later all their spares join in.

## Tried or weighed, and not kept

| | Why |
|---|---|
| Compiling with a profile: `go build -pgo`, on one merged from all kinds of node | On 900 polls, in turns, a close took 50, 48 and 50 ms against 101, 55 and 50, where the host took 18% of that first run. All nodes' CPU was 508, 555 and 551 s against 808, 518 and 534. No gain shows |
| `L0CompactionThreshold` of 12, not 4, in the replica's database | The model of writes compacted 36 KB a poll in place of 92, and took about 0.17 ms less. But every scan would read thrice the files, and deleted entries would stay longer. Neither was measured |
| A line that narrows to 8 places on a starved box | Where ballots starve it, polls would then end too slowly for their deadlines. There was no time to try both |
| Watches leave the leader in a rush | Perhaps a tenth more polls a second. But 600 watches that begin again are what stalled the second run |
| Members hear of the end after the rush | About 5 ms a poll, which would only move |
