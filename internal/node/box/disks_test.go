package box_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/node/box"
	"github.com/quorumglass/quorumglass/internal/node/box/disktest"
	"github.com/quorumglass/quorumglass/internal/protocol/intake"
)

func TestReceiptsSurviveAPowerCutAtEveryBox(t *testing.T) {
	run(t, apart, func(r *rig) {
		p := r.request(10 * time.Second)
		r.cast(1, 2, p.ballot(0, 0))
		bundle := r.bundle(2, 3, p.ballot(1, 1))
		for i, disk := range []*disktest.Disk{r.synced(1), r.synced(2), r.synced(3)} {
			r.restartOn(uint32(i+1), disk)
		}
		r.send(bundle)
		p.wantCounts(1, 1, 0)
	})
}

// A box signs, loses that, and finds nothing to catch up with, since the bundle is held back.
// If it then said that it was level, the other signer's disk could go too.
func TestABoxIsNotLevelWhileItsOldWordCanStillBeLogged(t *testing.T) {
	for _, loss := range []string{"wiped", "rolled back"} {
		t.Run(loss, func(t *testing.T) {
			run(t, apart, func(r *rig) {
				p, disk := r.request(25*time.Second), disktest.New()
				early, late := p.ballot(0, 0), p.ballot(1, 1)
				if r.cast(1, 2, early); loss == "rolled back" {
					disk = r.synced(1)
				}
				bundle := r.bundle(1, 2, late)
				r.restartOn(1, disk)
				r.cast(1, 3, p.ballot(2, 2)) // it takes ballots at once

				time.Sleep(time.Until(time.UnixMilli(bundle.Helds[0].TimeMs).Add(intake.HeldLife - 500*time.Millisecond)))
				if reason := r.fetch(p.ballot(9, 0)); r.status(1).Level || reason != api.Reason_REASON_UNAVAILABLE {
					r.t.Fatalf("it is level, or denies a ballot (%v), while its word is good", reason)
				}
				r.send(bundle)
				r.until("it is level", func(context.Context) bool { return r.status(1).Level })
				r.restartOn(2, disktest.New())
				r.wantOnly(1, early, late)
				p.wantCounts(1, 1, 1)
			})
		})
	}
}

func TestABallotThatIsStoredTwiceOutlivesItsFirstExpiry(t *testing.T) {
	run(t, tuned(func(t *box.Tunables) { t.TidyEvery = time.Second }), func(r *rig) {
		p := r.request(22 * time.Second)
		once, twice := p.ballot(0, 0), p.ballot(1, 1)
		r.bundle(1, 2, once, twice)
		time.Sleep(9 * time.Second)
		bundle := r.bundle(1, 2, twice)
		time.Sleep(3 * time.Second)
		if r.fetch(once) != 0 {
			r.t.Fatal("a ballot was deleted with no leaf to show that it has expired")
		}
		r.cast(2, 3, p.ballot(2, 1))
		r.until("the other is deleted", func(context.Context) bool { return r.fetch(once) == api.Reason_REASON_GONE })
		r.send(bundle)
		p.wantCounts(0, 2, 0)
	})
}

func TestABoxSignsNothingThatFailedToSyncAndSparesItsReplica(t *testing.T) {
	run(t, bubble.Config{}, func(r *rig) {
		p := r.request(15 * time.Second)
		for i, fault := range []disktest.Fault{disktest.SyncDrops, disktest.SyncPersists, disktest.WriteTears} {
			data := p.ballot(uint32(i), i)
			r.disk(1).FailOnce(fault)
			r.want("REASON_UNAVAILABLE", 1, data)
			r.check(r.node(1).Ready())
			r.until("the box has opened its folder again", func(context.Context) bool { return r.status(1) != nil })
			r.cast(1, 2, data)
		}
		p.wantCounts(1, 1, 1)
	})
}

func TestEarlierFailuresDoNotSlowABoxsReturn(t *testing.T) {
	run(t, apart, func(r *rig) {
		p := r.request(time.Minute)
		for i := range 5 {
			r.disk(1).FailOnce(disktest.WriteTears)
			r.want("REASON_UNAVAILABLE", 1, p.ballot(uint32(i), 0))
			if time.Sleep(time.Second); r.status(1) == nil {
				r.t.Fatalf("it is not back a second after failure %d", i+1)
			}
			time.Sleep(4 * time.Second)
		}
	})
}

