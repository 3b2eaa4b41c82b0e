package rules

import (
	"bytes"
	"cmp"
	"maps"
	"math"
	"slices"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/intake"
	"github.com/quorumglass/quorumglass/internal/protocol/rules/rulespb"
)

// maxRuns is how many of one gateway's are remembered.
const maxRuns = 4

// runs remembers the gateways' beats. Each start of a gateway is a run.
type runs struct {
	byGateway map[key]*rulespb.Runs // each is replaced, never changed
	changed   map[key]struct{}
	// nextForgetMs is no later than when the next run is to be forgotten.
	nextForgetMs int64
	// firstLapseMs takes its place from edition 4, and is no later than any run's lapse.
	firstLapseMs int64
}

func newRuns(saved []*rulespb.Runs) runs {
	r := runs{byGateway: make(map[key]*rulespb.Runs), changed: make(map[key]struct{})}
	for _, record := range saved {
		r.byGateway[key(record.Gateway)] = record
	}
	return r
}

// edit gives a gateway a new record, whose lists may be changed until the entry ends.
func (r *runs) edit(gateway []byte) *rulespb.Runs {
	old := r.byGateway[key(gateway)]
	record := &rulespb.Runs{Gateway: gateway, Runs: slices.Clone(old.GetRuns()), SteadySinceMs: old.GetSteadySinceMs(), Unreachable: slices.Clone(old.GetUnreachable())}
	record.DroppedUrl = old.GetDroppedUrl()
	r.byGateway[key(gateway)], r.changed[key(gateway)] = record, struct{}{}
	return record
}

// takeChanges returns the records that have changed. One with no run is to be deleted.
func (r *runs) takeChanges() (changed []*rulespb.Runs) {
	for _, gateway := range distinct(slices.Collect(maps.Keys(r.changed))) {
		changed = append(changed, cmp.Or(r.byGateway[gateway], &rulespb.Runs{Gateway: gateway[:]}))
	}
	clear(r.changed)
	return changed
}

func (r *runs) of(gateway []byte) []*rulespb.Runs_Run { return r.byGateway[key(gateway)].GetRuns() }

func placeOfRun(record *rulespb.Runs, id uint64) int {
	return slices.IndexFunc(record.GetRuns(), func(run *rulespb.Runs_Run) bool { return run.Beat.Run == id })
}

func hasLiveRun(record *rulespb.Runs, now int64) bool {
	return slices.ContainsFunc(record.GetRuns(), func(run *rulespb.Runs_Run) bool { return now < run.LiveUntilMs })
}

// isNews reports whether a beat is fresh, and later than its run's last. A run is remembered
// for longer than a beat stays fresh, so no beat counts twice.
func (r *runs) isNews(beat *api.Beat, now int64) bool {
	if beat.TimeMs <= now-intake.V.Milliseconds() || beat.TimeMs > now+intake.W.Milliseconds() {
		return false
	}
	record := r.byGateway[key(beat.Gateway)]
	at := placeOfRun(record, beat.Run)
	return at < 0 || beat.TimeMs > record.Runs[at].Beat.TimeMs
}

func newRun(beat *api.Beat, now int64) *rulespb.Runs_Run {
	kept := &api.Beat{Run: beat.Run, TimeMs: beat.TimeMs, LogRead: beat.LogRead, Polls: beat.Polls, Service: beat.Service}
	return &rulespb.Runs_Run{Beat: kept, LiveUntilMs: now + intake.W.Milliseconds()}
}

func (r *runs) hear(beat *api.Beat, unreachable [][]byte, now int64) {
	record := r.edit(beat.Gateway)
	run := newRun(beat, now)
	at := placeOfRun(record, beat.Run)
	if !hasLiveRun(record, now) || (at >= 0 && record.Runs[at].LiveUntilMs <= now) {
		record.SteadySinceMs = now
	}
	if at >= 0 {
		record.Runs[at] = run
	} else if record.Runs = append(record.Runs, run); len(record.Runs) > maxRuns {
		dropRun(record, 0, now)
	}
	noteUnreachable(record, unreachable, now-troubleMemoryMs, now)
}

// noteUnreachable takes the word of a beat that has no service, and forgets what was said before some time.
func noteUnreachable(record *rulespb.Runs, unreachable [][]byte, forgetBefore, now int64) {
	for _, gateway := range unreachable {
		record.Unreachable = slices.DeleteFunc(record.Unreachable, func(u *rulespb.Runs_Unreachable) bool {
			return bytes.Equal(u.Gateway, gateway) || u.TimeMs < forgetBefore
		})
		record.Unreachable = append(record.Unreachable, &rulespb.Runs_Unreachable{Gateway: gateway, TimeMs: now})
	}
}

// dropRun keeps of a run only the time at which it was lost.
func dropRun(record *rulespb.Runs, at int, now int64) {
	record.SteadySinceMs = max(record.SteadySinceMs, min(record.Runs[at].LiveUntilMs, now))
	record.Runs = slices.Delete(record.Runs, at, at+1)
}

// allowFor keeps an outage that has just ended from counting against the runs that were live when it began.
func (r *runs) allowFor(outageMs, now int64) {
	for _, old := range r.byGateway {
		record := r.edit(old.Gateway)
		for i, run := range record.Runs {
			if now-outageMs < run.LiveUntilMs {
				record.Runs[i] = &rulespb.Runs_Run{Beat: run.Beat, LiveUntilMs: run.LiveUntilMs + outageMs}
			}
		}
	}
}

