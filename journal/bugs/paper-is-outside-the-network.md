# Paper saves no contest with too few online ballots, and no page names its winner

**Found by** an independent test of version 4.0, in a browser. [The words were mended](pages-misled-on-paper-and-meetings.md). These two are left.

**How it shows.**

- All five members of a region vote, two of them online. The contest fails, and its paper cannot be added.
- Once the paper count is signed, members' pages and the public page still have only the online votes. They say that the organiser declares the result.

**Cause.** [The network is not told of paper](../paper.md).

**Why neither is mended.**

- A committee opens no total of fewer ballots than the poll's minimum, since that would show how they voted. Paper cannot count towards it: the paper totals are published, and taking them away leaves the few online votes. Counting the paper alone would drop ballots that were acknowledged. So the minimum is the organiser's choice, and the launch warns of a contest that is at risk.
- A page can show only what the network has. Publishing a signed return there needs a new kind of write, a rule for replacing one, and a check in each page. That is a feature.

**Tests.** `TestBugAContestWithTooFewOnlineBallotsTakesNoPaper` and, in a browser, `TestBugThePublicPageNamesNoWinnerOfAPaperElection` are expected to fail.
