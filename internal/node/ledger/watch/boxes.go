package watch

// In a rush the boxes prove totals and ends to the members that listen to them. Such a watcher still hears of each
// total, in case its box is dead or lies, but with no message of its own. journal/boxes-tell-members.md has the gain.

import (
	"slices"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

// leastTimeLeft is what a job must have for its shares, if a silent box is to be allowed to cost it a few seconds.
const leastTimeLeft = 10 * time.Second

// SetTellers says, for each shard, whether its boxes are to tell members from now on. It counts only in a rush.
func (h *Hub) SetTellers(shards []bool) { h.tellers.Store(&shards) }

// ToldByBoxes reports whether, in a rush, the news of a job's present stage is for boxes to prove.
func (h *Hub) ToldByBoxes(job *api.Job) bool {
	shards, shard := *h.tellers.Load(), int(job.GetRequested().GetShard())
	if job.Stage <= api.Stage_STAGE_VOTING || shard >= len(shards) || !shards[shard] || !records.ToldByBoxes(job) {
		return false
	}
	// Members have not heard of losses, and so may not know that they are among the first.
	return job.Stage != api.Stage_STAGE_DECRYPTING || (len(job.Lost) == 0 && job.DeadlineMs-job.Closed.GetTimeMs() >= leastTimeLeft.Milliseconds())
}

// LeftToBoxes reports whether the watcher's reader is to listen at boxes, as of the last updates that were taken.
// So nothing is left to them before it has been told so.
func (w *Watcher) LeftToBoxes() bool { return w.leftToBoxes }

// noteRush needs the hub's lock, for reading.
func (w *Watcher) noteRush() {
	w.leftToBoxes = w.filter.ListensAtBoxes && w.filter.mayWait() && w.hub.bench.inUse && slices.Contains(*w.hub.tellers.Load(), true)
}

// wakeIfLeftToBoxes says when news of a stage is to leave: at once, soon, or with nil only with the next message.
func (w *Watcher) wakeIfLeftToBoxes(update Update, change change) chan struct{} {
	switch stage := update.Job.Stage; {
	case stage.Final() || change == ofOthers:
		return nil
	case stage == api.Stage_STAGE_DECRYPTING && !update.Called:
		return w.soon
	}
	return w.now
}
