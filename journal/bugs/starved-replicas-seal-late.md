# Starved replicas seal late when a gateway falls silent after the close

**Gone in edition 3,** where no replica times a silence. The rest is of edition 2.

**Showed.** In the simulation. A gateway restarts at the close, holds the poll for tickets, and is paused 2.2 s later. Six replicas of seven are then starved. The poll had too few ballots,
and was seen to fail up to 0.2 s after its limit, when the gateway woke. That schedule (seed 861) broke promise 4 in 73 of 300 draws.

**Cause.** A starved replica waits 4.5 s for a silent gateway, in place of 1.5. That fits the promise only if the silence began by the close, or the gateway had voters in line.

**Fix.** A gateway [no longer holds a poll with an empty line](flapping-gateway-holds-the-seal.md). The schedule now passes in all of 300 draws.

**Cost.** None of its own.

**What is left.** A gateway that is out across the close, and back for some milliseconds, is heard and has not yet released. To count the 4.5 s from the close would let a gateway
that is only as starved as the replicas lapse with its voters in line, which is worse.

The 4.5 s also begin anew when a replica has been without a leader (harsh seed 53019792), since it cannot tell that from its own cut. And a gateway that restarts just before they end adds the wait for its voters (seed 62001395).

**Test.** `go test ./internal/lab/sim -run TestBugStarvedReplicasSealLate`. All four pass.
