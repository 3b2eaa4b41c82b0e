package box_test

import (
	"context"
	"crypto/sha256"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/mod/sumdb/tlog"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/audit"
	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/net/client/observing"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
	"github.com/quorumglass/quorumglass/internal/net/erawatch"
	"github.com/quorumglass/quorumglass/internal/net/follow"
	"github.com/quorumglass/quorumglass/internal/node/box"
	"github.com/quorumglass/quorumglass/internal/node/box/disktest"
	"github.com/quorumglass/quorumglass/internal/node/box/store"
	"github.com/quorumglass/quorumglass/internal/protocol/evidence"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/protocol/intake"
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

func TestWorkOutlivesEveryBoxBeingWipedInTurn(t *testing.T) {
	runKeeping(t, time.Hour, func(k *keeping) {
		job, first := k.halfKeyed(55 * time.Second)
		time.Sleep(time.Second)
		for keeper := range k.Boxes {
			k.wantOwed(keeper, true, first) // even the one that did not sign
		}
		for keeper, node := range k.Boxes {
			k.restartOn(node, disktest.New())
			k.wantOwed(keeper, true, first)
		}
		k.wantResult(job)

		all, _ := k.logged(job, 4)
		for keeper, node := range k.Boxes {
			k.restartOn(node, disktest.New())
			k.wantOwed(keeper, false, all...)
		}
	})
}

func TestABoxIsNotLevelWithoutADealingThatOnlyAStoppedBoxHas(t *testing.T) {
	runKeeping(t, time.Hour, func(k *keeping) {
		_, first := k.halfKeyed(time.Minute)
		k.until("the last box has it", func() bool { return k.has(k.Boxes[2], first) })
		k.Boxes[2].Kill()
		for _, node := range k.Boxes[:2] {
			node.Kill()
			k.disks.Store(node, disktest.New())
		}
		for _, node := range k.Boxes[:2] {
			node.Start()
		}
		if time.Sleep(2 * intake.HeldLife); k.Boxes[0].Ready() == nil || k.Boxes[1].Ready() == nil {
			k.t.Fatal("a box is level without the dealing")
		}
		k.Boxes[2].Start()
		for keeper, node := range k.Boxes {
			node.AwaitReady()
			k.wantOwed(keeper, true, first)
		}
	})
}

func TestADealingOutlivesAHandoverOfEverySeat(t *testing.T) {
	if testing.Short() {
		t.Skip("it has three ceremonies")
	}
	runKeeping(t, time.Hour, func(k *keeping) {
		job, first := k.halfKeyed(90 * time.Second)
		for seat := 1; seat <= 3; seat++ {
			h := k.PrepareHandover(seat)
			h.Begin()
			h.Finish()
			for keeper := range k.Boxes {
				k.wantOwed(keeper, true, first)
			}
		}
		// No replica is left that the stopped operators know.
		records := must(os.ReadFile(filepath.Join(k.Gateways[0].KeysDir, erawatch.FileName)))
		for _, operator := range k.Operators {
			must(0, os.WriteFile(filepath.Join(operator.KeysDir, erawatch.FileName), records, 0o600))
		}
		k.wantResult(job)
	})
}

func TestWorkThatAResetLostIsSparedForOneRetention(t *testing.T) {
	const keepsFor = 40 * time.Second
	runKeeping(t, keepsFor, func(k *keeping) {
		old := k.CopyLedger()
		lost := k.Request(k.Spec(time.Minute))
		pieces, _ := k.logged(lost.ID, 2)
		if verdict := k.ResetTo(old); verdict.Loss == "" {
			k.t.Fatal("the reset lost nothing")
		}
		reset := time.Now()
		k.Start()
		time.Sleep(time.Until(reset.Add(20 * time.Second))) // for the operators' new keys
		k.wantCounted(k.voteIn(k.Request(k.Spec(10 * time.Second)).ID))
		if time.Since(reset) > keepsFor {
			k.t.Fatal("the retention is too short to show anything")
		}
		for keeper := range k.Boxes {
			k.wantOwed(keeper, false, pieces...)
		}
	})
}

func TestANearlyFullShardTakesSharesAndNoDealings(t *testing.T) {
	runKeeping(t, time.Hour, func(k *keeping) {
		// The first box is too full from the start to keep any dealing, and is needed to check the shares.
		const nearlyFull = disktest.Size / 15
		k.disk(k.Boxes[0]).Free.Store(nearlyFull)
		poll := k.voteIn(k.Request(k.Spec(15 * time.Second)).ID)
		dealings, _ := k.logged(poll.ID, 2)
		if time.Sleep(time.Second); k.has(k.Boxes[0], dealings[0]) || k.has(k.Boxes[0], dealings[1]) {
			k.t.Fatal("a dealing took some of the reserve")
		}
		k.disk(k.Boxes[1]).Free.Store(nearlyFull)
		k.Boxes[2].Kill()
		k.wantCounted(poll)
		all, _ := k.logged(poll.ID, 4)
		k.wantOwed(0, false, all...)
	})
}

// folderOf31 is what version 3.1 would have of a log with one open poll, and no ballots.
func (k *keeping) folderOf31(node *bubble.Node, job uint64, leaves int64) *disktest.Disk {
	disk := disktest.New()
	folder := k.openFolder(node, disk)
	must(folder.Advance(tlog.Tree{N: leaves}, func(news store.News) { news.Begin(job, nil) }))
	must(0, folder.Close())

	index, position := must(pebble.Open("box/index", &pebble.Options{FS: disk, DisableWAL: true})), []byte("h")
	value, closer, err := index.Get(position)
	must(0, err)
	must(0, index.Set(position, value[:len(value)-8], pebble.NoSync))
	for _, step := range []func() error{closer.Close, index.Flush, index.Close} {
		must(0, step())
	}
	return disk
}

func TestABoxThatReadPastWorkInVersion31HasItBeforeItIsLevel(t *testing.T) {
	runKeeping(t, time.Hour, func(k *keeping) {
		k.Boxes[0].Kill()
		poll := k.Request(k.Spec(25 * time.Second))
		dealings, leaves := k.logged(poll.ID, 2)
		k.voteIn(poll.ID)
		k.restartOn(k.Boxes[0], k.folderOf31(k.Boxes[0], poll.ID, leaves))
		k.wantOwed(0, true, dealings...)
		k.Boxes[1].Kill()
		k.wantCounted(poll)
	})
}
