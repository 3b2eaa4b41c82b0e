// Package era follows a network from its genesis to its present keepers.
//
// Era 0 is that of the genesis. Each later one begins with a charter that Q keepers
// have signed, at a handover or at a reset with loss. An era's record is the cosigned
// proof of its charter's leaf. Records prove themselves, so anybody may pass them on.
package era

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/checkpoint"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/protocol/wire"
)

const (
	// maxFaults is how many false records [Chain.Take] checks before it gives a list up.
	maxFaults = 256
	// maxBypassed bounds the eras that a chain knows, and that neither it nor its log was ever in. Past keepers can make any number.
	maxBypassed = 64
)

var (
	// ErrBadRecord reports a record that does not prove an era.
	ErrBadRecord = errors.New("not the record of an era of this network")
	// ErrUnknown reports that something is of an era whose record the chain lacks.
	ErrUnknown = errors.New("it is of an era of the network that is not known here")
)

// An Era never changes.
type Era struct {
	ID [32]byte
	// Network has the era's charter, replicas and first settings.
	Network *genesis.Genesis
	// Format opens the era's checkpoints.
	Format *checkpoint.Format
	// Record, and the Leaf that it proves, are nil in era 0.
	Record *api.LogProof
	Leaf   *api.Era
}

func newEra(g *genesis.Genesis) (*Era, error) {
	format, err := checkpoint.NewFormat(g.ID(), g.Roster())
	return &Era{ID: g.EraID(), Network: g, Format: format}, err
}

// TimeMs is that of the era's charter, or zero.
func (e *Era) TimeMs() int64 { return e.Network.Charter().GetTimeMs() }

// IsLoss reports whether the era began from an older copy of the log.
func (e *Era) IsLoss() bool { return e.Network.Charter().GetCause() == api.Charter_CAUSE_LOSS }

// FirstLeaf returns the place in the log from which the era is in force. A handover's own leaf belongs to the era before it.
func (e *Era) FirstLeaf() uint64 {
	switch {
	case e.Record == nil:
		return 0
	case e.IsLoss():
		return e.Record.Leaves[0].Index
	}
	return e.Record.Leaves[0].Index + 1
}

// A Chain is what one follower knows of a network's eras. It is in one of them, the present, and
// only ever moves on. The others serve to check old evidence. It is safe for concurrent use.
type Chain struct {
	taking sync.Mutex
	state  atomic.Pointer[knowledge]
}

// knowledge is replaced, never changed, once it is shared.
type knowledge struct {
	eras     []*Era // by time
	present  *Era
	taken    []*api.LogProof // each record that changed anything, in that order
	bypassed int
}

// NewChain returns a chain that knows only g's era.
func NewChain(g *genesis.Genesis) (*Chain, error) {
	first, err := newEra(g)
	if err != nil {
		return nil, err
	}
	c := new(Chain)
	c.state.Store(&knowledge{eras: []*Era{first}, present: first})
	return c, nil
}

// Present returns the era that the follower is in. It must act on no other era's checkpoint.
func (c *Chain) Present() *Era { return c.state.Load().present }

// All returns the known eras, by time. Do not change the list.
func (c *Chain) All() []*Era { return c.state.Load().eras }

// Records returns those of all known eras, to keep on disk or to pass on. Whether one holds, and where it leads, depends
// on those before it. So they are in the order in which this chain took them, and a new one that takes them is the same.
func (c *Chain) Records() []*api.LogProof { return slices.Clone(c.state.Load().taken) }

// Take learns from records, in their order, and reports whether the present era is now another.
// It passes over those that do not hold, and returns the first such one's fault.
func (c *Chain) Take(records ...*api.LogProof) (moved bool, fault error) {
	c.taking.Lock()
	defer c.taking.Unlock()
	before := c.state.Load()
	next, faults := *before, 0
	for i := 0; i < len(records) && faults < maxFaults; i++ {
		if err := next.take(records[i]); err != nil {
			fault, faults = cmp.Or(fault, err), faults+1
		}
	}
	c.state.Store(&next)
	return next.present != before.present, fault
}

