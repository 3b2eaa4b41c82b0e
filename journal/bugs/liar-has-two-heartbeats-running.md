# A liar could still have a live operator marked away

**Showed.** In the act `away` of `dishonest-replica`, with one liar of three that leads, one operator of eleven was marked away in three runs of four.

**Cause.** [Heartbeats take turns](operators-marked-away-by-one-replica.md) among k replicas, and while one says that it is swamped each is sent only once. A turn was a place in the client's
order of replicas, and that order moves. A replica that had been out of reach lost its turn to the first fit one, which was the liar. And when the client's home moved,
the next place could be the liar again. With k = 2, one turn that is lost so leaves 30 s of silence.

**Fix.** `ledgerclient.Rota` remembers where the last k - 1 beats went, and sends the next to none of those, even if only suspects are left. Mending the first cause alone left one run of five failing.

A review found that it remembered only while the ledger was swamped, which is the liar's own word. One that said so at every other beat had them all. So did one that
never said so, and answered beats without passing them on, while the others were shunned or the home moved. The rota now holds for every beat, and the load decides only whether a beat may go on to a second replica.

**Cost.** While fewer than k replicas are fit, some beats begin at one that may be dead. The fit ones get as many as when all are fit.

**Test.** `go test ./internal/net/ledgerclient -run TestNoReplicaHasTwoTurnsRunning`, which is two tests. On real processes, `quorumglass-lab dishonest-replica --casts "1 of 3 leading" --acts away` then passed eight runs of eight, at the toy profile.
