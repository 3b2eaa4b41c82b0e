# The refusal of a read was taken for the refusal of the write that it was to prove

**Showed.** One follower of 5 of 7 refused the read of a transfer's leaf. Two honest gateways passed that on, and the payer was
told `InsufficientFunds` while the payee held the money.

**Cause.** The client sent a write and proved it in one attempt, and did not tell the errors of the two steps apart.

**Fix.** A refusal in the proving step is `Unavailable`, and the attempt is made again. No unsigned refusal is final in any case.
The module does the same.

**Cost.** None.

**Test.** `go test ./internal/net/client -run TestARefusedProofIsNoRefusedWrite`, and
`TestOneFollowerHasHonestGatewaysRefuseAWriteThatWasMade` in `internal/lab/liar`.
