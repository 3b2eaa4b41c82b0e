package evidence

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/checkpoint"
	"github.com/quorumglass/quorumglass/internal/protocol/era"
)

// ErrFork matches every [ForkError].
var ErrFork = errors.New("the ledger has signed two logs that contradict each other")

// A ForkError is proof that the ledger has kept two histories. It also matches [ErrNotInLog].
type ForkError struct {
	// Earlier and Later each have Q signatures. Later's log is at least as long
	// as Earlier's, and does not begin with it.
	Earlier string
	Later   *api.GetCheckpointResponse
	// Size is that of Earlier's log.
	Size int64
	// Signers are the replicas, numbered from 1, that signed both. No replica
	// does that unless it lies, or its keys folder was restored from a copy.
	Signers []int
}

func (e *ForkError) Error() string {
	return fmt.Sprintf("%v within their first %d events; both are signed by %s", ErrFork, e.Size, Replicas(e.Signers))
}

func (e *ForkError) Unwrap() []error { return []error{ErrFork, ErrNotInLog} }

// An opened checkpoint has been verified.
type opened struct {
	checkpoint.Checkpoint
	signed string
	era    *era.Era
}

// Replicas are numbered from 1.
type Replicas []int

func (r Replicas) String() string {
	names := make([]string, len(r))
	for i, number := range r {
		names[i] = "replica " + strconv.Itoa(number)
	}
	return strings.Join(names, ", ")
}

// SignedBoth returns the replicas that signed two checkpoints, or none unless both are valid.
func (n *Network) SignedBoth(a, b string) Replicas {
	e, err := n.eras.Of(a)
	if err != nil {
		return nil
	}
	first, firstErr := e.Format.Open(a)
	second, secondErr := e.Format.Open(b)
	if firstErr != nil || secondErr != nil {
		return nil
	}
	return signedBoth(opened{first, a, e}, opened{second, b, e})
}

// signedBoth numbers the replicas as a's era does.
func signedBoth(a, b opened) []int {
	return slices.DeleteFunc(a.Signers(), func(number int) bool {
		seat := b.era.Network.Roster().Seat(a.era.Network.Replicas[number-1].Key)
		return seat < 0 || b.Signatures[seat] == nil
	})
}

// noteFork keeps the first fork that is found, and returns that one.
func (n *Network) noteFork(earlier, later opened, sinceRoot tlog.Hash, consistency [][]byte) error {
	n.fork.CompareAndSwap(nil, &ForkError{
		Earlier: earlier.signed,
		Later:   &api.GetCheckpointResponse{Checkpoint: later.signed, SinceRoot: sinceRoot[:], Consistency: consistency},
		Size:    earlier.Head.N,
		Signers: signedBoth(earlier, later),
	})
	return n.fork.Load()
}

// Fork returns the fork that the checks have met, or nil.
func (n *Network) Fork() *ForkError { return n.fork.Load() }

// recent holds the last checkpoints that were verified, since many proofs come
// under each. It is keyed by the whole text, so that a copy with a signature cut
// off does not pass on the strength of another.
type recent struct {
	mu      sync.Mutex
	entries [64]opened
	next    int
}

func (r *recent) find(signed string) (opened, bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, known := range r.entries {
		if known.signed == signed && signed != "" {
			return known, true
		}
	}
	return opened{}, false
}

// add keeps a checkpoint, unless it finds a rival: one of the same era and size with another root.
func (r *recent) add(fresh opened) (rival opened, found bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, known := range r.entries {
		if known.era == fresh.era && known.Head.N == fresh.Head.N && known.Head != fresh.Head {
			return known, true
		}
	}
	r.entries[r.next], r.next = fresh, (r.next+1)%len(r.entries)
	return opened{}, false
}

func (n *Network) open(signed string) (opened, error) {
	if fork := n.Fork(); fork != nil {
		return opened{}, fork
	}
	e, err := n.checkEra(signed)
	if err != nil {
		return opened{}, err
	}
	if known, ok := n.recent.find(signed); ok {
		return known, nil
	}
	verified, err := e.Format.Open(signed)
	if err != nil {
		return opened{}, fmt.Errorf("%w: %w", ErrNotInLog, err)
	}
	fresh := opened{verified, signed, e}
	rival, found := n.recent.add(fresh)
	if found {
		return opened{}, n.noteFork(rival, fresh, fresh.Head.Hash, nil)
	}
	return fresh, nil
}

// Checkpoint returns the size and root of the log that Q replicas have signed.
// Checking the same one again costs next to nothing.
func (n *Network) Checkpoint(signed string) (tlog.Tree, error) {
	c, err := n.open(signed)
	return c.Head, err
}

// Tidy returns a checkpoint without the lines that are no replica's true signature.
// One that does not hold is returned as it is.
func (n *Network) Tidy(signed string) string {
	c, err := n.open(signed)
	if err != nil {
		return signed
	}
	return c.era.Format.Encode(c.Checkpoint)
}

// Signers returns the replicas, numbered from 1, that have signed a checkpoint.
func (n *Network) Signers(signed string) ([]int, error) {
	c, err := n.open(signed)
	return c.Signers(), err
}

// CheckExtension checks that the log only grew between two checkpoints. If the
// later one proves otherwise, the error is a [ForkError]; or a [LostError], if a reset lies between them.
// The earlier one may be of any known era.
func (n *Network) CheckExtension(earlier string, later *api.GetCheckpointResponse) error {
	then, err := n.Then(earlier)
	if err != nil {
		return err
	}
	old, err := then.open(earlier)
	if err != nil {
		return err
	}
	now, err := n.open(later.GetCheckpoint())
	if err != nil {
		return err
	}
	if checkpoint.Begins(now.Head, old.Head, later.GetConsistency()) {
		return nil
	}
	lost := n.LossSince(old.era)
	if lost != nil && old.Head.N > 0 && n.Lost(old.era, uint64(old.Head.N-1)) != nil {
		return lost
	}
	// A proof that fails blames only its sender. One that holds for another root
	// blames the signers.
	if len(later.GetSinceRoot()) == tlog.HashSize {
		other := tlog.Tree{N: old.Head.N, Hash: tlog.Hash(later.GetSinceRoot())}
		if proved := checkpoint.Begins(now.Head, other, later.GetConsistency()); proved && lost != nil {
			return lost
		} else if proved {
			return n.noteFork(old, now, other.Hash, later.GetConsistency())
		}
	}
	return notExtended(now.Head, old.Head)
}

// Extends returns the tree of a later checkpoint, if its log begins with old's.
func (n *Network) Extends(old tlog.Tree, later *api.GetCheckpointResponse) (tlog.Tree, error) {
	tree, err := n.Checkpoint(later.GetCheckpoint())
	if err != nil {
		return tlog.Tree{}, err
	}
	if !checkpoint.Begins(tree, old, later.GetConsistency()) {
		return tlog.Tree{}, notExtended(tree, old)
	}
	return tree, nil
}

func notExtended(tree, old tlog.Tree) error {
	return fmt.Errorf("%w: the log of %d events does not begin with the log of %d", ErrNotInLog, tree.N, old.N)
}
