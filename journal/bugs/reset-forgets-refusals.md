# A reset that is said to lose nothing forgets signed refusals

**Open.**

**Showed.** A lone replica signed a refusal, was put back from an older copy with the same leaves, and was reset with no `--accept-loss`. The payer was then funded, and the refused transfer was made.

**Cause.** A plan is judged by the floors' heads, and a refusal adds no leaf. It takes a reset that is over before the write expires, which is at most ten minutes after the refusal.

**Fix.** Not made. A report could carry its floor's entry and when that was noted, and `apply` could hold back a copy that ends before it until ten minutes have passed. That changes the reports' format. The runbook asks for the wait.

**Cost.** None.

**Test.** `STRICT=1 go test ./internal/node/ledger -run TestBugAResetThatLosesNothingUndoesASignedRefusal` fails, as expected.
