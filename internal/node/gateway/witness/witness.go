// Package witness makes a gateway a witness of the log. It keeps the latest checkpoint that the gateway has read,
// and shows it to the replicas, which then do not start on a shorter log. That is the only thing that can tell
// a ledger whose disks have all been put back from one that was merely switched off.
package witness

import (
	"context"
	"crypto/ed25519"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/mod/sumdb/tlog"
	"golang.org/x/time/rate"
	"google.golang.org/protobuf/encoding/protojson"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/api/apiconnect"
	"github.com/quorumglass/quorumglass/internal/net/erawatch"
	"github.com/quorumglass/quorumglass/internal/net/ledgerclient"
	"github.com/quorumglass/quorumglass/internal/net/rpc"
	"github.com/quorumglass/quorumglass/internal/net/transport"
	"github.com/quorumglass/quorumglass/internal/protocol/evidence"
	"github.com/quorumglass/quorumglass/internal/sys/durable"
	"github.com/quorumglass/quorumglass/internal/sys/sleep"
)

// FileName is that of the checkpoint in the keys folder. It is no secret.
const FileName = "checkpoint.json"

const (
	saveEvery = time.Second
	// showEvery is the least time between two calls to a replica. One that is open keeps each for a second.
	showEvery = 100 * time.Millisecond
	// showTimeout has room for that second, and for dialling a far replica.
	showTimeout = 4 * time.Second
	// refusedPause is for a replica of version 3.1, or one that does not take this gateway for the network's.
	refusedPause = time.Second
)

// Config describes a [Witness].
type Config struct {
	// KeysDir, if empty, has it remember nothing between runs.
	KeysDir string
	Eras    *erawatch.Watch
	// Dialer has the gateway's identity.
	Dialer  transport.Dialer
	Log     *slog.Logger
	Metrics prometheus.Registerer
}

// A Witness is safe for concurrent use.
type Witness struct {
	cfg      Config
	failures prometheus.Counter
	warnings rate.Sometimes

	mu sync.Mutex
	// checkpoint has so many leaves, in the era of that time. Both are zero if it could not be checked.
	checkpoint    string
	leaves, eraMs int64
	settings      *api.LogProof
	unsaved       bool

	// news wakes Keep.
	news   chan struct{}
	saving sync.Mutex
}

// Open reads what an earlier run kept. A file that cannot be read counts as none, since a gateway must serve all the same.
func Open(cfg Config) *Witness {
	w := &Witness{cfg: cfg, news: make(chan struct{}, 1), warnings: rate.Sometimes{Interval: time.Minute}}
	w.failures = promauto.With(cfg.Metrics).NewCounter(prometheus.CounterOpts{
		Name: "quorumglass_gateway_checkpoint_save_failures_total", Help: "Failures to keep the latest checkpoint in the keys folder.",
	})
	if cfg.KeysDir == "" {
		return w
	}
	kept := new(api.ShowCheckpointRequest)
	data, err := os.ReadFile(w.path())
	if err == nil {
		err = protojson.Unmarshal(data, kept)
	}
	if err != nil {
		if !errors.Is(err, fs.ErrNotExist) {
			cfg.Log.Warn("cannot read the saved checkpoint", "error", err)
		}
		return w
	}
	w.checkpoint, w.settings = kept.Checkpoint, kept.Settings
	if then, tree, err := w.open(kept.Checkpoint); err == nil {
		w.leaves, w.eraMs = tree.N, then.Era().TimeMs()
	}
	return w
}

func (w *Witness) path() string { return filepath.Join(w.cfg.KeysDir, FileName) }

// open checks a checkpoint of any era that the gateway knows.
func (w *Witness) open(checkpoint string) (then *evidence.Network, tree tlog.Tree, err error) {
	if then, err = w.cfg.Eras.Network().Then(checkpoint); err == nil {
		tree, err = then.Checkpoint(checkpoint)
	}
	return then, tree, err
}

// Saw takes a checkpoint of a log that has passed [Witness.Hold], and has only grown since.
func (w *Witness) Saw(checkpoint string) {
	then, tree, err := w.open(checkpoint)
	if err != nil {
		return
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if eraMs := then.Era().TimeMs(); eraMs > w.eraMs || (eraMs == w.eraMs && tree.N > w.leaves) {
		w.checkpoint, w.leaves, w.eraMs, w.unsaved = checkpoint, tree.N, eraMs, true
		sleep.Wake(w.news)
	}
}

// SawSettings takes the proof of the latest, which is nil for those of the genesis.
func (w *Witness) SawSettings(proof *api.LogProof) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if proof != nil {
		w.settings, w.unsaved = proof, true
		sleep.Wake(w.news)
	}
}

