# Replicas that restart together can take over 2 s to serve, and voters in line are lost

**Showed.** In the outside check: replicas took 4 s on overfull cores, and 6.7 s with syncs of 200 to 460 ms, and ballots in line were lost.
In the simulation, with syncs of 0.25 to 0.5 s, a start 0.2 s before the close and G = 5 s, three draws of ten lose voters. Neither the disks nor the restart does that alone.

**Cause.** A real start makes 26 syncs one after another, even on an empty ledger. The election and each batch then wait for more, and the seal's deadline is hard.
The simulation does not model the syncs of opening the database, so its test shows only the rest.

**Fix.** Open, and not tried. Fourteen of the 26 are small tables that the database writes as it opens. A longer decryption window gives a longer G.

**Cost.** None so far.

**Test.** `go test ./internal/lab/sim -run TestBugReplicasThatRestartOnSlowDisksLoseVoters`, expected to fail.
