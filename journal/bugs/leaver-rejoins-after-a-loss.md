# A leaver staked its money again after a reset with loss

**Found by.** An independent test of the runbook.

**Showed.** The loss failed its last poll and freed its stake. It registered again unasked, and was drawn.

**Cause.** A leaver was told from a rejoiner by the keys that it held, and the loss erased those.

**Fix.** The operator writes `leaving` before it erases them, and deletes that once it finds itself still registered. Writing it when the `Leave` is first seen would miss an operator that had not yet looked.

**Cost.** At first [a rejoiner exited too](loss-undoes-a-stake.md).

**Test.** `go test ./internal/node/operator -run DoesNotStakeAgain`
