# A wrong data folder let a second process at a running replica's floor

**Showed.** By reading, and then on real processes. With another `--data`, `reset floor` signed a report for a replica that was running, on which a plan could say that nothing is lost.
A second `ledger` got as far as opening the floor, which it writes back as it read it.

**Cause.** Only the data folder was locked.

**Fix.** A replica holds `keys/floor.lock` from before it reads its floor until it ends. A second one, and each step of a reset, gives up on that after a second.
`reset floor` and `reset apply` hold it while they work: at first they only tried it, and [a replica that started in between](review-4-ledger.md) had its floor replaced under it.
If the file cannot be made, as on a full disk, the replica runs without it.

**Cost.** One empty file. Version 2.0 takes no such lock, and a copy of the keys folder has its own.

**Test.** `go test ./internal/node/ledger -run 'TestAKeysFolderServesOneProcessAtATime|TestAReplicaThatStartsDuringAReset'`.
