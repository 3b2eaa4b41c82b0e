# Late ballots crowded those in line out of every look-up

**Showed.** With 4,096 late ballots waiting, no look-up named a batch that clashed. It was never made anew, and the poll was cut short.

**Cause.** A look-up names 4,096 ballots. The late ones went first, and they stay until the seal.

**Fix.** If not all fit, those in batches always go, and the rest take turns by when they were last named.

**Cost.** A line of over 4,096 is sorted once for each look-up.

**Test.** `go test ./internal/node/gateway/line -run 'TestBugLateBallotsCrowd|TestBallotsTakeTurns'`
