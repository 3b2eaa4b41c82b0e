package box_test

import (
	"context"
	"crypto/sha256"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/mod/sumdb/tlog"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/api/apiconnect"
	"github.com/quorumglass/quorumglass/audit"
	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/net/client/observing"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
	"github.com/quorumglass/quorumglass/internal/net/follow"
	"github.com/quorumglass/quorumglass/internal/net/rpc"
	"github.com/quorumglass/quorumglass/internal/net/transport"
	"github.com/quorumglass/quorumglass/internal/node/box"
	"github.com/quorumglass/quorumglass/internal/node/box/disktest"
	"github.com/quorumglass/quorumglass/internal/node/box/store"
	"github.com/quorumglass/quorumglass/internal/protocol/evidence"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/protocol/intake"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

// A keeping is a whole network in edition 5, with one shard of three boxes that run apart.
type keeping struct {
	*bubble.Network
	t     *testing.T
	disks sync.Map
}

func runKeeping(t *testing.T, keepsFor time.Duration, test func(*keeping)) {
	t.Parallel()
	k := new(keeping)
	bubble.Run(t, bubble.Config{
		Replicas: 3, Shards: 1, RoundTrip: 20 * time.Millisecond,
		Genesis: func(g *genesis.Genesis) { g.Edition, g.RetentionMs = genesis.FifthEdition, keepsFor.Milliseconds() },
		Box:     func(node *bubble.Node, c *box.Config) { c.Disk, c.Dir = k.disk(node), "box" },
	}, func(t *testing.T, n *bubble.Network) {
		k.t, k.Network = t, n
		test(k)
	})
}

func (k *keeping) disk(node *bubble.Node) *disktest.Disk {
	disk, _ := k.disks.LoadOrStore(node, disktest.New())
	return disk.(*disktest.Disk)
}

// restartOn returns the moment that the box says it is level.
func (k *keeping) restartOn(node *bubble.Node, disk *disktest.Disk) {
	node.Kill()
	k.disks.Store(node, disk)
	node.Start()
	node.AwaitReady()
}

// A loggedPiece has the holders that its leaf names.
type loggedPiece struct {
	*api.Worked_Piece
	holders uint32
}

// logged waits until the log has so many of a poll's pieces, and returns them, with the log's size by then.
func (k *keeping) logged(job uint64, count int) (pieces []loggedPiece, size int64) {
	k.t.Helper()
	ctx, stop := context.WithCancel(k.Context())
	defer stop()
	follow.New(follow.Config{Ledger: k.Ledger, Network: k.Client.Evidence()}).Run(ctx, tlog.Tree{}, func(run *evidence.Run) error {
		for _, leaf := range run.Leaves {
			for _, piece := range leaf.GetWorked().GetPieces() {
				if piece.Job == job {
					pieces = append(pieces, loggedPiece{piece, leaf.GetWorked().Holders})
				}
			}
		}
		if size = run.After.N; len(pieces) >= count {
			stop()
		}
		return nil
	})
	if len(pieces) != count {
		k.t.Fatalf("the log has %d pieces of poll %d, not %d", len(pieces), job, count)
	}
	return pieces, size
}

// halfKeyed returns a poll that has the first of its two dealings. The other members are stopped.
func (k *keeping) halfKeyed(closesIn time.Duration) (job uint64, first loggedPiece) {
	for _, operator := range k.Operators[1:] {
		operator.Kill()
	}
	spec := k.Spec(closesIn)
	spec.KeygenWindowMs = (closesIn - 5*time.Second).Milliseconds()
	job = must(organising.New(k.Client).Request(k.Context(), k.Treasury, spec))
	pieces, _ := k.logged(job, 1)
	k.Operators[0].Kill() // so that nobody can send it again
	return job, pieces[0]
}

// wantResult has the members that have yet to deal make the key, and the result.
func (k *keeping) wantResult(job uint64) {
	k.t.Helper()
	for _, operator := range k.Operators[1:] {
		operator.Start()
	}
	k.wantCounted(k.voteIn(job))
}

func (k *keeping) voteIn(job uint64) *bubble.Poll {
	poll := k.Open(job)
	must(poll.Vote(0, voting.Answer{1}))
	return poll
}

func (k *keeping) wantCounted(poll *bubble.Poll) {
	k.t.Helper()
	time.Sleep(time.Until(poll.Closes))
	k.until("the poll ends", func() bool { // k.Ledger follows no handover
		job, _ := k.Client.Job(k.Context(), poll.ID)
		return job.GetStage().Final()
	})
	if counts := must(observing.New(k.Client).Result(k.Context(), poll.ID)).Counts; !slices.Equal(counts, []uint64{0, 1, 0}) {
		k.t.Fatalf("the counts are %v", counts)
	}
	if report, err := audit.Live(k.Context(), k.Client, poll.ID, audit.Options{}); err != nil || !report.Established {
		k.t.Errorf("the audit gave %+v, %v", report, err)
	}
}

func (k *keeping) openFolder(node *bubble.Node, disk vfs.FS) *store.Store {
	stamp, _ := store.ReadStamp(k.disk(node), "box", k.Genesis.ID())
	return must(store.Open(store.Config{FS: disk, Dir: "box", Stamp: stamp, Log: slog.New(slog.DiscardHandler)}))
}

// has reports whether a power cut would leave a box with a piece.
func (k *keeping) has(node *bubble.Node, piece loggedPiece) bool {
	folder := k.openFolder(node, k.disk(node).AfterCrash(vfs.CrashCloneCfg{}))
	defer folder.Close()
	data, _ := folder.ReadPiece(intake.RowOfPiece(piece.Worked_Piece))
	return sha256.Sum256(data) == [sha256.Size]byte(piece.Hash)
}

// wantOwed checks that a box has the pieces that name it, and all the dealings if their poll is open.
func (k *keeping) wantOwed(keeper int, open bool, pieces ...loggedPiece) {
	k.t.Helper()
	for _, piece := range pieces {
		if owed := piece.holders>>keeper&1 == 1 || (open && piece.Kind == api.Worked_KIND_DEALING); owed && !k.has(k.Boxes[keeper], piece) {
			k.t.Fatalf("box %d lacks %v", keeper+1, piece)
		}
	}
}

func (k *keeping) until(what string, done func() bool) {
	k.t.Helper()
	k.Await(func(context.Context) error {
		if !done() {
			return fmt.Errorf("still waiting until %s", what)
		}
		return nil
	})
}

// fetchFrom asks one box alone, as a stranger would.
func (k *keeping) fetchFrom(node *bubble.Node, piece loggedPiece) []byte {
	shard := must(k.Client.Settings(k.Context())).Shards[0]
	client := transport.Dialer{Network: k.Net.NewHost().Dial}.Client(keyfile.Public(must(node.Identity())))
	defer client.CloseIdleConnections()
	service := apiconnect.NewBoxServiceClient(client, "https://"+shard.Boxes[node.Index].Address, rpc.ClientOptions())
	return must(service.Fetch(k.Context(), &api.FetchRequest{Rows: []*api.Row{intake.RowOfPiece(piece.Worked_Piece)}})).Ballots[0]
}
