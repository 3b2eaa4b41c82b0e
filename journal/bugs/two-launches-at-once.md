# Two copies of a console that launched one draft at once both paid

**Showed.** Each copy looked for the draft's poll, found none, and sent a request. The account paid for two polls.

**Cause.** The requests differed in their nonces and expiries, so to the ledger they were two. No look beforehand can rule that out.

**Fix.** A draft's nonce follows from its registrar's key, which every copy derives alike. From edition 2 the ledger remembers the signer and nonce
of each request that it makes, and refuses another as `Duplicate`. It does so for twenty minutes: a launch signs within two minutes of its look, and
a write lives ten at most, so a later one finds the poll. The copy that is refused takes the first one's poll as its own.

**Cost.** One more remembered answer for each poll. Until a network has begun edition 2, both still pay. A copy in which the draft has another
roll has another registrar, and so makes another poll.

**Test.** `go test ./internal/organiser -run TestTwoConsolesThatLaunchOneDraftAtOncePayTwice`, and
`go test ./internal/protocol/rules -run TestOnlyTheFirstRequestWithANonceIsMade`.
