//go:build linux

package main

import (
	"slices"
)

// minWindow is the least time from a request to its close, from edition 2 on: docs/settings.md.
const minWindow = 10_000

// A write that is sent with this long to spare can miss its time only through a fault.
const ampleTime = 1000

// request checks that a poll was made if it was asked for in time, and only then: P25.
func (c *checker) request(p *Poll) {
	answers := c.lastRequest(p)
	a := c.oneAnswer("a request", answers)
	if a.Says == "ok" {
		if made := p.Job.GetRequested().GetTimeMs(); made > c.lastMoment(p, made) {
			c.fail("P25: job %d was made only %d ms before its close", p.ID, p.Close-made)
		}
		c.soldWhereItWorks(p)
		return
	}
	last := c.lastMoment(p, a.Done)
	switch {
	case a.Says == "InvalidJob" && a.Done+slack > last:
		c.heldUp("a request", answers, last)
	case a.Says == "NetworkFull" && c.hadNoShard(a.Sent-seenWithin, a.Done):
		c.tally["requests refused while every shard was out"]++
	case !a.expired():
		c.fail("P25: a sound request was answered %v", answers)
	}
}

func (c *checker) editionAt(at int64) int {
	edition := c.Edition
	for _, e := range c.events {
		if next := e.GetEdition(); next != nil && next.TimeMs < at {
			edition = int(next.Number)
		}
	}
	return edition
}

// lastMoment is the latest that a poll can be made, by the edition that was in force at an instant.
func (c *checker) lastMoment(p *Poll, at int64) int64 {
	if c.editionAt(at) >= 2 {
		return p.firstClose() - minWindow
	}
	return p.Close - 1
}

// heldUp checks that a fault kept a write from the ledger until it was too late.
func (c *checker) heldUp(what string, answers []Answer, until int64) {
	sent := until
	for _, a := range answers {
		sent = min(sent, a.Sent)
	}
	c.tally["held up until too late: "+what]++
	faulty := c.isHandingOver(sent, until) || slices.ContainsFunc(slices.Concat(c.replicasIn(sent, until), c.Gateways), func(n string) bool { return c.faulty(n, sent-seenWithin, until) })
	if (!faulty && until-sent >= ampleTime) || c.longest(sent, until, c.quorum) > servesWithin {
		c.fail("P25: %s had %d ms to reach a ledger that had a quorum, and was refused as too late, under %s", what, until-sent, c.context(sent))
	}
}

// oneAnswer returns the first lasting answer to a signed write, which all others must equal. But once it has expired, one that was
// refused may be refused for that instead: docs/jobs.md, "Saying it twice".
func (c *checker) oneAnswer(what string, answers []Answer) Answer {
	answers = slices.DeleteFunc(slices.Clone(answers), func(a Answer) bool { return passing(a.Says) })
	if len(answers) == 0 {
		c.fail("P7: %s had no answer in 90 s", what)
		return Answer{}
	}
	first := answers[max(0, slices.IndexFunc(answers, func(a Answer) bool { return !a.expired() }))]
	if first.expired() {
		c.heldUp(what, answers, first.Expires)
	}
	for _, a := range answers {
		c.signed(what, a)
		same := a.Says == first.Says && a.Number == first.Number
		expiredSince := a.expired() && first.Says != "ok" && a.Done >= first.Sent
		if !same && !expiredSince {
			c.fail("P25: %s, signed once, was answered both %v and %v", what, first, a)
			break
		}
	}
	return first
}

// expired is true of a write that was refused as Expired when it had.
func (a Answer) expired() bool { return a.Says == "Expired" && a.Done+slack >= a.Expires }

// signed checks that a gateway's refusal is final: docs/api.md, "Writes". Version 2.0 signed none.
func (c *checker) signed(what string, a Answer) {
	switch {
	case a.Says == "ok" || a.Sent < c.Upgraded || !slices.Contains(c.Gateways, a.Via):
	case a.Signers < c.rosterAfter(a.Handovers).Signers:
		c.fail("P25: %s refused %s as %s with only %d signatures", a.Via, what, a.Says, a.Signers)
	case c.isRetired(a.Handovers, a.Sent):
		c.fail("P47: %s refused %s as %s with the signatures of an era that had ended, under %s", a.Via, what, a.Says, c.context(a.Sent))
	}
}
