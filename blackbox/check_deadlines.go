//go:build linux

package main

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/quorumglass/quorumglass/api"
)

// P4, P5 and P33.
func (c *checker) deadlines(p *Poll) {
	job, reason, ended := p.Job, strings.TrimPrefix(p.Job.Final.Failure.String(), "FAILURE_"), p.Job.Final.TimeMs
	if reason == "CANCELLED" {
		return
	}
	// The last window that the job was in, and who answered in it.
	from, until, timeout, answered := job.Requested.TimeMs, min(p.firstClose(), job.Requested.TimeMs+120_000), "RANDOMNESS_TIMEOUT", map[int]int64{}
	if job.Drawn != nil {
		from, until, timeout = job.Drawn.TimeMs, min(p.firstClose(), job.Drawn.TimeMs+p.KeyWin), "KEYGEN_TIMEOUT"
		for _, d := range job.Dealings {
			answered[int(d.Member)] = d.TimeMs
		}
	}
	if job.Carried != nil && cmp.Or(job.Keyed.GetTimeMs(), forever) > job.Carried.TimeMs {
		until = p.Close
	}
	passed := func(what string) {
		possible := slices.DeleteFunc(c.members(p), func(m string) bool {
			return c.during(from-slack, until+slack, func(at int64) bool { return !c.in(m, at, "dead", "paused") }) == 0
		})
		if len(possible) < p.T || len(answered) < p.T || slices.Max(slices.Collect(maps.Values(answered))) >= until {
			c.fail("P5: job %d got its %s after its deadline, or with %d members ever live", p.ID, what, len(possible))
		}
	}
	few := int(job.Turnout.GetBallots()) < p.Min
	if job.Keyed != nil {
		passed("key")
		// The 5 s count from the seal. That the seal itself was not late is judged below.
		from, until, timeout, answered = cmp.Or(job.Sealed.GetTimeMs(), sealsBy(p)), p.Close+p.DecWin, "DECRYPTION_TIMEOUT", map[int]int64{}
		for _, s := range job.Shares {
			answered[int(s.Member)] = s.TimeMs
		}
		c.sealedInTime(p, from, until)
		from = min(from, sealsBy(p))
	}
	if reason == "UNSPECIFIED" {
		passed("result")
		return
	}
	name := fmt.Sprintf("job %d (%d of %d) failed as %s under %s", p.ID, p.T, p.N, reason, c.context(from))
	if reason == "NOT_ENOUGH_OPERATORS" { // right only if so many had left, or could be away
		c.undrawn(p, name, from)
		return
	}
	if reason == "TOO_FEW_BALLOTS" || reason == "COMMITTEE_UNREACHABLE" {
		c.tooFew(p, name, few)
		return
	}
	window := from
	if job.Keyed != nil {
		window = p.Close
	}
	// Once a poll has its key, a quorum is also Q boxes of its shard. From edition 5 that holds from its draw.
	nodes, needsBoxes := c.replicasIn(window-seenWithin, until), job.Keyed != nil || (job.Drawn != nil && c.editionAt(until) >= 5)
	if needsBoxes {
		nodes = c.keepersNodes(p)
	}
	hasQ := func(at int64, serves func(string) bool) bool {
		t := c.termAt(at)
		return count(t.Replicas, serves) >= t.Signers && (!needsBoxes || count(t.boxesOf(p), serves) >= t.Signers)
	}
	quorum := func(at int64) bool { return c.quorum(at) && hasQ(at, func(n string) bool { return c.sure(n, at) }) }
	quorate, lacksBallots := c.during(window, until, quorum), job.Closed == nil && c.lostBoxes(p, until)
	undisturbed := !lacksBallots && !slices.ContainsFunc(nodes, func(r string) bool { return c.faulty(r, window-seenWithin, until) })
	mayBeQuorum := c.during(window, until, func(at int64) bool {
		return hasQ(at, func(n string) bool { return !c.in(n, at, "dead", "paused", "cut") })
	})
	if job.Keyed != nil && job.Closed == nil && reason != "LEDGER_UNAVAILABLE" {
		c.fail("P33: %s, though its members were given no total", name)
	}
	if outage := reason == "LEDGER_UNAVAILABLE"; (outage && (undisturbed || len(job.Final.Absent) > 0)) || (!outage && (reason != timeout || (mayBeQuorum == 0 && until > window+1000))) {
		c.fail("P33: %s, which is the wrong reason, with a quorum for %d of %d ms", name, quorate, until-window)
	}
	if ended < until {
		c.fail("P5: %s, %d ms before its deadline", name, until-ended)
	}
	c.seenInTime(p, name, until)
	if job.Drawn == nil {
		if quorate >= liveFor {
			c.fail("P4: %s, with a quorum for %d ms", name, quorate)
		}
		return
	}
	var live int
	var absent []uint32
	var blamed []string
	for i, m := range c.members(p) {
		silent := answered[i+1] == 0 && reason == timeout
		if silent {
			absent = append(absent, uint32(i+1))
		}
		good := func(at int64) bool { return quorum(at) && c.sure(m, at) }
		// A window that an outage has squeezed to under a second is left alone.
		if !c.keyless(p, m) && (c.during(from, until, good) >= liveFor || (until-window > 1000 && c.during(window, until, good) == until-window)) {
			live++
			if silent {
				blamed = append(blamed, m)
			}
		}
	}
	if live >= p.T && !(few && job.Keyed != nil) && !lacksBallots {
		c.fail("P4: %s with %d members live for a window of %d ms", name, live, until-from)
	}
	if len(blamed) > 0 {
		c.fail("P33: %s and blames %v, who were live", name, blamed)
	}
	if !slices.Equal(absent, job.Final.Absent) {
		c.fail("P33: %s and names %v, but %v did not answer", name, job.Final.Absent, absent)
	}
}

