package backlog

import (
	"slices"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

// shortWindowMs is over twice the lag in applying that a leader bears with. Members are spared
// if an outage takes half of their time, and in less than this the lag alone could take that.
const shortWindowMs = 6000

// AnyShortWindow reports whether the members of some job have only a few seconds for their dealings or
// shares. It looks a stage ahead, since the replica that asks may itself be behind.
func AnyShortWindow(jobs []*api.Job, now time.Time) bool {
	return slices.ContainsFunc(jobs, func(job *api.Job) bool { return hasWindowUnder(shortWindowMs, job, now.UnixMilli()) })
}

// longWindowMs is enough for members on a ledger whose every write takes seconds. In 20 s, live ones were named as absent.
const longWindowMs = 60_000

// AllHaveLongWindows reports whether the members of every job have the time to wait for a slow ledger.
func AllHaveLongWindows(jobs []*api.Job, now time.Time) bool {
	return !slices.ContainsFunc(jobs, func(job *api.Job) bool { return hasWindowUnder(longWindowMs, job, now.UnixMilli()) })
}

func hasWindowUnder(ms int64, job *api.Job, now int64) bool {
	spec := job.Spec()
	switch job.Stage {
	case api.Stage_STAGE_DRAWING:
		return min(spec.KeygenWindowMs, spec.ClosesMs-now) < ms
	case api.Stage_STAGE_KEYGEN:
		return job.DeadlineMs-job.Drawn.TimeMs < ms
	case api.Stage_STAGE_VOTING:
		return now >= job.ClosesMs() && job.EndsMs()-min(now, records.LatestSeal(job)) < ms
	case api.Stage_STAGE_DECRYPTING:
		return job.DeadlineMs-job.Sealed.TimeMs < ms
	}
	return false
}
