# An ended poll could not be audited through a gateway that reached fewer than Q replicas

**Showed.** In the trial of a fork, where the gateways reach one replica. The audit waited out its time, and failed as `Unavailable` instead of naming the liar.

**Cause.** [An empty page and a checkpoint had come to take Q](old-record-with-no-stage.md). An audit ends on an empty page of batches, and asks whether the log has only grown.

**Fix.** A gateway still asks every replica. With fewer than Q, it gives an empty page if a replica has, and the log proves that the poll ended with no such batch.
It gives a checkpoint that is proved to extend the caller's.

**Cost.** That checkpoint may then be older than the latest, though never than the caller's. Each of the two answers waits until the other replicas have failed.

**Test.** `go test ./internal/node/gateway -run TestAnAuditOfAnEndedPoll`, and `go test ./cmd/quorumglass-lab -run TestTrials/a_fork`
