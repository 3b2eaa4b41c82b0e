# Two late seals after an outage

They cost only time.

**A dead run came back to life.** Found by the simulation's seed 50007001, in which a seal was 2.4 s overdue. A paused replica kept a gateway's beats, and logged them 4 s later. The gateway had restarted meanwhile, and its old run was live for W again. Now a beat from before the next run began shows no life since.

**Sound gateways had to settle.** Found by a review. If no beat was logged before an outage, every run was new after it, and the seal waited W where 2 s are due. That wait is for voters whose gateway has failed, so it is now left out if every gateway has run throughout.

**Test.** `go test ./internal/protocol/rules -run 'AShortWindow|PutOffNoSeal'`.
