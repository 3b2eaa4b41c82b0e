package sim

import (
	"slices"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/lab/history"
)

// These are the times of package follow, and of the replica's end of it.
const followPatience, followKeepalive = time.Second, 300 * time.Millisecond

// A follower reads the cosigned log, at one replica after another. The world has checked
// that there is only one log, so a replica need only say how much of it is cosigned.
type follower struct {
	pool   *pool
	read   uint64
	handle func(leaves []leaf)
	tail   *tail // nil between two
	// waiting has what needs more of the log. Each reports whether it still does.
	waiting []func() bool
}

// A tail is a follower's stay at one replica.
type tail struct {
	*follower
	peer, failures int
	heardAt        time.Duration

	// These are the replica's.
	sent   uint64
	sentAt time.Duration
	end    func(struct{}, error)
}

func (pl *pool) follow(from uint64, handle func([]leaf)) *follower {
	f := &follower{pool: pl, read: from, handle: handle}
	f.stay(pl.order(pl.home)[0], 0)
	return f
}

// known returns a poll's record by what has been read, or nil.
func (f *follower) known(p *poll) *api.Job { return f.pool.w.recordAt(p, f.read) }

// once calls then when enough has been read.
func (f *follower) once(enough func() bool, then func()) {
	waits := func() bool {
		if enough() {
			then()
			return false
		}
		return true
	}
	if waits() {
		f.waiting = append(f.waiting, waits)
	}
}

func (f *follower) stay(peer, failures int) {
	t := &tail{follower: f, peer: peer, failures: failures + 1, heardAt: f.pool.w.now, sent: f.read}
	f.tail = t
	pinned(f.pool, peer, t.serve, func(struct{}, error) { t.leave() })
	t.mindSilence()
	t.mindLag(0)
}

func (t *tail) leave() {
	if t.tail == t {
		peers := len(t.pool.peers)
		t.tail = nil
		t.pool.after(leastPause<<min(t.failures/peers, 3), func() { t.stay((t.peer+1)%peers, t.failures) })
	}
}

func (t *tail) mindSilence() {
	if left := t.heardAt + followPatience - t.pool.w.now; left > 0 && t.tail == t {
		t.pool.after(left, t.mindSilence)
	} else {
		t.leave()
	}
}

// mindLag asks the other replicas in turn how long the log is.
func (t *tail) mindLag(turn int) {
	pl, others := t.pool, len(t.pool.peers)-1
	pl.after(followPatience, func() {
		if t.tail != t || others == 0 {
			return
		}
		t.mindLag(turn + 1)
		asked := pl.w.now
		pinned(pl, (t.peer+1+turn%others)%len(pl.peers), (*replica).getStatus, func(s status, _ error) {
			if pl.noteStatus(s, asked); s.cosigned <= t.read {
				return
			}
			pl.after(followPatience/2, func() {
				if s.cosigned > t.read {
					t.leave()
				}
			})
		})
	})
}

func (t *tail) receive(cosigned uint64) {
	if t.tail != t {
		return
	}
	t.heardAt, t.failures = t.pool.w.now, 0
	if from := t.read; cosigned > from && (t.pool.kind != history.Gateway || !t.pool.applier.on) {
		t.read = cosigned
		t.handle(t.pool.w.log[from:cosigned])
		t.waiting = slices.DeleteFunc(t.waiting, func(waits func() bool) bool { return !waits() })
	}
}

func (t *tail) serve(r *replica, end func(struct{}, error)) {
	t.end, t.sentAt = end, r.w.now-followKeepalive
	r.tails = append(r.tails, t)
	r.feedTails()
}

func (r *replica) feedTails() {
	r.tails = slices.DeleteFunc(r.tails, func(t *tail) bool {
		if !r.fit() {
			t.end(struct{}{}, errUnavailable)
		}
		return t.pool.dead || t.tail != t || !r.fit()
	})
	for _, t := range r.tails {
		if shown := r.shownOfLog(); shown > t.sent || r.w.now-t.sentAt >= followKeepalive {
			t.sent, t.sentAt = max(t.sent, shown), r.w.now
			r.send(t.pool.process, func() { t.receive(shown) })
		}
	}
}