func (k *knowledge) take(record *api.LogProof) error {
	event := new(api.Event)
	if len(record.GetLeaves()) != 1 || wire.Unmarshal(record.Leaves[0].GetData(), event) != nil || event.GetEra().GetCharter() == nil {
		return ErrBadRecord
	}
	id := genesis.CharterID(event.GetEra().Charter)
	found := k.find(id[:])
	isNew := found == nil
	if isNew {
		var err error
		if found, err = k.open(record, event.GetEra()); err != nil {
			return fmt.Errorf("%w: %w", ErrBadRecord, err)
		}
		if !found.succeeds(k.present) && !k.lacks(id) {
			if k.bypassed == maxBypassed {
				return fmt.Errorf("%w: the present keepers did not sign it", ErrBadRecord)
			}
			k.bypassed++
		}
		k.eras = append(slices.Clip(k.eras), found)
		slices.SortStableFunc(k.eras, func(a, b *Era) int { return cmp.Compare(a.TimeMs(), b.TimeMs()) })
	}
	if found.succeeds(k.present) {
		k.present = found
	} else if !isNew {
		return nil
	}
	k.taken = append(slices.Clip(k.taken), found.Record)
	return nil
}

// succeeds reports whether a follower may go from another era to this one, if its record and signatures hold.
func (e *Era) succeeds(from *Era) bool {
	return e.TimeMs() > from.TimeMs() && (e.IsLoss() || bytes.Equal(e.Leaf.GetFollows(), from.ID[:])) &&
		checkQuorum(e.Leaf, from.Network.Roster()) == nil
}

// open verifies the record of an era that succeeds some known one.
func (k *knowledge) open(record *api.LogProof, leaf *api.Era) (*Era, error) {
	network, err := k.present.Network.Under(leaf.Charter)
	if err != nil {
		return nil, err
	}
	opened, err := newEra(network)
	if err != nil {
		return nil, err
	}
	opened.Leaf = leaf
	if heir := k.heirOf(opened.ID, record.Checkpoint); heir != nil && opened.TimeMs() < heir.TimeMs() {
		opened.Record, err = heir.prove(record)
		return opened, err
	}
	at := slices.IndexFunc(k.eras, opened.succeeds)
	if at < 0 {
		return nil, fmt.Errorf("%w, in any known era that it could follow", ErrUnsigned)
	}
	if err := CheckSigned(leaf, k.eras[at].Network.Roster()); err != nil {
		return nil, err
	}
	prover := k.eras[at]
	if opened.IsLoss() {
		if prover = opened; record.Leaves[0].Index != leaf.Charter.LogSize {
			return nil, errors.New("its leaf does not follow the log that its charter names")
		}
	}
	opened.Record, err = prover.prove(record)
	return opened, err
}

// prove checks a proof of one leaf under a checkpoint of this era, and returns it with nothing to spare.
func (e *Era) prove(proof *api.LogProof) (*api.LogProof, error) {
	signed, err := e.Format.Open(proof.Checkpoint)
	if err != nil {
		return nil, err
	}
	leaf := proof.Leaves[0]
	if !checkpoint.Includes(signed.Head, leaf) {
		return nil, errors.New("its leaf is not in the log")
	}
	bare := &api.LogProof_Leaf{Index: leaf.Index, Data: leaf.Data, Path: leaf.Path}
	return &api.LogProof{Checkpoint: e.Format.Encode(signed), Leaves: []*api.LogProof_Leaf{bare}}, nil
}

func (k *knowledge) find(id []byte) *Era {
	if at := slices.IndexFunc(k.eras, func(e *Era) bool { return bytes.Equal(e.ID[:], id) }); at >= 0 {
		return k.eras[at]
	}
	return nil
}
