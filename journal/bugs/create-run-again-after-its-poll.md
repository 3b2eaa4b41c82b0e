# `poll create`, run again, said that a poll was open which had ended

**Showed.** Ctrl-C while it waited for the key, and the same command after that poll was over, meant for the next. It wrote the old poll's passes, and exited with 0.

**Found by** the breaking of the fourth session's fixes.

**Cause.** [The saved payment is kept](interrupted-create-paid-twice.md) until its poll is seen to open, and one that is complete has its key too.

**Fix.** A run that takes up an earlier one's payment looks at the poll first. If that is over, it says so, forgets the payment, and exits with 3.

**Cost.** One more read in such a run, and the command must be run once more for a new poll.

**Test.** `go test ./internal/cli -run TestACreateThatIsRunAgainAfterItsPollSaysSo`, which fails without the fix.
