package awaited

// A voter who has long been silent is remembered only by their turn and generation, which is enough to warn of them until the log has its row.

import "time"

// goneFactor is how many times [Config.Voters] may be remembered so. Beyond that, each poll still has leastGone.
const goneFactor, leastGone = 8, 64

// A Loss says how a gateway came to give a voter up.
type Loss struct {
	Voter
	Why string
	// FirstMs is when they were first seen, and ClosesMs their poll's close.
	FirstMs, ClosesMs int64
	// Lag is how long requests then waited to be read.
	Lag time.Duration
}

func (c *Core) tellLoss(v *voter, why string) {
	if c.cfg.GaveUp != nil {
		c.cfg.GaveUp(Loss{v.Voter, why, v.firstMs, v.poll.ClosesMs, c.lag})
	}
}

// tellSilence is for a voter who has just been silent for W.
func (c *Core) tellSilence(v *voter) {
	switch {
	case v.state != expected || v.mayBeCounted():
	case v.backMs != 0:
		c.tellLoss(v, "they found no room, and did not come back")
	case v.Turn == AnyChange:
		c.tellLoss(v, "they gave notice of a change, and fell silent")
	default:
		c.tellLoss(v, "they were free to upload, and fell silent")
	}
}

// tellStalls is for a poll that has just had room for V since its close.
func (c *Core) tellStalls(p *poll) {
	for _, voters := range p.voters {
		for _, v := range voters {
			if v.state == expected {
				c.tellLoss(v, "they were still heard, but sent no whole ballot while there was room")
			}
		}
	}
}

// forget removes a voter who has nothing under way. One who was expected still counts as given up.
func (c *Core) forget(v *voter) {
	p, key := v.poll, turn{v.Serial, v.Turn}
	switch generation, isGone := p.gone[key]; {
	case (v.state != expected && v.state != givenUp) || v.mayBeCounted():
	case isGone:
		p.gone[key] = max(generation, v.Generation)
	case c.gone < goneFactor*c.cfg.Voters || len(p.gone) < leastGone:
		p.gone[key], c.gone = v.Generation, c.gone+1
	default:
		p.unnamed++
	}
	if v.state == expected || v.state == givenUp {
		c.revision++
	}
	c.remove(v)
	c.file(p)
}

// recall ends the warning of a voter who is gone.
func (c *Core) recall(p *poll, key turn) {
	if _, isGone := p.gone[key]; isGone {
		delete(p.gone, key)
		c.gone, c.revision = c.gone-1, c.revision+1
	}
}
