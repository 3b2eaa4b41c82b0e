# One gateway of two could keep a voter from ever learning that their ballot was not counted

**Showed.** A pass was revoked, or its poll had ended, and the honest gateway said so. The other said "try again", or "in line", for ever. The page went on with "Still trying to send your ballot", and the Go client ran out of time each time.
So a voter whose link had been replaced was never told to use the new one.

**Cause.** The log was asked about a refusal only after a lone verdict, and the policy gives none while another gateway gives it hope.

**Fix.** Five seconds after a refusal that has led to no verdict, Go and the module ask the log, while the casting goes on. A proof ends it. The policy is unchanged.

**Cost.** One `GetFates` for each such refusal. For one that the log cannot prove yet, see [the sequel](log-was-asked-only-once.md).

**Test.** `go test ./internal/net/client -run TestALiarCannotKeepAVoterFromAProvedRefusal` and `go test ./web/browsertest -run TestOddDevicesAndOneLiar`. Both fail without the fix.
