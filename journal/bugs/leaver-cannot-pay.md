# A leaver that could not pay for its hand-over did not say so

**Showed.** An operator with 9 coins and two polls asked to leave. The manual said that this costs 2. It paid all 9, and then waited for the retention with only "keep running" in its log.

**Found by** the testers u-ballots and u-ops.

**Cause.** Each keeper that it asks is a write with a charge, and it ignored every refusal of those.

**Fix.** It logs that it cannot pay, and what to do. The manual gives the true price. `doctor` and `operator status` still say nothing of it.

**Cost.** None.

**Test.** `go test ./internal/node/operator -run CannotPayForItsHandOver`
