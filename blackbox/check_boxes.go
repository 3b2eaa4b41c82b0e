//go:build linux

package main

import (
	"slices"

	"github.com/quorumglass/quorumglass/api"
)

// The conditions that differ in edition 3: "Narrowed by edition 3" in docs/promise-list.md.

// silence is W of docs/ballot-path.md, and a seal warns of what happened in the lastMinute before the close.
const silence, lastMinute = 3000, 60_000

// boxesOf returns the nodes that have the boxes of a poll's shard.
func (c *checker) boxesOf(p *Poll) []string {
	if !c.boxed() {
		return nil
	}
	return c.Shards[p.Job.Requested.Shard]
}

// takers returns the nodes that take a poll's ballots, and how many of them that needs.
func (c *checker) takers(p *Poll) (nodes []string, needed int) {
	if c.boxed() {
		return slices.Clone(c.boxesOf(p)), c.Signers
	}
	return c.members(p), p.T
}

func count(nodes []string, is func(string) bool) (n int) {
	for _, node := range nodes {
		if is(node) {
			n++
		}
	}
	return n
}

// lostBoxes is true if Q of a poll's boxes lacked ballots at once, between its key and some time.
func (c *checker) lostBoxes(p *Poll, until int64) bool {
	return p.Job.Keyed != nil && c.during(p.Job.Keyed.TimeMs, until, func(at int64) bool {
		return count(c.boxesOf(p), func(b string) bool { return c.in(ballotsOf(b), at) }) >= c.Signers
	}) > 0
}

// firstClose is that of the request.
func (p *Poll) firstClose() int64 {
	if len(p.Job.GetMoves()) == 0 {
		return p.Close
	}
	return p.Job.Requested.Spec.ClosesMs
}

// move checks that the close moved if its organiser was told so, and only then: P25.
func (c *checker) move(p *Poll) {
	var a Answer
	if len(p.Move) > 0 {
		a = c.oneAnswer("a move", p.Move)
		c.tally["move "+a.Says]++
	}
	moves := p.Job.Moves
	isMade := a.Says == "ok" && len(moves) == 1 && moves[0].ClosesMs == p.Close && moves[0].TimeMs < p.firstClose()
	isRefused := a.Says == "" || a.expired() || (a.Says == "TooLate" && a.Done+slack >= p.Close)
	if !isMade && (!isRefused || len(moves) > 0) {
		c.fail("P25: job %d's move was answered %q at %+d ms, and its record has %v", p.ID, a.Says, a.Done-p.Close, moves)
	}
}

// troubles checks that a seal names each gateway whose proxy was dead, and none that had no fault: P21 and P22.
func (c *checker) troubles(p *Poll, hasVanished bool) {
	job := p.Job
	if !c.boxed() || job.Sealed == nil || len(c.Proposals) > 0 {
		return
	}
	// A run is found to be lost W after its last beat.
	struck := func(n string) bool { return c.faulty(n, p.Close-lastMinute-silence-seenWithin, job.Sealed.TimeMs) }
	for i, g := range c.Gateways {
		var trouble *api.Trouble
		for _, t := range job.Sealed.Troubles {
			if t.Url == job.Requested.Gateways[i].Url {
				trouble = t
			}
		}
		dead := c.longest(max(job.Requested.TimeMs+silence, job.Keyed.TimeMs, p.Close-lastMinute), p.Close, func(at int64) bool { return c.in(g, at, "unplugged") })
		if dead > silence+seenWithin {
			c.tally["dead proxies that a seal must name"]++
			if trouble == nil || (job.Stage == api.Stage_STAGE_COMPLETE && p.Result.Err == "" && len(p.Result.ShutOut) == 0) {
				c.fail("P22: job %d does not warn of %s, whose proxy was dead for %d ms, under %s", p.ID, g, dead, c.context(p.Close))
			}
		}
		if g == c.Liar || slices.ContainsFunc(slices.Concat([]string{g}, c.Replicas, c.boxesOf(p)), struck) {
			continue
		}
		if c.faulty(g, job.Keyed.TimeMs, p.Close) {
			c.tally["early faults of a gateway that a seal must not name"]++
		}
		// Voters who were sent to and fro by another gateway's fault may be given up here, and a gateway that is cut off cannot knock.
		othersStruck := slices.ContainsFunc(c.Gateways, struck)
		if trouble.GetAbsent() || (!othersStruck && (trouble.GetUnreachable() || (trouble != nil && !hasVanished))) {
			c.fail("P21: job %d warns of %s with no fault, under %s: %v", p.ID, g, c.context(p.Close), trouble)
		}
	}
}
