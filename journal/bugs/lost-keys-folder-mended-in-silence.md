# A lost keys folder was written again with no warning

**Showed.** `TestSecretsThatGoFromUnderARunningMemberAreWrittenAgain` failed once in CI: a member's secrets were back, and its log never said so.

**Cause.** The rereading of key files had moved to the preparing of a share. If that came before the heartbeat's chores, it mended the files, and the chores found nothing to report. The warning matters, since `identity.key` is not written again.

**Fix.** The ring remembers such a file until the chores have reported it.

**Test.** `TestALossThatSecureMendsIsStillReported`.
