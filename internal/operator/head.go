package operator

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"sync"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/evidence"
	"github.com/quorumglass/quorumglass/internal/genesis"
)

// headFile is in the keys folder, because the data folder may be rolled back.
const headFile = "log-head"

// headFormat has a fixed width, so that the file can be written in place.
const headFormat = "%020d %064x %08x\n"

// ErrContradicted means that the ledger's log is not an extension of one that it
// showed before: it has lost confirmed entries, or forked. Its totals are then
// no longer write-once, and answering them could expose ballots.
var ErrContradicted = errors.New("the ledger contradicts its own earlier log")

// logHead is the longest log that this operator has seen.
type logHead struct {
	path string
	log  *evidence.Network

	mu          sync.Mutex
	tree, saved tlog.Tree
}

// loadHead takes a missing or damaged file for a log of which nothing is known.
// The record of answered totals, not this, is the last defence.
func loadHead(path string, g *genesis.Genesis) (*logHead, error) {
	log, err := evidence.NewNetwork(g)
	if err != nil {
		return nil, err
	}
	h := &logHead{path: path, log: log}
	text, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	var tree tlog.Tree
	var root []byte
	if _, err := fmt.Sscanf(string(text), "%d %x", &tree.N, &root); err == nil {
		if copy(tree.Hash[:], root); formatHead(tree) == string(text) {
			h.tree, h.saved = tree, tree
		}
	}
	return h, nil
}

func formatHead(tree tlog.Tree) string {
	checksum := crc32.ChecksumIEEE(fmt.Appendf(nil, "%d %x", tree.N, tree.Hash[:]))
	return fmt.Sprintf(headFormat, tree.N, tree.Hash[:], checksum)
}

func (h *logHead) get() tlog.Tree {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.tree
}

// follow takes a head from a stream that checkLedger has vouched for. A shorter
// log is a replica that lags.
func (h *logHead) follow(head *api.LogHead) error {
	if len(head.GetRoot()) != tlog.HashSize {
		return nil
	}
	return h.advance(tlog.Tree{N: int64(head.Size), Hash: tlog.Hash(head.Root)})
}

func (h *logHead) advance(tree tlog.Tree) error {
	h.mu.Lock()
	defer h.mu.Unlock()
	switch {
	case tree.N > h.tree.N:
		h.tree = tree
	case tree.N == h.tree.N && tree.N > 0 && tree.Hash != h.tree.Hash:
		return h.contradiction(fmt.Errorf("its first %d events have changed", tree.N))
	}
	return nil
}

// extend takes the answer to a linearizable GetCheckpoint since an earlier head.
func (h *logHead) extend(earlier tlog.Tree, response *api.GetCheckpointResponse) error {
	now, err := h.log.Extends(earlier, response)
	if err != nil {
		return h.contradiction(err)
	}
	return h.advance(now)
}

func (h *logHead) contradiction(how error) error {
	return fmt.Errorf("%w: %v; tell those who run it, and remove %s only once every poll that was open is over",
		ErrContradicted, how, h.path)
}

// save does not sync: thousands of idle operators would keep a disk busy, and a
// head that is a little old still catches all but the shortest rollback.
func (h *logHead) save() error {
	h.mu.Lock()
	tree, changed := h.tree, h.tree != h.saved
	h.mu.Unlock()
	if !changed {
		return nil
	}
	f, err := os.OpenFile(h.path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	written, err := f.WriteString(formatHead(tree))
	if err = errors.Join(err, f.Truncate(int64(written)), f.Close()); err != nil {
		return err
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	h.saved = tree
	return nil
}

func (n *node) saveHead() {
	if err := n.head.save(); err != nil {
		n.log.Warn("cannot save the head of the log", "error", err)
	}
}

// checkLedger has the ledger prove that its log extends the one last seen.
func (n *node) checkLedger(ctx context.Context) error {
	earlier := n.head.get()
	response, err := persist(ctx, func() (*api.GetCheckpointResponse, error) {
		return n.ledger.GetCheckpoint(ctx, &api.GetCheckpointRequest{SinceSize: uint64(earlier.N)})
	})
	if err != nil {
		return err
	}
	return n.head.extend(earlier, response)
}
