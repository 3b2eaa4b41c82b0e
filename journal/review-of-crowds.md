# A review of crowds, and of edition 5's seal

Somebody who wrote none of it tried to lose a timely voter. Three things were mended: [the timer](bugs/timer-kept-voters-from-gateways.md), [the date of a stub](bugs/stub-dated-after-its-turn.md), and [the milder warning](bugs/others-served-against-a-word.md).

## Catching up

Both rules were played against the same scripted gateways. These are how many of 32 a voter of a large poll has tried by the close: in 3.1, with the timer alone, and now.

| Seconds left | 30 | 60 | 120 | 290 |
|---|--:|--:|--:|--:|
| They hang | 10, 10, 10 | 10, 11, 13 | 11, 12, 18 | 15, 15, 26 |
| They feign a crowd | 4, 4, 4 | 5, 5, 6 | 7, 5, 8 | 10, 6, 11 |
| They hold the ballot | 4, 4, 4 | 6, 6, 13 | 10, 6, 18 | 20, 8, 26 |

It overshoots, since it charges each gateway only the least that 3.1 could have spent on it. In 400 drawn mixes of eight conducts it fell short in 5, each time by one gateway. All of those had a gateway that breaks uploads, which 3.1 did not count if it looked between two.

The cost is from `lab/crowd`. In the first four rows 36,000 voters come in a poll's last two minutes, at 300 a second. Crowds that come within the last 30 s are as before.

| Case | Before | Now |
|---|--:|--:|
| Four gateways, and boxes that take 200 a second: seconds to the seal; stubs for each voter | 187; 4.6 | 182; 4.8 |
| Sixteen | 183; 6.7 | 189; 8.4 |
| Four whose own processors are far too few: voters lost, with a warning | 8,531 | 8,531 |
| Sixteen of those | 8,733 | 8,740 |
| Shared cores at 70%, far from the close, two minutes after the boxes stalled for 45 s: voters who still wait | 14,173 | 39,169 |

**The last row is the price of `TestOneHonestGatewayIsEnough`,** and not of catching up. That test wants a receipt within two minutes behind three faulty gateways, however far the close is. The three other stalls of 45 s left as many waiting as before.

| While two answer, the third and fourth gateways are tried after | Still wait | Verdict |
|---|--:|---|
| 120 and 240 s | 14,173 | Fails that test |
| 100 and 101 s | 25,132 | Receipts dip under 90% as the whole backlog widens twice at once |
| 75 and 100 s | 30,107 | Passes, with a further constant that is fitted to a stall of 45 s |
| **50 and 100 s** | 39,169 | **Chosen** |

## What else was tried

| Try | Result |
|---|---|
| Two of three gateways are cut off at the close, on whole nodes | The seal waits D, and the warning is the full one. With one that comes back it is the milder |
| Listed gateways of 3.1, in edition 5, as processes | With one, two or three of three, an ordinary poll counted all eight voters, with no warning. With one or two, so did a contest |
| A contest, when every gateway runs 3.1 | It is not sold: they will not pass the request on, and the organiser is told that its fate is unknown. By reading, it could be bought through an unlisted gateway, and would then fail for too few ballots |
| `shards_out` from a liar, by reading | It needs every live run of the listed gateways, so one honest gateway keeps sales and G going |
| `shards_crowded` from liars, by reading | Over half of the listed can add the bounded time. `LastMoment` always leaves members G |
| `SetElectorate` against a move or a change of the roll, by reading | An early close needs a count of the present revision. A later count is allowed for by the audit. A member who joins after the move has only the time left, as in any poll |
| An outsider's ballot at a box, by reading | Boxes check with the poll's `Admits`, and the rules refuse the row as well |
| A connection that has begun goes ahead of every address, and not only of its own | One run: sealed at 42 s and not 57, with 1,278 receipts and not 1,399, and 82 owed voters lost and not 42. Not kept |

**"A connection waits once" holds only within one address.** Where each voter has their own, the trace showed four to six waits of 1 to 7 s for one stub. [Its gain](crowds-on-real-nodes.md#one-wait-for-a-connection) was measured on a workload whose voters share addresses.

The milder warning can still show when a voter who used two gateways was lost, if the second of them lied. Not tried: voters who outnumber connections, and clients of 3.1.
