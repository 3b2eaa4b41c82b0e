# One poll's refused ballots stopped all voting on a quiet shard

**Showed.** An organiser casts sound ballots that the ledger will not take, as with numbers beyond their roll. Once those filled a gateway's quota at the boxes, 1 GiB, every poll's ballots were refused there. That went on after the organiser had stopped.

**Cause.** A box deletes such ballots only once a leaf is later than their expiry. With no ballot stored there is no bundle, and so no leaf until something else happens in the network.

**Fix.** A gateway that is over its quota can still add to a poll that has under 1 MiB not taken. The box refuses the others one by one, so the gateway parts them from the rest. The first receipt then makes a leaf.

**Cost.** The bound on a box's disk grows by about 1 MiB for each open poll.

**Test.** `go test ./internal/node/gateway/casting -run TestBallotsThatAreNeverTakenStopNoOtherPoll`.
