package sim

import (
	"time"

	"github.com/quorumglass/quorumglass/internal/net/ledgerclient"
)

// This file follows how package ledgerclient learns the time. The estimate is the real one.
const surveyPatience, clockLife = 2 * time.Second, time.Minute

// A timekeeper is one process's idea of ledger time.
type timekeeper struct {
	clock *ledgerclient.Clock
	// startSkew is how wrong its machine's clock was when it started. Later changes do not reach it.
	startSkew time.Duration

	surveying             bool
	surveyed, surveyPause time.Duration
}

func (pl *pool) startClock() {
	pl.clock, pl.startSkew = new(ledgerclient.Clock), pl.skew
	pl.clock.Start(max(pl.w.genesis.Attesters(), 1), pl.local(pl.w.time()))
}

func (pl *pool) local(t time.Time) time.Time { return t.Add(pl.startSkew) }

// timeAt estimates, by what is known now, what ledger time was at a true time.
func (pl *pool) timeAt(t time.Time) time.Time { return pl.clock.At(pl.local(t)) }

func (pl *pool) now() time.Time { return pl.timeAt(pl.w.time()) }

func (pl *pool) read(s status, asked time.Duration) ledgerclient.Reading {
	return pl.clock.Read(s.time.UnixMilli(), pl.local(pl.w.time()), pl.w.now-asked)
}

// noteTime takes one replica's word only as a reason to ask them all.
func (pl *pool) noteTime(r ledgerclient.Reading) {
	switch {
	case pl.w.genesis.Attesters() <= 1:
		pl.clock.Adjust([]ledgerclient.Reading{r})
	case !pl.clock.Agrees(r) && !pl.surveying && pl.w.now-pl.surveyed >= pl.surveyPause:
		pl.surveying = true
		pl.survey(pl.endSurvey)
	}
}

func (pl *pool) endSurvey(moved bool) {
	if moved {
		pl.surveyPause = 0
	}
	pl.surveying, pl.surveyed, pl.surveyPause = false, pl.w.now, min(max(2*pl.surveyPause, surveyPatience), clockLife)
}

func (pl *pool) survey(done func(moved bool)) {
	before := pl.timeAt(bigBang)
	var readings []ledgerclient.Reading
	left := len(pl.peers)
	end := func() {
		if left >= 0 {
			left = -1
			done(!pl.timeAt(bigBang).Equal(before))
		}
	}
	pl.after(surveyPatience, end)
	var readTime func(peer int)
	readTime = func(peer int) {
		began := pl.w.now
		pinned(pl, peer, (*replica).getStatus, func(s status, _ error) {
			if left < 0 {
				return
			}
			if s.serving {
				readings = append(readings, pl.read(s, began))
			} else if pl.followLeader && !pl.clock.Known() {
				pl.after(3*leastPause, func() { readTime(peer) })
				return
			}
			left--
			if pl.clock.Adjust(readings) || left == 0 {
				end()
			}
		})
	}
	for peer := range pl.peers {
		readTime(peer)
	}
}

// learnTime calls known once k replicas have told the time.
func (pl *pool) learnTime(pause time.Duration, known func()) {
	pl.survey(func(bool) {
		if pl.clock.Known() {
			known()
			return
		}
		next := 2 * pause
		if next > heartbeat/2 {
			next = leastPause // a gateway begins again at each heartbeat
		}
		pl.after(pause, func() { pl.learnTime(next, known) })
	})
}
