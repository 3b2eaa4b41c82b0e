package sim

import (
	"maps"
	"slices"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/node/operator/seat"
)

// A watch follows the jobs' stages, at one replica after another.
type watch struct {
	*pool
	// operator is set for a member, who gets proofs, and only its own jobs.
	operator []byte
	handle   func(seat.News)
	// begun is told what each stream has begun with.
	begun func([]seat.News)

	// scouts is set if it stays with its home replica.
	scouts bool
	// hurriesUntil is set for a member that has restarted, until a stream has begun.
	hurriesUntil time.Duration

	seen     map[uint64]api.Stage
	stream   *stream // nil between two
	attempts int
	// worked is when a stream that had spoken last ended. It is waiting while it sits an outage out.
	worked  time.Duration
	waiting bool
	backoff time.Duration
}

// A stream is a watch's stay at one replica.
type stream struct {
	*watch
	peer              int
	wasSuspect, spoke bool
	heardAt           time.Duration
	// unread has what came while a member had the log proved, as it does at the start of each stream.
	unread [][]seat.News

	// These are the replica's.
	sent   map[uint64]api.Stage
	sentAt time.Duration
	end    func(struct{}, error)
}

func (pl *pool) watch(operator []byte, handle func(seat.News), begun func([]seat.News)) {
	wt := &watch{pool: pl, operator: operator, handle: handle, begun: begun, seen: map[uint64]api.Stage{}, backoff: leastPause, worked: pl.w.now}
	if operator != nil && pl.w.members[pl.index].returning {
		wt.hurriesUntil = pl.w.now + returnFor
	}
	pl.listeners = append(pl.listeners, wt.healthChanged)
	wt.connect()
}

// scout watches one replica for good, on a connection of its own.
func (p *process) scout(peer int, handle func(seat.News)) {
	wt := &watch{pool: newPool(p, false), handle: handle, begun: func([]seat.News) {}, scouts: true}
	wt.home = peer
	wt.connect()
}

func (wt *watch) healthChanged() bool {
	switch s := wt.stream; {
	case s == nil && slices.ContainsFunc(wt.peers, func(s standing) bool { return !s.suspect && s.heard == wt.w.now }):
		wt.connect()
	case s != nil && !s.wasSuspect && wt.peers[s.peer].suspect:
		s.doubt(wt.w.now, func() bool { return wt.peers[s.peer].suspect })
	}
	return true
}

func (wt *watch) hurried() bool {
	return wt.hurriesUntil > 0 && (wt.w.now < wt.hurriesUntil || wt.w.members[wt.index].pressing())
}

func (wt *watch) connect() {
	if wt.stream != nil || wt.waiting {
		return
	}
	if wt.operator != nil && !wt.hurried() && wt.w.now-wt.worked > longOutage {
		wt.waiting = true
		wt.sitOut(wt.hurried, func() {
			wt.waiting, wt.worked, wt.backoff = false, wt.w.now, leastPause
			wt.connect()
		})
		return
	}
	order := []int{wt.home}
	if wt.scouts {
		wt.seen = map[uint64]api.Stage{}
	} else {
		order = wt.order(wt.home)
	}
	peer := order[0]
	if wt.peers[peer].suspect {
		peer = order[wt.attempts%len(order)]
	}
	wt.attempts++
	s := &stream{watch: wt, peer: peer, wasSuspect: wt.peers[peer].suspect, sent: maps.Clone(wt.seen)}
	wt.stream, wt.watched = s, peer
	s.heard()
	pinned(wt.pool, peer, s.serve, func(struct{}, error) { s.leave() })
}

func (s *stream) heard() {
	at := s.w.now
	s.heardAt = at
	patience := keepalive + keepaliveSlack
	if s.scouts {
		patience = scoutPatience
	}
	silent := func() bool { return s.heardAt == at }
	s.expire(patience, silent, func() { s.doubt(s.w.now, silent) })
}

