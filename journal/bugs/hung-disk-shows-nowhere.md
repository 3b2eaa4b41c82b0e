# An operator's hung disk showed nowhere, and `doctor` hung with it

**Showed.** With a piece's write blocked in the kernel, the operator signed nothing, and `/readyz` said `ready`. By reading: had its probe blocked too, `/readyz` would never
have answered, and `doctor` waited for its own write for ever. No alert told of an idle operator's full disk. A replica with a full disk exits and
is started again, and can then be up too often for `NodeDown`.

**Cause.** The probe syncs nothing, and no check had a limit on its time. Alerts counted only work that had failed.

**Fix.** The operator times its probes, and its writes of pieces, keys and answers. After 5 s it says that the folder's disk hangs. That comes before any other reason, and sets
`disk_failing`, as a full disk does. `OperatorDiskFailing` watches that, and `NodeKeepsRestarting` the times at which processes began. `doctor` reports a stuck disk after 20 s.
A replica's hung disk [showed already](hung-disk-stops-the-ledger.md), and its alert now has a test. A gateway writes nothing.

**Cost.** Each look at the metrics probes both folders. An idle operator sees a disk that hangs only in syncs at its next real write.

**Test.** `go test ./internal/node/operator -run 'IsNotReady|TestAProbeThatHangs'`, `TestAStuckDiskIsAFinding` in `cli/doctor`, and `TestAlertsFire` in `deploy`.
