# A line far apart

**The question for many machines.** In `federation` the machines mostly waited, with each shard's [line](a-line-that-narrows.md) at its floor. How wide should it be at 80 ms, and where does a poll's time in it go?
One machine cannot say: with the distance simulated, twelve cores are full at 150 polls a second, and a shard must end 200.

## Where a poll's time goes

A build with timers at a box gave these, in ms from the poll's call, on a sound shard at about 200 polls a second.

| The box reads of its total | t shares are checked | The result is back | The batch leaves | Q boxes have it | The ledger answers | The box reads of the end |
|--:|--:|--:|--:|--:|--:|--:|
| 500 | 680 | 770 | 890 | 1,210 | 1,450 | 1,680 |

That is 21 round trips, of which a lone poll needs 9. The waits for company are only some 300 ms of it, and to halve them would double the leader's commands, so they were left.
The line took 2 s, or a quarter more than the quickest poll, for a queue. Most polls took longer on idle machines, and one in four far longer for want of a member.

## The design

- **A far line goes by its rate.** It has room for as many polls as end in 32 round trips, but in no more than 2 s and 8 round trips, so that members' timers do not run out. At 80 ms that is 2.6 s. A near line is as before.
- **It opens to thrice its first places** if the first rounds' polls are quick, counted from the end of an election if there was one.
- **Spares stand by at the carrier.** A dead member has no stream there, so the box tells a spare of the total in its place. A member that is only paused, or whose machine has vanished, is still missed only by the replica.
- **It keeps batching until its last round has thinned,** since that round is a quarter of the rush.

Three faults showed on the way.

- The first places went by the processors that the box was using, and an idle node gives most of those up. So it began with 16 places where it should have had up to 256.
- A slow lane held back the pieces of polls that prefer another box, even a dead one. Such polls took over 6 s.
- One connection between two boxes, with Linux's usual buffers, carried the shares of about 65 polls a second. Shares now take two.

## On 128 cores

A quarter of `federation`, with its faults: 5,000 polls, two shards, 500 operators and three gateways, 80 ms apart. Each row is one run, and adds to the one above. The host took up to half of some machine in each, so a second or two means little.

| Build | Replicas' processors | Half, s | The first shard to end | The last | Lost, none owed |
|---|--:|--:|--:|--:|--:|
| Before | 2 | 19.4 | 25.2 | 32.8 | 152 |
| Growth by each poll's time, and spares standing by; two gateways | 3 | 14.6 | 24.0 | 24.1 | 92 |
| By the rate, and the first places mended; send buffers of 32 MiB | 3 | 9.2 | 13.0 | 16.3 | 85 |
| A dead box's polls carried, and the last round batched; usual buffers | 2 | 10.8 | 14.4 | 18.0 | 86 |
| Two connections, and a lagging shard by its rate too | 2 | 8.8 | 13.9 | 15.5 | 85 |
| Opening after an election | 2 | 9.6 | 15.9 | 17.0 | 79 |

The checker passed all but the first row, where it counted 62 violations. Its output was not kept, so their kind is not known.
From the third row on, the last shard is the one with the dead box. In the second row one gateway was left, which passed on the proofs of under 300 polls a second, and seals came late.
In the fifth the limit was one operators' machine, at 92%, and in the sixth a box's, at 83%. So the last change shows no gain, though the dead box's shard had 486 places after 4 s in place of 179.
The spares' own gain was not timed. The leader here had a quarter of the real one's work, on a quarter of its processors.

## Cost

- In `pace_test.go`'s model, a far shard whose processors can end only 30 polls a second ended 1,424 in a minute, where it ended 1,670. Its first round is 160 polls, and was 112 or 128. At 60 and 120 a second it loses nothing.
- Before a close a box holds a stream for each member, and not only for the first t. It takes at most 8,192 of spares.

## Wrong guesses

- **That the line could begin as wide as it ends.** With 384 first places, that same model ended 463.
- **That a place more for each quick poll finds the width.** News of a queue comes a round late, so it reached 1,024 places where 650 were enough, and polls took 4 s.
- **That an election always shows as an outage.** It silences the log for about a second, which is just the threshold.
