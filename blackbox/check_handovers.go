//go:build linux

package main

import (
	"bytes"
	"encoding/hex"
	"slices"

	"github.com/quorumglass/quorumglass/api"
)

// longestHandover bounds the pause. P54 says "a second or two", and docs/handover.md has figures of up to 2.7 s without an overload.
const longestHandover = 2700

// A term is the time and the leaves for which a roster was in force.
type term struct {
	*Roster
	id        []byte
	era       *api.Era // nil for the first
	firstLeaf int
	from      int64 // the last moment at which, as far as clients saw, the log lacked its charter
}

// findTerms pairs the handovers that keepers submitted with the log's charters.
func (c *checker) findTerms() {
	c.terms = []term{{Roster: &c.Roster, id: c.Network}}
	if c.era != nil {
		c.terms[0].id = eraID(c.era)
	}
	logged := 0
	for i, e := range c.events {
		if e.GetEra() == nil || e.GetEra() == c.era {
			continue
		}
		if logged++; logged > len(c.Handovers) {
			continue
		}
		h := c.Handovers[logged-1]
		t := term{&h.Roster, h.Era, e.GetEra(), i + 1, h.Sent}
		for _, r := range c.reads["log"] {
			if r.Value > int64(i) {
				break
			}
			t.from = max(t.from, r.From)
		}
		c.terms = append(c.terms, t)
	}
	if logged != len(c.Handovers) {
		c.fail("P54: keepers made %d handovers, and the log has %d", len(c.Handovers), logged)
	}
}

// forgetLeavers ends a node's faults when it loses its seat. So its end excuses nothing, even in a poll that it once served.
func (c *checker) forgetLeavers() {
	nodesOf := func(t term) []string { return slices.Concat(t.Replicas, slices.Concat(t.Shards...)) }
	for i, t := range c.terms[1:] {
		left := max(t.from, c.Handovers[i].Done)
		for _, node := range nodesOf(c.terms[i]) {
			if slices.Contains(nodesOf(t), node) {
				continue
			}
			var seated []*Span
			for _, s := range c.spans[node] {
				if s.From < left {
					seated = append(seated, &Span{node, s.Kind, s.From, min(s.To, left)})
				}
			}
			c.spans[node] = seated
		}
	}
}

// isRetired is true of the roster after so many handovers, once the next one's pause is over.
func (c *checker) isRetired(handovers int, at int64) bool {
	return handovers+1 < len(c.terms) && at > max(c.terms[handovers+1].from, c.Handovers[handovers].Done)+longestHandover
}

func (c *checker) lastTerm(hasBegun func(term) bool) term {
	for _, t := range slices.Backward(c.terms) {
		if hasBegun(t) {
			return t
		}
	}
	return c.terms[0]
}

func (c *checker) termAt(at int64) term {
	return c.lastTerm(func(t term) bool { return t.from <= at })
}

func (c *checker) termOf(leaf int) term {
	return c.lastTerm(func(t term) bool { return t.firstLeaf <= leaf })
}

func (c *checker) rosterAfter(handovers int) *Roster {
	return c.terms[min(handovers, len(c.terms)-1)].Roster
}

// seatedIn lists some nodes of each roster that was in force in a stretch of time.
func (c *checker) seatedIn(from, until int64, of func(term) []string) (nodes []string) {
	for _, t := range c.terms {
		if t.from <= until && t.firstLeaf >= c.termAt(from).firstLeaf {
			nodes = append(nodes, of(t)...)
		}
	}
	return nodes
}

func (c *checker) replicasIn(from, until int64) []string {
	return c.seatedIn(from, until, func(t term) []string { return t.Replicas })
}

// keepersNodes returns the replicas that a poll has had, and the boxes of its shard.
func (c *checker) keepersNodes(p *Poll) []string {
	return c.seatedIn(p.Job.Requested.TimeMs, p.Job.Final.TimeMs, func(t term) []string { return slices.Concat(t.Replicas, t.boxesOf(p)) })
}

// isHandingOver is true if a stretch of time meets a handover's pause, or the wait for draws before it.
func (c *checker) isHandingOver(from, until int64) bool {
	for i, t := range c.terms[1:] {
		if c.Handovers[i].Sent <= until && from < t.from+longestHandover {
			return true
		}
	}
	return false
}

// addsKeeper is true if the roster grew in a stretch of time. Each keeper is paid for a copy of the ballots, so that raises a poll's charge.
func (c *checker) addsKeeper(from, until int64) bool {
	for i, t := range c.terms[1:] {
		if len(t.Keepers) > len(c.terms[i].Keepers) && t.from <= until && from <= c.Handovers[i].Done {
			return true
		}
	}
	return false
}

// handovers checks that each charter is the one that its keepers made and signed, and that the ledger soon went on: P47 and P54.
func (c *checker) handovers() {
	for i, t := range c.terms[1:] {
		before, charter := c.terms[i], t.era.Charter
		c.tally["handovers"]++
		c.signedByKeepers(t.era, before.Roster)
		var keys, keepers []string
		for _, seat := range charter.Seats {
			keys, keepers = append(keys, hex.EncodeToString(seat.Key)), append(keepers, hex.EncodeToString(seat.Keeper))
		}
		if !bytes.Equal(eraID(t.era), t.id) || !slices.Equal(keys, t.ReplicaKeys) || !slices.Equal(keepers, t.Keepers) || int(charter.Signers) != t.Signers {
			c.fail("P54: the charter at leaf %d has not the roster or the id of its ceremony", t.firstLeaf-1)
		}
		if !bytes.Equal(charter.Network, c.Network) || !bytes.Equal(t.era.Follows, before.id) || charter.Cause != api.Charter_CAUSE_HANDOVER {
			c.fail("P47: the charter at leaf %d is not that of a handover from the era before", t.firstLeaf-1)
		}
		resumed := c.Calm
		if at := slices.IndexFunc(c.reads["log"], func(r Read) bool { return r.Value > int64(t.firstLeaf) }); at >= 0 {
			resumed = min(resumed, c.reads["log"][at].To)
		}
		ms := c.longest(t.from, resumed, c.quorum)
		c.tally["ms of handovers' pauses"] += int(ms)
		if ms > longestHandover {
			c.fail("P54: a handover paused the ledger for %d ms, under %s", ms, c.context(t.from))
		}
	}
}

// oldReceipts checks that the run tried a receipt's file that knew nothing of the last handover.
func (c *checker) oldReceipts() {
	if len(c.terms) == 1 {
		return
	}
	eras := len(c.terms) - 1
	if c.era != nil {
		eras++
	}
	isOld := func(r Report) bool {
		return r.Command == "receipt check" && r.Eras < eras && r.At > c.terms[len(c.terms)-1].from
	}
	if !slices.ContainsFunc(c.Polls, func(p *Poll) bool { return slices.ContainsFunc(p.Reports, isOld) }) {
		c.fail("run: no receipt was checked as it was saved before a handover")
	}
}
