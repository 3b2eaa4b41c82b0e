# A saved ballot could not get in line while the ledger was out

**Showed.** In writing a test of "in line". With the ledger out, `quorumglass vote` put a new ballot in line. Cut short and run again, as it advises, it reached no line and gave up.
If the outage lasted past the close, a voter who had come in time was lost.

**Cause.** With a saved ballot the client asked for the poll's gateways by a question that only the ledger answers.

**Fix.** It asks as a new voter does, which a gateway answers from its own copy. The module did already. At first that was done only for a ballot with a ticket, and now for any.

**Cost.** The poll's key is downloaded once more. In an outage a saved ballot now waits in line as a new one does, up to five minutes past `--timeout`, even if it turns out to have been counted.

**Test.** `go test ./internal/cli -run TestScripts/resend`; without the fix the later runs give up. The script had expected code 4 from a saved ballot with the ledger out, which was the bug.
It expects the same code, hint and file with no gateway in reach.
