# Elections in the tools

## The problem

Version 2.1 added up rightly, but knew no seats, costs or runoffs. Schulze's method gave other winners than the council's in 186 of 344 Scottish wards. In 478 of 563 budgets the funded projects were not simply the top ones,
and 257 of the 617 with 20 to 200 projects could not be expressed. A real survey of 31 questions needed ten polls for one breakdown by race. Version 3's nodes could run all of these, and no tool could ask for them.

## Choices

None of the alternatives was built, so they have no numbers.

| Question | Chosen | Instead of |
|---|---|---|
| Where winners are worked out | `records.Decide`, which the command, the console, the library and the audit all call | in the ledger, which would freeze each counting rule into an edition |
| A voter's several groups | one text, `North \| 18-34`, in the field that held one group | a list, which would change the store, the register, three digests and the file of passes. Counting a weight's holders by cell also came with no change |
| Weights with decimals | whole units, with the fewest decimals that hold the roll | always six, which widens every counter by 20 bits |
| `1.200` | decimals only if another weight shows that, or the organiser asks for three | guessing by the file's separator, which could make one voter weigh a thousand times too much |
| A tie for a ranking's first place | `tied`, as for every kind | version 2's `winners`, where one seat had two |

## Real ballots

Each row is one run of `quorumglass-lab restage`: three replicas, two gateways, 6 of 11 members, the standard profile, and a process of `quorumglass vote` for each voter. All shared three cores of a busy virtual machine.
Times are seconds. Those marked * overlapped another run's voting or a build.

| File | Ballots | `poll create` | one `vote` | all votes | `results` | `audit` | Against the published result |
|---|--:|--:|--:|--:|--:|--:|---|
| Shetland 2017, ward 4 | 973 | 1.2 | 0.14 | 35 | 0.13 | 1.0 | the same winners, quota and stages, to five decimals |
| Eilean Siar 2017, ward 3 | 1,148 | 1.3 | 0.15 | 47 | 1.5* | 9.5* | likewise |
| Sielce 2019, with a cap on cost | 1,439 | 0.7 | 0.09 | 45 | 0.9* | 6.1* | the same projects funded |
| Grzegórzki 2023, top three | 1,997 | 0.9 | 0.09 | 74 | 0.7* | 7.4* | likewise |
| Tysiąclecie 2024, points | 2,602 | 1.6 | 0.28 | 105 | 0.7* | 11.8* | likewise |
| Men 2018: 28 questions, 4 breakdowns | 1,615 | 1.5 | 0.14 | 60 | 0.10 | 1.1 | the same 91 percentages, in the three single choices that were compared |
| Non-voters 2020: 31 questions, 5 breakdowns | 5,836 | 1.8 | 0.07 | 184 | 0.13 | 4.0 | none was compared |

Six more were cast side by side on twelve crowded cores, with 9f6621f8. Each gave the published result, and passed its audit.

| File | Ballots | `results` | `audit` |
|---|--:|--:|--:|
| Highland 2017, ward 10 | 5,001 | 0.48 | 2.2 |
| East Renfrewshire 2017, ward 4 | 10,203 | 0.67 | 4.0 |
| Edinburgh 2017, ward 1 | 14,207 | 0.63 | 4.8 |
| Burlington 2009 | 8,980 | 0.48 | 3.5 |
| San Francisco 2010, district 10 | 18,001 | 1.16 | 6.4 |
| Wawer 2020 | 5,452 | 0.08 | 1.8 |

Łódź 2022 was cast last: 90,494 ballots on 160 projects, in 46 minutes, on three or four cores that other tests shared. The voting was paused for four of them.
Its 160 totals and 16 funded projects are the published ones. The result came 3.5 s after `poll close`, the audit took 32 s, and all the nodes kept 7.7 GB.
We guessed that a wide ballot's proof was most of a vote's cost. A profile had 40% in the kernel, and Go's scheduler and collector next. With one thread and fewer collections for each voter's process, 600 votes took 10.6 s in place of 15.1, though only the slower run was profiled.

Of the men's survey, `--cell-min 1` releases 8 groups of 12. In a second run all 1,604 published percentages of its questions, for those groups and for everyone, came out the same.

Every released total was the sum of the file's ballots. The wards are from mggg/scot-elex, with gerrymulvenna/council17's transcribed stages, the budgets from Pabulib, and the surveys from FiveThirtyEight (CC BY 4.0).
No command was slow enough to tune.

## What was not expected

- **The default cell minimum withholds much of a real table.** Of the non-voters' 16 groups it released 11: the fifth breakdown went whole, and two groups of the fourth, each with over 1,300 ballots.
  With `cell-min: 1` all 16 were released. Of the men's 12 groups it released 6.
- Both surveys were run with `votes-may-show`, for their weights of four decimals.
- A request with a transferable vote must say that it is unweighted, even if every weight is 1. The first one was refused for that, so the client's defaults now set it.
