package erawatch_test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/mod/sumdb/tlog"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/api/apiconnect"
	"github.com/quorumglass/quorumglass/internal/lab/memnet"
	"github.com/quorumglass/quorumglass/internal/net/erawatch"
	"github.com/quorumglass/quorumglass/internal/net/follow"
	"github.com/quorumglass/quorumglass/internal/net/ledgerclient"
	"github.com/quorumglass/quorumglass/internal/net/rpc"
	"github.com/quorumglass/quorumglass/internal/net/transport"
	"github.com/quorumglass/quorumglass/internal/protocol/beacon/beacontest"
	"github.com/quorumglass/quorumglass/internal/protocol/checkpoint/checkpointtest"
	"github.com/quorumglass/quorumglass/internal/protocol/era/eratest"
	"github.com/quorumglass/quorumglass/internal/protocol/evidence"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// A world has had one handover, from people 0 to 2 to people 1 to 4. That is its first leaf, and one more follows.
type world struct {
	founded, next *genesis.Genesis
	record, leaf  *api.LogProof
	net           *memnet.Network
	options       ledgerclient.Options
}

func addressOf(person int) string { return fmt.Sprintf("10.0.0.%d:1", person+1) }

func inWorld(t *testing.T, test func(context.Context, *testing.T, *world)) {
	synctest.Test(t, func(t *testing.T) {
		w := &world{founded: genesis.New("test", "toy"), net: memnet.New(10 * time.Millisecond)}
		w.options.Dialer.Network = w.net.NewHost().Dial
		checkpointtest.Enrol(w.founded, 2, 3)
		beacontest.Enrol(w.founded, 1)
		roster, log := eratest.Roster(2, 3, 1, 2, 3, 4), new(checkpointtest.Log)
		for i := range w.founded.Replicas {
			w.founded.Replicas[i].Address = addressOf(i)
		}
		for i := range roster.Replicas {
			roster.Replicas[i].Address = addressOf(i + 1)
		}
		w.next, w.record = eratest.Begin(w.founded, log, eratest.Signed(w.founded.Handover(1000, roster, w.founded.Settings, 0), 0, 1))
		log.Append(nil)
		w.leaf = log.Prove(eratest.Checkpoint(w.next, log), 1)
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
		test(ctx, t, w)
		cancel()
		w.net.Close()
		time.Sleep(time.Hour)
	})
}

// A replica has no quorum, and gives one proof for ever.
type replica struct {
	apiconnect.UnimplementedLedgerServiceHandler
	apiconnect.UnimplementedIntakeServiceHandler
	records []*api.LogProof
	proof   *api.LogProof
}

func (r *replica) GetEras(context.Context, *api.GetErasRequest) (*api.GetErasResponse, error) {
	return &api.GetErasResponse{Records: r.records}, nil
}

func (r *replica) FollowLog(ctx context.Context, _ *api.FollowLogRequest, stream *connect.ServerStream[api.FollowLogResponse]) error {
	stream.Send(&api.FollowLogResponse{Proof: r.proof})
	<-ctx.Done()
	return nil
}

func (w *world) serve(ctx context.Context, r *replica, people ...int) {
	mux := http.NewServeMux()
	mux.Handle(apiconnect.NewLedgerServiceHandler(r, rpc.HandlerOptions()))
	mux.Handle(apiconnect.NewIntakeServiceHandler(r, rpc.HandlerOptions()))
	for _, person := range people {
		go transport.Serve(ctx, transport.NewServer(mux, checkpointtest.ReplicaKey(person)), must(w.net.NewHost().Listen(addressOf(person))))
	}
}

func open(cfg erawatch.Config) *erawatch.Watch {
	cfg.Log = slog.New(slog.DiscardHandler)
	watch := must(erawatch.Open(cfg))
	watch.Recall()
	return watch
}

