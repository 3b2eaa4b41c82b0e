# With one of two gateways down, nobody could create a poll

**Showed.** The cure of the false quote made `Quote` wait for two gateways that agree. With one down, cut off or asking another charge, `Request`,
`poll create` and the module's `quote` all failed, where version 2.0 worked. An operator could not leave. `Balance` waited for as long as the other gateway
said `Unavailable`, and had no answer for an account that changed between two reads.

**Cause.** Two witnesses were wanted where a lie does no harm, or only harm that a proof bounds.

**Fix.** A quote, a balance, an operator's record and a leave wait five seconds at most for a second gateway, and are then marked as one gateway's word.
Where two quotes differ, the later settings hold, and then the higher fee and charge: the fee is held to those settings, and the ledger takes only the true charge.
A balance is borne out if it lies between two that the other gateway gave in the same call. A roll and a missing request still take two gateways.

**Cost.** Up to five seconds for each such call while a gateway is down. A liar that is the only gateway in reach can quote by prices that the keepers once
signed, which is a known issue. With two gateways, a liar can have too high a charge shown, though not paid.

**Test.** `go test ./internal/net/client -run 'TestPollsAreMadeWhileOneOfTwoGatewaysFails|TestAnOperatorLeavesWhile|TestTheBalanceOfABusyAccount|TestTheLaterPricesHold|TestNoGatewayHoldsUp'`,
and `TestTheModulePaysOnNobodysWord` in `web/browsertest`. That one wanted `Unavailable` of a lone liar's false quote; it now wants no quote of it, and a marked one of a lone honest gateway.
