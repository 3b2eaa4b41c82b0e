package awaited

// How each voter counts in a beat, as time passes and the ledger answers.

import (
	"time"

	"github.com/quorumglass/quorumglass/internal/protocol/intake"
)

// A state is how a voter counts in a beat.
type state int

const (
	uncounted state = iota
	inHand
	expected
	givenUp
	states
)

func (v *voter) awaitedOnTrust() bool { return v.isLatecomer() && !v.vetted && v.state != uncounted }

// Vetted notes that Q replicas have no row for a voter, and no reason to refuse one.
func (c *Core) Vetted(who Voter) {
	delete(c.unchecked, who)
	if v := c.find(who); v != nil {
		v.vetted = true
		c.restate(v)
	}
}

// MayHaveVoted reports whether a voter could have a row from before this run, which has yet to be asked for.
func (c *Core) MayHaveVoted(who Voter) bool {
	v := c.find(who)
	return v != nil && v.mayHaveEarlierRow() && !v.vetted
}

func (c *Core) needsAnswer(v *voter) bool {
	if c.IsDecided(v.Voter) {
		return v.visits > 0 || v.hand != Empty
	}
	return !v.vetted && (v.mayHaveEarlierRow() || (v.isLatecomer() && v.firstMs < v.poll.ClosesMs))
}

// askIfDue also asks about a voter who lingers, since another gateway may have refused them for good.
// That matters only to a seal, so until the close is near it asks just once, as they are given up.
// Those who wait for room are many just when the ledger is busy, so while any is away, only the silent are.
func (c *Core) askIfDue(v *voter) {
	lingers := v.state == expected && (v.poll.isNear(c.nowMs) || v.silentMs != 0) && c.worked-v.asked >= c.lingeringFor(v.poll) && (v.visits == 0 || c.cfg.HasRoom(v.Poll))
	if c.needsAnswer(v) || (lingers && (c.worked >= v.poll.backBy+reviewEvery || c.worked-v.heard > reviewEvery*3/2+c.lag)) {
		v.asked = c.worked
		c.cfg.Ask(v.Voter)
	}
}

// lingeringFor is after how long a voter lingers. In the last V each voter waits at a second gateway, often for over a
// second, and to ask about them all would be most of the ledger's work. So only a seal that is about to wait is in such a hurry.
func (c *Core) lingeringFor(p *poll) time.Duration {
	if c.nowMs < p.ClosesMs-(2*reviewEvery).Milliseconds() {
		return intake.W + c.lag
	}
	return reviewEvery
}

func (c *Core) review(v *voter) {
	v.due += reviewEvery
	c.reviews.MoveToBack(v.review)
	if c.worked >= v.roomUntil {
		c.endRoom(v, false)
	}
	if v.visits == 0 && v.hand == Empty && v.silentMs == 0 && c.worked-max(v.heard, c.deaf) >= intake.W+c.lag {
		c.tellSilence(v)
		v.silentMs = c.nowMs
		c.endPause(v)
	}
	// Stubs are cheap, and a few polls' could otherwise keep the memory full.
	if v.silentMs != 0 && 2*c.reviews.Len() > 3*c.cfg.Voters && c.hasItsShare(v.poll) {
		c.forget(v)
		return
	}
	c.askIfDue(v)
	c.restate(v)
}

// restate counts a voter anew, or forgets one who can no longer matter.
func (c *Core) restate(v *voter) {
	p := v.poll
	standing := c.Standing(v.Voter, v.firstMs)
	timely := standing == Timely
	// The close may have been moved to V ago, in a part of the log that is yet to be read.
	stale := v.silentMs != 0 && v.silentMs < min(p.ClosesMs, c.nowMs-intake.V.Milliseconds())-intake.Lead.Milliseconds()
	// Or it may have been put off, so one who keeps coming back keeps their date.
	matters := timely || (standing == Late && v.firstMs < p.LatestMs && v.silentMs == 0)
	c.count(v, -1)
	wasGivenUp := v.state == givenUp
	switch {
	case !timely || !v.standsByOne() || (v.failed && v.hand != Proved) || (p.wary && v.isLatecomer() && !v.vetted):
		v.state = uncounted
	case v.hand != Empty:
		v.state = inHand
	case v.silentMs == 0:
		v.state = expected
	case !v.mayBeCounted():
		v.state = givenUp
	default:
		v.state = uncounted
	}
	if wasGivenUp != (v.state == givenUp) {
		c.revision++
	}
	if c.count(v, 1); v.state != uncounted && p.ClosesMs <= c.nowMs {
		c.listed[p.id] = p
	}
	if v.visits == 0 && v.hand == Empty && v.heard <= c.worked && (!matters || stale) {
		c.forget(v)
	}
}
