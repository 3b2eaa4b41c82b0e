package lab

// Real voters have a device each. The lab's share one process, and if that stalls at a close
// their ballots leave late, through no fault of the nodes.

import (
	"context"
	"runtime"

	"github.com/quorumglass/quorumglass/internal/lab/usage"
	"github.com/quorumglass/quorumglass/internal/lab/workload"
	"github.com/quorumglass/quorumglass/internal/sys/heappace"
)

const (
	// leastCrowd is a number of voters, in polls that end with a surge.
	leastCrowd = 50_000
	// crowdNiceness has nodes give way to the lab, if they compete for a core.
	crowdNiceness = 19
	// heapPerVoter has room for a ballot, its requests, and as much again for the collector.
	heapPerVoter = 80 << 10
	// collectBy is a share of the time to a close. A surge takes the last tenth at most.
	collectBy = 0.87
	// The memory for ballots that are made ahead is a share of what is free.
	leastBallotMemory, mostBallotMemory = 256 << 20, 4 << 30
)

func ballotMemory() uint64 {
	return min(max(usage.FreeMemory()/8, leastBallotMemory), mostBallotMemory)
}

// crowd returns the number of all voters, or zero if too few come in surges to strain the lab.
func (s *session) crowd() (voters int) {
	surging := 0
	for _, poll := range s.plan.Polls {
		if voters += poll.Voters; poll.Group.Arrival == workload.Surge {
			surging += poll.Voters
		}
	}
	if surging < leastCrowd {
		return 0
	}
	return voters
}

// warmHeap readies the lab's own memory for a surge. The nodes meet the machine's as it is.
func (s *session) warmHeap() (release func()) {
	if s.crowd() == 0 || s.plan.Workload.Devices != nil { // whose voters are other processes
		return func() {}
	}
	return heappace.Warm(min(uint64(s.crowd())*heapPerVoter, 2*ballotMemory()))
}

// collectBeforeSurge empties that heap for the largest surge. A collection in the midst of one
// makes each voter who allocates wait for it, and on busy cores that takes seconds.
func (s *session) collectBeforeSurge(ctx context.Context) {
	voters, closes := 0, 0.0
	for _, poll := range s.plan.Polls {
		if poll.Group.Arrival == workload.Surge && poll.Voters > voters {
			voters, closes = poll.Voters, poll.Closes
		}
	}
	if s.crowd() > 0 && s.log.Sleep(ctx, collectBy*closes) {
		runtime.GC()
	}
}
