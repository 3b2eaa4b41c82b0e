# A gateway's late count took the proofs from the console's saved result

**Showed.** In a test. A console that had saved a proved result was shut before a gateway logged what it had left in line, and opened after the retention. It replaced the report with one that said "These figures come without proofs", and marked a whole archive as stale, which it could no longer save again.

**Found by** a lead of the fourth session's testers.

**Cause.** The report was made anew from whatever the network still had.

**Fix.** If the saved result was proved, and the poll's end is the same, the new report takes only the gateway's count from the network. The archive is left alone, and the notice says that it lacks the count.

**Cost.** None.

**Test.** `go test ./internal/organiser -run TestALateCountTakesNoProof` fails without the fix. The warning on a result that never had proofs is in `go test ./web/browsertest -run SayWhenTheProofs`.
