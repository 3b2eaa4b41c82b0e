package holder

import (
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/api/apiconnect"
	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
	"github.com/quorumglass/quorumglass/internal/net/ledgerclient"
	"github.com/quorumglass/quorumglass/internal/node/box/store"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/protocol/intake"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
	"github.com/quorumglass/quorumglass/internal/sys/sched"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func hashOf(data []byte) []byte { return new(sha256.Sum256(data))[:] }

func newKey() ed25519.PrivateKey {
	_, key, _ := ed25519.GenerateKey(nil)
	return key
}

// A rig is a holder with real cryptography, and stand-ins for its disk, its log and the replicas.
// Package box tests it on real ones.
type rig struct {
	*Holder
	t        testing.TB
	disk     *disk
	log      *log
	replicas *replicas
	members  []*member
}

type member struct {
	key    ed25519.PrivateKey
	secret *bfv.OperatorSecret
	public *bfv.OperatorKey
}

const ownShard, retention = 1, time.Hour

// run plays a test on simulated time.
func run(t *testing.T, profile bfv.Profile, test func(*rig)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) { test(newRig(t, profile, 3)) })
}

func newRig(t testing.TB, profile bfv.Profile, members int) *rig {
	r := &rig{t: t, disk: &disk{kept: map[string]stored{}}, log: new(log), replicas: new(replicas)}
	network := records.Network{ID: [32]byte{7}, Profile: profile}
	for range members {
		secret := must(bfv.GenerateOperatorSecret(profile, network.ID))
		r.members = append(r.members, &member{newKey(), secret, secret.Public()})
		r.replicas.put(secret.Public().Bytes())
	}
	g := &genesis.Genesis{Signers: 2}
	for range 3 {
		g.Replicas = append(g.Replicas, genesis.Replica{Key: genesis.Hex(keyfile.Public(newKey()))})
	}
	ledger := ledgerclient.New(g, ledgerclient.Options{})
	ledger.LedgerServiceClient = r.replicas
	r.start(Config{
		Network: network, Scope: intake.FirstEra(network.ID), Shard: ownShard, Keeper: 2, Identity: newKey(), Store: r.disk, Log: r.log, Ledger: ledger,
		RetentionMs: retention.Milliseconds(), Processors: sched.NewSparing(1), ScratchDir: t.TempDir(), IsShortOfRoom: func() bool { return false }, Logger: slog.New(slog.DiscardHandler),
	})
	return r
}

// start begins with empty memory.
func (r *rig) start(cfg Config) {
	cfg.Metrics = NewMetrics("")
	h := New(r.t.Context(), cfg)
	var running sync.WaitGroup
	running.Go(func() { h.Run(r.t.Context()) })
	r.t.Cleanup(running.Wait)
	r.Holder = h
}

type disk struct {
	mu     sync.Mutex
	kept   map[string]stored
	taken  []*api.Row
	unfit  error
	hangUp chan struct{}
	// onRead, if set, is called before each read.
	onRead func()
}

type stored struct {
	data      []byte
	expiresMs int64
}

func nameOf(row *api.Row) string { return string(intake.AppendRow(nil, row)) }

func (d *disk) edit(f func()) {
	d.mu.Lock()
	defer d.mu.Unlock()
	f()
}

func (d *disk) KeepTime() time.Duration { return 0 }

func (d *disk) Fit(api.Worked_Kind) (err error) {
	d.edit(func() { err = d.unfit })
	return err
}

func (d *disk) Keep(_ context.Context, pieces []store.Piece, expiresMs int64) (err error) {
	if d.hangUp != nil {
		<-d.hangUp
	}
	d.edit(func() {
		for _, piece := range pieces {
			if piece.Data == nil {
				piece.Data = d.kept[nameOf(piece.Row)].data
			}
			if piece.Data == nil {
				err = store.ErrLacking
				return
			}
			d.kept[nameOf(piece.Row)] = stored{piece.Data, expiresMs}
		}
	})
	return err
}

func (d *disk) Read(row *api.Row) (data []byte, err error) {
	if d.onRead != nil {
		d.onRead()
	}
	if d.edit(func() { data = d.kept[nameOf(row)].data }); data == nil {
		return nil, store.ErrLacking
	}
	return data, nil
}

func (d *disk) Get(_ context.Context, row *api.Row) ([]byte, error) { return d.Read(row) }

func (d *disk) Taken(row *api.Row) bool {
	return slices.ContainsFunc(must(d.Pieces(row.Job)), func(taken *api.Row) bool { return proto.Equal(taken, row) })
}

func (d *disk) Pieces(job uint64) (rows []*api.Row, _ error) {
	d.edit(func() {
		rows = slices.DeleteFunc(slices.Clone(d.taken), func(row *api.Row) bool { return row.Job != job })
	})
	return rows, nil
}

type log struct {
	records sync.Map
	lags    atomic.Bool
}

func (l *log) Record(_ context.Context, job uint64) (*api.Job, error) {
	if record, ok := l.records.Load(job); ok {
		return record.(*api.Job), nil
	}
	return nil, api.Refuse(api.Reason_REASON_NOT_FOUND, "no such job")
}

func (l *log) IsOpen(job uint64) bool {
	record, err := l.Record(context.Background(), job)
	return err == nil && record.Requested.Shard == ownShard && !record.Stage.Final()
}

func (l *log) CatchUp(ctx context.Context) {
	for l.lags.Load() && ctx.Err() == nil {
		time.Sleep(100 * time.Millisecond)
	}
}

func (l *log) NowMs(context.Context) (int64, error) { return time.Now().UnixMilli(), nil }

type replicas struct {
	apiconnect.LedgerServiceClient
	blobs, jobs sync.Map
	calls       atomic.Int64
	// lies is how many of the next answers are false.
	lies atomic.Int64
}

func (s *replicas) put(blob []byte) { s.blobs.Store(string(hashOf(blob)), blob) }

func (s *replicas) tell(truth []byte) []byte {
	if s.lies.Load() > 0 && len(truth) > 0 {
		s.lies.Add(-1)
		return flipped(truth)
	}
	return truth
}

func (s *replicas) GetStatus(context.Context, *api.GetStatusRequest) (*api.GetStatusResponse, error) {
	return &api.GetStatusResponse{Open: true, Leader: 1, TimeMs: time.Now().UnixMilli()}, nil
}

func (s *replicas) GetBlobs(_ context.Context, request *api.GetBlobsRequest) (*api.GetBlobsResponse, error) {
	s.calls.Add(1)
	response := new(api.GetBlobsResponse)
	for _, hash := range request.Hashes {
		blob, ok := s.blobs.Load(string(hash))
		if !ok {
			return nil, api.Refuse(api.Reason_REASON_NOT_FOUND, "no such blob")
		}
		response.Blobs = append(response.Blobs, s.tell(blob.([]byte)))
	}
	return response, nil
}

func (s *replicas) GetJob(_ context.Context, request *api.GetJobRequest) (*api.GetJobResponse, error) {
	s.calls.Add(1)
	response, _ := s.jobs.Load(request.Id)
	return &api.GetJobResponse{Job: response.(*api.GetJobResponse).Job, Total: s.tell(response.(*api.GetJobResponse).Total)}, nil
}

func flipped(data []byte) []byte {
	data = slices.Clone(data)
	data[len(data)-1] ^= 1
	return data
}
