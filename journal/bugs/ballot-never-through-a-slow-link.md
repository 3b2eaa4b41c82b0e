# A ballot never got through a link that had slowed

**Showed.** The form was loaded on a good link, and the ballot cast at 64 kbit/s, with eight gateways. One upload takes 4.2 s. After two minutes none had arrived.

**Cause.** Every 0.4 s another upload began, until all shared the link. Each was begun again after at most 24 s, and together they needed 34.

**Fix.** An upload's time is multiplied by the number that are under way, and grows without limit each time that one runs out. In Go and JavaScript, with casting.md and the vectors.

**Cost.** If m gateways all hang at once, each is sent the ballot again after 4m s, and not 4. One that refuses or breaks the connection is tried as often as before.

**Test.** `HEAVY=1 go test ./web/browsertest -run TestABallotNeverGetsThroughALinkThatHasSlowed`, and for 1 to 16 gateways and links down to 7 kbit/s, `go test ./internal/net/voter -run TestABallotGetsThrough`.
