# A replica whose disk had just hung held dealings and shares for 5 s

**Showed.** In the simulation, once it could hang a disk. A poll was sealed 5.1 s before its deadline, and failed as `DecryptionTimeout` with every member live. Another, with a key window of 5 s, failed as `KeyGenTimeout`.

**Cause.** A replica whose disk has hung passes its probes for 5 s, and can store no proof. [Batches](hung-leader-holds-batches.md) had been mended for that, and members' work had not.

**Fix.** A replica that the others have outpaced sends members on, as it does gateways. A member's fetch of its poll, its share and its result also go to a second replica after 1 s, under the same conditions as a batch
(`ledgerclient.BeforeSeal`), since only a hung log shows as being outpaced.

**Cost.** A member that is sent on uploads its work again. One whose upload of a share takes over a second sends it twice, until it has seen three slow answers. Neither was measured.

**Test.** `go test ./internal/node/ledger -run TestAReplicaWhoseDiskHasJustHung`, and `go test ./internal/lab/sim -run 'TestSharesGetPast|TestDealingsGetPast'`.
That second replica is tested only in the simulation's copy of the operator.
