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
	newcomers [slots]int
	slot      time.Duration
}

func (p *pace) advance(worked time.Duration) {
	for ; p.slot < worked/slotTime; p.slot++ {
		p.newcomers[(p.slot+1)%slots] = 0
	}
	if worked-p.since < time.Second {
		return
	}
	if p.counted > 0 {
		p.perSecond = max(float64(p.counted), p.perSecond*math.Exp2(-1/paceHalves.Seconds()))
	}
	p.counted, p.since = 0, worked
}

// answer notes a new voter, and count one whom the log has taken.
func (p *pace) answer() { p.newcomers[p.slot%slots]++ }
func (p *pace) count()  { p.counted++ }

// estimate is for a gateway whose requests wait so long to be read. A surge is given its pauses before
// anybody has been counted, and all that the gateway then knows of its speed is how fast it answers.
func (p *pace) estimate(lag time.Duration) float64 {
	newcomers := 0
	for _, some := range p.newcomers {
		newcomers += some
	}
	part := 1.0 / 3
	if lag >= behindFrom {
		part = 2.0 / 3
	}
	p.perSecond = max(p.perSecond, leastPace, float64(p.counted), part*float64(newcomers)/(slots*slotTime).Seconds())
	return p.perSecond
}
