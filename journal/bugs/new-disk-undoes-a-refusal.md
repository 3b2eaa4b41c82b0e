# A liar could have a replica with a new disk sign for a write that it had refused

**Showed.** By reading, and then in a test. A replica signed a payment's refusal, lost its data, and copied a log in which that payment was made. It signed that log. At 3 of 4, one liar and one lost disk
could so get Q signatures on both the refusal and the payment. The test makes the other log by putting a network back, and has no real liar.

**Cause.** A refusal rests on the time, and on what the rules remember, and no checkpoint covers those. The floor had [the entry's number](old-disks-undo-a-refusal.md), and a liar can make any entries of that number.

**Fix.** With each refusal the floor notes a digest of the log's head, the time and all remembered refusals, at that entry. A replica that starts from before it signs nothing until it has applied that entry again. If the digest then differs,
the replica has gone astray, says so, and keeps that in its database. A snapshot from beyond the entry is trusted, since Q have signed it. The digest is keyed by the replica's secret, and is no part of the replicated state.

**Cost.** One hash for each remembered refusal, and one for each group of entries. The simulations sign no refusals, and do not have this check.

**Test.** `go test ./internal/node/ledger -run TestAReplicaWithANewDisk`
