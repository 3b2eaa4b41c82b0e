# A floor that had been withdrawn could become good again

**Showed.** By reading, and then in a test. A replica wrote a floor for a reset, and ran on, which withdraws it. Its keys folder was then restored from a copy that knew only of earlier floors. Its peers forgot the withdrawal.

**Cause.** Peers kept only the last list that each replica had sent.

**Fix.** They add each list to what they have heard, up to 64 floors for each replica. The same reading found that `reset apply` saw only by the floor's head whether its own replica had run since the plan. It now compares the signed refusals too.

**Cost.** None. The note of a withdrawal is still written beside the gate, [with the limits that this has](floor-of-a-replica-that-ran-on.md).

**In version 3** the notes are gone. [The gate counts](../reset.md#version-3-vouching-and-losses-as-eras) only replicas that have checked their own floors, so an old report leaves the network waiting.

**Test.** `go test ./internal/node/ledger -run 'TestAnOldReportHidesNoLoss|TestAPlanFromBeforeARefusalIsNotApplied'`
