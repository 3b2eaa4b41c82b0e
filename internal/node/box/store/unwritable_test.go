package store

import (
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

// ail opens the store again, on some disk with an ailment.
func (r *rig) ail(disk *disktest.Disk, ailment disktest.Ailment, meanwhile ...func()) {
	r.Close()
	r.disk = disk
	for _, do := range meanwhile {
		do()
	}
	r.Store = must(Open(configOf(disktest.Ailing(disk, ailment), "box")))
	r.tell()
}

func TestADiskThatTakesNoWritesStillGivesEveryBallot(t *testing.T) {
	for disk, ailment := range map[string]disktest.Ailment{"full": disktest.Full, "read-only": disktest.ReadOnly} {
		for folder, harm := range map[string]func(*disktest.Disk){
			"as a crash left it": func(*disktest.Disk) {},
			"with no index":      func(d *disktest.Disk) { d.RemoveAll("box/index") },
			"with no stamp":      func(d *disktest.Disk) { d.Flip("box/"+stampFile, 0); d.Flip("box/"+stampCopy, 0) },
			"with a bad index":   func(d *disktest.Disk) { d.Flip(d.Files("box/index", ".sst")[0], 20) },
		} {
			t.Run(disk+" "+folder, func(t *testing.T) {
				first, inTail, refused := sample(1, 1), sample(1, 2), sample(1, 3)
				r, _ := holding(t, first)
				must(0, r.flush())
				r.keep(10, inTail)
				r.take(mine, inTail)
				r.ail(r.disk.AfterCrash(vfs.CrashCloneCfg{}), ailment, func() { harm(r.disk) })
				r.take(others, refused)
				must(0, r.flush())
				r.Mark()
				r.tidyAt(100)
				r.want(true, "while it cannot write", first, inTail)
				if rows := must(r.Rows(1, 0, 9)); len(rows) != 3 {
					t.Errorf("it knows of %d rows", len(rows))
				}
				if r.Keep(t.Context(), []Ballot{refused}, gateway, 200) == nil || r.Renew(first.Row, gateway, 200) || r.Probe() == nil {
					t.Error("it vouches for a write")
				}
				r.openOn(r.disk)
				r.want(true, "once it can write", first, inTail)
			})
		}
	}
}

func TestTheIndexGoesOnFromWhicheverWriteFails(t *testing.T) {
	for room, filled := int64(0), true; filled; room++ {
		r, _ := holding(t, sample(1, 0))
		var writes atomic.Int64
		r.ail(r.disk, func(op errorfs.Op) error {
			if disktest.ReadOnly(op) != nil && writes.Add(1) > room {
				return syscall.EROFS
			}
			return nil
		})
		for serial := range uint32(3) {
			r.take(others, sample(1, serial+1))
			must(0, r.flush())
		}
		if rows := must(r.Rows(1, 0, 9)); len(rows) != 4 || !r.has(sample(1, 0)) {
			t.Fatalf("after %d writes it lacks the ballot, or has %d rows", room, len(rows))
		}
		filled = writes.Load() > room
		if r.openOn(r.disk); len(must(r.Rows(1, 0, 9))) != 4 || r.warnings.Len() > 0 {
			t.Fatalf("%d writes left a wrong index: %s", room, &r.warnings)
		}
	}
}

func TestAnUnreadableFileThatHasNoBallotCostsNothing(t *testing.T) {
	for _, name := range []string{"box/" + stampFile, "box/" + stampCopy, ".sst", "MANIFEST", "OPTIONS"} {
		for _, fails := range [][2]errorfs.OpKind{{errorfs.OpOpen, errorfs.OpOpen}, {errorfs.OpFileRead, errorfs.OpFileReadAt}} {
			t.Run(fmt.Sprint(name, fails), func(t *testing.T) {
				r, _ := holding(t, sample(1, 1))
				var replaced atomic.Bool
				r.ail(r.disk, func(op errorfs.Op) error {
					if op.Kind == errorfs.OpRemoveAll {
						replaced.Store(true)
					}
					if (op.Kind == fails[0] || op.Kind == fails[1]) && strings.Contains(op.Path, name) && !replaced.Load() {
						return syscall.EIO
					}
					return nil
				})
				r.keep(10, sample(1, 2))
				if r.Mark(); !r.has(sample(1, 1)) || !r.Progress().Level {
					t.Errorf("it lacks the ballot, or is not level: %+v", r.Progress())
				}
			})
		}
	}
}

// halfDead returns a store in which a ballot of an open poll shares a finished segment with two of a poll that has ended.
func halfDead(t *testing.T) (*rig, Ballot) {
	r, _ := holding(t, sample(1, 1), sample(1, 2), sample(2, 1))
	r.openOn(r.disk)
	r.tell(func(n News) { n.End(1, 20) })
	return r, sample(2, 1)
}

func TestBallotsAreMovedOnlyIntoAmpleRoom(t *testing.T) {
	r, live := halfDead(t)
	size, before := headerSize+1000, r.disk.Written.Load()
	r.disk.Free.Store(uint64(2 * size))
	if r.tidyAt(30); r.disk.Written.Load() != before {
		t.Fatal("it took half of the disk's last room")
	}
	r.disk.Free.Store(uint64(4 * size))
	if r.tidyAt(40); !r.has(live) || r.Figures().DiskBytes != size {
		t.Errorf("with room to move it has %+v", r.Figures())
	}
}

func TestAFullDiskIsRidOfDeadSegments(t *testing.T) {
	r, live := halfDead(t)
	r.ail(r.disk, disktest.Full)
	r.tidyAt(30)
	r.want(true, "while its poll is open", live)
	r.tell(func(n News) { n.End(2, 40) })
	if r.tidyAt(50); len(r.disk.Files(segments, "")) > 0 {
		t.Fatal("it keeps a segment that nothing needs")
	}
	r.openOn(r.disk)
	r.Mark()
	if r.tidyAt(60); !r.Progress().Level || r.warnings.Len() > 0 {
		t.Errorf("afterwards: %+v, %s", r.Progress(), &r.warnings)
	}
}

func TestDamageToAStampLeavesTheFolderItsOwners(t *testing.T) {
	for _, name := range []string{stampFile, stampCopy} {
		r, _ := holding(t, sample(1, 1))
		disk := r.disk.AfterCrash(vfs.CrashCloneCfg{})
		disk.Flip("box/"+name, 0)
		other := configOf(disk, "box")
		other.Stamp.Shard++
		if _, err := Open(other); !errors.Is(err, ErrForeign) {
			t.Errorf("with %s damaged, another box gets %v", name, err)
		}
		if stamp, ok := ReadStamp(disk, "box", other.Stamp.Network); !ok || stamp != r.cfg.Stamp {
			t.Errorf("with %s damaged, a leaver would not know its folder", name)
		}
	}
}

func TestATailIsReadAgainOnceItsReadErrorHasPassed(t *testing.T) {
	for _, fails := range []errorfs.OpKind{errorfs.OpOpen, errorfs.OpFileReadAt} {
		r, ballot := newRig(t), sample(1, 1)
		r.keep(10, ballot)
		r.take(mine, ballot)
		var well atomic.Bool
		r.ail(r.disk.AfterCrash(vfs.CrashCloneCfg{}), func(op errorfs.Op) error {
			if op.Kind == fails && strings.HasPrefix(op.Path, segments+"/") && !well.Load() {
				return syscall.EIO
			}
			return nil
		})
		r.Mark()
		r.tidyAt(20)
		r.want(false, "while reads fail", ballot)
		well.Store(true)
		r.tidyAt(30)
		if r.want(true, "once the disk is well", ballot); !r.Progress().Level {
			t.Errorf("it is not level: %+v", r.Progress())
		}
		r.crash()
		r.want(true, "after another crash", ballot)
	}
}

// A statfsDisk, like a real one, gives no usage for a folder that it lacks.
type statfsDisk struct{ vfs.FS }

func (d statfsDisk) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	if _, err := d.Stat(path); err != nil {
		return vfs.DiskUsage{}, err
	}
	return d.FS.GetDiskUsage(path)
}

func TestAnIndexInMemoryNeedsNoFolder(t *testing.T) {
	r, _ := holding(t, sample(1, 1))
	r.Close()
	must(0, r.disk.RemoveAll("box/index"))
	r.Store = must(Open(configOf(statfsDisk{disktest.Ailing(r.disk, disktest.ReadOnly)}, "box")))
	r.tell()
	must(0, r.flush())
	r.want(true, "with no folder for the index", sample(1, 1))
}
