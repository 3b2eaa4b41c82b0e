# On a ledger of version 2.0, replacing a pass that had voted stopped every later `poll issue`

**Showed.** Against a network of version 2.0, `--replace` of a voter who had voted exited with 4. So did every `poll issue` after it, since each
finishes that one first. The console's replacements wait in the same way.

**Cause.** A replacement is given up only on a refusal that Q replicas have signed, and those of version 2.0 sign none.

**Fix.** Before each try the client asks for the pass's fate. A vote that the log proves ends the replacement, since such a pass was never revoked and
never will be. For the same reason, the hint of a payment that is unsettled after its expiry now names its file.

**Cost.** One more read for each try.

**Test.** `go test ./internal/cli -run TestReplacingAPassThatHasVotedNeedsNoRefusalOfTheLedgers`
