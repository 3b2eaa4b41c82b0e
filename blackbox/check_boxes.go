//go:build linux

package main

import (
	"cmp"
	"slices"
	"strings"

	"github.com/quorumglass/quorumglass/api"
)

// silence is W of docs/ballot-path.md, and a seal warns of what happened in the lastMinute before the close.
const silence, lastMinute = 3000, 60_000

// boxesOf returns the nodes that have the boxes of a poll's shard.
func (t term) boxesOf(p *Poll) []string {
	return t.Shards[p.Job.Requested.Shard]
}

func count(nodes []string, is func(string) bool) (n int) {
	for _, node := range nodes {
		if is(node) {
			n++
		}
	}
	return n
}

// hadNoShard is true if, in edition 5, the gateways may have found every shard out at some instant. No poll is sold then.
func (c *checker) hadNoShard(from, until int64) bool {
	return c.editionAt(until) >= 5 && c.during(from, until, func(at int64) bool {
		for shard := range c.termAt(at).Shards {
			if !c.mayBeFoundOut(shard, at) {
				return false
			}
		}
		return true
	}) > 0
}

// mayBeFoundOut is true of a shard that lacks Q boxes, and has for most of a probe's W, whose tries have pauses between them.
// While one of its polls awaits the seal, one failed store is enough.
func (c *checker) mayBeFoundOut(shard int, at int64) bool {
	lacks := func(at int64) bool {
		t := c.termAt(at)
		return shard >= len(t.Shards) || count(t.Shards[shard], func(b string) bool { return c.sure(b, at) || c.isOnlyFlaky(b, at) }) < t.Signers
	}
	awaitsSeal := func(p *Poll) bool {
		return p.Job.GetKeyed() != nil && int(p.Job.Requested.Shard) == shard && p.Close <= at+seenWithin && at < cmp.Or(p.Job.Sealed.GetTimeMs(), p.Job.Final.GetTimeMs())
	}
	return lacks(at) && (c.during(at-silence, at, lacks) >= silence/2 || slices.ContainsFunc(c.Polls, awaitsSeal))
}

// isOnlyFlaky is true of a node whose one fault is that its connections break now and then. A probe tries again.
func (c *checker) isOnlyFlaky(node string, at int64) (flaky bool) {
	for _, s := range c.Strikes {
		if s.From <= at && at <= s.To && slices.Contains(s.Nodes, node) {
			if flaky = strings.HasPrefix(s.Name, "flaky-"); !flaky {
				return false
			}
		}
	}
	return flaky && !c.in(node, at, "dead", "paused", "cut")
}

// soldWhereItWorks gives sound gateways W until their next probe of a shard, and W for that to fail: P62.
func (c *checker) soldWhereItWorks(p *Poll) {
	const noticedIn = 2*silence + seenWithin
	made := p.Job.GetRequested().GetTimeMs()
	if c.editionAt(made-noticedIn) >= 5 && c.Liar == "" && c.during(made-noticedIn, made, func(at int64) bool {
		t := c.termAt(at)
		return c.quorum(at) && count(c.Gateways, func(g string) bool { return c.sure(g, at) }) == len(c.Gateways) &&
			count(t.boxesOf(p), func(b string) bool { return !c.in(b, at, "dead", "paused") }) < t.Signers
	}) == noticedIn {
		c.fail("P62: job %d was sold into a shard that had been out for %d ms", p.ID, noticedIn)
	}
}

// lostBoxes is true if Q of a poll's boxes lacked ballots at once, between its key and some time.
func (c *checker) lostBoxes(p *Poll, until int64) bool {
	return p.Job.Keyed != nil && c.during(p.Job.Keyed.TimeMs, until, func(at int64) bool {
		t := c.termAt(at)
		return count(t.boxesOf(p), func(b string) bool { return c.mayLackBallots(b, at) }) >= t.Signers
	}) > 0
}

