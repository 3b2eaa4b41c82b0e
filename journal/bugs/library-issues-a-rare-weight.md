# The libraries issued a weight that nobody had checked

**Found by.** An independent test of results.

**Showed.** In a poll launched without weights, one voter was issued 20, and the totals showed their vote.

**Cause.** Only spare numbers were checked.

**Fix.** In such a poll any weight above 1 is checked as a newcomer's is, in both libraries.

**Cost.** Such a program must list its voters. In a weighted poll, a first voter's weight is still the caller's word.

**Test.** `TestTheModuleKeepsItsRollsRight`
