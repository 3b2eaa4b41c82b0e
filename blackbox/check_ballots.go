//go:build linux

package main

import (
	"cmp"
	"encoding/hex"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/quorumglass/quorumglass/api"
)

// A box is what the ledger says of a poll's ballots.
type box struct {
	listed  map[string]*api.Row  // by digest
	turns   map[int64][]*api.Row // by serial
	revoked map[int64]bool       // by passNumber
	weight  int64
	groups  []int // ballots in each
}

func (b *box) hasTurn(c *Cast) bool         { return int64(len(b.turns[c.Serial])) > c.Turn }
func (b *box) revokes(c *Cast) bool         { return b.revoked[passNumber(c.Serial, c.Generation)] }
func (b *box) isFull(p *Poll, c *Cast) bool { return c.Turn == 0 && b.weight+c.Weight > p.MaxWeight }

// P2, P3, P18 to P20, P23 and P32.
func (c *checker) ballots(p *Poll, casts []*Cast) {
	job := p.Job
	b := c.openBox(p)
	c.revocations(p, b)
	tally := c.receipts(p, b, casts)
	if job.Stage == api.Stage_STAGE_COMPLETE {
		c.result(p, b, tally)
	}
	if len(b.turns) < p.Min && (job.Closed != nil || len(job.Shares) > 0) {
		c.fail("P32: job %d was decrypted with too few ballots", p.ID)
	}
	if slices.ContainsFunc(job.Shares, func(s *api.Share) bool { return s.TimeMs < max(p.Close, job.Sealed.GetTimeMs()) }) || (job.Sealed != nil && job.Sealed.TimeMs < p.Close) {
		c.fail("P3: job %d was sealed or decrypted early", p.ID)
	}
	if job.Drawn != nil && len(slices.Compact(slices.Sorted(slices.Values(c.members(p))))) != p.N {
		c.fail("P3: job %d has not %d different members", p.ID, p.N)
	}
	if job.Final.Failure != api.Failure_FAILURE_CANCELLED {
		c.uncounted(p, c.keptOut(p, b, casts), slices.DeleteFunc(slices.Clone(casts), func(cast *Cast) bool {
			return cast.Bad || cast.Again || b.hasTurn(cast) || b.revokes(cast) || b.isFull(p, cast) || !c.admits(p, cast.Serial)
		}))
	}
}

// keptOut counts the ballots that came in time, and for which the cap had no room. It is 0 unless one was a good ballot of a voter on the roll.
// A voter who was told so needs a warning, unless the gateways may have forgotten them: P22.
func (c *checker) keptOut(p *Poll, b *box, casts []*Cast) (ballots int) {
	told, found := 0, false
	for _, cast := range casts {
		if cast.Sent >= p.Close || b.hasTurn(cast) || !b.isFull(p, cast) {
			continue
		}
		if ballots++; cast.Bad || (cast.Outcome != "OverWeight" && (b.revokes(cast) || !c.admits(p, cast.Serial))) {
			continue
		}
		found = true
		mayForget := func(g string) bool { return g == c.Liar || c.faulty(g, cast.Sent-slack, p.Job.Sealed.GetTimeMs()) }
		if cast.Outcome == "OverWeight" && !slices.ContainsFunc(c.Gateways, mayForget) {
			told++
		}
	}
	if told > 0 && p.Job.Stage == api.Stage_STAGE_COMPLETE && p.Result.Err == "" && len(p.Result.ShutOut) == 0 {
		c.fail("P22: job %d refused %d ballots as OverWeight, and its result has no warning", p.ID, told)
	}
	if !found {
		return 0
	}
	return ballots
}

func grace(p *Poll) int64 { return min(p.DecWin/2, 300_000) }

// sealsBy takes the seal's word for any outage, within what the poll's window allows.
func sealsBy(p *Poll) int64 {
	return min(max(p.Close+grace(p), p.Job.GetSealed().GetLastMomentMs()), p.Close+p.DecWin-grace(p))
}

