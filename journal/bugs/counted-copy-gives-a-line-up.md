# A copy that had been counted could have a line given up

**Showed.** In a test of the line. Under [pressure](no-time-kept-for-tallies.md), a gateway released a poll with a voter in line whose batch only waited for the ledger. That marks the poll as cut short, and can lose the ballot.

**Found by** [the fourth review](review-4-gateway.md).

**Cause.** A line counted as waiting for processors if its list of copies was not empty. That list keeps those that have been answered until the next look-up, a second or more later.

**Fix.** Only copies that still stand by count.

**Cost.** None.

**Test.** `go test ./internal/node/gateway/line -run TestBugACopyThatWasCountedHasALineGivenUp`.
