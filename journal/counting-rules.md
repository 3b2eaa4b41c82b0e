# The counting rules

**Problem.** Version 2.1 gave totals, and Schulze's places. It could not fill seats in proportion: in two of five Scottish wards, Schulze's top places are not those who were elected.
[docs/counting.md](../docs/counting.md) has the rules as built. This says why they are so.

## Ties

Only a tie that decides a seat should be reported. We counted 100 random elections of each size, in which each voter ranks a random number of candidates in random order. That is a hard case, since nobody is popular.

| Voters, candidates, seats | Meet a tie (Scottish, Meek) | Reported as tied | Of those, the search gave up |
|---|--:|--:|--:|
| 20, 6, 2 | 64, 67 | 17, 26 | 0, 0 |
| 30, 10, 3 | 96, 94 | 27, 47 | 0, 0 |
| 50, 15, 5 | 99, 99 | 44, 66 | 0, 0 |
| 40, 25, 7 | 100, 100 | 89, 91 | 28, 2 |
| 200, 30, 9 | 100, 100 | 30, 94 | 0, 0 |

1. **Stop at the first tie.** That is the first column: nearly every small election would have no result, though many of those ties are between sure losers.
2. **Exclude sure losers together.** Not built. The Scottish rule has no such step, so the stages would not be the published ones.
3. **Follow every tie each way.** Chosen. Positions never change and have a key, so a tie of k costs some 2^k positions and not k!. The slowest count above took 1.1 s. Budgets use the same search.

The Scottish look-back seems to need every earlier stage, which would make all keys differ. One ordering of the candidates, refined at each stage, holds all that it needs.

The table also says that a small poll should name a lot beforehand. The lot is a hash of the seed and the option's number, and not a shuffle, so it needs no generator to be specified.

## Arithmetic

Ten million ballots at nine decimals pass 2^53, and weights of 2×10^10 pass 2^64. So totals are big integers. Weights are first added up in 64 bits, for each parcel of one value or each route through the elected, and only those sums are multiplied.

## Meek's rule

We read the PR Foundation's reference rule in Jonathan Lundell's Droop, and kept its nine decimals, its rounding up and its quota. We differ in three ways:

- It carries keep factors from stage to stage, so its totals depend on the order of exclusions, and the search could share no positions. Ours start each stage at 1.
- It stops when the surplus is small or no longer falls. After a fresh start that can be too soon, since one elected candidate may pass all to another. Ours stops when no keep factor falls.
- It elects at the quota exactly, so rounding could pick one of two who are level at it. Ours wants a margin.

We did not run another program's Meek count, and have no published one to compare with.

## Checks

| Ballots | Agree with the published result in |
|---|---|
| Five Scottish wards of 2017, from the MGGG's scot-elex, with stages from Gerry Mulvenna's council17 | quota, winners, and all 44 stages to five decimals. Meek's rule elects the same |
| Burlington 2009 and San Francisco's District 10 of 2010, from PrefLib | the winners. The last pairs are 4,313 to 4,060 and 4,318 to 3,878; the official counts had 4,313 to 4,061 and 4,321 to 3,879 |
| Five Polish budgets, from Pabulib | every funded project, in order; and Kraków's Borda totals |
| Debian's leader of 2006 | the winner |

Those files are not in the repository. The wards settled one doubt: the last exclusion's ballots are moved, though that can change no winner.

The tests compare both rules with slow counts that try every way through every tie: the Scottish one ballot by ballot, and Meek's in floating point. Once we ran 40,000 elections of 6 to 8 candidates for each rule, and all agreed.

**A wrong guess.** The test first demanded that 5% of its elections have a harmless tie. By Meek's rule 4% do: with few candidates, most ties matter. It now asks for 1%.

## Speed

A million ballots take 1.3 to 2.5 s on one core. The Scottish count allocates 1.1 GB in all for that, as it copies ballots into parcels. It is not on a critical path, so we left it.