// mayLackBallots is true from the loss of a box's disk until it says that it is level, but for no more than repairTime after its return.
func (c *checker) mayLackBallots(box string, at int64) bool {
	return slices.ContainsFunc(c.spans[ballotsOf(box)], func(lost *Span) bool {
		back := lost.From
		for _, s := range c.spans[box] {
			if s.Kind == "disk" && s.From <= lost.From {
				back = max(back, s.To)
			}
		}
		return lost.From <= at && at < min(lost.To, back+repairTime)
	})
}

// repairs checks that a box is level once it has had repairTime with its whole shard in reach: P30.
func (c *checker) repairs() {
	for _, box := range c.seatedIn(c.Began, c.Calm, func(t term) []string { return slices.Concat(t.Shards...) }) {
		canRepair := func(at int64) bool {
			return c.quorum(at) && slices.ContainsFunc(c.termAt(at).Shards, func(shard []string) bool {
				return slices.Contains(shard, box) && count(shard, func(b string) bool { return c.sure(b, at) }) == len(shard)
			})
		}
		for _, lost := range c.spans[ballotsOf(box)] {
			if ms := c.longest(max(lost.From, c.Began), min(lost.To, c.Calm), canRepair); ms > repairTime {
				c.fail("P30: the box of %s was not level after %d ms, under %s", box, ms, c.context(lost.From))
			}
		}
	}
}

// troubles checks that a seal names each gateway whose proxy was dead, and none that had no fault: P21 and P22.
// A gateway may also give up the voters whom the cap kept out, and no more than those.
func (c *checker) troubles(p *Poll, hasVanished bool, keptOut int) {
	job := p.Job
	if job.Sealed == nil {
		return
	}
	// A run is found to be lost W after its last beat.
	struck := func(n string) bool { return c.faulty(n, p.Close-lastMinute-silence-seenWithin, job.Sealed.TimeMs) }
	c.newcomersTrouble(p, hasVanished || keptOut > 0 || slices.ContainsFunc(slices.Concat(c.Gateways, c.keepersNodes(p)), struck))
	for i, g := range c.Gateways { // those of the genesis stay first in the settings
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
		if g == c.Liar || slices.ContainsFunc(slices.Concat([]string{g}, c.keepersNodes(p)), struck) {
			continue
		}
		if c.faulty(g, job.Keyed.TimeMs, p.Close) {
			c.tally["early faults of a gateway that a seal must not name"]++
		}
		// Voters who were sent to and fro by another gateway's fault may be given up here.
		othersStruck := slices.ContainsFunc(c.Gateways, struck)
		left := int(trouble.GetGivenUp() + trouble.GetAwaited())
		hasCause := hasVanished || othersStruck || (keptOut > 0 && left <= keptOut)
		isAccused := c.LiarHasKey && trouble.GetUnreachable() && (hasCause || left == 0) // SECURITY.md lets any gateway say that
		if trouble.GetAbsent() || (!isAccused && (trouble.GetUnreachable() || (trouble != nil && !hasCause))) {
			c.fail("P21: job %d warns of %s with no fault, under %s: %v", p.ID, g, c.context(p.Close), trouble)
		}
	}
}

// newcomersTrouble checks that a seal names a gateway that the genesis lacks only after a fault, or if it has lately joined or left: P21.
func (c *checker) newcomersTrouble(p *Poll, hasCause bool) {
	hasCause = hasCause || slices.ContainsFunc(c.Proposals, func(change *Proposal) bool {
		return change.At > p.Close-lastMinute-silence-seenWithin && change.At < p.Job.Sealed.TimeMs
	})
	for _, t := range p.Job.Sealed.Troubles {
		if !hasCause && !slices.ContainsFunc(p.Job.Requested.Gateways[:len(c.Gateways)], func(g *api.Gateway) bool { return g.Url == t.Url }) {
			c.fail("P21: job %d warns of %s with no fault, and no change of the settings", p.ID, t.Url)
		}
	}
}