// Hold returns nil once the ledger is proved to have the log that was last seen, unless a reset has since given that up.
// Its error is [ledgerclient.ErrLogLost], or else may pass.
func (w *Witness) Hold(ctx context.Context, ledger *ledgerclient.Client, network *evidence.Network) error {
	w.mu.Lock()
	checkpoint, leaves := w.checkpoint, w.leaves
	w.mu.Unlock()
	if leaves == 0 {
		return nil
	}
	then, seen, err := w.open(checkpoint)
	if err != nil || network.LossSince(then.Era()) != nil {
		return err
	}
	_, err = ledger.Kept(ctx, network, seen)
	return err
}

// Keep saves each new checkpoint, but at most one a second, until ctx ends.
func (w *Witness) Keep(ctx context.Context) {
	for {
		select {
		case <-w.news:
			w.Save()
			sleep.For(ctx, saveEvery)
		case <-ctx.Done():
			return
		}
	}
}

// Save syncs the checkpoint if it is new. A failure stops nothing, and is tried again.
func (w *Witness) Save() {
	w.saving.Lock()
	defer w.saving.Unlock()
	w.mu.Lock()
	kept, unsaved := &api.ShowCheckpointRequest{Checkpoint: w.checkpoint, Settings: w.settings}, w.unsaved
	w.unsaved = false
	w.mu.Unlock()
	if !unsaved || w.cfg.KeysDir == "" {
		return
	}
	data, err := protojson.Marshal(kept)
	if err == nil {
		err = durable.WriteFile(w.path(), data, 0o600)
	}
	if err != nil {
		w.failures.Inc()
		w.warnings.Do(func() { w.cfg.Log.Warn("cannot save the latest checkpoint", "error", err) })
		w.mu.Lock()
		defer w.mu.Unlock()
		w.unsaved = true
		sleep.Wake(w.news)
	}
}

// Show keeps each of an era's replicas told until ctx ends. The ledger's client says where they are.
func (w *Witness) Show(ctx context.Context, era *erawatch.Era, ledger *ledgerclient.Client) {
	w.withEach(era, ledger, func(show func(context.Context, bool) (bool, error)) {
		for open := false; ctx.Err() == nil; {
			began, pause := time.Now(), showEvery
			var err error
			if open, err = show(ctx, open); isRefused(err) {
				pause = refusedPause
			}
			sleep.For(ctx, pause-time.Since(began))
		}
	})
}

// ShowOnce is for a gateway that is about to stop because the ledger has lost events. The replicas keep the evidence.
func (w *Witness) ShowOnce(ctx context.Context, era *erawatch.Era, ledger *ledgerclient.Client) {
	w.withEach(era, ledger, func(show func(context.Context, bool) (bool, error)) { show(ctx, false) })
}

func isRefused(err error) bool {
	reason := api.ReasonOf(err)
	return reason != api.Reason_REASON_UNSPECIFIED && !reason.Retryable()
}

// withEach runs use for all replicas at once. Each has a connection of its own, so that a call which is held is not taken for a slow one.
func (w *Witness) withEach(era *erawatch.Era, ledger *ledgerclient.Client, use func(show func(ctx context.Context, wasOpen bool) (open bool, err error))) {
	var using sync.WaitGroup
	defer using.Wait()
	for seat, replica := range era.Network.Replicas {
		using.Go(func() {
			client := w.cfg.Dialer.Client(ed25519.PublicKey(replica.Key))
			defer client.CloseIdleConnections()
			use(func(ctx context.Context, wasOpen bool) (bool, error) {
				ctx, cancel := context.WithTimeout(ctx, showTimeout)
				defer cancel()
				response, err := apiconnect.NewWitnessServiceClient(client, ledger.Pool.URL(seat), rpc.ClientOptions()).ShowCheckpoint(ctx, w.request(wasOpen))
				if ctx.Err() != nil {
					client.CloseIdleConnections() // its machine may have gone without a word
				}
				return response.GetOpen(), err
			})
		})
	}
}

func (w *Witness) request(brief bool) *api.ShowCheckpointRequest {
	w.mu.Lock()
	defer w.mu.Unlock()
	if brief {
		return &api.ShowCheckpointRequest{Checkpoint: w.checkpoint}
	}
	return &api.ShowCheckpointRequest{Checkpoint: w.checkpoint, Settings: w.settings, Eras: w.cfg.Eras.Network().Eras().Records()}
}
