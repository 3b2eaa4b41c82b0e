package rules

// When a closed poll is sealed, from edition 4. In doubt the seal waits, and only served time counts.

import (
	"bytes"
	"slices"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/intake"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/protocol/rules/rulespb"
)

// A post is one gateway's duty to one closed job.
type post struct {
	key  []byte
	url  string
	runs []*rulespb.Runs_Run
	// owedMs is from when it had to serve. That is after the close if it was listed too late to owe anything.
	owedMs int64
	// droppedMs is set if it left the settings while service was owed, and gone if it has not come back.
	droppedMs int64
	gone      bool
}

// postsOf lists a job's gateways, and then those that have left the settings too lately.
func (s *State) postsOf(j *openJob) []post {
	spec, owed := j.record.Spec(), j.serviceOwedMs()
	posts := make([]post, 0, len(s.settings.Gateways)+len(spec.Gateways))
	for _, gateway := range s.settings.Gateways {
		posts = append(posts, post{key: gateway.Key, url: gateway.URL, runs: s.runs.of(gateway.Key), owedMs: owed})
	}
	for _, own := range spec.Gateways {
		if !s.isNetworkGateway(own.Key) {
			posts = append(posts, post{key: own.Key, url: own.Url, runs: s.runs.of(own.Key), owedMs: owed})
		}
	}
	for _, listing := range s.past.GetListings() {
		dropped := listing.DroppedMs
		if dropped <= owed {
			dropped = 0
		}
		switch at := slices.IndexFunc(posts, func(p post) bool { return bytes.Equal(p.key, listing.Gateway) }); {
		case records.GatewayIndex(spec.Gateways, listing.Gateway) >= 0: // a poll's own serves it whatever the settings say
		case at >= 0:
			posts[at].owedMs, posts[at].droppedMs = max(owed, listing.ListedMs+intake.W.Milliseconds()), dropped
		case dropped != 0:
			posts = append(posts, post{key: listing.Gateway, url: listing.Url, runs: s.runs.of(listing.Gateway), owedMs: owed, droppedMs: dropped, gone: true})
		}
	}
	// A late listing is no excuse if voters had nowhere else to go.
	if !slices.ContainsFunc(posts, func(p post) bool { return p.owedMs == owed }) {
		for i := range posts {
			posts[i].owedMs = owed
		}
	}
	for i, p := range posts {
		if !p.gone && !s.isNetworkGateway(p.key) {
			posts[i].owedMs = max(p.owedMs, j.ownGatewaysWarnedMs())
		}
	}
	return posts
}

// ownGatewaysWarnedMs is zero unless a job's close was moved to before its earliest, once everybody had voted.
// Its own gateways may not have been let beat until then, and this is by when they had to.
func (j *openJob) ownGatewaysWarnedMs() int64 {
	earliest, _ := j.record.Spec().CloseRange()
	for _, move := range j.record.Moves {
		if move.ClosesMs < earliest {
			return min(move.TimeMs+intake.W.Milliseconds(), earliest-intake.Lead.Milliseconds())
		}
	}
	return 0
}

// lastMoment returns when a closed job is sealed whatever its gateways say, if the network serves from now on.
func (s *State) lastMoment(j *openJob) int64 {
	return max(j.record.DeadlineMs, records.LastMoment(j.record, s.unservedSinceClose(j)))
}

// awaitsNobody reports whether a closed job may be sealed before its last moment.
func (s *State) awaitsNobody(j *openJob) bool {
	if s.edition >= FifthEdition && j.hasNoTurnLeft() {
		return true
	}
	posts := s.postsOf(j)
	if slices.ContainsFunc(posts, func(p post) bool { return s.holdsSeal(p, j) && !s.isLongDead(p, posts, j) }) {
		return false
	}
	if len(posts) > 0 && !slices.ContainsFunc(posts, func(p post) bool { return p.droppedMs != 0 || p.owedMs != j.serviceOwedMs() || !s.ranThroughout(p) }) {
		return true // none has failed, even if an outage has kept the log from hearing them
	}
	// Voters whose gateway has failed need W at another, and one that has only just come may be the first of several.
	closes, wait := j.record.ClosesMs(), intake.W
	for _, p := range posts {
		for _, run := range p.runs {
			ready := max(run.FirstMs, run.Beat.Service.GetSinceMs())
			if !p.gone && s.isLive(run) && s.servedSince(ready) >= intake.W {
				return true
			}
			if s.lapseOf(run) > closes-intake.V.Milliseconds() {
				wait = intake.Absence
			}
		}
	}
	if len(posts) > 0 && records.Doubt(j.record.Spec()) > 0 {
		return false // it has the time to wait for one
	}
	return s.servedSince(closes) >= wait
}

func (s *State) servedSince(ms int64) time.Duration {
	return time.Duration(s.unserved().Outside(ms, s.step.now)) * time.Millisecond
}

// holdsSeal reports whether a gateway awaits voters of a job, or has failed so lately that they may be on their way back.
func (s *State) holdsSeal(p post, j *openJob) bool {
	doubt, closes, anyLive := records.Doubt(j.record.Spec()), j.record.ClosesMs(), false
	for _, run := range p.runs {
		ended := s.lapseOf(run)
		if p.gone {
			ended = min(ended, p.droppedMs)
		}
		live := s.step.now < ended
		inDoubt := ended > j.record.Keyed.TimeMs && s.servedSince(ended) < doubt
		if (live || inDoubt) && !clears(run.Beat, j) {
			return true
		}
		anyLive = anyLive || live
	}
	return !anyLive && !p.gone && p.owedMs <= closes && s.servedSince(closes) < doubt
}

// isLongDead reports whether, from edition 5, a gateway can have no voter of a job: it had no live run in the last V
// before the close, nor since, and every listed gateway that is believed found its URL dead throughout.
func (s *State) isLongDead(p post, posts []post, j *openJob) bool {
	from := j.record.ClosesMs() - intake.V.Milliseconds()
	ranSince := func(run *rulespb.Runs_Run) bool { return s.lapseOf(run) > from }
	if s.edition < FifthEdition || slices.ContainsFunc(p.runs, ranSince) {
		return false
	}
	witnessed := false
	for _, witness := range posts {
		if !s.isNetworkGateway(witness.key) || len(witness.runs) == 0 || witness.missed(j) || !isBelieved(s.ownTrouble(witness, j)) {
			continue
		}
		if !witness.foundDead(p.key, from, j.record.ClosesMs()) {
			return false
		}
		witnessed = true
	}
	return witnessed
}

// foundDead reports whether every knock of a gateway's at another's URL failed, between two times.
func (p post) foundDead(gateway []byte, from, until int64) bool {
	covers := func(b *api.Service_Break) bool {
		return bytes.Equal(b.Gateway, gateway) && b.FromMs <= from && b.UntilMs >= until
	}
	return slices.ContainsFunc(p.runs, func(run *rulespb.Runs_Run) bool {
		breaks := run.Beat.Service.GetBreaks()
		// A run whose list is full may have joined two breaks, between which the URL worked.
		return len(breaks) < intake.MaxBreaks && slices.ContainsFunc(breaks, covers)
	})
}
