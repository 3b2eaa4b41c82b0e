package rules

// From edition 6 only the first write of a [records.PaymentName] is made, however late the next comes.
// The names are too many for memory, so the ledger reads each from disk, and hands it in with the command.

import (
	"maps"
	"slices"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/protocol/rules/rulespb"
)

// A Payment has the leaf of the write that was made under a name.
type Payment struct {
	Name []byte
	Leaf uint64
}

// PaymentOf returns the name of the [Payment] that a command depends on, or nil.
func PaymentOf(command *rulespb.Command) []byte {
	return records.PaymentName(command.GetWrite().GetSigner(), command.GetWrite().GetWrite())
}

// planOnce refuses a second write before it looks at what that asks, which may no longer be possible or affordable.
func (s *State) planOnce(w *rulespb.Write, stored Stored, now int64) (plan, error) {
	name := records.PaymentName(w.Signer, w.Write)
	if name == nil || s.edition < SixthEdition {
		return s.planAction(w, stored.Former, now)
	}
	first := stored.Paid
	if unstored, ok := s.changed.payments[string(name)]; ok {
		first = &unstored
	}
	if first != nil {
		refusal := api.Refuse(api.Reason_REASON_DUPLICATE, "this was paid for already, by the write at leaf %d of the log", first.Leaf)
		refusal.FirstLeaf = new(first.Leaf)
		return plan{}, refusal
	}
	p, err := s.planAction(w, stored.Former, now)
	commit := p.commit
	if err != nil || commit == nil {
		return p, err
	}
	p.commit = func() error {
		made := Payment{name, s.leafCount}
		err := commit()
		if err == nil {
			s.changed.markPayment(made)
		}
		return err
	}
	return p, nil
}

func (c *changeSet) markPayment(made Payment) {
	if c.payments == nil {
		c.payments = make(map[string]Payment)
	}
	c.payments[string(made.Name)] = made
}

func (c *changeSet) takePayments() (made []Payment) {
	for _, name := range slices.Sorted(maps.Keys(c.payments)) {
		made = append(made, c.payments[name])
	}
	return made
}