func (c *checker) seenInTime(p *Poll, name string, deadline int64) {
	reads := c.reads[fmt.Sprint("stage/", p.ID)]
	if at := slices.IndexFunc(reads, func(r Read) bool { return r.Value >= int64(api.Stage_STAGE_COMPLETE) }); at < 0 {
		c.fail("P5: %s, and was never seen to", name)
	} else if ms := c.longest(deadline, reads[at].To, c.quorum); ms > seenWithin+700 { // each node is asked about twice a second
		c.fail("P5: %s, seen only after %d ms with a quorum (stamped %d ms after its deadline)", name, ms, p.Job.Final.TimeMs-deadline)
	}
}

func (c *checker) sealedInTime(p *Poll, from, until int64) {
	if late := c.longest(sealsBy(p), min(from, until), c.quorum); late > seenWithin {
		c.fail("P5: job %d was not sealed for %d ms of quorum after its last moment, under %s", p.ID, late, c.context(p.Close))
	}
	from = min(from, sealsBy(p))
	last, due := p.Close, int64(2000)
	for _, at := range c.takenAt(p) {
		last = max(last, at)
	}
	doubt, since := max(0, grace(p)/10-3000), p.Close
	if doubt > 0 {
		since -= 3000 + doubt
	}
	if slices.ContainsFunc(c.Gateways, func(g string) bool { return c.faulty(g, since, from) }) {
		due = 4000 + doubt
	}
	if ms := c.works(p, last, from); p.Job.Sealed != nil && ms > due+seenWithin && !p.Held { // SECURITY.md lets a liar hold it until the close + G
		c.fail("P4: job %d's seal was overdue, by %d ms of a working network, under %s", p.ID, ms-due, c.context(p.Close))
	}
}

func (c *checker) undrawn(p *Poll, name string, from int64) {
	if len(slices.DeleteFunc(slices.Collect(maps.Values(c.Operators)), func(o string) bool {
		return c.during(from-40_000, from, func(at int64) bool { return !c.sure(o, at) }) > 15_000 || slices.ContainsFunc(c.Strikes, func(s *Strike) bool {
			return strings.HasPrefix(s.Name, "leave") && s.From <= p.Job.Final.TimeMs && slices.Contains(s.Nodes, o)
		})
	})) >= p.N {
		c.fail("P4: %s", name)
	}
}

func (c *checker) tooFew(p *Poll, name string, few bool) {
	job, ended := p.Job, p.Job.Final.TimeMs
	if !few || job.Sealed == nil {
		c.fail("P4: %s, with enough ballots", name)
	}
	if job.Final.Failure == api.Failure_FAILURE_COMMITTEE_UNREACHABLE || len(job.Final.Absent) > 0 {
		c.fail("P33: %s, and blames members, who take no ballots", name)
	}
	if ended < p.Close {
		c.fail("P5: %s, %d ms before its deadline", name, p.Close-ended)
	}
	c.seenInTime(p, name, min(ended, sealsBy(p)))
}