// uncounted judges the good ballots of voters who were not counted: P10, P17, P21, P22 and P38.
func (c *checker) uncounted(p *Poll, keptOut int, lost []*Cast) {
	end, found, shutOut := sealsBy(p), map[string][]string{}, 0
	sealed, hasVanished := cmp.Or(p.Job.Sealed.GetTimeMs(), end), false
	cameBack := c.works(p, end-tick, end) > 0 // so the outage did not outlast the seal
	for _, cast := range lost {
		early, told := p.Close-cast.Sent, len(cast.Tickets) > 0
		if early <= 0 && !told {
			continue
		}
		if cast.Outcome == vanished { // it is owed only a warning
			c.tally["voters who vanished with a ticket"]++
			shutOut, hasVanished = shutOut+1, true
			continue
		}
		// The rule of docs/promises.md, "Receipts".
		first, stop := map[string]int64{}, end
		for _, g := range c.Gateways {
			for _, s := range c.spans[g] {
				if until := c.nextQuorum(s.To); until > p.Close-3000 && s.From < end {
					first[g] = min(cmp.Or(first[g], forever), max(s.From, p.Close-3000))
				}
			}
		}
		if len(first) == len(c.Gateways) {
			stop = slices.Max(slices.Collect(maps.Values(first)))
		}
		var struck []int64
		lasted := false
		for _, g := range c.Gateways {
			if at := slices.IndexFunc(cast.Tickets, func(w Word) bool { return w.Gateway == g }); at >= 0 {
				lasted = lasted || !c.faulty(g, cast.Sent-slack, sealed)
				if first[g] != 0 {
					struck = append(struck, first[g])
				}
			}
		}
		slices.Sort(struck)
		if len(struck) > 1 {
			stop = min(stop, struck[1])
		}
		chance := func(until int64) bool {
			ms := c.works(p, cast.Sent, until)
			return ms >= 3000 || ms >= end-cast.Sent
		}
		owed := early >= 1050 || told
		plain := strings.HasPrefix(cast.Path, "curl")
		misled := cast.First == c.Liar && !plain
		if cast.First == "" || misled || c.faulty(cast.First, cast.Sent-slack, cast.Done) {
			owed = early >= 3000
		}
		promise := ""
		switch { // plain HTTP waits at one gateway, so it is owed less than the product's client
		case owed && chance(stop) && (!plain || lasted):
			promise = "P17: job %d did not count %d ballots that were owed a receipt"
		case !told:
			c.tally["not counted, with no ticket"]++
			continue
		case !chance(end) && !cameBack && !(*strict && lasted && p.Job.Stage == api.Stage_STAGE_COMPLETE):
			c.tally["not counted, with a ticket and no network"]++
		case lasted:
			promise = "P10: job %d did not count %d ballots that had a ticket from a gateway that lasted"
		case slices.ContainsFunc(c.Strikes, func(s *Strike) bool {
			return (strings.HasPrefix(s.Name, "term-") || strings.HasPrefix(s.Name, "upgrade-")) && s.Close == p.Close && slices.Contains(s.Nodes, cast.Tickets[0].Gateway)
		}):
			promise = "P38: job %d did not count %d ballots that had a ticket from a gateway that was asked to stop"
		case !plain:
			promise = "P10: job %d did not count %d ballots that had a ticket from a gateway that was struck"
		default:
			c.tally["not counted, with a ticket by plain HTTP"]++
		}
		shutOut++ // or owed a receipt
		if promise != "" {
			c.tally["not counted, "+promise[:3]]++
			found[promise] = append(found[promise], fmt.Sprintf("serial %d (%s) %d ms early, %s", cast.Serial, cast.Path, early, cast.Outcome))
		}
	}
	for promise, list := range found {
		c.fail(promise+" (%d of %d, sealed at %+d ms) under %s: %s", p.ID, len(list), p.T, p.N, sealed-p.Close, c.context(p.Close), strings.Join(list[:min(2, len(list))], "; "))
	}
	if p.Job.Stage == api.Stage_STAGE_COMPLETE {
		c.warning(p, shutOut)
	}
	c.troubles(p, hasVanished, keptOut)
	disturbed := slices.ContainsFunc(slices.Concat(c.keepersNodes(p), c.Gateways), func(n string) bool { return c.faulty(n, p.Job.Requested.TimeMs-3000, sealed) })
	if p.Job.Sealed.GetCutShort() && !disturbed && !p.Held {
		c.fail("P21: job %d was cut short with no fault, under %s", p.ID, c.context(p.Close))
	}
}

