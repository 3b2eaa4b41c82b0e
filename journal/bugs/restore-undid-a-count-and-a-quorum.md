# A restore brought back an outdated return, and hid a lack of quorum

**Found by** a tester of the fixes in version 4.1.

**How it showed.** A backup was saved once the paper count was signed. More envelopes changed the winner. After that backup was restored in the same console, the certificate elected the loser, with no notice. Likewise a motion that was "Carried, but the meeting lacked its quorum" became plain "Carried" after a backup from before its close.

**Cause.** Both facts are known only to the console, and a restore replaced the records that had them.

**Fix.** A restore keeps the console's notes of a quorum, even for a motion that the backup has as a draft. If the console had another return than the backup, or knew that one to be outdated, there is no result until the count is signed again.

**Cost.** Nothing in two returns says which is the later. So a newer backup from another computer must be signed again too, if this console had signed another count.

**What is left.** A console that never had the later count cannot know of it.

[Dated decisions](restore-undid-decisions.md) have since taken the place of this fix.

**Tests.** `TestARestoreBringsBackNoOutdatedReturn`, `TestARestoreKeepsThatAMeetingLackedItsQuorum`.
