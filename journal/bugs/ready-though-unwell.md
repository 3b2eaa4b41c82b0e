# `/readyz` passed a replica that knew that it was unwell

**Found by.** An independent test of version 4.0, which found the same of `doctor`.

**Showed.** A gateway had shown the replica a checkpoint that its log does not extend. It logged that confirmed writes were missing, and said `ready`.

**Cause.** Readiness asked only whether the replica serves. It goes on serving then, on purpose, since whoever held a stray checkpoint could otherwise stop the network.

**Fix.** `/readyz` fails until that file is deleted, or a reset with loss has followed it. It also fails while part of the database cannot be read, and from the moment that a write waits for room. Clients and handovers go by none of these.

**Cost.** A script that restarts replicas in turn stops at such a one, as it should.

**Test.** `TestACheckpointThatComesTooLateStopsOnlyItsGateway`, which used to demand the opposite, and `TestAResetAfterAConflictingCheckpointIsALoss`.
