package awaited

import (
	"math"
	"time"
)

const (
	// leastPace is the pace of a gateway that has yet to learn any.
	leastPace = 64
	// paceHalves is the time in which an old pace is halved.
	paceHalves = 20 * time.Second
	// New voters are counted in so many slots of time, the latest of which is still filling.
	slots, slotTime = 5, 100 * time.Millisecond
	// behindFrom is the lag at which a gateway answers fewer new voters than come.
	behindFrom = 400 * time.Millisecond
)

// A pace is how many of a gateway's voters the log can take in a second, through any gateway. It errs high, since
// voters who have been sent away cannot be called back. So it rises at once, falls slowly, and stands still in an outage.
type pace struct {
	perSecond float64
	// counted is of the second that began at since.
	counted int
	since   time.Duration
	// newcomers has the last slots, and slot is the number of the latest.
	newcomers [slots]newcomers
	slot      time.Duration
}

// newcomers counts some new voters, and those of them who brought a handshake.
type newcomers struct{ all, dialled int }

func (p *pace) advance(worked time.Duration) {
	for ; p.slot < worked/slotTime; p.slot++ {
		p.newcomers[(p.slot+1)%slots] = newcomers{}
	}
	if worked-p.since < time.Second {
		return
	}
	if p.counted > 0 {
		p.perSecond = max(float64(p.counted), p.perSecond*math.Exp2(-1/paceHalves.Seconds()))
	}
	p.counted, p.since = 0, worked
}

// answer notes a new voter.
func (p *pace) answer(dialled bool) {
	latest := &p.newcomers[p.slot%slots]
	if latest.all++; dialled {
		latest.dialled++
	}
}

// count notes one whom the log has taken.
func (p *pace) count() { p.counted++ }

// estimate is for a gateway whose requests wait so long to be read. A surge is given its pauses before
// anybody has been counted, and all that the gateway then knows of its speed is how fast it answers.
//
// Those who come back may take about a third of that, or they would keep it behind, and so without room. Only a gateway that
// has fallen behind on handshakes is faster than it seems, since they will not need another.
func (p *pace) estimate(lag time.Duration) float64 {
	answers := 0
	for _, some := range p.newcomers {
		if answers += some.all; lag >= behindFrom {
			answers += some.dialled
		}
	}
	p.perSecond = max(p.perSecond, leastPace, float64(p.counted), float64(answers)/3/(slots*slotTime).Seconds())
	return p.perSecond
}
