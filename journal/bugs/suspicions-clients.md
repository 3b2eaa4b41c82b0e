# Suspicions and smaller things: the clients, the console and the pages

Those that were raised against version 2.0, and what became of each. The tests are in `internal/cli` or its packages unless another place is given.

| What was suspected | Now |
|---|---|
| A voter who is added again after a restore votes twice | Mended: `TestAVoterAddedAgainAfterARestoreVotesTwice`. The console's file from version 2.0 gets the same refusal |
| `poll issue --replace --address` takes a malformed address, or another voter's | Mended: `TestReplaceGivesAPassToAnotherVotersAddress` |
| A waiting `poll remind` holds the desk, and sends a revoked link to the wrong address | Mended: `TestAWaitingReminderSendsTheRevokedLinkToTheWrongAddress` |
| One message on which the mail server hangs up holds up all the rest | Mended: `TestOneMessageHoldsUpAllTheMail` |
| Behind 256 held polls a lost release is never sent again | Mended: `TestBugALostReleaseIsNeverSentAgainBehind256HeldPolls`, in `internal/node/gateway` |
| On a slow link a result never arrives | The first fix did not work over real connections. [Mended now](download-seemed-to-stand-still.md) |
| The module takes an older poll for the new one | Mended: `TestAGatewayPassesOffAnOlderPollToTheModule`, in `web/browsertest` |
| At a start, reminders go to those who have voted | Mended: `TestThoseWhoHaveVotedAreToldThatTheyHaveNot` |
| A tiny workbook takes all the memory | The first fix left four ways. [Mended now](workbook-still-took-too-much.md) |
| `ann@example.org,1,200,` gets weight 1 | Mended: `TestAWeightWithACommaIsReadAsOne` |
| A total above 2^53 is rounded on the pages | Mended: `TestThePageRoundsATotalBeyond2To53`, in `web/moduletest` |
| The page forgets having been in line | Mended: `TestAVoterWhoWasInLineIsToldThatNoBallotCame`, in `web/browsertest` |
| A resumed revocation that has expired is called "not replaced" | Mended: `TestAWrongClockLeavesAVoterWithNoLinkForGood` |
| A gateway that falsely says "in line" has a late voter told "You voted in time" | True. Nothing can show when a ballot came but a gateway's word, so [the page and `vote` now say whose word it is](page-gave-a-lone-word-as-fact.md) |
| `Amend` takes one gateway's word if a rival had its number and a later amendment has followed | It takes two now. New test: `TestOneGatewayCannotSayThatAnOvertakenAmendmentWasMade`, in `internal/net/client` |
| After a clock that was once past the retention, the console never saves the archive | It forgets a try that is dated in the future. New test: `TestAnArchiveIsTriedAgainAfterAClockThatWasFast` |
| The README says that the command line and the Go client trust no gateway, though one could make them pay twice or show a false balance | Those are mended: [the older poll](older-poll-passed-off.md), [a refusal](refusal-on-a-gateways-word.md) and [the balance](false-balance.md) |
