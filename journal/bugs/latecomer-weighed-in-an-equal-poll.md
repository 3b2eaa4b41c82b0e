# A latecomer got nine votes in a poll of one member, one vote

**Showed.** The poll was made with `--weight-column none`. `poll issue --roll`, from the same kind of sheet, gave a pass of weight 9, and said so only afterwards.

**Found by** the fourth session's tester of clients.

**Cause.** A column called weight was always read. Only the opposite case was refused.

**Fix.** If all of a poll's voters have weight 1 and the file gives others, it is refused until `--weight-column` says which is meant.

**Cost.** One more flag in that case.

**Test.** `go test ./internal/cli -run TestALatecomerToAPollOfEqualVotes`, which fails without the fix.
