# A liar could make an honest replica wait half an hour for a new snapshot

**Showed.** In the simulation, one replica asked for a savepoint without end. Another then lost its snapshot, and got no new one in the 4 s that it should take.

**Cause.** The pause between savepoints that are asked for [doubles](lost-snapshot-never-replaced.md), up to 34 minutes, and there was one count for all who ask. A liar that asked on and off set it back each time,
and so could also keep savepoints too close together for a slow disk.

**Fix.** Each replica has its own count, and the shortest pause among those who ask applies. A count is forgotten only after 34 minutes without asking.

**Cost.** A replica that loses its snapshot twice within that time waits 4 s in place of 2, and so on.

**Test.** `go test ./internal/node/ledger/replica/core -run TestALiarThatAsksForSavepointsDelaysNobodysSnapshot`