func TestAnUnknownCheckpointLeadsToItsEraForGood(t *testing.T) {
	inWorld(t, func(ctx context.Context, t *testing.T, w *world) {
		w.serve(ctx, new(replica), 0, 1) // these two hide it
		w.serve(ctx, &replica{records: []*api.LogProof{w.record}}, 2)
		cfg := erawatch.Config{Genesis: w.founded, Storage: erawatch.File(filepath.Join(t.TempDir(), "eras.json"))}
		watch := open(cfg)
		first := watch.Present()
		if _, err := first.Evidence.Events(w.leaf); !errors.Is(err, evidence.ErrOtherEra) {
			t.Errorf("with no record it says %v", err)
		}
		first.AwaitEnd(ctx, first.Ledger(w.options))
		published := must(genesis.Parse(watch.Network().Eras().Published().Marshal()))
		for name, watch := range map[string]*erawatch.Watch{"running": watch, "restarted": open(cfg), "new": open(erawatch.Config{Genesis: published})} {
			_, err := watch.Network().Events(w.leaf)
			if _, old := watch.Network().Events(w.record); err != nil || !errors.Is(old, evidence.ErrOtherEra) {
				t.Errorf("a %s node says %v of the new checkpoint, and %v of the old", name, err, old)
			}
		}
	})
}

func TestALeaverThatServesNothingElsePointsANodeOn(t *testing.T) {
	inWorld(t, func(ctx context.Context, t *testing.T, w *world) {
		w.serve(ctx, &replica{records: []*api.LogProof{w.record}}, 0)
		watch := open(erawatch.Config{Genesis: w.founded, Ledgers: []string{"", "10.9.9.9:1", ""}})
		first := watch.Present()
		ledger := first.Ledger(w.options)
		go ledger.Stand(ctx, func() *api.WatchJobsRequest { return new(api.WatchJobsRequest) }, nil)
		if first.AwaitEnd(ctx, ledger); !first.Ended() {
			t.Fatal("it never asked")
		}
		if url := watch.Present().Ledger(w.options).Pool.URL(0); url != "https://10.9.9.9:1" {
			t.Errorf("the address that was given for a replica did not follow it to its new seat, which is at %s", url)
		}
	})
}

func TestAFollowerOfTheLogCrossesAHandoverWithoutWaiting(t *testing.T) {
	inWorld(t, func(ctx context.Context, t *testing.T, w *world) {
		w.serve(ctx, &replica{proof: w.record}, 0)
		w.serve(ctx, &replica{proof: w.leaf}, 3, 4) // those that stay are restarting
		watch := open(erawatch.Config{Genesis: w.founded})
		first, began := watch.Present(), time.Now()
		ledger := first.Ledger(w.options)
		ledger.Pool.SetHome(0)
		follower := follow.New(follow.Config{Ledger: ledger, Network: watch.Network()})
		go func() {
			first.AwaitEnd(ctx, ledger)
			follower.HandOver(watch.Present().Ledger(w.options))
		}()
		var read []uint64
		follower.Run(ctx, tlog.Tree{}, func(run *evidence.Run) error {
			watch.Read(run)
			if read = append(read, run.Leaves[0].Index); len(read) == 2 {
				return context.Canceled
			}
			return nil
		})
		if took := time.Since(began); !slices.Equal(read, []uint64{0, 1}) || took > time.Second/2 {
			t.Errorf("it read leaves %v in %v", read, took)
		}
	})
}

// The id of a genesis does not cover its records. An operator that took this loss would erase all its secrets.
func TestAGenesisFileWithPastKeepersLossMovesNoNodeThatKnowsBetter(t *testing.T) {
	inWorld(t, func(_ context.Context, t *testing.T, w *world) {
		storage := erawatch.File(filepath.Join(t.TempDir(), "eras.json"))
		must(0, open(erawatch.Config{Genesis: w.founded, Storage: storage}).Take(w.record))

		charter := w.founded.Loss(2000, eratest.Roster(3, 2, 5, 6, 7), w.founded.Settings, 0, [32]byte{})
		_, stolen := eratest.Begin(w.founded, new(checkpointtest.Log), eratest.Signed(charter, 0, 1))
		fooled := open(erawatch.Config{Genesis: w.founded})
		must(0, fooled.Take(stolen))
		for _, g := range []*genesis.Genesis{fooled.Network().Eras().Published(), w.founded} {
			if present := open(erawatch.Config{Genesis: g, Storage: storage}).Present(); present.ID != w.next.EraID() {
				t.Errorf("with %d records in its genesis, it is in the era of %d, after a loss at %d", len(g.Eras), present.TimeMs(), present.LossMs)
			}
		}
	})
}
