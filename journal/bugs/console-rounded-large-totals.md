# The console still rounded totals beyond 2^53

**Showed.** By reading: [the public page was mended](page-rounded-large-totals.md), but the console draws the same charts from JSON numbers.

**Cause.** Its result comes from Go, and not through the module.

**Fix.** The console gives such a total as its digits, as the module does. Results that were saved earlier are mended too.

**Cost.** None.

**Test.** `go test ./internal/cli -run TestTheConsolesPageGetsALargeTotalToTheLastDigit` saves a result as the console does, and fetches it as its page does. Without the fix it gets 2.8710447624486886e+17.
`TestThePageGetsNoTotalThatItWouldRound` has the edges.
