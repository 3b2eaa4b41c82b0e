# A write that was made was reported as refused, on the word of gateways

**Showed.** A gateway passed a transfer on and said `InsufficientFunds`, while the other was down. A transfer whose reply was lost
was told `Expired`. Each time the payee had the money.

**Cause.** The clients took any refusal that they could not contradict for final.

**Fix.** Go and JavaScript say "refused" only with Q replicas' signatures on this write and this reason, or if it never left the
machine. Anything else is `Unavailable`, and carries the signed write and its expiry. Signing and sending are now separate calls,
and the same bytes can be sent at any time.

**Cost.** Against a ledger of version 2.0, which signs no refusal, every refusal is "not known yet". An enlargement that another
write has overtaken has no proof, and stays so until two gateways have answered.

**Test.** `go test ./internal/net/client -run
'TestOneGatewayRefusesATransferThatItMade|TestATransferThatWasMadeIsRefusedAsExpired|TestOnlyASignedRefusalIsFinal'`, and
`TestTheModulePaysOnNobodysWord` in `web/browsertest`. The second has a new part, since its slow clock is now stopped before
anything is sent.
