# A second fault stops the ledger while a replica applies its backlog (open)

**Found by.** [The run of `nation`](../nation.md) on many machines.

**Showed.** A killed replica took 40 s to serve again. The next leader died 30 s after its start, which at 3 of 4 left two that could sign.

**Cause.** It must copy what it has missed, and then apply it, while the rush goes on. A signature is for a state, so it can give none sooner.

**Tried.** Copying was no faster than a rush fills the log, and [is now about four times as fast](../what-every-signer-does.md) on far links. That run was not repeated. Applying costs what it costs every replica, and nothing was tried for it here.

**Cost.** Time. Nothing is lost.

**Test.** `TestBugASecondFaultStopsTheLedgerWhileAReplicaAppliesItsBacklog` is expected to fail.
