# One gateway's quote emptied the organiser's account

**Showed.** A poll cost 157, and the account paid all of its 1,000,000. The liar was the only gateway named, or the other was
down.

**Cause.** The least fee was the gateway's word, and the ledger takes any fee above the least.

**Fix.** Go and JavaScript work out the least fee from the proved settings, and take a higher one for a false answer. Since a
gateway can prove old settings, they ask two gateways where they have several, and go by the later. A false charge costs nothing: the ledger takes the
true one.

**Cost.** One more round trip or two. A client that had only one gateway could still be [shown old settings](old-settings-shown-as-the-latest.md). If
the poll's end is within nine minutes of a whole number of days away, such a gateway can add one day's fee.

**Test.** `go test ./internal/net/client -run TestOneGatewaysQuoteEmptiesTheAccount`, and `TestTheModulePaysOnNobodysWord` in
`web/browsertest`.
