package rules

import (
	"math/bits"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/price"
	"github.com/quorumglass/quorumglass/internal/protocol/rules/rulespb"
)

// No sum of money overflows, because a genesis holds less than 2^63 in all and
// nothing is ever minted.

func (s *State) credit(account []byte, amount uint64) {
	if amount > 0 {
		s.accounts[key(account)] += amount
	}
	s.changed.accounts = append(s.changed.accounts, key(account))
}

func (s *State) debit(account []byte, amount uint64) {
	if s.accounts[key(account)] -= amount; s.accounts[key(account)] == 0 {
		delete(s.accounts, key(account))
	}
	s.changed.accounts = append(s.changed.accounts, key(account))
}

func (s *State) checkFunds(account []byte, amount uint64, purpose string) error {
	if balance := s.Balance(account); balance < amount {
		return api.Refuse(api.Reason_REASON_INSUFFICIENT_FUNDS, "%s takes %d, and the account holds %d", purpose, amount, balance)
	}
	return nil
}

// burn takes a charge, pays the keepers their part, and notes it in the leaf of the write that it is for.
func (s *State) burn(account []byte, amount, eachKeeper uint64, leaf *api.Event) {
	s.debit(account, amount)
	s.burnt += amount
	leaf.Charge = &api.Charge{Account: account, Amount: amount, EachKeeper: eachKeeper}
	if eachKeeper > 0 {
		for _, replica := range s.genesis.Replicas {
			s.credit(replica.Keeper, eachKeeper)
			s.burnt -= eachKeeper
		}
	}
}

// charging adds at least the write charge to a plan that spends some money besides. Without
// it, one account could fill every replica's disk with leaves.
func (s *State) charging(p plan, signer []byte, spends uint64, purpose string) (plan, error) {
	p.charge = max(p.charge, s.settings.WriteCharge)
	if p.charge > 0 {
		purpose += " with its charge"
	}
	if err := s.checkFunds(signer, price.Add(spends, p.charge), purpose); err != nil {
		return plan{}, err
	}
	return p, nil
}

func (s *State) planTransfer(w *rulespb.Write, transfer *api.Transfer) (plan, error) {
	from := w.Signer
	if !isKey(transfer.GetTo()) || transfer.Amount == 0 {
		return refuseForGood(api.Reason_REASON_MALFORMED, "a transfer needs a recipient's public key and an amount")
	}
	p := done(0)
	p.commit = func() error {
		s.debit(from, transfer.Amount)
		s.credit(transfer.To, transfer.Amount)
		transferred := &api.Transferred{From: from, To: transfer.To, Amount: transfer.Amount, WriteId: w.Id}
		p.outcome.Leaf = s.log(&api.Event{Kind: &api.Event_Transferred{Transferred: transferred}})
		return nil
	}
	if s.Balance(transfer.To) == 0 {
		p.charge = price.NewAccount(s.settings, len(s.accounts))
	}
	return s.charging(p, from, transfer.Amount, "the transfer")
}

// settle pays out or refunds a final job's fee, and frees its members.
func (s *State) settle(record *api.Job) *api.Payment {
	payment := Split(record)
	if payment.Refund > 0 {
		s.credit(record.Requested.Requester, payment.Refund)
	}
	unpaid := payment.Payouts // in committee order
	for _, member := range record.GetDrawn().GetCommittee() {
		op := copyOperator(s.Operator(member.Operator))
		op.OpenJobs--
		if record.Turnout.GetBatches() > 0 {
			op.KeepsUntilMs = s.step.now + s.genesis.RetentionMs
		}
		if len(unpaid) > 0 && key(unpaid[0].Account) == key(op.Identity) {
			s.credit(op.Identity, unpaid[0].Amount)
			op.Earned += unpaid[0].Amount
			unpaid = unpaid[1:]
		}
		s.putOperator(op)
	}
	return payment
}

// Split says where a final job's fee goes. If the job failed, it all goes back.
// Otherwise a third is for the dealings, a third for the signatures on batches
// and a third for the shares, each divided evenly over that kind of work. With no
// batches, as from edition 3, it goes in halves.
//
// An auditor may call it on any record, however ill-formed.
func Split(record *api.Job) *api.Payment {
	fee := record.Spec().GetFee()
	work, total := workDone(record)
	if record.GetFinal().GetFailure() != api.Failure_FAILURE_UNSPECIFIED || total == 0 {
		return &api.Payment{Refund: fee}
	}
	// Rounding the running total, and not each amount, leaves no remainder.
	payment := new(api.Payment)
	var workSoFar, paid uint64
	for i, member := range record.Drawn.Committee {
		workSoFar += work[i]
		high, low := bits.Mul64(fee, workSoFar)
		due, _ := bits.Div64(high, low, total)
		if due > paid {
			payment.Payouts = append(payment.Payouts, &api.Payment_Payout{Account: member.GetOperator(), Amount: due - paid})
		}
		paid = due
	}
	return payment
}

// workDone weighs each member's work so that the three kinds count alike: there
// are t dealings and t shares, each worth as much as there are signatures, and
// each signature is worth t.
func workDone(record *api.Job) (work []uint64, total uint64) {
	work = make([]uint64, len(record.GetDrawn().GetCommittee()))
	add := func(member uint32, worth uint64) {
		if member < 1 || uint64(member) > uint64(len(work)) || total+worth < total {
			return
		}
		work[member-1] += worth
		total += worth
	}
	var signatures uint64
	for i, signed := range record.GetBatchesSigned() {
		signatures += uint64(signed)
		add(uint32(i+1), uint64(signed)*uint64(record.Spec().GetThreshold()))
	}
	if record.Boxed() {
		signatures = max(signatures, 1)
	}
	for _, dealing := range record.GetKeyed().GetDealings() {
		add(dealing.GetMember(), signatures)
	}
	for _, share := range record.GetFinal().GetShares() {
		add(share.GetMember(), signatures)
	}
	return work, total
}
