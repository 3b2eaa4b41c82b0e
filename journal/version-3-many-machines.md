# Version 3 on many machines

These were the manual's figures until version 4. Each is from one run, on AMD EPYC virtual machines 80 ms apart, whose hosts took up to a fifth of their time.
Packets were up to 60 KB unless it says otherwise. The settings and the failed runs are with [the day](the-day-on-shards.md) and [`nation`](nation.md).

## The whole day

`workloads/day-shards.json` is 300 polls of 50,000 in 35 minutes. Operators, the leader and a gateway are killed, and a replica and a box are wiped. The ledger keeps its quorum.
`nation-quarter.json` is 601 polls in 200 s, which close together. A gateway, a keeper and the leader are killed, and a box is paused. Both have 2,000 operators.

| | `day`, at ebfb76eb | `nation-quarter`, at dec08767 |
|---|--:|--:|
| Cores of replicas; boxes; gateways | 40; 240; 64 | 32; 128; 160 |
| Polls complete and exact; audited in full | 300; 300 | 601; 60 |
| Ballots counted | 14,999,695 | 1,944,120 |
| Lost; of those, [owed a receipt](../docs/promises.md#receipts) | 299; 0 | 404; 0 |
| Results that warn of voters shut out | 32 | 9 |
| Receipt wait: median, p99, worst | 0.78, 1.17, 3.4 s | 0.68, 1.30, 3.4 s |
| Tally wait: median, worst | 1.8, 3.0 s | 5.3, 10.9 s |
| CPU ms for a ballot: replicas; boxes; gateways | 0.9; 4.9; 1.9 | 0.7; 2.5; 2.0 |
| Their largest processes, MB | 1,241; 600; 714 | 1,559; 472; 645 |

## Fifty thousand a second

**`nation` fails.** It ran at dec08767 with four replicas, 56 boxes and 32 gateways, of eight cores each.

Before any fault it took 41,000 ballots a second, with a median receipt of 0.88 s and a p99 of 1.5. The leader's machine was two thirds busy.
Then one poll was offered 10,000 a second, and took half, and a keeper died. Receipts fell to under 17,000 a second, and came over 40 s late.
The run was stopped at its close, with about 2.4 million voters waiting, and was not checked.

## Shards

`workloads/shards-N.json` overloads boxes of one core, with four keepers. All passed, at 5f32937a.

| Shards | 1 | 2 | 4 |
|---|--:|--:|--:|
| Receipts a second | 863 | 1,764 | 3,542 |

## Real power cuts

`workloads/outages.json` sends 96,000 ballots to 101 polls, which close in five waves. Just before three of those, the leader, all keepers, and all operators lose power, and every unsynced write.
At the fourth the leader's clock is an hour ahead, and at the fifth the network is split. Both runs passed.

| Packets of up to | 60 KB, at 5f32937a | 1,500 bytes, at f86a2690 |
|---|--:|--:|
| Polls that failed rightly, for want of a threshold | 2 | 7 |
| Ballots with a receipt | 95,870 | 95,899 |
| Lost, and owed a receipt | 0 | 0 |
| Tally wait: median, worst | 2.7, 9.8 s | 2.7, 8.9 s |
| The latest seal, of the 7.5 s allowed | 7.5 s | 6.9 s |

## Cost

**A thousand ballots cost 2 to 3 cents,** at a large cloud's round list prices:

| | `day`: five keepers | `nation-quarter`: four |
|---|--:|--:|
| Cores while voting, at $0.05 an hour | $11 | $1 |
| Disk for 30 days, at $0.08 a GB | $165 | $17 |
| All traffic, at $0.09 a GB | $215 | $22 |
| A thousand ballots | 2.6 cents | 2.1 cents |
