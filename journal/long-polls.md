# Defaults for a long poll

**Problem.** A poll's key is shared among members who are drawn at its request. If too many go for good before the close, its ballots can never be counted.
With a tenth of the operators vanishing each month, one 90-day poll in 55 got no result at 11 of 21. These figures are computed, not measured.

| Option | One 90-day poll fails in | Why not |
|---|--:|---|
| 11 of 21 | 55 | |
| **16 of 31** | 180 | Chosen. The fee is half as much again, and some large polls do not fit |
| Draw successors when members go | 5.8 million | A new protocol. It helps only beyond a month, and little if a fifth go each month |

**Choice.** A long poll gets 16 of 31 where 45 operators are present, and 24 hours to decrypt on any network. That is the most that the rules allow, and gives members who are only away a working day to come back.

- **What is long.** Time counts from the request and not from the opening, since the committee is drawn then.
- **Extensions** draw no new committee. Going by the latest close alone would make every poll of four days long, since by default it may be extended by as much again. So a poll is also long if its latest close is over two weeks off, which is beyond what a week's poll gets unasked.
- **It falls back to 21** if the ledger would refuse 31 as invalid, or if the caller's own fee or limit on the charge does not cover it. A program that sets those would otherwise have been refused.
- **Gateways that differ** are settled as before: the larger committee stands, unless two prove that too few operators are present for it.

**Left.** Go checks for itself that a poll fits 31. JavaScript cannot, so a lying gateway can have such a request refused, unpaid. Naming the committee gets past that.

**Tests.** `TestALongPollGetsALargerCommitteeWhereItCan`, and `TestAPollHasTheSameCommitteeAndWindowAsInGo`, which holds JavaScript to Go.
