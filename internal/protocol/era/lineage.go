package era

import (
	"bytes"
	"slices"

	"github.com/quorumglass/quorumglass/internal/protocol/checkpoint"
)

// Of returns the era that a checkpoint claims, whose Format can open it, or [ErrUnknown].
func (c *Chain) Of(signed string) (*Era, error) {
	k := c.state.Load()
	id, later := checkpoint.EraOf(signed)
	if !later && k.eras[0].Network.Charter() == nil {
		return k.eras[0], nil
	}
	if found := k.find(id[:]); found != nil {
		return found, nil
	}
	return nil, ErrUnknown
}

// A Lineage is the eras of one log, from the latest back to the first that its chain knows.
// An era whose leaf a loss took away is not in it.
type Lineage []*Era

// Lineage returns that of an era's log, or [ErrUnknown] if the chain lacks one of its records.
func (c *Chain) Lineage(latest *Era) (Lineage, error) {
	lineage, whole := c.state.Load().lineage(latest)
	if !whole {
		return nil, ErrUnknown
	}
	return lineage, nil
}

// lineage goes back as far as it can.
func (k *knowledge) lineage(latest *Era) (_ Lineage, whole bool) {
	lineage := Lineage{latest}
	for later := latest; later.Leaf != nil; later = lineage[len(lineage)-1] {
		earlier := k.find(later.Leaf.Follows)
		if earlier == nil || earlier.TimeMs() >= later.TimeMs() {
			return lineage, false
		}
		lineage = append(lineage, earlier)
	}
	return lineage, true
}

// lacks reports whether an era is the next link that the present lineage is missing.
func (k *knowledge) lacks(id [32]byte) bool {
	lineage, whole := k.lineage(k.present)
	return !whole && bytes.Equal(lineage[len(lineage)-1].Leaf.Follows, id[:])
}

// heirOf is for a charter that was logged and never cosigned, and from whose log a loss then went on. Only a
// later checkpoint can prove its leaf. It returns that checkpoint's era, if the present lineage lacks just this link.
func (k *knowledge) heirOf(id [32]byte, signed string) *Era {
	lineage, _ := k.lineage(k.present)
	claimed, _ := checkpoint.EraOf(signed)
	if heir := k.find(claimed[:]); k.lacks(id) && slices.Contains(lineage, heir) {
		return heir
	}
	return nil
}

// At returns the era in force at a leaf. Its beacon key and its keepers are the ones that count there.
func (l Lineage) At(leaf uint64) *Era {
	return l[slices.IndexFunc(l, func(e *Era) bool { return e.FirstLeaf() <= leaf })]
}

// LossMs returns the time of the log's last loss, or zero. An operator's key must name it.
func (l Lineage) LossMs() int64 {
	if at := slices.IndexFunc(l, (*Era).IsLoss); at >= 0 {
		return l[at].TimeMs()
	}
	return 0
}

// MayHaveLost reports whether this log may lack what was signed in an era.
// If not, a checkpoint of that era which does not tie to it shows a fork.
func (l Lineage) MayHaveLost(signedIn *Era) bool {
	at := slices.IndexFunc(l, func(e *Era) bool { return e.ID == signedIn.ID })
	if at < 0 {
		at = len(l)
	}
	return slices.ContainsFunc(l[:at], (*Era).IsLoss)
}

// LostAt returns the loss that left a poll's or a roll's number out of use, or nil.
func (l Lineage) LostAt(number uint64) *Era {
	for _, e := range l {
		if e.IsLoss() && e.Leaf != nil && number > e.Leaf.Jobs && number <= uint64(e.TimeMs()) {
			return e
		}
	}
	return nil
}
