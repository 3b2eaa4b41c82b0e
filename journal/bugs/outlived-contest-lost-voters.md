# A contest past its retention lost the others' voters, with no warning

**Found by** a tester of the fixes to version 4.0.

**How it showed.** One contest of three was cancelled, and its retention ended. The ledger was then out across the close. Members at a terminal, and those who still gave that contest's answer, were told `TooLate`, though they began 8 s early. The result did not warn. With no fault at all, the page said that the contest "cannot be found yet", and that only part of the ballot was counted. And a `vote` that was interrupted noted its first contest, so it could not carry on if that was the outlived one. One that gave an answer for it was told to run again, for ever.

**Cause.** Gateways serve no details past their retention, so the request went on to the ledger. But they still had the bytes, and so took it for one that memory answers, and noted no look-up. Clients asked for those details only to hear that they had gone, and then searched the ledger for the contest.

**Fix.** One function says what memory serves, for both the answer and the note. Clients ask for no details that the proved record shows to have gone, and place the poll [by the order of the launch](cancelled-poll-broke-a-live-election.md), as the organiser's tools do. Only a poll that has ended is placed so, and no ballot can go to it. `vote` notes the contest that closes last, and takes an outlived one for settled.

A gateway that restarts lists every outlived poll that is like a missing contest, since it cannot tell which it was.

**Cost.** The page's part is 560 bytes, and its first load had 100 to spare. So the build now leaves out of that page the methods that only programs call.

**Tests.** `outlived_test.go` in `votecmd`, and `TestThePagesBallotIsWholeThoughACancelledContestIsOutlived`.
