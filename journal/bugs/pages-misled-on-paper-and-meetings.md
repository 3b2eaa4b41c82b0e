# Pages, mail and the log misled about paper and meetings

**Found by** an independent test of version 4.0, in a browser.

| Showed | Fix |
|---|---|
| In a paper election the online leader stood under "The answer" | The pages say "Online votes", and put nobody first. The console's summary has every candidate |
| A region whose members all voted, mostly on paper, had "Too few people voted", and the report "failed: TooFewBallots" | They say that too few voted online. The launch warns of a contest in which half or more must |
| The paper form demanded "Left blank", and no result had it | The paper's own figures have it |
| A mistyped paper total, a bad time under Extend and a long motion were refused in the code's words | They say what the totals add up to, which times will do, and how much to cut. Times in UTC are shown in the reader's zone |
| A motion that was set aside gave its planned close | It gives its end |
| The log had a refused action as done, and a proxy's end only as a new link | An entry that precedes its action says "asked to". A proxy's end is named |
| The help desk saw who had voted, and drafts, unannounced | The Team page and the guide say so. It needs the first to help a voter |
| A replaced link was mailed by both an election and its roll | Only the roll sends it |
| French mail opened an English ballot | A mailed link and a letter's code carry the member's language |
| A giver's page did not mention the proxy | It does. The page cannot tell why a link was withdrawn |
| "Add one for each Region" made a seat for those with none | It leaves them out |
| A search for O’Brien missed O'Brien | Both are folded to one |
| Replace was offered for a link that had voted | It is not |
| A worded motion's result did not name its sides, and the review had raw terms and no limits by category | They do, in words |

**Not changed.** Members' pages still cannot name the winner of a paper election, since [the network is not told of paper](../paper.md). They say that the organiser declares it. Logging an action only once it is done was not chosen, since a crash could then hide it.

**Cost.** Programs that read the log find "asked to launch it" where it had "launched it".

**Test.** `TestEveryPageAndMailSaysWhatIsSoOfAPaperElection`, `TestEveryPageSaysWhatIsSoOfAMeeting`, `TestADraftLosesNothingThatWasTypedOrChosen`, `TestALinkThatHasVotedIsNotOfferedForReplacing` and `TestATeamHoldsAWeightedMeeting`, in a browser.
