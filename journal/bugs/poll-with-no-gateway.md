# A network with no gateway sold polls in which nobody could vote

**Showed.** A network can be founded with no gateway, or drop its last. It still priced a poll that had none of its own, and burnt the charge.

**Found by** a tester of operations.

**Cause.** Nothing counted the gateways.

**Fix.** Such a poll gets no quote: it is refused as `InvalidJob`. The command line, the console and both libraries ask for a quote before they pay.

**What is left.** The rules are unchanged, so a request that a program signs without a quote is still taken, as is one that was quoted just before the last gateway was dropped.

**Cost.** None.

**Test.** `go test ./internal/protocol/rules -run TestAPollWithNoGatewayGetsNoQuote`
