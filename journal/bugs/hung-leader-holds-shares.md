# A leader whose disk had just hung held shares for 5 s

**Showed.** In the simulation, once it could hang a disk. A poll was sealed 5.1 s before its deadline, and failed as `DecryptionTimeout` with every member live.

**Cause.** Members that are far away send their shares to the leader. One whose disk has hung passes its probes for 5 s, and can store no proof. [Batches](hung-leader-holds-batches.md) had been mended for that, and shares had not.

**Fix.** A share, and a result, go to a second replica as well after 1 s, under the same conditions as a batch (`ledgerclient.BeforeSeal`).

**Cost.** A member whose upload of a share takes over a second sends it twice, until it has seen three slow answers. Not run with real processes.

**Test.** `go test ./internal/lab/sim -run TestSharesGetPast`. It tests the simulation's copy of the operator; the two calls in the real one have no test of their own.
