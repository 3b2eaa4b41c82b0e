# The two verifiers gave different verdicts

**Found by.** An independent test of results.

**Showed.** They differed on a doubled leaf of a release, on a false `sinceRoot`, and on a spoilt file beside a missing dealing.

**Cause.** The second verifier took any number of leaves, preferred the stated root to the known one, and gave up on the dealings before it compared files with the record.

**Fix.** It does each as the command does.

**Test.** `TestALockedPollFromTheCommandLine`
