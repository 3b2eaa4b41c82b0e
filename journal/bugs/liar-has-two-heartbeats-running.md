# A liar could still have a live operator marked away

**Showed.** In the act `away` of `dishonest-replica`, with one liar of three that leads, one operator of eleven was marked away in three runs of four.

**Cause.** [Heartbeats take turns](operators-marked-away-by-one-replica.md) among k replicas, and while one says that it is swamped each is sent only once. A turn was a place in the client's
order of replicas, and that order moves. A replica that had been out of reach lost its turn to the first fit one, which was the liar. And when the client's home moved,
the next place could be the liar again. With k = 2, one turn that is lost so leaves 30 s of silence.

**Fix.** `ledgerclient.Rota` remembers where the last k - 1 beats went, and sends the next to none of those, even if only suspects are left. Mending the first cause alone left one run of five failing.

**Cost.** While the ledger is swamped and fewer than k replicas are fit, some beats go to one that may be dead. The fit ones get as many as when all are fit.

**Test.** `go test ./internal/net/ledgerclient -run TestNoReplicaHasTwoTurnsRunning`. On real processes, `quorumglass-lab dishonest-replica --casts "1 of 3 leading" --acts away` then passed eight runs of eight, at the toy profile.
