# Keepers that left, rejoined and left again took the ballots with them

**Showed.** Each member of a poll of 2 of 3 left, deleted its data and rejoined, and then each left again. Nobody lied or crashed, and
three outsiders were there to be heirs. Every leaver exited with status 0, and the ballots were lost.

**Cause.** A keeper that had left was still listed as having every piece, so other leavers counted it once it was back. But registering
again made a fresh record, with nothing to keep. So it did not look for what it had been entrusted with, and handed nothing over.

**Fix.** From edition 2, registering again keeps the count of entrusted polls, and with it the duty to hand over. The ledger takes back a
keeper's word when it leaves, so that it is not counted until it has rebuilt its pieces and written `Keep` again. An operator asks for
its entrusted polls at every start.

**Cost.** A change of the rules. Whoever has been a keeper must hand over at its next leaving, or wait for the retention. A keeper that
left before edition 2 began is still listed as whole, though it rebuilds its pieces when it rejoins.

**Test.** `go test ./internal/node/operator -run 'TestBugKeepersThatRejoinStillHandOver|TestAnHeirThatRejoins'`.
