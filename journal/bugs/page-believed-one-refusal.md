# The page believed one gateway's refusal

**Showed.** A liar said `NotFound` while the honest gateway took three seconds, and a counted voter was told that nothing was counted. A liar said `TooLate` or `Revoked`, the phone lost its signal for four seconds, and the page threw a good ballot away.

**Cause.** One refusal stood as soon as the others were slow or silent, though that silence may be the phone's own.

**Fix.** Such a refusal is marked as lone. `TooLate`, `NotCounted`, `Revoked` and "no receipt" then stand only on the log's proof, which one gateway can give: the seal with its list of counted voters, or the revocation.
Without it the module casts once more, and then says `Unavailable`; the Go client says so at once. Any other lone refusal is shown as one gateway's word, and the page keeps the ballot and offers to try again.

**Cost.** With all other gateways down, a read in the module that is refused takes 5 s and not 1, and a late voter's answer needs the ledger.

**Test.** `go test ./web/browsertest -run 'TestBugOneGatewayTellsACountedVoter|TestBugOneRefusalAndALostSignal'`, and `TestClient` in `internal/net/client`.
