# `poll invite` exited with 1 on a poll that had closed

**Showed.** So did `poll remind`. The guide has 3 for `TooLate`, and they gave that if the poll closed while they were sending.

**Found by** [the breaking of the third review's fixes](review-3-break-console.md).

**Cause.** The desk's "This poll has closed" is a sentence for the console, and has no reason.

**Fix.** The command line gives it as `TooLate`.

**Cost.** None.

**Test.** `go test ./internal/cli -run TestInviteFailsIfAMessageIsNotSent`, which fails without the fix.
