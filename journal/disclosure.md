# Withholding across breakdowns, and dealing precincts

Version 2 has one breakdown, and withholds its small groups. A real survey has five, and a transferable vote needs whole rankings.
Both mean decrypting many sums, and sums can be subtracted. [docs/disclosure.md](../docs/disclosure.md) has the rules that we chose.

The design had three readings, and the last added the cell minimum and the dealing of precincts. This entry has those readings' figures, marked *earlier*, and
a further review of those two parts. All the readers were models. *The survey* is FiveThirtyEight's of non-voters in 2020 (CC BY 4.0): 5,836 people,
297 counters, and 16 groups by education, race, gender, income and how often they vote. f is the group minimum, and c the cell minimum.

## Options for withholding

| Rule | Earlier finding |
|---|---|
| Version 2's, on each breakdown | Left 108 of 600 sparse tables unsafe. "North" less "urban" may be one voter |
| A check of rank | Not enough. In one table, three counts added modulo 2 give one vote |
| Bridges of f pairs, from the last breakdown to the first | None of 600 unsafe, twice. Releases all of the survey, even at f = 200. **We took that for enough, and it is not:** counts cannot be negative, so a rare answer shows its voter's group in every breakdown |
| **Bridges and a cell minimum, first to last** | Chosen. At c = 3 or 5 the search exposed nobody |

Earlier, on panels drawn from the survey, with no weights and f = 20:

| People | Panels with someone exposed at c = 1 | Groups released at c = 1 | 3 | 5 |
|--:|--:|--:|--:|--:|
| 100 | 8 of 20 | 7.2 | 5.5 | 4.4 |
| 300 | 13 of 20 | 14.2 | 7.0 | 6.2 |
| 1,000 | 1 of 20 | 16 | 9.1 | 7.8 |
| 5,836 | 0 of 1 | 16 | 13 | 11 |

The price is high. On the whole survey the defaults, f = 20 and c = 5, withhold five groups of 1,394 to 2,574 people: the incomes "$125k or more" and "$40-75k",
and all three habits of voting. Of the 120 orders of its breakdowns, 36 release 11 groups, 54 release 12, and 30 release 13.
One ballot in a rare cell can cost a poll a whole breakdown.

## What the review changed

1. **One breakdown did not quite give version 2's rule.** A lone occupied group needs no bridge, so it was released with c to f − 1 ballots. Nothing leaked, as its sum is everyone's.
   The earlier comparison had left out tables under f. Now such a poll withholds every group, and the rules agree on all 2,401 tables of four groups of 0 to 6, for every f up to 7 and every c.
2. **The ledger's work had no useful bound.** Eight breakdowns of eight make 16.7 million cells. Ten million random ballots occupied 7.5 million, each a count for the ledger to keep, and withholding took 2.4 s.
   Now a poll's breakdowns may make 65,536, and the slowest table that we could build takes 26 ms. The roll's limits are as they were.
   A limit on occupied cells would admit more polls, but could only be enforced by turning voters away.
3. **Two verifiers could differ.** The text did not say which digit of a cell is lowest; whose order "first to last" is; whether c and the bridges see pools and unused breakdowns;
   whether "connect" allows a path; how a voter number is hashed (the prototype used decimal text); or whether a ranked poll with no counters has a sum for everyone. Each now has a vector.

## What held

- **The loop cannot end unsafe.** A breakdown that is all pool leaves the table before it, which was safe.
- **Linear combinations.** `TestEverySmallTable` tries every combination modulo 2 and 3 on 35,727 tables, at c = 1 and 2. None covers under f.
- **Non-negativity.** The sums depend only on the totals of the last table's entries. So without weights, no search can tell apart the c voters of an entry, however good it is.
- **Pooling never makes a safe table unsafe,** since min(a + b, c + d) ≥ min(a, c) + min(b, d). So the code bisects for the least pool. The tests' reference moves one group at a time.

The tests caught each of eight faults that we planted in the code.

## Weights

