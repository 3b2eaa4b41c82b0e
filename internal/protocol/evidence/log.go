// Package evidence checks what a network says against its genesis file alone:
// that events are in the signed log, that a job is what its events make it,
// that a ballot was counted, and that a result decrypts the committed total.
//
// It does no networking, so the voting page runs it as WebAssembly.
package evidence

import (
	"encoding/base64"
	"errors"
	"fmt"
	"math"
	"strconv"
	"strings"

	"golang.org/x/mod/sumdb/note"
	"golang.org/x/mod/sumdb/tlog"
	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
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

// A Network holds what the checks need from a genesis file.
type Network struct {
	records.Network
	logKey note.Verifier
}

// NewNetwork prepares to check the claims of the network that g founded.
func NewNetwork(g *genesis.Genesis) (*Network, error) {
	network, err := records.NewNetwork(g)
	if err != nil {
		return nil, err
	}
	logKey, err := note.NewVerifier(g.LogKey)
	if err != nil {
		return nil, fmt.Errorf("the genesis file's log key: %w", err)
	}
	return &Network{Network: network, logKey: logKey}, nil
}

// Checkpoint returns the size and root of the log that a checkpoint signs.
func (n *Network) Checkpoint(signed string) (tlog.Tree, error) {
	opened, err := note.Open([]byte(signed), note.VerifierList(n.logKey))
	if err != nil {
		return tlog.Tree{}, fmt.Errorf("%w: the checkpoint is not signed by the genesis file's log key", ErrNotInLog)
	}
	lines := strings.Split(opened.Text, "\n")
	if len(lines) < 4 || lines[0] != n.logKey.Name() {
		return tlog.Tree{}, fmt.Errorf("%w: the note is not a checkpoint of %s", ErrNotInLog, n.logKey.Name())
	}
	size, sizeErr := strconv.ParseInt(lines[1], 10, 64)
	root, rootErr := base64.StdEncoding.DecodeString(lines[2])
	if sizeErr != nil || rootErr != nil || size < 0 || len(root) != tlog.HashSize {
		return tlog.Tree{}, fmt.Errorf("%w: the checkpoint is malformed", ErrNotInLog)
	}
	return tlog.Tree{N: size, Hash: tlog.Hash(root)}, nil
}

// CheckExtension checks that the log only grew between two checkpoints.
func (n *Network) CheckExtension(earlier string, later *api.GetCheckpointResponse) error {
	old, err := n.Checkpoint(earlier)
	if err != nil {
		return err
	}
	_, err = n.Extends(old, later)
	return err
}

// Extends returns the tree of a later checkpoint, if its log begins with old's.
func (n *Network) Extends(old tlog.Tree, later *api.GetCheckpointResponse) (tlog.Tree, error) {
	tree, err := n.Checkpoint(later.GetCheckpoint())
	if err != nil || old.N == 0 {
		return tree, err
	}
	path, ok := hashes(later.GetConsistency())
	if !ok || tlog.CheckTree(path, tree.N, tree.Hash, old.N, old.Hash) != nil {
		return tlog.Tree{}, fmt.Errorf("%w: the log of %d events does not begin with the log of %d", ErrNotInLog, tree.N, old.N)
	}
	return tree, nil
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
		path, ok := hashes(leaf.GetPath())
		if !ok || leaf.GetIndex() > math.MaxInt64 ||
			tlog.CheckRecord(path, tree.N, tree.Hash, int64(leaf.GetIndex()), tlog.RecordHash(leaf.GetData())) != nil {
			return nil, fmt.Errorf("%w: the inclusion proof of event %d does not hold", ErrNotInLog, leaf.GetIndex())
		}
		events[i] = Event{Event: new(api.Event), Index: leaf.GetIndex()}
		if err := proto.Unmarshal(leaf.GetData(), events[i].Event); err != nil {
			return nil, fmt.Errorf("%w: leaf %d is not an event", ErrNotInLog, leaf.GetIndex())
		}
	}
	return events, nil
}

func hashes(encoded [][]byte) (path []tlog.Hash, ok bool) {
	path = make([]tlog.Hash, len(encoded))
	for i, hash := range encoded {
		if len(hash) != tlog.HashSize {
			return nil, false
		}
		path[i] = tlog.Hash(hash)
	}
	return path, true
}
