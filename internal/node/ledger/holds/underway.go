package holds

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/internal/protocol/rules/rulespb"
)

// UnderWay has the seals that a replica has proposed, and has had no answer to. Consensus sends those
// again by itself, and each copy in the log would have every replica check its signatures once more.
type UnderWay map[uint64]*rulespb.Seal_Job

// Begin takes what [Listener.Seal] returned, and returns the part that is new, or nil. The caller must [UnderWay.End] that.
func (u UnderWay) Begin(offered *rulespb.Seal) *rulespb.Seal {
	jobs := slices.DeleteFunc(offered.GetJobs(), func(job *rulespb.Seal_Job) bool { return proto.Equal(job, u[job.Job]) })
	if len(jobs) == 0 {
		return nil
	}
	for _, job := range jobs {
		u[job.Job] = job
	}
	return &rulespb.Seal{Jobs: jobs}
}

// End notes that a proposal has been applied, or given up.
func (u UnderWay) End(command *rulespb.Seal) {
	for _, job := range command.Jobs {
		if u[job.Job] == job {
			delete(u, job.Job)
		}
	}
}
