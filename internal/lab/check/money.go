package check

import (
	"maps"
	"slices"

	"github.com/quorumglass/quorumglass/internal/lab/history"
	"github.com/quorumglass/quorumglass/internal/lab/workload"
)

// payment checks what the record says of the fee: promise 5 by the ledger's word.
func (j *judge) payment(p *Poll) {
	if p.Request == nil {
		j.violateIn(p, FairRun, "ran, and its request is not in the history")
		return
	}
	r, fee := p.Record, p.Request.Fee
	var paid uint64
	for _, payout := range r.Payouts {
		paid += payout.Amount
		if !slices.Contains(r.Committee, payout.Account) || payout.Amount > fee {
			j.violateIn(p, FeeOnce, "paid %d to %s, who is owed no such thing", payout.Amount, payout.Account)
		}
	}
	wantPaid, wantRefund := fee, uint64(0)
	if !p.Complete() {
		wantPaid, wantRefund = 0, fee
	}
	if paid != wantPaid || r.Refund != wantRefund {
		j.violateIn(p, FeeOnce, "is %s with a fee of %d, of which %d was paid and %d refunded", r.Stage, fee, paid, r.Refund)
	}
}

// balances checks that the money moved as the records say, and in no other way.
func (j *judge) balances() {
	var before, after, chargedBefore, charged, forgone map[string]uint64
	var eachKeeper uint64
	for _, balances := range j.history.Balances {
		if balances.Final {
			after, charged, forgone = balances.Accounts, balances.Charged, balances.Forgone
			eachKeeper += balances.EachKeeper
			j.charges(balances)
		} else {
			before, chargedBefore = balances.Accounts, balances.Charged
			eachKeeper -= balances.EachKeeper
		}
	}
	if len(before) == 0 || len(after) == 0 {
		j.violate(FeeOnce, "the history lacks the balances from before or after the polls")
		return
	}
	j.onlyLeaversUnpaid(forgone)
	want := maps.Clone(before)
	for _, keeper := range j.history.Run.Keepers {
		want[keeper] += eachKeeper - forgone[keeper]
	}
	for account, amount := range charged {
		want[account] -= amount - chargedBefore[account]
	}
	for _, p := range j.Polls {
		if p.Record == nil || p.Request == nil {
			continue
		}
		if p.Record.Stage != history.Failed {
			want[p.Request.Account] -= p.Request.Fee
		}
		for _, payout := range p.Record.Payouts {
			want[payout.Account] += payout.Amount
		}
	}
	for _, account := range slices.Sorted(maps.Keys(want)) {
		if got, asked := after[account]; !asked {
			j.violate(FeeOnce, "the last balance of %s is not in the history", account)
		} else if got != want[account] {
			j.violate(FeeOnce, "%s has %d, and should have %d", account, got, want[account])
		}
	}
}

// onlyLeaversUnpaid checks that a founder who forwent pay is one whom the run replaced.
func (j *judge) onlyLeaversUnpaid(forgone map[string]uint64) {
	seats := slices.DeleteFunc(slices.Clone(j.history.Run.Nodes), func(node history.Node) bool { return node.Kind != history.Ledger })
	for seat, keeper := range j.history.Run.Keepers {
		replaces := func(f history.Fault) bool {
			return f.Do == workload.Replace && slices.Contains(f.Nodes, seats[seat].Name)
		}
		if forgone[keeper] > 0 && !slices.ContainsFunc(j.history.Faults, replaces) {
			j.violate(FeeOnce, "%s went unpaid, and was not replaced", keeper)
		}
	}
}

// charges checks that a requester was charged once for each poll, and at least for the
// draw, and that the keepers' part came out of the rest.
// The balances alone would pass any charges that the log owns up to.
func (j *judge) charges(final history.Balances) {
	polls := map[string]uint64{}
	for _, p := range j.Polls {
		if p.Record != nil && p.Request != nil {
			polls[p.Request.Account]++
		}
	}
	var forRoom uint64
	for _, account := range slices.Sorted(maps.Keys(polls)) {
		amount, times := final.Charged[account], final.TimesCharged[account]
		forRoom += amount - min(amount, times*j.history.Run.DrawCharge)
		if times != polls[account] || amount < times*j.history.Run.DrawCharge {
			j.violate(FeeOnce, "%s was charged %d times, %d in all, for %d polls", account, times, amount, polls[account])
		}
	}
	if paid := final.EachKeeper * uint64(len(j.history.Run.Keepers)); paid > forRoom {
		j.violate(FeeOnce, "the keepers were paid %d, out of charges for room of %d", paid, forRoom)
	}
}
