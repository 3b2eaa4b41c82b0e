# The second verifier refused two honest archives

**Showed.** One had a file manager's `.DS_Store` under `batches/`. The other was of a network with no operator.

**Cause.** It took any name under `batches/` for a batch, and wanted a file for a registry of no bytes.

**Fix.** It skips files there, and needs no file for the empty registry. `export` no longer says that it lacks one.

**Cost.** None.

**Test.** `go test ./audit -run TestTheSecondVerifierRefusesHonestArchives`
