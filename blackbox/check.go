//go:build linux

package main

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"maps"
	"math/bits"
	"slices"
	"strconv"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
)

// The limits are those of docs/promises.md. slack allows for a signal's way, and for ledger time's error.
const liveFor, seenWithin, repairTime, tick, slack = 5000, 2000, 30_000, 20, 30

// A ledger that has a quorum must log something within this time. No document gives a figure; this one is generous.
const servesWithin = 6000

type checker struct {
	*History
	violations []string
	tally      map[string]int // figures for the summary
	spans      map[string][]*Span
	reads      map[string][]Read
	events     []*api.Event
	// For each tick from Began: whether docs/promises.md says that there is a quorum, and whether Q replicas are simply running and in touch.
	quorums, running []bool
	roots            map[[2]int][]byte
	era              *api.Era // that a loss began,
	eraLeaf          int      // and its place in the log
	terms            []term   // one for each roster
}

// A violation begins with the number of its promise in docs/promise-list.md.
func (c *checker) fail(format string, args ...any) {
	c.violations = append(c.violations, fmt.Sprintf(format, args...))
}

func check(h *History) *checker {
	c := &checker{History: h, violations: slices.Clone(h.Alarms), tally: map[string]int{}, spans: map[string][]*Span{}, reads: map[string][]Read{}, roots: map[[2]int][]byte{}}
	for _, s := range h.Spans {
		c.spans[s.Node] = append(c.spans[s.Node], s)
	}
	for _, r := range h.Reads {
		c.reads[r.Key] = append(c.reads[r.Key], r)
	}
	c.freshness()
	if len(h.Log) == 0 {
		if !h.Doomed {
			c.fail("run: the end of the run could not be read")
		}
		return c
	}
	leaves, casts, keys := map[string]int{}, map[int64][]*Cast{}, map[string]bool{}
	for _, data := range h.Log {
		e := new(api.Event)
		must(0, proto.Unmarshal(data, e))
		if e.GetEra() != nil && c.era == nil && (h.Loss != nil || len(h.Handovers) == 0) { // a loss comes before any handover
			c.era, c.eraLeaf = e.GetEra(), len(c.events)
		}
		c.events = append(c.events, e)
		leaves[fmt.Sprintf("%T %d", e.Kind, e.Job)]++
	}
	for _, cast := range h.Casts {
		casts[cast.Job] = append(casts[cast.Job], cast)
	}
	c.findTerms()
	c.forgetLeavers()
	c.findQuorums()
	c.handovers()
	c.oldReceipts()
	c.repairs()
	c.droppedHistory()
	for head := range h.Heads {
		c.checkpoint(head)
	}
	c.service()
	c.settings()
	c.editions()
	c.fifthEdition()
	c.bundles()
	if h.LiarHasKey && (h.Figures[beatsTaken] == 0 || h.Figures[replaysJudged] == 0) {
		c.fail("run: the ledger could not read the liar's beats or bundles")
	}
	due, jobs := maps.Clone(h.Funds), c.standingRolls()
	jobs += c.loss(due) + c.club(due) + c.union(due)
	for _, p := range h.Polls {
		c.request(p)
		if p.ID == 0 {
			continue
		}
		jobs++
		if p.Job.GetFinal() == nil || p.Job.Payment == nil {
			c.fail("P1: job %d never ended", p.ID)
			continue
		}
		for _, kind := range []string{"Requested", "Final", "Payment"} {
			if n := leaves[fmt.Sprint("*api.Event_", kind, " ", p.ID)]; n != 1 {
				c.fail("P1: the log has %d %s leaves for job %d", n, kind, p.ID)
			}
		}
		if key := string(p.Job.Keyed.GetKeyDigest()); key != "" && keys[key] {
			c.fail("P15: job %d has the key of another", p.ID)
		} else {
			keys[key] = true
		}
		if u := p.Unopened; u != nil && u.At+slack < min(p.Close, p.Job.Final.TimeMs) {
			c.fail("P7: job %d could not be opened at %+d ms, under %s: %s", p.ID, u.At-p.Close, c.context(u.At), u.Says)
		}
		c.finality(p)
		c.moves(p)
		c.joins(p)
		c.carried(p)
		c.ballots(p, casts[p.ID])
		c.deadlines(p)
		c.fee(p, due)
		c.audit(p)
	}
	for _, e := range h.Errands {
		jobs += c.errand(e, due)
	}
	if jobs != h.Jobs {
		c.fail("P25: %d requests made %d jobs", jobs, h.Jobs)
	}
	c.money(due)
	slices.Sort(c.violations)
	c.violations = slices.Compact(c.violations)
	return c
}

