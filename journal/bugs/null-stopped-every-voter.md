# One gateway's `null` stopped every web voter of a poll

**Showed.** A poll's first gateway said `AlreadyVoted`, and answered `GetReceipt` with the JSON `null`. The page said "Something went wrong", at every try, and the three honest gateways were never asked.

**Cause.** The module took any error that was no `Refusal` for its own bug, and ended the whole casting or read. A gateway can cause such errors with an answer of the wrong shape.

**Fix.** Whatever goes wrong in one gateway's turn, in a casting or a read, is that gateway's false answer, and the next is asked. An answer that is no JSON object is refused where it is read.

**Cost.** A bug in the module's own checks now shows as `FalseAnswer`, with its message.

**Test.** `go test ./web/browsertest -run TestOneGatewayStopsEveryVoterOfAPollWithNull`, and the odd shapes in `web/moduletest/gateways.test.js`.
