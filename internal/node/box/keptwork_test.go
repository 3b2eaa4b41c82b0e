package box_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/mod/sumdb/tlog"

	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/client/observing"
	"github.com/quorumglass/quorumglass/internal/net/erawatch"
	"github.com/quorumglass/quorumglass/internal/node/box/disktest"
	"github.com/quorumglass/quorumglass/internal/node/box/store"
	"github.com/quorumglass/quorumglass/internal/node/ledger/handover"
	"github.com/quorumglass/quorumglass/internal/protocol/intake"
)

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

func TestAnEndedPollsWorkIsOnQBoxesOnceQHasRisenUntilItsRetentionEnds(t *testing.T) {
	const keepsFor = 40 * time.Second
	runKeeping(t, keepsFor, func(k *keeping) {
		poll := k.voteIn(k.Request(k.Spec(5 * time.Second)).ID)
		k.wantCounted(poll)
		pieces, _ := k.logged(poll.ID, 4)
		copies := func(piece loggedPiece) (count int) {
			for _, node := range k.Boxes {
				count += min(len(k.fetchFrom(node, piece)), 1)
			}
			return count
		}
		k.until("only its holders have it", func() bool { return copies(pieces[0]) == 2 })
		h := k.PrepareWish(handover.Wish{Signers: 4}, 4)
		h.Begin()
		h.Finish()
		for _, piece := range pieces {
			if count := copies(piece); count != 4 {
				k.t.Errorf("%d boxes have %v", count, piece)
			}
		}
		time.Sleep(time.Until(poll.Closes.Add(keepsFor + 2*time.Second)))
		k.Request(k.Spec(time.Minute)) // a box tells the time by the log
		k.until("no box has any", func() bool {
			return !slices.ContainsFunc(pieces, func(piece loggedPiece) bool { return copies(piece) > 0 })
		})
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

func TestABoxWithNoRoomForCiphertextsStillTakesShares(t *testing.T) {
	runKeeping(t, time.Hour, func(k *keeping) {
		job := k.Request(k.Spec(15 * time.Second)).ID
		k.disk(k.Boxes[0]).Free.Store(disktest.Size / 100)
		poll := k.voteIn(job)
		k.Boxes[2].Kill()
		k.wantCounted(poll)
	})
}

func TestAnObserverHearsThatAPollFailedWithoutItsBoxes(t *testing.T) {
	for name, isWiped := range map[string]bool{"down": false, "wiped": true} {
		t.Run(name, func(t *testing.T) {
			runKeeping(t, time.Hour, func(k *keeping) {
				spec := k.Spec(15 * time.Second)
				spec.DecryptWindowMs = 30_000
				poll := k.voteIn(k.Request(spec).ID)
				for _, node := range k.Boxes {
					node.Kill()
				}
				for _, node := range k.Boxes {
					if isWiped {
						k.disks.Store(node, disktest.New())
						node.Start()
					}
				}
				observer := observing.New(k.Client).NewObserver()
				defer observer.Close()
				ctx, cancel := context.WithTimeout(context.Background(), 2*time.Minute)
				defer cancel()
				_, err := observer.Await(ctx, poll.ID)
				if job := must(k.Client.Job(k.Context(), poll.ID)); err == nil || ctx.Err() != nil || err.Error() != fmt.Sprint(client.Failure(job)) {
					k.t.Errorf("the poll is at %v, and the observer says %v, with its wait at %v", job.Stage, err, ctx.Err())
				}
			})
		})
	}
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
