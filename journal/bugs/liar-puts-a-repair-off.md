# One lying replica could put a repair or a hand-over off for half an hour

**Showed.** In the outside check, with one lying follower of four: two leavers had not left two minutes after their last poll ended. In a test, a wiped member that was told
that it had signed no batch repaired nothing.

**Cause.** Each check of a poll's pieces read one replica. A refusal doubled the pause before the next check. A false answer that showed nothing to do put it off for a whole round.

**Fix.** A check goes on to the next replica at once after a refusal or a false answer. After a start, a failure, damage or a hand-over, it ends well only once k replicas have borne it out.
Routine checks still take one replica.

**Cost.** k reads of a poll's record in place of one, at those times. Its pieces are read once, unless the answers differ.

**Test.** `go test ./internal/node/operator -run TestBugOneReplicaSaysThatThereIsNothingToRepair`.