func TestABoxWithANearlyFullDiskTakesNoBallotsButStillAddsUp(t *testing.T) {
	run(t, apart, func(r *rig) {
		p := r.request(10 * time.Second)
		data := p.ballot(0, 1)
		r.disk(1).Free.Store(disktest.Size / 25)
		r.want("REASON_UNAVAILABLE", 1, data)
		r.cast(2, 3, data)
		if time.Sleep(2 * time.Second); r.disk(1).Written.Load() > 0 || r.status(1) != nil {
			r.t.Fatal("it wrote to a full disk, or says that it is well")
		}
		r.disk(1).Free.Store(disktest.Size / 11)
		r.want("REASON_UNAVAILABLE", 1, data)
		r.until("it has the ciphertext", func(context.Context) bool { return r.counter(1, "ballots_fetched_total") == 1 })
		r.node(2).Kill()
		p.wantCounts(0, 1, 0)
	})
}

func TestABoxWhoseDiskHangsHoldsNobodyUp(t *testing.T) {
	run(t, bubble.Config{}, func(r *rig) {
		p := r.request(15 * time.Second)
		resume := r.disk(1).Hang()
		defer resume()
		r.want("REASON_UNAVAILABLE", 1, p.ballot(0, 0))
		began := time.Now()
		if r.want("REASON_UNAVAILABLE", 1, p.ballot(0, 0)); time.Since(began) > 100*time.Millisecond || r.status(1) != nil {
			r.t.Error("it does not say that its disk hangs")
		}
		r.cast(2, 3, p.ballot(0, 1))
		p.wantCounts(0, 1, 0)
		resume()
		r.awaitLevel(1)
	})
}

func TestFlippedBitsAreMended(t *testing.T) {
	run(t, tuned(func(t *box.Tunables) { t.ScrubRest = 25 * time.Second }), func(r *rig) {
		p := r.request(10 * time.Second)
		first, second := p.ballot(0, 0), p.ballot(1, 1)
		r.cast(1, 2, first, second)
		r.node(3).Kill()
		// The total meets the flip in a ciphertext. Only the scrub meets that in a proof.
		file := r.disk(1).Files(segments, "")[0]
		r.disk(1).Flip(file, 600)
		r.disk(1).Flip(file, r.disk(1).Written.Load()-1)
		p.wantCounts(1, 1, 0)
		r.until("both are found", func(context.Context) bool { return r.counter(1, "ballots_damaged_total") == 2 })
		r.awaitLevel(1)
		r.wantOnly(1, first, second)
	})
}

func TestDisksAreFreedAfterTheRetention(t *testing.T) {
	run(t, tuned(func(t *box.Tunables) { t.SegmentAge = time.Second }), func(r *rig) {
		files := func() string {
			return fmt.Sprint(len(r.disk(1).Files(segments, "")), len(r.disk(2).Files(segments, "")), len(r.disk(3).Files(segments, "")))
		}
		p := r.request(10 * time.Second)
		data := p.ballot(0, 0)
		r.cast(1, 2, data)
		r.until("every box has it", func(context.Context) bool { return files() == "1 1 1" })
		ends := time.UnixMilli(p.wantCounts(1, 0, 0).Final.TimeMs).Add(retention)

		// A new disk gets back what its box signed for, even of a poll that has ended.
		r.restartOn(1, disktest.New())
		time.Sleep(time.Until(ends.Add(-8 * time.Second)))
		r.request(time.Minute)
		if time.Sleep(time.Until(ends)); files() != "1 1 0" || r.fetch(data) != 0 {
			r.t.Fatalf("at the end of the retention the boxes have %s files", files())
		}
		r.request(time.Minute)
		r.until("no box has it", func(context.Context) bool { return files() == "0 0 0" && r.fetch(data) == api.Reason_REASON_GONE })
	})
}

// Nothing is logged after the poll's end, as when a full shard has every request refused.
func TestNearlyFullDisksAreFreedWithNoLeafToShowTheTime(t *testing.T) {
	run(t, tuned(func(t *box.Tunables) { t.SegmentAge = time.Second }), func(r *rig) {
		p := r.request(10 * time.Second)
		data := p.ballot(0, 0)
		r.cast(1, 2, data)
		ends := time.UnixMilli(p.wantCounts(1, 0, 0).Final.TimeMs).Add(retention)
		for keeper := range uint32(3) {
			r.disk(keeper + 1).Free.Store(disktest.Size / 15)
		}
		if time.Sleep(time.Until(ends.Add(-time.Second))); r.fetch(data) != 0 {
			r.t.Fatal("the ballot went before its retention had ended")
		}
		r.until("no box has it", func(context.Context) bool {
			return len(r.disk(1).Files(segments, ""))+len(r.disk(2).Files(segments, "")) == 0 && r.fetch(data) == api.Reason_REASON_GONE
		})
	})
}