**We guessed that rounding weights to two decimals was a fair default. It is not.** Earlier, looking at one group at a time, it cut the exposed people from 89 to 29 in a panel of 300,
from 32 to 4 in 1,000, and from 2 to none in the whole survey. One decimal left 6, none and none.

The review used all the released sums together, after withholding at f = 20. A person is *exposed* if some counter's sums cannot be made without them. It searched only counters
that at most eight people picked, and gave up after 3,000 steps, so these are floors. Each is the mean number of people in 20 panels.

| Breakdowns | Weights | Of 100 | Of 300 | Of 1,000 |
|---|---|--:|--:|--:|
| none | two decimals | 0.6 | 0.1 | 0 |
| education alone | two decimals | 16 | 3.1 | 0.05 |
| five, c = 1 | none | 1.3 | 1.3 | 0.05 |
| five, c = 1 | two decimals | 70 | 64 | 13 |
| five, c = 5 | none | 0 | 0 | 0 |
| **five, c = 5** | **two decimals** | **44** | **23** | **1.8** |
| five, c = 5 | one decimal | 7.2 | 2.3 | 0.05 |
| five, c = 5 | quarters | 1.9 | 0.5 | 0 |

It exposed nobody in the whole survey. There, two decimals move a released percentage by up to 0.02 points, one by 0.23, and quarters by 0.48.

No rounding that we tried cures it. The crowd is those who share both an entry and a weight. The plan could count those, but the ledger would need a count for every weight,
and a single unique weight would withhold every group. So the guard belongs where a roll is accepted: **a weight needs its several holders in each cell of the poll,** which `Policy.Reduce` gives,
and not only in each group. This package does not make that check, and even it counts members, who may not all vote.

## Cells are public

A row shows its voter's group in every breakdown of the roll, used or not. In the survey 14 people are alone in their cell. In panels of 100 it is 51 on average, and of 300, 69.
Whoever knows such a person's groups learns their voter number, and whether they voted. Whoever knows most of the groups may learn the rest.

## Options for precincts

| Who shares a precinct | Finding |
|---|---|
| Neighbours in the log | Earlier: accomplices vote just before and after their target |
| Runs of 128 voter numbers | Earlier: a registrar surrounds a voter once, for every poll of the roll. A ballot takes 61 KB |
| **Dealt by a hash of the sealed rows** | Chosen. Each has 100 to 199, and a ballot takes 52 KB |
| Dealt by a beacon over the seal | Not built. It would end grinding, for one more round of replicas at each ranked close |

The last voter can grind the hash with fresh ballots, and a gateway or the leader by ordering rows. That gains nothing unless they know other voters' rankings.
A target's 99 companions are a hypergeometric draw. These are the fewest with unknown rankings that a grinder can expect about half the time, computed for 20,000 ballots:

| Tries | A tenth known | A quarter | Half | Share known that leaves none |
|---|--:|--:|--:|--:|
| 1 | 89 | 74 | 49 | 99% |
| 2^40 | 63 | 41 | 16 | 75% |
| 2^60 | 55 | 33 | 9 | 65% |
| 2^80 | 49 | 26 | 4 | 57% |

Polls of 200 and 1,000 are harder to grind. So the earlier bound, three accomplices for each honest voter, is right for 2^40 tries, though the crowd thins well before that.
We kept the rule. A registrar that invents so many voters can read a ranking by itself, as it can already read a padded group. A beacon would raise its price to over 100 invented voters for each real one, and not stop it.

## Cost

On one core of an AMD EPYC, with Go 1.26: `go test -run '^$' -bench . ./internal/crypto/disclosure`.

| Poll | The plan | Every ballot's sums |
|---|--:|--:|
| ten million ballots in 288 cells | 0.04 ms | |
| ten million in up to 65,536 | 8 to 18 ms | 1.4 s |
| 25,000 ranked | 0.05 ms | 8 ms |
| ten million ranked | 23 ms | 4.8 s, and 240 MB |
