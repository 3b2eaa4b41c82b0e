# One gateway made the second verifier's quick audit call an honest poll faulty

**Showed.** A gateway left the `Sealed` leaf out of a true proof. With two honest gateways beside it, the verdict was `faulty`.

**Cause.** The verifier took any milestones that rose, and later blamed the ledger for the gap.

**Fix.** A proof with a gap is a false answer, so the next gateway is asked. And where gateways disagree on the slices, both
verifiers now sum them from the dealings, where they used to say `unavailable`.

**Cost.** That quick audit downloads the dealings; in Go it becomes a full one.

**Test.** `go test ./audit -run TestOneGatewayMakesTheSecondVerifiersQuickCheckFaulty`.
`TestRealPolls` in `web/verifiertest` expected `unavailable` with a liar and one honest gateway, and now expects `ok`.
