package evidence

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/era"
)

// ErrOtherEra reports a checkpoint that is not of the era in which it was checked. It
// also matches [ErrNotInLog], and [era.ErrUnknown] if a record might yet make it good.
var ErrOtherEra = errors.New("the checkpoint is not of the network's present era")

// ErrLost matches every [LostError].
var ErrLost = errors.New("lost when the ledger was reset")

// A LostError says that a checkpoint was truly signed, and that a reset has since taken the end of its log away.
type LostError struct{ Reset time.Time }

func (e *LostError) Error() string {
	return fmt.Sprintf("%v on %s", ErrLost, e.Reset.UTC().Format("2 January 2006 at 15:04 MST"))
}

func (e *LostError) Unwrap() error { return ErrLost }

// Eras returns the chain that says which era is the present.
func (n *Network) Eras() *era.Chain { return n.eras }

// Era returns the one whose checkpoints n takes.
func (n *Network) Era() *era.Era {
	if n.pinned != nil {
		return n.pinned
	}
	return n.eras.Present()
}

// In returns the network as it is in one of its chain's eras, whatever the present is or becomes.
func (n *Network) In(e *era.Era) *Network {
	return &Network{Network: n.Network, shared: n.shared, pinned: e}
}

// Then returns the network in the era of an old checkpoint. What that proves was once signed, and
// is no reason to act: see [Network.CheckExtension]. Records that came with the checkpoint are taken first.
func (n *Network) Then(signed string, records ...*api.LogProof) (*Network, error) {
	_, fault := n.eras.Take(records...)
	e, err := n.eras.Of(signed)
	if err != nil && fault != nil {
		return nil, fmt.Errorf("%w: %w", ErrNotInLog, fault)
	} else if err != nil {
		return nil, n.otherEra(err)
	}
	return n.In(e), nil
}

// OnUnknownEra has f called at each checkpoint whose era the chain lacks. It must come before any check, and f must not wait.
func (n *Network) OnUnknownEra(f func()) { n.onUnknownEra = f }

// checkEra returns n's era, if a checkpoint claims to be of it.
func (n *Network) checkEra(signed string) (*era.Era, error) {
	e, err := n.eras.Of(signed)
	if e != n.Era() {
		return nil, n.otherEra(err)
	}
	return e, nil
}

func (n *Network) otherEra(unknown error) error {
	if unknown == nil {
		return fmt.Errorf("%w: %w", ErrNotInLog, ErrOtherEra)
	}
	if n.onUnknownEra != nil {
		n.onUnknownEra()
	}
	return fmt.Errorf("%w: %w: %w", ErrNotInLog, ErrOtherEra, unknown)
}

// LossSince returns the last reset of n's log, if that may have taken away what was signed in some era. Otherwise it returns nil.
func (n *Network) LossSince(signedIn *era.Era) *LostError {
	lossMs := n.eras.LossMs(n.Era())
	if lineage, err := n.eras.Lineage(n.Era()); lossMs > signedIn.TimeMs() || (err == nil && lineage.MayHaveLost(signedIn)) {
		return &LostError{Reset: time.UnixMilli(lossMs)}
	}
	return nil
}

// Lost is [Network.LossSince] if the charters alone show that one leaf of an era's log is not in n's.
func (n *Network) Lost(signedIn *era.Era, leaf uint64) *LostError {
	ours, err := n.eras.Lineage(n.Era())
	theirs, theirErr := n.eras.Lineage(signedIn)
	if err == nil && theirErr == nil {
		for _, later := range ours {
			if later == theirs.At(leaf) {
				return nil
			} else if later.IsLoss() && later.FirstLeaf() <= leaf {
				break
			}
		}
	}
	return n.LossSince(signedIn)
}

// KeptReceipt is [Network.Receipt] for one that may be of an earlier era. If the known charters
// show that a reset has taken its leaf away, the error is a [LostError].
func (n *Network) KeptReceipt(receipt *api.Receipt) (*Acknowledgement, error) {
	then, err := n.Then(receipt.GetProof().GetCheckpoint(), receipt.GetEras()...)
	if err != nil {
		return nil, err
	}
	shown, err := then.Receipt(receipt)
	if err != nil {
		return nil, err
	}
	if lost := n.Lost(then.Era(), receipt.Proof.Leaves[0].Index); lost != nil {
		return nil, fmt.Errorf("the ballot does not count: it was %w", lost)
	}
	// Only a loss can bypass an era, so this one was made up by keepers who have since left.
	if ours, err := n.eras.Lineage(n.Era()); err == nil && !slices.Contains(ours, then.Era()) && n.LossSince(then.Era()) == nil {
		return nil, n.otherEra(nil)
	}
	shown.PastEra = then.Era() != n.Era()
	return shown, nil
}
