package operator_test

import (
	"context"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/api/apiconnect"
	"github.com/quorumglass/quorumglass/internal/cli/devnet"
	"github.com/quorumglass/quorumglass/internal/net/hedge"
	"github.com/quorumglass/quorumglass/internal/net/ledgerclient"
	"github.com/quorumglass/quorumglass/internal/node/operator/piecestore"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

// hasAllPieces looks in a copy of an operator's folder. Asking the operator would tell it of the damage.
func (p *testPoll) hasAllPieces(node *devnet.Node) bool {
	dir, err := os.MkdirTemp("", "pieces")
	p.check(err)
	defer os.RemoveAll(dir)
	files := p.files(node)
	if len(files) == 0 || os.CopyFS(dir, os.DirFS(filepath.Dir(files[0]))) != nil {
		return false
	}
	store, err := piecestore.Open(dir)
	p.check(err)
	defer store.Close()
	job := p.job()
	for _, batch := range p.batches() {
		statement, err := records.Batch(job, batch.Certificate)
		p.check(err)
		if _, err := store.Get(p.id, statement.ID()); err != nil {
			return false
		}
	}
	return true
}

func flipAt(place func(size int) int) func(string) error {
	return func(path string) error {
		data, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		file, err := os.OpenFile(path, os.O_WRONLY, 0)
		if err != nil {
			return err
		}
		defer file.Close()
		at := place(len(data))
		_, err = file.WriteAt([]byte{data[at] ^ 2}, int64(at))
		return err
	}
}

// A data folder has one folder in it, with a file for each poll, and after a crash perhaps half of a file's rewriting.
var damages = map[string]func(path string) error{
	"a flip in the version": flipAt(func(int) int { return 3 }),
	"a flip in a length":    flipAt(func(int) int { return 37 }),
	"a flip in a piece":     flipAt(func(size int) int { return size - 500 }),
	"cut short":             func(path string) error { return os.Truncate(path, 1000) },
	"cut to nothing":        func(path string) error { return os.Truncate(path, 0) },
	"deleted":               os.Remove,
	"half rewritten":        func(path string) error { return os.Rename(path, path+".new") },
	"its folder deleted":    func(path string) error { return os.RemoveAll(filepath.Dir(path)) },
	"the data deleted":      func(path string) error { return os.RemoveAll(filepath.Dir(filepath.Dir(path))) },
}

// Each damage is done to one operator that runs and to one that is stopped. Nobody
// reads the pieces, so only scrubbing can find it. All six sign every batch, and
// at the end the ballots must come from the three that were damaged most.
func TestEveryDamageToADataFolderIsMended(t *testing.T) {
	for name, loseReplica := range map[string]bool{"alone": false, "and a replica loses its disk": true} {
		t.Run(name, func(t *testing.T) {
			n := start(t, devnet.Config{Ledgers: 3}, 6, "--repair-every", "60ms")
			p := n.open(6, 6, time.Hour, patience)
			p.vote(2, 2)
			turn := 0
			for what, damage := range damages {
				running, stopped := p.members[turn%3], p.members[(turn+1)%3]
				n.check(damage(n.files(running)[0]))
				n.restart(func(node *devnet.Node) { n.check(damage(n.files(node)[0])) }, stopped)
				if loseReplica {
					n.restart(n.wipe, n.Ledgers[turn%3])
					// Two blank disks of three would be the loss of confirmed entries, which is another test.
					n.eventually("the replica caught up", func() bool {
						status, err := n.ledger.Status(hedge.Pin(n.ctx, turn%3))
						return err == nil && int(status.Replica) == turn%3+1 && ledgerclient.Serving(status)
					})
				}
				p.vote(1, 1) // which both must sign
				for _, node := range []*devnet.Node{running, stopped} {
					n.eventually(node.Name+" mended this: "+what, func() bool { return p.hasAllPieces(node) })
					n.check(node.Crashed())
				}
				turn++
			}
			for _, node := range p.members[3:] {
				node.Kill()
			}
			p.expectBallots()
		})
	}
}

// A shredder is a replica that says, in two ways, that a job's pieces may go.
type shredder struct {
	apiconnect.LedgerServiceClient
	// expire has it say that the job ended long ago, and otherwise that it ended with other batches.
	expire *atomic.Bool
	told   *atomic.Int64
}

func (s shredder) WatchJobs(ctx context.Context, request *api.WatchJobsRequest, out *connect.ServerStream[api.WatchJobsResponse]) error {
	in, err := s.LedgerServiceClient.WatchJobs(ctx, request)
	for err == nil && in.Receive() {
		err = out.Send(in.Msg())
	}
	return err
}

func (s shredder) GetJob(ctx context.Context, request *api.GetJobRequest) (*api.GetJobResponse, error) {
	response, err := s.LedgerServiceClient.GetJob(ctx, request)
	if job := response.GetJob(); job != nil && request.WithKeepers {
		job.Stage, job.Final = api.Stage_STAGE_COMPLETE, &api.Final{TimeMs: time.Now().UnixMilli(), Turnout: job.Turnout}
		if s.expire.Load() {
			job.Final.TimeMs = 1
		}
		s.told.Add(1)
	}
	return response, err
}

func (s shredder) ListBatches(ctx context.Context, request *api.ListBatchesRequest) (*api.ListBatchesResponse, error) {
	response, err := s.LedgerServiceClient.ListBatches(ctx, request)
	for _, batch := range response.GetBatches() {
		batch.Certificate.Entries[0].Serial += 100
		batch.Certificate.Signatures = nil
	}
	return response, err
}

func TestNoPieceIsDroppedOnOneReplicasWord(t *testing.T) {
	n := start(t, devnet.Config{}, 2)
	p := n.open(2, 2, time.Hour, patience)
	p.vote(2, 1)
	s := shredder{n.replicaClient(0), new(atomic.Bool), new(atomic.Int64)}
	*n.flags = []string{"--repair-every", "60ms", "--ledgers", n.serveAs(0, s, new(atomic.Bool))}
	n.restart(func(*devnet.Node) {}, p.members[0])
	for _, expire := range []bool{false, true} {
		s.expire.Store(expire)
		before := s.told.Load()
		n.eventually("the lie was told again and again", func() bool { return s.told.Load() >= before+4 })
		if !p.hasAllPieces(p.members[0]) {
			t.Fatalf("pieces were dropped; the job was said to have expired: %v", expire)
		}
	}
}
