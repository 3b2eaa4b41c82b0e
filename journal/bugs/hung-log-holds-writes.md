# A replica whose log had just hung held an organiser's write for 5 s

**Showed.** A payment that was sent to such a replica was answered only once that was stuck, with `no leader`. A gateway takes the replicas in turn, so one write in n waited.

**Cause.** Only [batches](hung-leader-holds-batches.md) and [members' work](hung-leader-holds-shares.md) were sent on by a replica that the others had outpaced.

**Fix.** It sends on every write but a heartbeat, which seldom needs the disk. The simulation does the same.

**Cost.** If Q cannot be had without a slow replica, a refusal may be "not known yet" until that has caught up. A read at such a replica, and a draw if it leads, still wait up to 5 s.

**Test.** `go test ./internal/node/ledger -run TestAPaymentWaitsOutAHungLog`