// warning checks that a result says if voters may have been shut out, however it is read: P22.
func (c *checker) warning(p *Poll, lost int) {
	since := max(p.Job.Requested.TimeMs+silence, p.Job.Keyed.TimeMs, p.Close-lastMinute)
	restarted := slices.ContainsFunc(c.Gateways, func(g string) bool {
		return g != c.Liar && slices.ContainsFunc(c.spans[g], func(s *Span) bool {
			return s.Kind == "dead" && s.To > since+slack && s.To < p.Close
		})
	})
	warns := len(p.Result.ShutOut) > 0
	if p.Result.Err == "" && !warns && (lost > 0 || p.Job.Sealed.CutShort || restarted) {
		c.fail("P22: job %d shut out %d ballots (a gateway restarted: %v), and its result has no warning, under %s", p.ID, lost, restarted, c.context(p.Close))
	}
	for _, r := range p.Reports {
		if r.Command != "receipt check" && r.Exit == 0 && p.Result.Err == "" && r.Warns != warns {
			c.fail("P22: of job %d, the Go client warns: %v, but %s: %v", p.ID, warns, r.Command, r.Warns)
		}
	}
}

// works returns for how long the network worked: it had had a quorum, Q boxes, and a gateway for 2 s.
func (c *checker) works(p *Poll, from, until int64) (ms int64) {
	var since int64
	for at := from - 2000; at < until; at += tick {
		live := count(c.termAt(at).boxesOf(p), func(n string) bool { return c.sure(n, at) })
		since += tick
		if !c.quorum(at) || live < c.termAt(at).Signers || !slices.ContainsFunc(c.Gateways, func(g string) bool { return c.sure(g, at) }) {
			since = 0
		}
		if at >= from && since > 2000 {
			ms += tick
		}
	}
	return ms
}

func (c *checker) openBox(p *Poll) *box {
	b := &box{listed: map[string]*api.Row{}, turns: map[int64][]*api.Row{}, revoked: c.revokedIn(p.ID), groups: make([]int, p.Groups)}
	for _, batch := range p.Batches {
		if batch.TimeMs >= p.Close+grace(p) || len(batch.Certificate.Signatures) < p.T {
			c.fail("P2: job %d took a batch at %+d ms from its close, with %d signatures", p.ID, batch.TimeMs-p.Close, len(batch.Certificate.Signatures))
		}
		for _, e := range batch.Certificate.Entries {
			if slices.Contains(batch.Skipped, e.Serial) {
				c.tally["entries skipped"]++
				continue
			}
			c.take(p, b, &api.Row{Serial: e.Serial, Cell: e.Group, Weight: e.Weight, Digest: e.BallotDigest})
		}
	}
	c.rows(p, b)
	if p.Job.Requested.Spec.GetRoll() != 0 {
		b.revoked = c.revokedOnStandingRoll(p)
	}
	if t := p.Job.Final.Turnout; int(t.GetBallots()) != len(b.turns) || int64(t.GetWeight()) != b.weight || b.weight > p.MaxWeight {
		c.fail("P2: job %d's turnout is %v; it lists %d ballots of weight %d, with a cap of %d", p.ID, t, len(b.turns), b.weight, p.MaxWeight)
	}
	return b
}

// take adds a ballot that the ledger lists. A change must follow its voter's last, with the same pass.
func (c *checker) take(p *Poll, b *box, r *api.Row) {
	serial := int64(r.Serial)
	earlier := b.turns[serial]
	if int(r.Turn) != len(earlier) || r.Turn > p.Job.Requested.Spec.GetChanges() || b.listed[hex.EncodeToString(r.Digest)] != nil {
		c.fail("P20: job %d counted serial %d twice, or out of turn", p.ID, serial)
	}
	b.listed[hex.EncodeToString(r.Digest)], b.turns[serial] = r, append(earlier, r)
	if len(earlier) > 0 {
		c.tally["changes of vote"]++
		if first := earlier[0]; r.Generation != first.Generation || r.Cell != first.Cell || r.Weight != first.Weight {
			c.fail("P20: job %d let another pass change the vote of serial %d", p.ID, serial)
		}
		return
	}
	b.weight += int64(r.Weight)
	if p.Groups > 0 {
		b.groups[r.Cell]++
	}
}

