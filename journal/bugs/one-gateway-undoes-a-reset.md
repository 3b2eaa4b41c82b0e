# One gateway undid a reset with loss

**Found by.** An independent test of what each party is trusted for.

**Showed.** A gateway replayed its answers from before a reset. `results` printed a failed poll's result in 11 runs of 20, and the module in all 20.

**Cause.** A client learnt of an era only from a proof that it could not check. The old proofs checked.

**Fix.** Two gateways are asked for the eras beside each read of a result, a record or a receipt, which is repeated if they show a loss. A gateway of an earlier era no longer keeps an honest one's refusal waiting until the timeout. Asking at connection was rejected: it would hold up voters beside a hung gateway, and miss a reset in a long-lived client.

**Cost.** Two small calls with each such read, and up to 5 s beside a gateway that hangs. Opening a poll and casting make neither.

**Test.** `TestOneGatewayCannotHideAReset`
