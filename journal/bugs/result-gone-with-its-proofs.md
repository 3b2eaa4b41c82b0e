# After the retention, no command could show a result

**Showed.** `results` and Go's `Result` failed with `Gone`, and exit code 4, though the counts are kept for good. `audit` said not to rely on the poll until honest members produced its ballots, and `export` to try again later.

**Found by** the fourth session's tester of the ledger.

**Cause.** A result was given only with the proofs of its shares, which go with the ballots.

**Fix.** If they are said to be gone, and the poll's end is as long ago as the retention by the reader's own clock, the result is the signed log's. It is marked `unproved`, and `results` says in every form what was not checked. `audit` and `export` still exit with 4, and name the retention.
A second tester found that the explorer's check still said to try again, and that the console's CSV came with no warning. The explorer now names the retention, and the console warns above such a result.

**Cost.** Such a result rests on Q replicas. Gateways cannot bring that about early.

**Test.** `go test ./internal/cli -run TestAResultOutlastsItsProofs`, and `go test ./web/browsertest -run OutlivedTheRetention`. Both fail without the fix. The console's warning has no test.
