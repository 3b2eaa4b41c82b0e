// Package evidence checks what a network says against its genesis file alone:
// that events are in the log that Q replicas have signed, that a job is what
// its events make it, that a ballot was counted, and that a result decrypts the
// committed total.
//
// It does no networking.
package evidence

import (
	"errors"
	"fmt"
	"sync/atomic"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/checkpoint"
	"github.com/quorumglass/quorumglass/internal/protocol/era"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/protocol/wire"
)

// Every failed check matches one of these under [errors.Is].
var (
	// ErrNotInLog reports a checkpoint or a log proof that does not hold.
	ErrNotInLog = errors.New("not in the network's signed log")
	// ErrWrongJob reports events that do not make up the job that was asked for.
	ErrWrongJob = errors.New("wrong job record")
	// ErrWrongKey reports a job key or an operator key other than the one in the log.
	ErrWrongKey = errors.New("wrong key")
	// ErrWrongReceipt reports a receipt whose batch does not hold its ballot.
	ErrWrongReceipt = errors.New("wrong receipt")
	// ErrWrongTotal reports a ciphertext other than the one committed at the close.
	ErrWrongTotal = errors.New("wrong total")
	// ErrWrongShare reports a decryption share that is not proved right.
	ErrWrongShare = errors.New("wrong share")
	// ErrWrongResult reports counts that do not follow from the shares.
	ErrWrongResult = errors.New("wrong result")
)

// A Network holds what the checks need from a genesis file. It is safe for
// concurrent use. Once it has met a fork, it refuses every proof with that [ForkError].
//
// It takes only the checkpoints of the present era, which moves on as its chain is given records.
type Network struct {
	records.Network
	*shared
	pinned *era.Era // nil for whichever is the present
}

// shared is what a network's eras have in common.
type shared struct {
	eras         *era.Chain
	onUnknownEra func()
	recent       recent
	fork         atomic.Pointer[ForkError]
}

// NewNetwork prepares to check the claims of the network that g founded.
func NewNetwork(g *genesis.Genesis) (*Network, error) {
	network, err := records.NewNetwork(g)
	if err != nil {
		return nil, err
	}
	eras, err := era.Open(g)
	if err != nil {
		return nil, err
	}
	return &Network{Network: network, shared: &shared{eras: eras}}, nil
}

// An Event is a leaf of the log and its position.
type Event struct {
	*api.Event
	Index uint64
}

// Events returns the events that proof shows to be in the log.
func (n *Network) Events(proof *api.LogProof) ([]Event, error) {
	tree, err := n.Checkpoint(proof.GetCheckpoint())
	if err != nil {
		return nil, err
	}
	events := make([]Event, len(proof.GetLeaves()))
	for i, leaf := range proof.GetLeaves() {
		if err := checkIncluded(tree, leaf); err != nil {
			return nil, err
		}
		events[i] = Event{Event: new(api.Event), Index: leaf.GetIndex()}
		if err := wire.Unmarshal(leaf.GetData(), events[i].Event); err != nil {
			return nil, fmt.Errorf("%w: leaf %d is not an event", ErrNotInLog, leaf.GetIndex())
		}
	}
	return events, nil
}

// CheckLeaf is [Network.Events] for one leaf that the caller has decoded already.
func (n *Network) CheckLeaf(signed string, leaf *api.LogProof_Leaf) error {
	tree, err := n.Checkpoint(signed)
	if err != nil {
		return err
	}
	return checkIncluded(tree, leaf)
}

func checkIncluded(tree tlog.Tree, leaf *api.LogProof_Leaf) error {
	if !checkpoint.Includes(tree, leaf) {
		return fmt.Errorf("%w: the inclusion proof of event %d does not hold", ErrNotInLog, leaf.GetIndex())
	}
	return nil
}

// Page is [Network.Events] for the leaves from some index on. It fails if any is left out, unless that is a bundle.
func (n *Network) Page(from uint64, proof *api.LogProof) ([]Event, error) {
	events, err := n.Events(proof)
	for _, event := range events {
		if event.Index < from || event.Index-from > event.GetBundlesBefore() {
			return nil, fmt.Errorf("event %d is given in place of %d", event.Index, from)
		}
		from = event.Index + 1
	}
	return events, err
}
