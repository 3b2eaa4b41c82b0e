package sim

import (
	"testing"

	"github.com/quorumglass/quorumglass/internal/lab/workload"
)

// A gateway that has restarted at the close is paused while the seal waits for its voters.
func TestStarvedReplicasSealLateAfterAGatewayFallsSilent(t *testing.T) {
	t.Parallel()
	for seed := range seeds(20) {
		s := Quiet(seed, 5, 7, 40, 2)
		s.Workload.Polls[0].MinBallots = 5
		s.Faults = []Fault{
			{At: 5.8, For: 0.4, Do: Kill, Whom: FirstGateway, Count: 1},
			{At: 6.2, For: 0.3, Do: Kill, Whom: Gateways, Count: 1, Number: 1},
			{At: 8.2, For: 6, Do: Pause, Whom: FirstGateway, Count: 1},
			{At: 9.3, For: 6, Do: Starve, Whom: Replicas, Count: 7},
		}
		passes(t, s)
	}
}

// A gateway is paused across the close, wakes for too short a time to release the poll, and is paused again.
func TestStarvedReplicasSealLateAfterAGatewayFallsSilentTwice(t *testing.T) {
	t.Parallel()
	for seed := range seeds(40) {
		s := Quiet(seed, 2, 3, 40, 4)
		s.Workload.Polls[0].MinBallots, s.Workload.Polls[0].Arrival = 5, workload.Surge
		s.Faults = []Fault{
			{At: 5.5, For: 3.25, Do: Pause, Whom: FirstGateway, Count: 1},
			{At: 8.76, For: 8, Do: Pause, Whom: FirstGateway, Count: 1},
			{At: 9.7, For: 6, Do: Starve, Whom: Replicas, Count: 7},
		}
		passes(t, s)
	}
}

// A gateway is out across the close. The leader stops applying and hands over, and the replicas count the silence anew.
func TestStarvedReplicasSealLateAfterAChangeOfLeader(t *testing.T) {
	t.Parallel()
	for seed := range seeds(20) {
		s := Quiet(seed, 4, 5, 40, 2)
		s.Workload.Polls[0].MinBallots, s.Workload.Network.Gateways = 5, 1
		s.Faults = []Fault{
			{At: 4.3, For: 20, Do: Lag, Whom: Leader, Count: 1},
			{At: 4.6, For: 12, Do: PowerCut, Whom: FirstGateway, Count: 1},
			{At: 5, For: 20, Do: Starve, Whom: Replicas, Count: 2},
		}
		passes(t, s)
	}
}

// The gateway restarts just before its hold would have lapsed, and the seal then waits for its voters.
func TestStarvedReplicasSealLateAfterAGatewayRestarts(t *testing.T) {
	t.Parallel()
	passesInManyDraws(t, 60, func() *Schedule { return drawFaults(62001395) })
}
