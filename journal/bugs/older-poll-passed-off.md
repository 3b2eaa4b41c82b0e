# A gateway passed off an older poll as the one just requested

**Showed.** The same spec was sent twice. The second request made poll 2 and was paid for, and both Go and JavaScript returned
poll 1, whose links the second roll would have been given.

**Cause.** They compared only the requester and the spec with the proved record.

**Fix.** The poll's first leaf must have this write's own nonce and expiry too.

**Cost.** None.

**Test.** `go test ./audit ./web/browsertest -run
'TestAGatewayCanPassOffAnOlderPollAsTheNewOne|TestAGatewayPassesOffAnOlderPollToTheModule'`