// doubt follows ledgerclient's stay: a member leaves a replica only for one that passes a probe.
func (s *stream) doubt(began time.Duration, lasts func() bool) {
	if s.stream != s || !lasts() {
		return
	}
	if s.operator == nil || len(s.peers) == 1 || s.w.now-began > longestDoubt {
		s.leave()
		return
	}
	others := slices.DeleteFunc(s.order(s.home), func(peer int) bool { return peer == s.peer })
	s.anyPasses(others, func(passes bool) {
		if passes && lasts() {
			s.leave()
			return
		}
		s.after(min(leastDoubt+s.w.now-began, surveyPatience), func() { s.doubt(began, lasts) })
	})
}

func (s *stream) leave() {
	if s.stream != s {
		return
	}
	s.stream = nil
	if s.spoke {
		s.worked = s.w.now
	}
	s.judge(s.peer, false)
	if s.scouts {
		s.after(2*heartbeat, s.connect)
		return
	}
	s.backoff = min(2*s.backoff, longestPause)
	if s.hurried() {
		s.backoff = min(s.backoff, returnPause)
	}
	s.after(s.w.between(s.backoff/2, s.backoff), s.connect)
}

func (s *stream) receive(updates []seat.News) {
	if s.stream != s {
		return
	}
	s.heard()
	s.backoff, s.hurriesUntil = leastPause/2, 0
	first := !s.spoke
	s.spoke = true
	switch {
	case s.operator == nil || (!first && s.unread == nil):
		s.read(updates)
	case first && s.w.Warm:
		s.read(updates)
		s.begun(updates)
	case first:
		s.unread = append(s.unread, updates)
		askBy(s.pool, route{first: s.peer, insist: true}, getCheckpoint, func(struct{}, error) { s.readAll() })
	default:
		s.unread = append(s.unread, updates)
	}
}

func (s *stream) readAll() {
	unread := s.unread
	s.unread = nil
	s.read(unread[0])
	s.begun(unread[0])
	for _, updates := range unread[1:] {
		s.read(updates)
	}
}

func (s *stream) read(updates []seat.News) {
	for _, news := range updates {
		s.seen[news.Heard.Id] = max(s.seen[news.Heard.Id], news.Heard.Stage)
		s.handle(news)
	}
}

func (s *stream) serve(r *replica, end func(struct{}, error)) {
	r.barrier(func(err error) {
		if err != nil {
			end(struct{}{}, err)
			return
		}
		// A member begins afresh, with the jobs that are open.
		for _, job := range r.ledger.jobs {
			if s.operator != nil && job.Stage.Final() {
				s.sent[job.Id] = job.Stage
			} else if s.operator != nil {
				delete(s.sent, job.Id)
			}
		}
		s.end, s.sentAt = end, r.w.now-keepalive
		r.streams = append(r.streams, s)
		r.notify()
	})
}

// notify sends each stream the stages that it has not had, once they can be proved if it wants that.
func (r *replica) notify() {
	r.streams = slices.DeleteFunc(r.streams, func(s *stream) bool { return s.dead || s.stream != s })
	for _, s := range r.streams {
		var updates []seat.News
		for _, job := range r.ledger.jobs {
			news := seat.News{Heard: job}
			switch {
			case job.Stage <= s.sent[job.Id]:
				continue
			case s.operator == nil:
			case job.MemberNumber(s.operator) == 0 || slices.Max(job.Leaves) >= r.cosigned:
				continue
			default:
				news.Proved = r.ledger.milestones(job)
			}
			s.sent[job.Id], updates = job.Stage, append(updates, news)
		}
		if updates != nil || r.w.now-s.sentAt >= keepalive {
			s.sentAt = r.w.now
			updates = r.falseNews(updates)
			r.send(s.process, func() { s.receive(updates) })
		}
	}
}

func (r *replica) endStreams() {
	for _, s := range r.streams {
		s.end(struct{}{}, errUnavailable)
	}
	r.streams = nil
}
