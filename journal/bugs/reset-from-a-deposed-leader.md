# A reset from a deposed leader's copy made a refused write, and was said to lose nothing

**Showed.** By reading, and then in a test. A leader logs a payment and is cut off before it commits. The others refuse that payment for good, which adds no leaf, and then lose their data.
Every floor is on the old leader's copy, so its plan said that nothing was lost, and that the refusals would hold. The reset would commit the payment, and its payer might pay again.

**Cause.** The reset [waited for the write to expire](reset-forgets-refusals.md). That stops a copy which is sent later. It does nothing about one that is in the log already, with a stamp from before its expiry.

**Fix.** A replica counts as off the copy if that lacks its refusals and has leaves beyond its floor. Such a plan says `WHAT WAS CONFIRMED MAY BE LOST`, and wants `--accept-loss`.

**Cost.** The plan cannot tell whether those leaves are of a refused write, so it may warn of a loss where there is none. With `--accept-loss` the payment is still made.

**Test.** `go test ./internal/node/ledger -run TestBugAResetFromADeposedLeadersCopyMakesARefusedWrite`. It stages the copy with one replica, and checks the plan.
