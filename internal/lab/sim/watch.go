package sim

import (
	"slices"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/node/operator/seat"
)

// A watch follows a member's jobs, at one replica after another.
type watch struct {
	*pool
	operator []byte
	handle   func(seat.News)
	// begun is told what each stream has begun with.
	begun func([]seat.News)

	// hurriesUntil is set for a member that has restarted, until a stream has begun.
	hurriesUntil time.Duration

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
	wt := &watch{pool: pl, operator: operator, handle: handle, begun: begun, backoff: leastPause, worked: pl.w.now}
	if pl.w.members[pl.index].returning {
		wt.hurriesUntil = pl.w.now + returnFor
	}
	pl.listeners = append(pl.listeners, wt.healthChanged)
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
	if !wt.hurried() && wt.w.now-wt.worked > longOutage {
		wt.waiting = true
		wt.sitOut(wt.hurried, func() {
			wt.waiting, wt.worked, wt.backoff = false, wt.w.now, leastPause
			wt.connect()
		})
		return
	}
	order := wt.order(wt.home)
	peer := order[0]
	if wt.peers[peer].suspect {
		peer = order[wt.attempts%len(order)]
	}
	wt.attempts++
	s := &stream{watch: wt, peer: peer, wasSuspect: wt.peers[peer].suspect, sent: map[uint64]api.Stage{}}
	wt.stream, wt.watched = s, peer
	s.heard()
	pinned(wt.pool, peer, s.serve, func(struct{}, error) { s.leave() })
}

func (s *stream) heard() {
	at := s.w.now
	s.heardAt = at
	silent := func() bool { return s.heardAt == at }
	s.expire(keepalive+keepaliveSlack, silent, func() { s.doubt(s.w.now, silent) })
}

// doubt follows ledgerclient's stay: a member leaves a replica only for one that passes a probe.
func (s *stream) doubt(began time.Duration, lasts func() bool) {
	if s.stream != s || !lasts() {
		return
	}
	if len(s.peers) == 1 || s.w.now-began > longestDoubt {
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
	case !first && s.unread == nil:
		s.read(updates)
	case first && s.w.Warm:
		s.read(updates)
		s.begun(updates)
	case first:
		s.unread = append(s.unread, updates)
		askBy(s.pool, route{first: s.peer, insist: true}, getCheckpoint, func(uint64, error) { s.readAll() })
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
			if job.Stage.Final() {
				s.sent[job.Id] = job.Stage
			}
		}
		s.end, s.sentAt = end, r.w.now-keepalive
		r.streams = append(r.streams, s)
		r.notify()
	})
}

// notify sends each stream the stages that it has not had, once they can be proved.
func (r *replica) notify() {
	r.feedTails()
	r.streams = slices.DeleteFunc(r.streams, func(s *stream) bool { return s.dead || s.stream != s })
	for _, s := range r.streams {
		var updates []seat.News
		for _, job := range r.ledger.jobs {
			news := seat.News{Heard: job}
			switch {
			case job.Stage <= s.sent[job.Id]:
				continue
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