func sizeOf(checkpoint string) int64 {
	return must(strconv.ParseInt(strings.Split(checkpoint, "\n")[1], 10, 64))
}

// checkpoint checks that Q replicas signed a head, and that the final log, hashed here as RFC 6962 says, extends it.
func (c *checker) checkpoint(note string) {
	text, signatures, _ := strings.Cut(note, "\n\n")
	signers, roster := map[int]bool{}, c.eraOf(text)
	for line := range strings.Lines(signatures) {
		words := strings.Fields(line)
		number, data := must(strconv.Atoi(strings.TrimPrefix(words[1], "replica-"))), must(base64.StdEncoding.DecodeString(words[2]))
		if number <= len(roster.ReplicaKeys) && ed25519.Verify(must(hex.DecodeString(roster.ReplicaKeys[number-1])), fmt.Appendf(nil, "cosignature/v1\ntime %d\n%s\n", binary.BigEndian.Uint64(data[4:]), text), data[12:]) {
			signers[number] = true
		}
	}
	if size := int(sizeOf(note)); len(signers) < roster.Signers {
		c.fail("P29: the checkpoint of size %d has only %d signers", size, len(signers))
	} else if size > len(c.Log) || (size > 0 && strings.Split(text, "\n")[2] != base64.StdEncoding.EncodeToString(c.root(0, size))) {
		c.fail("P29: the final log does not extend the signed checkpoint of size %d", size)
	}
}

func (c *checker) root(from, to int) []byte {
	if c.roots[[2]int{from, to}] == nil && to-from == 1 {
		c.roots[[2]int{from, to}] = must(hex.DecodeString(leafHash(c.Log[from])))
	} else if c.roots[[2]int{from, to}] == nil {
		middle := from + 1<<(bits.Len(uint(to-from-1))-1)
		sum := sha256.Sum256(slices.Concat([]byte{1}, c.root(from, middle), c.root(middle, to)))
		c.roots[[2]int{from, to}] = sum[:]
	}
	return c.roots[[2]int{from, to}]
}

// P8 and P27: no read is older than something that was seen or confirmed before it began, and no two transfers share a leaf.
func (c *checker) freshness() {
	places := map[int64]*Transfer{}
	for _, t := range c.Transfers {
		for _, a := range t.Answers {
			if t.ID == "" {
				continue
			} else if other := places[a.Number]; a.Says == "ok" && other != nil && other != t {
				c.fail("P9: %s confirmed a transfer at leaf %d, where another had been confirmed %d ms before, under %s", a.Via, a.Number, a.Done-other.Answers[0].Done, c.context(a.Done))
				break
			} else if a.Says == "ok" {
				places[a.Number] = t
			}
		}
	}
	for _, r := range c.reads["sink"] {
		most := c.Funds[c.Sink]
		for _, t := range c.Transfers {
			if t.To == c.Sink && t.Signed <= r.To {
				most += t.Amount
			}
		}
		if r.Value > most {
			c.fail("P7: %s gave a balance of %d, when at most %d had been sent", r.Via, r.Value, most)
		}
	}
	for key, reads := range c.reads {
		seen := func(stage api.Stage) bool {
			return strings.HasPrefix(key, "stage/") && slices.ContainsFunc(reads, func(r Read) bool { return r.Value == int64(stage) })
		}
		if seen(api.Stage_STAGE_COMPLETE) && seen(api.Stage_STAGE_FAILED) {
			c.fail("P1: job %s was seen both Complete and Failed", key[len("stage/"):])
		}
		for _, r := range reads {
			at := slices.IndexFunc(reads, func(o Read) bool { return o.To < r.From && o.Value > r.Value })
			if at < 0 || r.Floor {
				continue
			}
			promise := "P27"
			if c.faulty(r.Via, r.From-3000, r.To, "disk") || c.Doomed {
				promise = "P8"
			}
			c.fail("%s: stale read: %s gave %s = %d, asked %d ms after %s had shown %d, at %d ms under %s", promise, r.Via, key, r.Value, r.From-reads[at].To, reads[at].Via, reads[at].Value, r.From-c.Began, c.context(r.From))
		}
	}
}

