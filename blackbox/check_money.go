//go:build linux

package main

import (
	"cmp"
	"encoding/hex"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/quorumglass/quorumglass/api"
)

const drawCharge = 100 // by default

// roomCharge is the price of a GiB of ballots for 30 days. At the default, a keeper's part of these small polls would round to nothing.
const roomCharge = 5000

// P6, with the split of docs/jobs.md. A poll that has batches of version 2 also pays for their signatures.
func (c *checker) fee(p *Poll, due map[string]int64) {
	job, fair, signatures := p.Job, map[string]float64{}, 0
	due[p.Requester] += int64(job.Payment.Refund) - p.Fee
	refund, paid := p.Fee, int64(0)
	if job.Stage == api.Stage_STAGE_COMPLETE {
		refund = 0
		parts := 2.0
		if len(p.Batches) > 0 {
			parts = 3
		}
		earn := func(member uint32, of int) {
			fair[hex.EncodeToString(job.Drawn.Committee[member-1].Operator)] += float64(p.Fee) / parts / float64(of)
		}
		for _, d := range job.Keyed.Dealings {
			earn(d.Member, p.T)
		}
		for _, s := range job.Final.Shares {
			earn(s.Member, p.T)
		}
		for _, b := range p.Batches {
			signatures += len(b.Certificate.Signatures)
		}
		for _, b := range p.Batches {
			for _, s := range b.Certificate.Signatures {
				earn(s.Member, signatures)
			}
		}
	}
	for _, payout := range job.Payment.Payouts {
		key := hex.EncodeToString(payout.Account)
		due[key] += int64(payout.Amount)
		paid += int64(payout.Amount)
		if fair[key] == 0 || math.Abs(fair[key]-float64(payout.Amount)) > 1.000001 {
			c.fail("P26: job %d paid %d to %.8s, who earned %.2f", p.ID, payout.Amount, key, fair[key])
		}
	}
	if int64(job.Payment.Refund) != refund || paid+refund != p.Fee {
		c.fail("P6: job %d is %s with a fee of %d; it paid %d and refunded %d", p.ID, job.Stage, p.Fee, paid, job.Payment.Refund)
	}
}

// keepersPart checks that each keeper is paid for a copy of every ballot that a poll can bring, as docs/settings.md says: P26.
// These polls' ballots have 33 KB, could have 48 at their largest, and are held for the retention, or a day more. Room is sold by the MiB.
func (c *checker) keepersPart(e *api.Event, keepers int) {
	spec := e.GetRequested().GetSpec()
	if spec.GetVersion() < 3 {
		return
	}
	perByteDay := roomCharge * float64(spec.MaxVoters) * float64(1+spec.Changes) / (1 << 30) / 30
	days := cmp.Or(float64(c.Retention)/86_400_000, 30)
	least, most := math.Floor(perByteDay*33_000*days), math.Ceil(perByteDay*48_000*(days+1)+roomCharge/1024.0/float64(keepers))
	if each := float64(e.Charge.EachKeeper); each < least || each > most {
		c.fail("P26: job %d pays each keeper %v for its ballots' room, and not %v to %v", e.Job, each, least, most)
	}
	c.tally["coins paid to each keeper"] += int(e.Charge.EachKeeper)
}

// P6, P25 and P26. Every account is known, so this also shows that money is conserved.
func (c *checker) money(due map[string]int64) {
	logged, charges := map[string][]int64{}, map[string]int{}
	writeCharge := uint64(1)
	for i, e := range c.events {
		if a := e.GetAmended(); a != nil {
			writeCharge = settingsOf(a).WriteCharge
		}
		if t := e.GetTransferred(); t != nil {
			logged[hex.EncodeToString(t.WriteId)] = append(logged[hex.EncodeToString(t.WriteId)], int64(i))
			logged[fmt.Sprintf("%x %d", t.From, t.Amount)] = append(logged[fmt.Sprintf("%x %d", t.From, t.Amount)], int64(i))
		}
		if account := hex.EncodeToString(e.Charge.GetAccount()); e.Charge != nil {
			due[account] -= int64(e.Charge.Amount)
			charges[account]++
			keepers := c.termOf(i).Keepers
			for _, keeper := range keepers {
				due[keeper] += int64(e.Charge.EachKeeper)
			}
			if each := e.Charge.EachKeeper; each > 0 && (e.GetRequested() == nil || each*uint64(len(keepers))+drawCharge > e.Charge.Amount) {
				c.fail("P26: leaf %d gives each keeper %d of a charge of %d", i, each, e.Charge.Amount)
			}
			c.keepersPart(e, len(keepers))
			price := writeCharge * uint64(max(1, len(e.GetRollChanged().GetGenerations()))) // for each link that is replaced
			if e.GetRollMade() != nil {
				price = drawCharge
			}
			if e.GetRequested() == nil && e.Charge.Amount != price {
				c.fail("P26: leaf %d charges %d", i, e.Charge.Amount)
			}
		}
	}
	for _, p := range c.Polls {
		if want := min(int(p.ID), 1); charges[p.Requester] != want {
			c.fail("P25: job %d's requester was charged %d times", p.ID, charges[p.Requester])
		}
	}
	for _, t := range c.Transfers {
		if t.ID == "" { // by the command, whose amounts all differ
			a, times := t.Answers[0], int64(len(logged[fmt.Sprint(t.From, " ", t.Amount)]))
			c.tally["transfer by command, exit "+a.Says]++
			// A clock that is four minutes off sends nothing, and says so.
			declined := a.Says != "0" && times == 0 && max(t.Skew, -t.Skew) > 240 && strings.Contains(a.Via, "clock")
			if !declined && !(a.Says == "0" && times == 1) && !(a.Says == "4" && times <= 1) {
				c.fail("P25: quorumglass transfer exited with %s, and paid %d times, under %s: %s", a.Says, times, c.context(a.Sent), a.Via)
			}
			due[t.From], due[t.To] = due[t.From]-times*t.Amount, due[t.To]+times*t.Amount
			continue
		}
		a := c.oneAnswer("a transfer", t.Answers)
		c.tally["transfer "+a.Says]++
		if a.Says == "ok" && !slices.Equal(logged[t.ID], []int64{a.Number}) {
			c.fail("P9: a transfer was confirmed at leaf %d, and the log has it at %v", a.Number, logged[t.ID])
		} else if a.Says != "ok" && a.Says != "" && (len(logged[t.ID]) > 0 || (!a.expired() && (a.Says != "InsufficientFunds" || t.To == c.Sink))) {
			c.fail("P25: a transfer was refused as %s, and the log has it at %v", a.Says, logged[t.ID])
		}
		if len(logged[t.ID]) > 0 {
			due[t.From], due[t.To] = due[t.From]-t.Amount, due[t.To]+t.Amount
		}
	}
	for key, amount := range due {
		if c.Holdings[key] != amount {
			c.fail("P6: account %.8s %s holds %d, and the records say %d", key, c.Operators[key], c.Holdings[key], amount)
		}
	}
}