func (c *checker) revocations(p *Poll, b *box) {
	for _, r := range c.Revokes {
		for _, a := range r.Answers {
			if r.Job != p.ID || passing(a.Says) {
				continue
			}
			closed, first := a.Done+slack >= min(p.Close, p.Job.Final.TimeMs), a == r.Answers[0]
			overtaken := c.wasOvertaken(p, r)
			revoked, voted := b.revoked[r.Serial] && !overtaken, len(b.turns[r.Serial]) > 0 && b.turns[r.Serial][0].Generation == 0
			c.signed("a revocation", a)
			switch {
			case a.expired() && !revoked:
				if first {
					c.heldUp("a revocation", r.Answers, a.Expires)
				}
			case a.Says == "Stale" && overtaken:
			case a.Says == "ok" && revoked && !voted:
			case a.Says == "AlreadyVoted" && voted && !revoked, a.Says == "TooLate" && closed && !revoked:
			case a.Says == "TooLate" && closed && !first:
				c.fail("P25: a revocation took effect, and the same signed write was later refused as TooLate")
			default:
				c.fail("P23: revoking job %d serial %d was answered %s at %+d ms; revoked in the log: %v; counted: %v", p.ID, r.Serial, a.Says, a.Done-p.Close, revoked, voted)
			}
			if first {
				c.tally["revocation "+a.Says]++
			}
		}
	}
}

// refusals checks that each reason that a voter was given is true of the final record.
func (c *checker) refusals(p *Poll, b *box, cast *Cast, name string) {
	refusals := cast.Refusals
	if cast.Outcome != "receipt" && cast.Outcome != vanished {
		refusals = append(slices.Clone(refusals), Word{"the client", cast.Outcome, cast.Done})
	}
	for _, r := range refusals {
		over := r.At+slack >= min(p.Close, p.Job.Final.TimeMs)
		switch {
		case passing(r.Says):
			c.fail("P11: %s had no answer in 90 s", name)
		case r.Says == "Gone" && c.mayDrop(p.ID, r.At):
			c.tally["ballots sent again after the retention"]++
		case b.listed[cast.Digest] != nil:
			c.fail("P18: %s was both counted and refused, by %s as %s at %+d ms, under %s", name, r.Gateway, r.Says, r.At-p.Close, c.context(r.At))
		case cast.Bad && slices.Contains([]string{"BadSignature", "BadProof", "Malformed"}, r.Says):
		case r.Says == "TooLate" && p.Job.Sealed != nil && c.knewOfTicket(cast, r):
			c.fail("P19: %s had a ticket, and was then refused by %s as TooLate at %+d ms, under %s", name, r.Gateway, r.At-p.Close, c.context(r.At))
		case (r.Says == "TooLate" || r.Says == "NotCounted") && over:
		case r.Says == "AlreadyVoted" && b.hasTurn(cast), r.Says == "Revoked" && b.revokes(cast):
		case r.Says == "OverWeight" && b.isFull(p, cast), r.Says == "Ineligible" && !c.admits(p, cast.Serial):
		default:
			c.fail("P19: %s was refused by %s as %s at %+d ms, under %s", name, r.Gateway, r.Says, r.At-p.Close, c.context(r.At))
		}
	}
	if cast.Outcome == "NotCounted" && slices.ContainsFunc(cast.Refusals, func(r Word) bool { return r.Says == "Revoked" }) {
		c.tally["revoked, and told NotCounted"]++
	}
}

// knewOfTicket is true if whoever refused a ballot knew that it had a ticket: the product's client, or a gateway that has run ever since it gave one.
func (c *checker) knewOfTicket(cast *Cast, refusal Word) bool {
	return slices.ContainsFunc(cast.Tickets, func(w Word) bool {
		if refusal.Gateway == "the client" {
			return !strings.HasPrefix(cast.Path, "curl")
		}
		return w.Gateway == refusal.Gateway && w.At <= refusal.At && !c.faulty(w.Gateway, cast.Sent, refusal.At, "dead")
	})
}

