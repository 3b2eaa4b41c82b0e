# A saved ballot with a ticket could not get in line while the ledger was out

**Showed.** In writing a test of "in line". With the ledger out, `quorumglass vote` put a new ballot in line. Cut short and run again, as it advises, it reached no line and gave up. If its gateways had failed meanwhile, the ticket was of no use.

**Cause.** With a saved ballot the client asked for the poll's gateways by a question that only the ledger answers.

**Fix.** For a ballot with a ticket it asks as a new voter does, which a gateway answers from its own copy. The module did already.

**Cost.** The poll's key is downloaded once more.

**What is left.** A saved ballot with no ticket still needs the ledger, and the command ends with code 4 meanwhile. It may have been counted, which only the ledger can say.
Putting that one in line too was tried. The command then waits five minutes whatever its `--timeout`, where `resend.txtar` expects code 4 at once.

**Test.** `go test ./internal/cli -run TestScripts/resend`; without the fix the second run gives up.
