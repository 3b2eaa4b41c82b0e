package sim

import (
	"slices"
	"time"
)

// This file follows hedge.Pool and package ledgerclient, which run on goroutines,
// and has their times. Whom to ask next is the real hedge.Race.
const (
	silence, probeTimeout, reprobeAfter = 250 * time.Millisecond, 600 * time.Millisecond, 500 * time.Millisecond
	leastPause, longestPause            = 20 * time.Millisecond, time.Second
	hedgeAfter, sealPatience            = 5 * time.Second, time.Second
	leastDoubt, longestDoubt            = 250 * time.Millisecond, 30 * time.Second
	returnPause, returnFor              = 200 * time.Millisecond, time.Minute
	longOutage                          = 10 * time.Second
	askAgainAfter                       = 250 * time.Millisecond
	keepalive, keepaliveSlack           = 2500 * time.Millisecond, time.Second
)

// A pool is one process's knowledge of the replicas.
type pool struct {
	*process
	peers        []standing
	home, leader int
	followLeader bool
	reprobed     time.Duration
	roundTrip    time.Duration
	// listeners are told when a replica becomes suspect or fit, until they return false.
	listeners []func() bool
	watched   int
	// sittingOut is set during a long outage, and held has the calls that wait for its end.
	sittingOut bool
	held       []func()
	timekeeper
}

type standing struct {
	suspect, probing bool
	heard, probed    time.Duration
}

func newPool(p *process, followLeader bool) *pool {
	n := len(p.w.replicas)
	home := p.w.rand.IntN(n)
	pl := &pool{process: p, peers: make([]standing, n), home: home, leader: home, watched: home, followLeader: followLeader}
	pl.startClock()
	return pl
}

// order puts the suspects last, and may probe one.
func (pl *pool) order(first int) []int {
	var fit, unfit []int
	reprobe := -1
	for i := range pl.peers {
		i = (first + i) % len(pl.peers)
		if !pl.peers[i].suspect {
			fit = append(fit, i)
			continue
		}
		unfit = append(unfit, i)
		if !pl.peers[i].probing && (reprobe < 0 || pl.peers[i].probed < pl.peers[reprobe].probed) {
			reprobe = i
		}
	}
	if reprobe >= 0 && pl.w.now-pl.reprobed > reprobeAfter {
		pl.reprobed = pl.w.now
		pl.probe(reprobe)
	}
	return append(fit, unfit...)
}

func (pl *pool) judge(peer int, fit bool) {
	if pl.peers[peer].suspect != fit {
		return
	}
	pl.peers[peer].suspect = !fit
	pl.after(0, func() {
		listeners := pl.listeners
		pl.listeners = nil
		listeners = slices.DeleteFunc(listeners, func(listen func() bool) bool { return !listen() })
		pl.listeners = append(listeners, pl.listeners...)
	})
}

func (pl *pool) check(peer int) {
	if pl.w.now-pl.peers[peer].heard >= silence {
		pl.probe(peer)
	}
}

// ifHeard calls then if a replica has answered within a beat's life, or passes a probe now.
func (pl *pool) ifHeard(peer int, otherwise, then func()) {
	if pl.w.now-pl.peers[peer].heard < beatLife {
		then()
		return
	}
	pinned(pl, peer, (*replica).getStatus, func(status status, _ error) {
		if status.serving {
			then()
		} else {
			otherwise()
		}
	})
}

// checkNext probes the replica that the next call would go to, and the one that is watched.
func (pl *pool) checkNext() {
	pl.check(pl.order(pl.home)[0])
	pl.check(pl.watched)
}

// checkOutage probes every replica if all are suspect.
func (pl *pool) checkOutage() {
	if !slices.ContainsFunc(pl.peers, func(s standing) bool { return !s.suspect }) {
		for peer := range pl.peers {
			pl.probe(peer)
		}
	}
}

func (pl *pool) probe(peer int) {
	s, began := &pl.peers[peer], pl.w.now
	if s.probing || len(pl.peers) == 1 {
		return
	}
	s.probing, s.probed = true, began
	pl.expire(probeTimeout, func() bool { return s.probing && s.probed == began }, func() { pl.judge(peer, false) })
	pinned(pl, peer, (*replica).getStatus, func(status status, err error) {
		s.probing = false
		pl.noteStatus(status, began)
		pl.judge(peer, err == nil && status.serving)
	})
}

// anyPasses probes some replicas in turn, until one answers in time that it serves.
func (pl *pool) anyPasses(peers []int, done func(bool)) {
	if len(peers) == 0 {
		done(false)
		return
	}
	judged := false
	judge := func(passes bool) {
		if judged {
			return
		}
		judged = true
		pl.judge(peers[0], passes)
		if passes {
			done(true)
		} else {
			pl.anyPasses(peers[1:], done)
		}
	}
	pl.after(probeTimeout, func() { judge(false) })
	pinned(pl, peers[0], (*replica).getStatus, func(status status, _ error) { judge(status.serving) })
}

// sitOut follows ledgerclient's. If no replica serves, it holds calls back, and asks one every second or two.
func (pl *pool) sitOut(hurried func() bool, back func()) {
	over := false
	end := func() {
		if over {
			return
		}
		held := pl.held
		over, pl.sittingOut, pl.held = true, false, nil
		back()
		for _, begin := range held {
			begin()
		}
	}
	var try func(peers []int, next int)
	try = func(peers []int, next int) {
		pl.anyPasses(peers, func(passes bool) {
			if passes || over || hurried() {
				end()
				return
			}
			pl.sittingOut = true
			pl.after(pl.w.between(surveyPatience/2, surveyPatience), func() { try([]int{next % len(pl.peers)}, next+1) })
		})
	}
	pl.listeners = append(pl.listeners, func() bool {
		if pl.sittingOut && slices.ContainsFunc(pl.peers, func(s standing) bool { return !s.suspect }) {
			end()
		}
		return !over
	})
	try(pl.order(pl.home), 0)
}

// expire waits in steps, so that a time in which the process was frozen counts for little.
func (pl *pool) expire(d time.Duration, waiting func() bool, expired func()) {
	const lastStep = 50 * time.Millisecond
	pl.after(d-lastStep, func() {
		if waiting() {
			pl.after(lastStep, func() {
				if waiting() {
					expired()
				}
			})
		}
	})
}

func (pl *pool) noteStatus(status status, asked time.Duration) {
	if !status.serving {
		return
	}
	pl.noteTime(pl.read(status, asked))
	took := pl.w.now - asked
	if pl.roundTrip > 0 {
		took = min(took, pl.roundTrip+pl.roundTrip/4+time.Millisecond)
	}
	pl.leader, pl.roundTrip = status.leader, took
	if pl.followLeader {
		pl.home = status.leader
	}
}

// status moves on from a replica that answers and has no quorum.
func (pl *pool) status(done func(serving bool)) {
	began := pl.w.now
	ask(pl, pl.home, (*replica).getStatus, func(status status, _ error) {
		pl.noteStatus(status, began)
		if !status.serving {
			pl.home = (status.self + 1) % len(pl.peers)
		}
		done(status.serving)
	})
}