// receipts checks every answer to a voter, and returns the sum of the votes that have receipts.
func (c *checker) receipts(p *Poll, b *box, casts []*Cast) []uint64 {
	acknowledged, firstSent, tally := map[string]*Cast{}, map[string]int64{}, make([]uint64, counters*(1+p.Groups))
	slices.SortStableFunc(casts, func(a, b *Cast) int { return cmp.Compare(a.Sent, b.Sent) })
	for _, cast := range casts {
		name := fmt.Sprintf("job %d serial %d (%s, sent at %+d ms from the close)", p.ID, cast.Serial, cast.Path, cast.Sent-p.Close)
		entry := b.listed[cast.Digest]
		firstSent[cast.Digest] = cmp.Or(firstSent[cast.Digest], cast.Sent)
		c.refusals(p, b, cast, name)
		if len(cast.Tickets) > 0 && (cast.Bad || firstSent[cast.Digest] > p.Close+slack) {
			c.fail("P20: %s is invalid or late, and has a ticket from %s, under %s", name, cast.Tickets[0].Gateway, c.context(p.Close))
		}
		if cast.Outcome != "receipt" {
			continue
		}
		if earlier := acknowledged[cast.Digest]; earlier != nil {
			if earlier.Leaf != cast.Leaf || earlier.Index != cast.Index {
				c.fail("P18: %s got receipts of two different leaves", name)
			}
			continue
		}
		acknowledged[cast.Digest] = cast
		if !slices.ContainsFunc(c.members(p), func(m string) bool { return !c.in(m, cast.Sent, "dead") || !c.in(m, cast.Done, "dead") }) {
			c.tally["receipts with every member off"]++
		}
		for i, v := range cast.Vote {
			if int64(len(b.turns[cast.Serial])) > cast.Turn+1 { // it was changed
				break
			}
			tally[i] += uint64(v * cast.Weight)
			if p.Groups > 0 {
				tally[counters*(1+cast.Group)+i] += uint64(v * cast.Weight)
			}
		}
		if entry == nil || int64(entry.Serial) != cast.Serial || int64(entry.Weight) != cast.Weight || int(entry.Cell) != cast.Group || int64(entry.Generation) != cast.Generation || int64(entry.Turn) != cast.Turn {
			c.fail("P2: %s has a receipt, and is not in the ledger's list", name)
		}
		if cast.Bad || b.revokes(cast) || firstSent[cast.Digest] > p.Close+slack {
			c.fail("P20: %s is invalid, revoked or late, and has a receipt, under %s", name, c.context(p.Close))
		}
		if cast.Index >= int64(len(c.Log)) || leafHash(c.Log[cast.Index]) != cast.Leaf || slices.ContainsFunc(p.Rows, func(r *api.RowProof) bool { return r.Row == entry && int64(r.Leaf) != cast.Index }) {
			c.fail("P9: %s has a receipt that the final log does not bear out", name)
		}
	}
	for digest, e := range b.listed {
		if acknowledged[digest] == nil {
			c.fail("P2: job %d counted serial %d, for which nobody could get a receipt", p.ID, e.Serial)
		}
	}
	c.tally["receipts"] += len(acknowledged)
	return tally
}

func (c *checker) result(p *Poll, b *box, tally []uint64) {
	// audit/version-2.md, "Groups".
	order, hidden := []int{0, 1, 2}[:p.Groups], 0
	totals := make([][]int64, 1+p.Groups)
	for i := range totals {
		t := tally[counters*i:]
		for _, total := range []uint64{t[0], t[1], t[2], t[3], t[5] + 2*t[6], t[8] + 2*t[9], t[10]} {
			totals[i] = append(totals[i], int64(total))
		}
	}
	slices.SortStableFunc(order, func(x, y int) int { return b.groups[x] - b.groups[y] })
	for _, g := range order {
		if b.groups[g] >= p.GroupMin && (hidden == 0 || hidden >= p.GroupMin) {
			break
		}
		hidden += b.groups[g]
		c.tally["groups withheld"]++
		clear(tally[counters*(1+g):][:counters])
		totals[1+g] = nil
	}
	if !slices.Equal(tally, p.Job.Final.Counts) {
		c.fail("P2: job %d's tally is %v, and its acknowledged ballots add up to %v", p.ID, p.Job.Final.Counts, tally)
	}
	if r := p.Result; r.Err != "" || fmt.Sprint(r.Picks) != fmt.Sprint(tally[:4]) {
		c.fail("P2: job %d's result from the Go client is %v %s, and not %v", p.ID, r.Picks, r.Err, tally[:4])
	} else if r.Totals != nil && fmt.Sprint(r.Totals) != fmt.Sprint(totals) {
		c.fail("P2: job %d's totals from the Go client are %v, and not %v", p.ID, r.Totals, totals)
	}
	for _, r := range p.Reports {
		if r.Command == "results" && fmt.Sprint(r.Totals) != fmt.Sprint(totals) {
			c.fail("P2: job %d's totals from %s are %v %.300s, and not %v", p.ID, r.Command, r.Totals, r.Says, totals)
		}
	}
}
