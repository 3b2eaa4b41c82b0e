# On a slow link, a liar's quick "no" beat an honest gateway's answer

**Showed.** One gateway said at once that a file was gone. The other was sending it at 400 kbit/s, and after five seconds the client gave the refusal, so that an audit
would call an honest poll unavailable. A liar's empty list of batches likewise won over a page that took more than 15 s.

**Cause.** The client stops waiting for a gateway that has failed a probe, and on a full link a probe takes longer than its 0.6 s. An empty list was believed after
15 s, even where the poll's proved record counts more batches.

**Fix.** A gateway is waited for while bytes are coming. An empty list short of the proved count is no answer.

**Cost.** If every gateway lacks such a batch, the audit says so after its timeout, and not at once.

**Test.** `go test ./internal/net/client -run 'TestALiarsQuickNoDoesNotBeatASlowDownload|TestAGatewayDoesNotEndTheBatches'`
