# Safe defaults: weights, the minimum and the variance

**The problem.** Each ballot's weight is public. In a poll of 16 random holdings with default settings, one subset fitted the total, and all 16 votes were read in 0.1 s.
`poll create` warned only after paying, and never with `--json`. With the old minimum of three ballots, two voters learn the third's vote. With a number's variance, which was on, one voter learns both other values.

These are defaults of the tools. The ledger's rules are as they were, and an explicit `--min-ballots 1` stands.

## Weights

| Option | Outcome |
|---|---|
| Warn | that was version 2 |
| Round by default | it changes who wins, and rounded to two digits one of the 16 votes still showed |
| Refuse only a weight that nobody else has | two holders learn each other's vote, and one group's lone holder is missed |
| **Refuse unless each weight has five holders in its group, or the organiser says `votes-may-show`** | chosen. Five is judgement, and not measured. A roll of equal weights is exempt |

Latecomers are held to the same rule, unless the roll has rare weights already. The Go library checks `Poll.Voters`. The JavaScript one never saw a roll, so it asks for one if the cap on weight leaves room for weights.
Neither keeps a list of voters, so neither can check a pass that is issued later.

### Five holders were no guard

In version 3.1, with every default, five holders of 1,000 and twenty of 10 were accepted with no word on secrecy. One of the five voted, with twelve of the rest. The result was For 80 and Against 1,040, which shows that vote. The rule counted the roll, but only those who vote hide each other, and nobody knows at the launch who will.

A larger number only moves the case. Withholding a result whose ballots have a rare weight would let one abstention veto a poll, and no count can hide a voter who decides it. So version 4 deletes the rule: unequal weights always take `votes-may-show`, and so does adding a member, or a new weight, to a roll that then has them. A poll whose request says so does not ask again. The libraries had no way to consent for a latecomer, so they got one, or a weighted poll that 3.1 had opened could admit nobody.

## Telling the voter

The first two editions' request has no field for the organiser's choice.

| Option | Outcome |
|---|---|
| A sentence added to the description | a second meaning for a signed field, in one language, and copied into the next poll |
| A mark in the link | not signed, and lost with a bare pass or another program's links |
| Only the voter's own weight | the one voter of weight 1 among large holders is told nothing |
| The weights of the ballots so far | the first voter sees none |
| **Warn if the cap on weight is above the number of voter numbers, or the pass weighs more than 1** | chosen |

So the page also warns where every weight has five holders. We first took that for a false alarm, but it is not: only those who vote hide each other, and the page cannot know who will.
The sentence says "if few ballots have the same weight as yours". It covers polls that version 2 made. It is needless where all have one weight above 1, or the cap was raised and not used.
It misses a voter of weight 1 whose organiser's program gives others weights under a cap of one each. The five translations are a model's, like the rest of those pages.

## The minimum and the variance

The minimum is the greatest of 3, half the roll up to ten, and a twentieth of it up to 100. A flat ten would fail every board of nine. It changes rolls of 7 to 180, whose polls now fail at a turnout that used to pass.
A number's variance is off in the command and the console, as it was in both libraries. A scale keeps its variance, which follows from the counts that it shows anyway.
