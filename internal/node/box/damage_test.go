package box_test

import (
	"context"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/internal/node/box/disktest"
)

func TestAFlippedHeaderAtEveryHolderLosesNoBallot(t *testing.T) {
	run(t, apart, func(r *rig) {
		p := r.request(30 * time.Second)
		first, second := p.ballot(0, 0), p.ballot(1, 1)
		r.cast(1, 2, first, second)
		disks := []*disktest.Disk{r.synced(1), r.synced(2), disktest.New()}
		for i := range disks {
			r.node(uint32(i + 1)).Kill()
		}
		for i, disk := range disks {
			if i < 2 {
				disk.Flip(disk.Files(segments, "")[0], 64)
			}
			r.restartOn(uint32(i+1), disk)
		}
		p.wantCounts(1, 1, 0)
		r.wantOnly(1, first, second)
	})
}

func TestABoxThatReturnsDamagedIsWholeOnceItIsLevel(t *testing.T) {
	run(t, apart, func(r *rig) {
		data := r.request(time.Minute).ballot(0, 0)
		r.cast(1, 2, data)
		r.node(1).Stop()
		r.disk(1).Flip(r.disk(1).Files(segments, "")[0], r.disk(1).Written.Load()-1)
		r.node(1).Start()
		r.awaitLevel(1)
		r.wantOnly(1, data)
	})
}

func TestARunningBoxMendsWhatIsDeletedUnderIt(t *testing.T) {
	for _, path := range []string{"box", "box/index", segments, segments + "/000000000001.seg"} {
		t.Run(path, func(t *testing.T) {
			run(t, apart, func(r *rig) {
				p := r.request(time.Minute)
				before, after := p.ballot(0, 0), p.ballot(1, 1)
				r.cast(1, 2, before)
				r.check(r.disk(1).RemoveAll(path))
				r.until("it notices", func(context.Context) bool { return r.counter(1, "failures_total") > 0 })
				r.awaitLevel(1)
				r.cast(1, 2, after)
				r.wantOnly(1, before, after)
			})
		})
	}
}

func TestABoxWithNoRoomAtAllStillAddsUp(t *testing.T) {
	run(t, apart, func(r *rig) {
		p := r.request(10*time.Second, changeable)
		r.disk(1).Free.Store(disktest.Size / 100)
		first := p.ballot(0, 0)
		r.cast(2, 3, first)
		for serial := range uint32(10) {
			r.cast(2, 3, p.ballot(serial+1, 1))
		}
		r.cast(2, 3, p.change(first, 2))
		r.node(2).Kill()
		if p.wantCounts(0, 10, 1); r.disk(1).Written.Load() > 0 {
			r.t.Error("it wrote to a full disk")
		}
	})
}

func TestABoxThatMisreadTheLastCopyIsLevelOnceItReadsRightly(t *testing.T) {
	run(t, apart, func(r *rig) {
		p := r.request(10 * time.Second)
		r.cast(1, 2, p.ballot(0, 0))
		p.wantCounts(1, 0, 0)
		time.Sleep(15 * time.Second) // after which no box has the ciphertext alone
		r.node(2).Kill()
		r.node(1).Stop()
		flip := func() { r.disk(1).Flip(r.disk(1).Files(segments, "")[0], 1000) }
		flip()
		r.node(1).Start()
		if time.Sleep(30 * time.Second); r.status(1).GetLevel() {
			r.t.Fatal("it is level without its ballot")
		}
		flip()
		r.awaitLevel(1)
	})
}
