# Through an honest gateway, one replica could still give a verifier a false total, or keep a result back

**Showed.** With stand-in replicas, of which one lied. A gateway passed on a false key or total, and a true proof beside a record that was older than it.
The second verifier blames the gateway for such a total, and the explorer, which asks only one gateway, then says that its check has failed.

**Cause.** A gateway checked a record only if its caller asked for the proof, and the verifier asks for the total alone. The verifier and the JavaScript module's `result`
also named no stage, so that any true record would do, however old.

**Fix.** A gateway always checks a key or a total. It asks the other replicas if a record is behind its own proof. The verifier and `result` ask for the last stage, as the Go client does.
Also, by reading: a gateway put the agreed roll into an answer that another goroutine could still be measuring. [It now changes a copy](agreed-roll-raced.md).

**Cost.** A proof with each key or total. A call to every replica for a result that is asked for too early.

**Test.** `go test ./internal/node/gateway -run 'AskedForWithoutProof|BehindItsProof'`, and the last test of `gateways.test.js` in `web/moduletest` and in `web/verifiertest`.
