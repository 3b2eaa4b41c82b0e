# A reset from a deposed leader's copy made a refused write, and was said to lose nothing

**Showed.** By reading, and then in a test. A leader logs a payment and is cut off before it commits. The others refuse that payment for good, which adds no leaf, and then lose their data.
Every floor is on the old leader's copy, so its plan said that nothing was lost, and that the refusals would hold. The reset would commit the payment, and its payer might pay again.

**Cause.** The reset [waited for the write to expire](reset-forgets-refusals.md). That stops a copy which is sent later. It does nothing about one that is in the log already, with a stamp from before its expiry.

**Fix.** A replica counts as off the copy if that lacks its refusals and has leaves beyond its floor. Such a plan says `WHAT WAS CONFIRMED MAY BE LOST`, and wants `--accept-loss`.

That only warned: with `--accept-loss` the payment was still made. In version 3 the plan cuts the copy, before the first entry that it has not applied and whose leaves no floor covers.
It does so if a report shows a refusal from a later term, or Q replicas' refusals are unknown. Such a reset may then lose nothing at all.

**Cost.** A loss may lose the copy's last few milliseconds too. A liar's floor can cover the entry, and keep it in.

**Test.** `go test ./internal/node/ledger -run DeposedLeader`. It stages the copy with one replica. Without the cut, the payment is made.
