//go:build linux

package main

import (
	"encoding/hex"
	"fmt"
	"slices"
	"strings"
)

// Who was live is decided from the fault log alone.

func (c *checker) members(p *Poll) (names []string) {
	for _, m := range p.Job.Drawn.GetCommittee() {
		names = append(names, c.Operators[hex.EncodeToString(m.Operator)])
	}
	return names
}

func (c *checker) faulty(node string, from, until int64, kinds ...string) bool {
	return slices.ContainsFunc(c.spans[node], func(s *Span) bool {
		return s.From <= until && from < s.To && (kinds == nil || slices.Contains(kinds, s.Kind))
	})
}

func (c *checker) in(node string, at int64, kinds ...string) bool {
	return c.faulty(node, at, at, kinds...)
}

func (c *checker) sure(node string, at int64) bool {
	return !c.in(node, at, "dead", "paused", "cut", "doubt", "unplugged") && (*strict || !c.in(node, at, "starved"))
}

// keyless is true of a member that may have lost the key that a poll pinned. It has 3 s from its start to register another.
func (c *checker) keyless(p *Poll, member string) bool {
	return c.faulty(member, p.Job.Drawn.GetTimeMs()-3000, p.Job.Final.TimeMs, "keys")
}

// during returns for how many ms of a stretch something held, and longest for how many without a break.
func (c *checker) during(from, until int64, holds func(int64) bool) (ms int64) {
	for at := from; at < until; at += tick {
		if holds(at) {
			ms += min(tick, until-at)
		}
	}
	return ms
}

func (c *checker) longest(from, until int64, holds func(int64) bool) (most int64) {
	for at, ms := from, int64(0); at < until; at += tick {
		ms += tick
		if !holds(at) {
			ms = 0
		}
		most = max(most, ms)
	}
	return most
}

// findQuorums follows docs/promises.md: a restarted replica votes once it reaches all others, or half of all that may. A handover restarts them all at once.
func (c *checker) findQuorums() {
	last, gated := c.Began, map[string]bool{}
	for _, s := range c.Spans {
		last = max(last, s.From, s.To%forever)
	}
	last = max(last, c.terms[len(c.terms)-1].from+tick)
	for at := c.Began; at < last+2*tick; at += tick {
		var up []string
		voting, t := 0, c.termAt(at)
		isRestarting := at < t.from+tick
		for _, r := range t.Replicas {
			gated[r] = gated[r] || isRestarting || c.faulty(r, at-tick, at, "dead")
			if c.sure(r, at) && !isRestarting {
				up = append(up, r)
				if !gated[r] {
					voting++
				}
			}
		}
		if 2*voting >= len(t.Replicas) || len(up) == len(t.Replicas) {
			for _, r := range up {
				gated[r] = false
			}
			voting = len(up)
		}
		c.quorums, c.running = append(c.quorums, voting >= t.Signers), append(c.running, len(up) >= t.Signers)
	}
}

func (c *checker) at(ticks []bool, at int64) bool {
	return ticks[min(max(at-c.Began, 0)/tick, int64(len(ticks)-1))]
}

func (c *checker) quorum(at int64) bool { return c.at(c.quorums, at) }

func (c *checker) nextQuorum(at int64) int64 {
	for until := at + 60_000; at < until && !c.quorum(at); {
		at += tick
	}
	return at
}

// context names the faults around an instant, and the worst stall of the machine itself.
func (c *checker) context(at int64) string {
	var names []string
	for _, s := range c.Strikes {
		if s.Landed && s.From < at+8000 && s.To > at-8000 {
			names = append(names, fmt.Sprintf("%s%s %+d..%+d", s.Name, s.Detail, s.From-at, s.To-at))
		}
	}
	var worst Stall
	for _, s := range c.Stalls {
		if s.At < at+16_000 && s.At+s.Ms > at-8000 && s.Ms > worst.Ms {
			worst = s
		}
	}
	if worst.Ms > 0 {
		names = append(names, fmt.Sprintf("host %s of %d ms", worst.What, worst.Ms))
	}
	return "[" + strings.Join(names, ", ") + "]"
}
