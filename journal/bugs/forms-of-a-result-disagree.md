# The forms of a result disagreed

**Showed.** The text named a winner in each group, even below the quorum. CSV hid a missed quorum and a lot, and the explorer a lot, a weight's decimals and the stage of an election by Meek's rule.
The module funded other options above 2⁵³. Options that could never be funded were called tied. A motion that one vote would carry had a "margin" of 6. `--blt` and callbacks had no warning of shut-out voters.

**Found by** an independent test of results, counts and audits, and one of the pages.

**Cause.** Each form worked something out again, more simply than the count does, or returned before the warnings. The module made Numbers of costs. The budget left what did not fit as undecided.

**Fix.** Each form takes the count's own word. A motion's margin is the least weight that `Carried` says would turn it, and a missed quorum has one. Costs are BigInts in the count, and digits in JSON above 2⁵³.

**Cost.** CSV may have four more columns. In the module a cost may be a string, and one above 2⁵³ must be.

**Test.** `TestEveryFormOfAResultSaysWhatWasDecided` in internal/cli, `TestWhatCannotBeFundedIsNeverTied` and `TestAMotionsMargin` in internal/count, `TestRankingsAndPlans` in web/moduletest, and `TestThePagesSayWhatWasDecided` in web/browsertest.
