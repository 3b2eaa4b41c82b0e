package store

import (
	"bytes"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/quorumglass/quorumglass/internal/node/box/disktest"
)

// failing fails one kind of operation on a folder's files, until the disk is well.
func failing(kind errorfs.OpKind, dir string, well *atomic.Bool) disktest.Ailment {
	return func(op errorfs.Op) error {
		if op.Kind == kind && strings.HasPrefix(op.Path, dir+"/") && !well.Load() {
			return syscall.EIO
		}
		return nil
	}
}

func TestASegmentOfUnknownSizeIsKeptAndReadAgain(t *testing.T) {
	for _, partlyIndexed := range []bool{false, true} {
		t.Run(fmt.Sprint("partly indexed: ", partlyIndexed), func(t *testing.T) {
			r, ballot := newRig(t), sample(1, 1)
			if partlyIndexed {
				r.keep(10, sample(1, 2)) // which expires, and leaves the indexed part dead
				must(0, r.flush())
			}
			r.keep(10, ballot)
			r.take(mine, ballot)
			var well atomic.Bool
			r.ail(r.disk.AfterCrash(vfs.CrashCloneCfg{}), failing(errorfs.OpStat, segments, &well))
			r.Mark()
			r.tidyAt(20)
			well.Store(true)
			r.tidyAt(30)
			if r.want(true, "once the disk is well", ballot); !r.Progress().Level {
				t.Errorf("it is not level: %+v", r.Progress())
			}
			r.crash()
			r.want(true, "after another crash", ballot)
		})
	}
}

func TestABadSectorHidesNothingThatAPassingErrorHid(t *testing.T) {
	var ballots []Ballot
	for serial := range uint32(40) {
		ballots = append(ballots, encoded(serial+1))
	}
	r, _ := holding(t, ballots...)
	var well atomic.Bool
	r.ail(r.disk.AfterCrash(vfs.CrashCloneCfg{}), func(op errorfs.Op) error {
		if op.Offset < blockSize {
			return failing(errorfs.OpFileReadAt, segments, new(atomic.Bool))(op)
		}
		return failing(errorfs.OpFileReadAt, segments, &well)(op)
	})
	r.Mark()
	r.tidyAt(20)
	r.want(false, "while reads fail", ballots...)
	well.Store(true)
	r.tidyAt(30)
	inSector := blockSize/newRecord(ballots[0], promise{}).size() + 1
	r.want(true, "beyond the bad sector", ballots[inSector:]...)
}

func TestACiphertextThatIsFetchedDuringAReadErrorCostsNoProof(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		ballot := sample(1, 1)
		r, _ := holding(t, ballot)
		var well atomic.Bool
		r.ail(r.disk, failing(errorfs.OpFileReadAt, segments, &well))
		r.Mark()
		must(0, r.Fill(t.Context(), []Ballot{bareOf(ballot)}))
		r.tidyAt(20)
		if well.Store(true); restarts {
			r.openOn(r.disk)
		}
		r.tidyAt(30)
		r.want(true, "once the disk is well", ballot)
	}
}

func TestACiphertextThatIsFetchedDuringAMisreadCostsNoProof(t *testing.T) {
	ballot := sample(1, 1)
	r, file := holding(t, ballot)
	flip := func() { r.disk.Flip(file, headerSize) }
	r.openOn(r.disk, flip)
	r.Mark()
	must(0, r.Fill(t.Context(), []Ballot{bareOf(ballot)}))
	if r.tidyAt(20); r.disk.Files(segments, "")[0] != file {
		t.Fatal("it has deleted its only proof")
	}
	r.openOn(r.disk, flip)
	r.want(true, "once it reads rightly", ballot)
}

func TestAMisreadProofReturnsWithNoRestart(t *testing.T) {
	ballot := sample(1, 1)
	r, file := holding(t, ballot)
	flip := func() { r.disk.Flip(file, headerSize) }
	r.openOn(r.disk, flip)
	r.Mark()
	must(0, r.Fill(t.Context(), []Ballot{bareOf(ballot)}))
	for range 10 {
		r.tidyAt(20)
	}
	flip()
	r.tidyAt(30)
	r.want(false, "between two readings", ballot)
	for range 10 {
		r.tidyAt(30)
	}
	r.want(true, "at the next reading", ballot)
}

func TestAReadErrorCostsNoBallotThatALossTookFromTheLog(t *testing.T) {
	r, ballot := newRig(t), sample(1, 1)
	r.keep(10, ballot)
	r.Close()
	var well atomic.Bool
	config := configOf(disktest.Ailing(r.disk, failing(errorfs.OpFileReadAt, segments, &well)), "box")
	config.Stamp.EraMs, config.Stamp.LossMs, config.RetentionMs = 15, 15, 100
	r.Store = must(Open(config))
	r.Mark()
	r.tidyAt(20)
	well.Store(true)
	r.tidyAt(30)
	r.want(true, "within the retention", ballot)
}

func TestAShelfGivesAPartOnceItsReadErrorHasPassed(t *testing.T) {
	for _, fails := range []errorfs.OpKind{errorfs.OpOpen, errorfs.OpFileRead} {
		disk, part, data := disktest.New(), Part{Job: 1, Batch: 2}, []byte("ballots")
		must(0, NewShelf(disk, "box").Put(part, data))
		var well atomic.Bool
		shelf := NewShelf(disktest.Ailing(disk, failing(fails, "box/old", &well)), "box")
		if _, err := shelf.Get(part); !errors.Is(err, ErrDamaged) || len(must(shelf.Page(1, 0))) > 0 {
			t.Fatalf("a part that cannot be read is not wanted: %v", err)
		}
		well.Store(true)
		if got, err := shelf.Get(part); !bytes.Equal(got, data) {
			t.Errorf("once the disk is well: %v", err)
		}
	}
}
