# Every read of an open poll with its proof went to every replica

**Showed.** With three of five replicas up and Q at four, `GetJob` with a proof was `Unavailable` at a gateway, though a replica had answered it.
With all up, each such read cost n + 1 calls. Pages, audits and commands that wait for a result all read so.

**Cause.** The gateway agreed on the roll for any such read, since it could not tell who would act on it.

**Fix.** Whoever gives out voter numbers asks `withAgreedRoll`. Any other read takes one replica, as in version 2, if it [names a stage](old-record-with-no-stage.md).

**Cost.** A new field. A gateway of version 2 ignores it, and gives one replica's roll. A client of your own that gives out numbers must set it.

**Test.** `go test ./internal/node/gateway -run TestAReadWithAProofTakesOneReplica`
