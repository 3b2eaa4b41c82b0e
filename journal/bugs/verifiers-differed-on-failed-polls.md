# The two verifiers gave different verdicts on some forged polls

**Showed.** Each failure was signed into the log at each stage that a poll can reach, and each true ending with one thing wrong. Go said `ok` to 16 that the second
verifier refused: a poll cancelled after its seal, ballots without a key, strangers or one member twice among the absent, and, before a draw, a request that no ledger admits.
The second verifier said `ok` to three that Go refused: an outage of a poll with too few ballots, and too few ballots before the close.
By reading, Go also took a batch dated after the seal, batches out of order, a skip of a serial that the batch lacks, and a counted pass that the archive shows revoked.

**Cause.** The set of archives that both are given was made from one complete poll, and had almost no failed ones. The last checks that were added were not in it.

**Fix.** Each makes the checks that it lacked, and docs/archives.md lists them. The set has every ending, the batches above, and the four checks that had no test.
The two must now also agree on whether voters may have been shut out. The second verifier no longer wants a poll with no gateways marked as cut short.

**Cost.** Some 110 more archives in the test. All these forgeries take Q replicas.

**Test.** `go test ./audit -run 'TestAudit$|TestWeightsThatWrapAreAboveAnyCap'`
