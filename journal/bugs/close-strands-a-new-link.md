# A new link was never sent if its poll closed first, or after a restore

**Found by** a tester of [the fix that always sends a replaced link](half-voted-member-gets-no-new-link.md).

**Showed.** A link was replaced while the mail server was down, and the poll that was to send it was cancelled. It was never mailed, and the console listed nobody as awaiting one. After a restore, "End the meeting" likewise mailed no giver, though the poll that had sent the invitations had been resumed.

**Cause.** A message that waits counts as on its way. A close dropped it, and nothing took its place. A poll that ended at once was never tended again, so there it waited for ever. And a restore paused the roll too, even one that had never sent anything, and so had no reason to be resumed.

**Fix.** When a closed poll's messages are dropped, the roll sends the new links among them. The sender does that for any closed poll that has mail. A restore pauses a roll only if it is inviting, or has messages waiting.

**Tests.** `TestANewLinkThatAClosedElectionHadYetToSendGoesFromTheRoll` and `TestARestorePausesNoRollThatHasNothingToRepeat`.
