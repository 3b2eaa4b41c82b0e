# One gateway could give the module a charge that no request can hold

**Showed.** A liar quoted a charge of `Infinity`. That was the highest, so `quote` returned it though an honest gateway had answered, and no request can be signed with it.

**Cause.** Only the fee was checked.

**Fix.** A fee or a charge that is not a whole number is a false answer.

**Cost.** None. A liar can still quote a high charge. That is marked as its word, and the ledger takes only the true one. [Nor does it block a launch](liars-charge-blocked-a-launch.md).

**Test.** `go test ./web/browsertest -run TestTheModulePaysOnNobodysWord/a_charge`, which fails without the fix.