// P7 and P34: transfers never stop, so a ledger that serves has a log that grows.
func (c *checker) service() {
	last := c.Began
	for _, r := range append(c.reads["log"], Read{To: c.Calm}) {
		if r.To > c.Calm || r.To < last {
			continue
		}
		if ms := c.longest(last, r.To, c.quorum); ms > servesWithin {
			c.fail("P7: the ledger had a quorum and logged nothing for %d ms, from %d ms under %s", ms, last-c.Began, c.context(last))
		} else if ms := c.longest(last, r.To, func(at int64) bool { return c.at(c.running, at) }); ms > servesWithin {
			c.fail("P34: Q replicas were running and in touch, and logged nothing for %d ms, under %s", ms, c.context(last))
		}
		last = r.To
	}
}

// P1, P24 and P28.
func (c *checker) finality(p *Poll) {
	job, final := p.Job, p.Job.Final
	if len(slices.Compact(slices.Sorted(maps.Values(p.Finals)))) != 1 {
		readers := map[string][]string{}
		for reader, hash := range p.Finals {
			readers[hash] = append(readers[hash], reader)
		}
		fewest := slices.MinFunc(slices.Collect(maps.Values(readers)), func(a, b []string) int { return len(a) - len(b) })
		c.fail("P1: job %d has more than one final record; the odd one is from %s", p.ID, strings.Join(slices.Sorted(slices.Values(fewest)), ", "))
	}
	for _, e := range c.events {
		if e.Job == job.Id && ((e.GetFinal() != nil && !proto.Equal(e.GetFinal(), final)) || (e.GetPayment() != nil && !proto.Equal(e.GetPayment(), job.Payment))) {
			c.fail("P1: job %d's record is not that of the log", p.ID)
		}
	}
	for _, r := range p.Relayed {
		for name, hash := range milestones(job) {
			if r.Milestones[name] != hash {
				c.fail("P41: on one replica's word, %s gave a record %s that has a false %s: job %d", r.Via, r.Asked, name, p.ID)
			}
		}
	}
	for _, watch := range []string{"a watch of ledgers", "a watch of gateways"} {
		if p.Finals[watch] == "" && (c.LyingReplica == "" || watch == "a watch of ledgers") { // a gateway's watch is a list, and one replica's word
			c.fail("P28: %s never gave job %d's final record, under %s", watch, p.ID, c.context(final.TimeMs))
		}
	}
	if failed := final.Failure != 0; failed != (job.Stage == api.Stage_STAGE_FAILED) || failed == (len(final.Counts) > 0) || job.Stage < api.Stage_STAGE_COMPLETE {
		c.fail("P1: job %d is %s with reason %s and counts %v", p.ID, job.Stage, final.Failure, final.Counts)
	}
	for _, r := range c.reads[fmt.Sprint("stage/", p.ID)] {
		if r.Value >= int64(api.Stage_STAGE_COMPLETE) && r.Value != int64(job.Stage) {
			c.fail("P1: job %d was seen as %s, and ended as %s", p.ID, api.Stage(r.Value), job.Stage)
		}
	}
	cancelled := final.Failure == api.Failure_FAILURE_CANCELLED
	if cancelled && (len(p.Cancel) == 0 || final.Turnout.GetBallots() > 0) {
		c.fail("P24: job %d was cancelled unasked, or with ballots", p.ID)
	}
	if len(p.Cancel) > 0 {
		a := c.oneAnswer(fmt.Sprint("the cancellation of job ", p.ID), p.Cancel)
		taken := c.takenAt(p)
		tooLate := final.TimeMs <= a.Done+slack || (len(taken) > 0 && taken[0] <= a.Done+slack) || a.Done+slack >= p.Close
		if (a.Says == "ok") != cancelled || (a.Says != "ok" && !a.expired() && (a.Says != "TooLate" || !tooLate)) {
			c.fail("P24: job %d's cancellation was answered %s at %+d ms, and it ended as %s %s", p.ID, a.Says, a.Done-p.Close, job.Stage, final.Failure)
		}
	}
}
