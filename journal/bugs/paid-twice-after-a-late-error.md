# An error after a payment made the same command pay again

**Showed.** A gateway lied while `poll create` waited for the key. The hint said to use another, and that paid for poll 2.
With the last sync of `transfer` made to fail, it exited with 1, and run again it paid twice.

**Cause.** The saved payment was forgotten although the command then failed for a reason that asks for another run.

**Fix.** After a false answer the payment is kept. Once it has been removed, the command succeeds.

**Cost.** If that sync fails and the power is then cut, the next identical transfer is taken for the earlier one, and says so.

**Test.** `go test ./internal/cli -run 'TestAGatewayThatLiesOnceAPollIsPaidForCostsNoSecond|TestATransferThatIsForgottenDoesNotFail'`. [The fourth review](review-4-ledger.md) saw the second fail without the fix.