func (r *runs) forget(now int64) {
	if now < r.nextForgetMs {
		return
	}
	memory := intake.V.Milliseconds()
	r.nextForgetMs = now + memory // any run that is heard from now on lasts longer
	for gateway, record := range r.byGateway {
		for at, run := range slices.Backward(record.Runs) {
			if due := run.LiveUntilMs + memory; now < due {
				r.nextForgetMs = min(r.nextForgetMs, due)
			} else {
				dropRun(r.edit(record.Gateway), at, now)
			}
		}
		if len(r.byGateway[gateway].Runs) == 0 {
			delete(r.byGateway, gateway)
		}
	}
}

// drop notes that a gateway has left the settings, for as long as a run of it is remembered.
func (r *runs) drop(gateway []byte, url string) {
	if r.byGateway[key(gateway)] != nil {
		r.edit(gateway).DroppedUrl = url
	}
}

// dropped lists those, by key. Some may have come back.
func (r *runs) dropped() (records []*rulespb.Runs) {
	for _, record := range r.byGateway {
		if record.DroppedUrl != "" {
			records = append(records, record)
		}
	}
	slices.SortFunc(records, func(a, b *rulespb.Runs) int { return bytes.Compare(a.Gateway, b.Gateway) })
	return records
}

// steadyFor returns for how long a gateway has been live without a break.
func (r *runs) steadyFor(gateway []byte, now int64) int64 {
	if record := r.byGateway[key(gateway)]; hasLiveRun(record, now) {
		return now - record.SteadySinceMs
	}
	return 0
}

// findBy searches a list that is by rising number. It returns nil if the number is not there.
func findBy[T any](list []*T, number uint64, numberOf func(*T) uint64) *T {
	at, found := slices.BinarySearchFunc(list, number, func(entry *T, number uint64) int { return cmp.Compare(numberOf(entry), number) })
	if !found {
		return nil
	}
	return list[at]
}

// countsOf returns what a beat says of a job, or nil.
func countsOf(beat *api.Beat, job uint64) *api.Beat_Poll {
	return findBy(beat.Polls, job, (*api.Beat_Poll).GetJob)
}

func addCounts(trouble *api.Trouble, counts *api.Beat_Poll) {
	trouble.GivenUp += min(counts.GetGivenUp(), math.MaxUint32-trouble.GivenUp)
	trouble.Awaited += min(counts.GetAwaited(), math.MaxUint32-trouble.Awaited)
}

// clears reports whether a beat shows that its run can await no voter of a closed job.
func clears(beat *api.Beat, j *openJob) bool {
	if beat.Service != nil && beat.Service.UntilMs < j.record.ClosesMs() {
		return false
	}
	mayAwait := beat.TimeMs < j.record.ClosesMs() || j.movedSince(beat.LogRead) || countsOf(beat, j.record.Id).GetAwaited() > 0
	return !mayAwait
}

// haveCleared reports whether no live run of a gateway can still await a voter of a closed job.
func (r *runs) haveCleared(gateway []byte, j *openJob, now int64) bool {
	return !slices.ContainsFunc(r.of(gateway), func(run *rulespb.Runs_Run) bool { return now < run.LiveUntilMs && !clears(run.Beat, j) })
}

// foundUnreachable reports whether a witness's beats without service have named a gateway since some time.
func (r *runs) foundUnreachable(witness, gateway []byte, since int64) bool {
	return slices.ContainsFunc(r.byGateway[key(witness)].GetUnreachable(), func(failed *rulespb.Runs_Unreachable) bool {
		return failed.TimeMs > since && bytes.Equal(failed.Gateway, gateway)
	})
}

// trouble says why a gateway may have shut out voters of a job since some time, or returns nil.
func (r *runs) trouble(gateway *api.Gateway, all []*api.Gateway, job uint64, since, now int64) *api.Trouble {
	record := r.byGateway[key(gateway.Key)]
	trouble := &api.Trouble{Gateway: gateway.Key, Url: gateway.Url, Absent: !hasLiveRun(record, now) || record.SteadySinceMs > since}
	for _, run := range record.GetRuns() {
		trouble.Absent = trouble.Absent || (since < run.LiveUntilMs && run.LiveUntilMs <= now)
		addCounts(trouble, countsOf(run.Beat, job))
	}
	trouble.Unreachable = slices.ContainsFunc(all, func(witness *api.Gateway) bool { return r.foundUnreachable(witness.Key, gateway.Key, since) })
	if !trouble.Absent && !trouble.Unreachable && trouble.GivenUp == 0 && trouble.Awaited == 0 {
		return nil
	}
	return trouble
}

// allowForSolitude keeps runs live while a network's only replica hears from nobody. A gateway
// that had lost its run before may be back, so its last is live too, but after a break.
func (r *runs) allowForSolitude(since, now int64) {
	for _, old := range r.byGateway {
		record, wasLive := r.edit(old.Gateway), hasLiveRun(old, since)
		for i, run := range record.Runs {
			if since < run.LiveUntilMs || (!wasLive && i == len(record.Runs)-1) {
				record.Runs[i] = &rulespb.Runs_Run{Beat: run.Beat, LiveUntilMs: now + intake.W.Milliseconds()}
			}
		}
		if !wasLive {
			record.SteadySinceMs = now
		}
	}
}
