// Package erawatch keeps a gateway, a box or an operator in its network's present era. It
// has the node's chain of records, keeps that on disk, and asks the replicas for more.
package erawatch

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"slices"
	"sync"
	"sync/atomic"

	"google.golang.org/protobuf/encoding/protojson"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/ledgerclient"
	"github.com/quorumglass/quorumglass/internal/protocol/era"
	"github.com/quorumglass/quorumglass/internal/protocol/evidence"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/sys/durable"
	"github.com/quorumglass/quorumglass/internal/sys/sleep"
)

// Storage keeps a node's records between its runs.
type Storage interface {
	Load() ([]byte, error)
	// Save returns once they are synced.
	Save([]byte) error
}

// FileName is what nodes call the records in their keys folders.
const FileName = "eras.json"

// A File is storage at a path.
type File string

func (f File) Load() ([]byte, error)  { return os.ReadFile(string(f)) }
func (f File) Save(data []byte) error { return durable.WriteFile(string(f), data, 0o600) }

// Config describes a watch. Only Genesis must be set.
type Config struct {
	Genesis *genesis.Genesis
	// Ledgers take the place of the replicas' addresses in the genesis file's last era, in that order.
	Ledgers []string
	Storage Storage
	Log     *slog.Logger
}

// A Watch is safe for concurrent use.
type Watch struct {
	cfg     Config
	network *evidence.Network
	// filed is the last era of the genesis file.
	filed *era.Era
	// These receive when a checkpoint of an unknown era is met, and when a call finds every replica out.
	unknown, out chan struct{}
	// ledger is the last client that was made.
	ledger atomic.Pointer[ledgerclient.Client]

	saving sync.Mutex
	saved  [2]int64 // how many records, and the time of the present era

	mu      sync.Mutex
	present *Era
}

// Open returns a watch that has taken its stored records, and only then those of its genesis file. The
// file's id does not cover those, so they may be past keepers'. It writes nothing.
func Open(cfg Config) (*Watch, error) {
	filed, err := era.Open(cfg.Genesis)
	if err != nil {
		return nil, err
	}
	founded := *cfg.Genesis
	founded.Eras = nil
	network, err := evidence.NewNetwork(&founded)
	if err != nil {
		return nil, err
	}
	cfg.Log = cmp.Or(cfg.Log, slog.Default())
	w := &Watch{cfg: cfg, network: network, filed: filed.Present(), unknown: make(chan struct{}, 1), out: make(chan struct{}, 1)}
	// Seats keep their numbers as a roster grows, so a list from before that is good as far as it goes.
	given, want := len(cfg.Ledgers), len(w.filed.Network.Replicas)
	fits := func(e *era.Era) bool { return len(e.Network.Replicas) == given }
	if given > want || (given != 0 && !slices.ContainsFunc(filed.All(), fits)) {
		return nil, fmt.Errorf("%d addresses are given for %d replicas", given, want)
	}
	stored, _ := w.load() // Recall reports a fault
	_, _ = network.Eras().Take(append(stored, filed.Records()...)...)
	network.OnUnknownEra(func() { sleep.Wake(w.unknown) })
	w.present = w.newEra()
	return w, nil
}

// Recall takes the records that its storage has. Any that are damaged can be had from the replicas again.
func (w *Watch) Recall() {
	stored, err := w.load()
	if err = cmp.Or(err, w.Take(stored...)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		w.cfg.Log.Warn("cannot read the saved records of the network's eras", "error", err)
	}
}

func (w *Watch) load() ([]*api.LogProof, error) {
	if w.cfg.Storage == nil {
		return nil, nil
	}
	saved := new(api.GetErasResponse)
	data, err := w.cfg.Storage.Load()
	if err == nil {
		err = protojson.Unmarshal(data, saved)
	}
	return saved.Records, err
}

// Network takes the checkpoints of whichever era is the present.
func (w *Watch) Network() *evidence.Network { return w.network }

// Present returns the era that the node is in.
func (w *Watch) Present() *Era {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.present
}

// Take learns from records, whoever gave them, and returns the fault of the first that does not hold.
// They are synced before the present era ends.
func (w *Watch) Take(records ...*api.LogProof) error {
	_, fault := w.network.Eras().Take(records...)
	w.save()
	w.mu.Lock()
	defer w.mu.Unlock()
	if past := w.present; past.Era != w.network.Era() {
		w.present = w.newEra()
		w.cfg.Log.Info("the network is in a later era", "era", fmt.Sprintf("%x", w.present.ID), "reset", w.present.LossMs != past.LossMs)
		past.end()
	}
	return fault
}

// Read takes the record of a handover from the log itself, so that its follower loses no time.
func (w *Watch) Read(run *evidence.Run) {
	for _, leaf := range run.Leaves {
		if leaf.GetEra() != nil {
			_ = w.Take(leaf.Proof()) // under a later era's checkpoint it is no record, and no news
		}
	}
}

// save only warns of a failure, and is tried again at the next answer: to stay in a past era would be worse than to forget this one.
func (w *Watch) save() {
	w.saving.Lock()
	defer w.saving.Unlock()
	presentMs, records := w.network.Era().TimeMs(), w.network.Eras().Records()
	known := [2]int64{int64(len(records)), presentMs}
	if w.cfg.Storage == nil || known == w.saved {
		return
	}
	data, err := protojson.Marshal(&api.GetErasResponse{Records: records})
	if err == nil {
		err = w.cfg.Storage.Save(data)
	}
	if err != nil {
		w.cfg.Log.Warn("cannot save the records of the network's eras", "error", err)
		return
	}
	w.saved = known
}
