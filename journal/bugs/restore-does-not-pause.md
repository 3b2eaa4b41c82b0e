# A restore did not pause an extended poll's mail

**Found by.** An independent test of the connectors.

**Showed.** 30 of 30 voters were mailed again, unasked.

**Cause.** The restore judged whether a poll was open by the backup's close and the computer's clock.

**Fix.** It pauses each launched poll that the log has not shown to be closed.

**Test.** `TestARestorePausesAPollThatWasExtendedSince`
