# A network with no gateway sold polls in which nobody could vote

**Showed.** A network can be founded with no gateway, or drop its last. It still priced a poll that had none of its own, and burnt the charge.

**Found by** a tester of operations.

**Cause.** Nothing counted the gateways.

**Fix.** Such a poll gets no quote: it is refused as `InvalidJob`. The command line, the console and Go's `Create` always ask for a quote, and the JavaScript organiser gets its fee from one.

**What is left.** From edition 3 the rules refuse it too. Before that, a request that a program signs with a fee of its own choosing is still taken, as is one that was quoted just before the last gateway was dropped.

**Cost.** None.

**Test.** `go test ./internal/protocol/rules -run TestAPollWithNoGatewayGetsNoQuote`. Open: `TestBugARequestWithNoGatewayIsCharged`, in the same package.

**Closed in version 3,** and its open test deleted. Edition 3 refuses such a request unpaid, which `admission_test.go` shows, and no replica takes a write in an earlier one.
