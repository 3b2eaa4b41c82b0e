package store

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/node/box/disktest"
	"github.com/quorumglass/quorumglass/internal/protocol/intake"
)

func samplePiece(job uint64, kind api.Worked_Kind, member uint32) Piece {
	data := make([]byte, 3000)
	rand.NewChaCha8(sha256.Sum256(fmt.Append(nil, job, kind, member))).Read(data)
	hash := sha256.Sum256(data)
	return Piece{intake.RowOfPiece(&api.Worked_Piece{Job: job, Kind: kind, Member: member, Hash: hash[:]}), data}
}

func dealing(job uint64, member uint32) Piece {
	return samplePiece(job, api.Worked_KIND_DEALING, member)
}
func share(job uint64, member uint32) Piece { return samplePiece(job, api.Worked_KIND_SHARE, member) }

func (r *rig) keepPieces(expiresMs int64, pieces ...Piece) {
	must(0, r.KeepPieces(r.t.Context(), pieces, expiresMs))
}

func (r *rig) takeWork(holders uint32, pieces ...Piece) {
	leaf, named := uint64(len(r.log)), make([]*api.Worked_Piece, len(pieces))
	for i, piece := range pieces {
		named[i], _ = intake.PieceOfRow(piece.Row)
	}
	r.tell(func(n News) { n.TakeWork(leaf, holders, named) })
}

func (r *rig) wantPieces(has bool, when string, pieces ...Piece) {
	r.t.Helper()
	for _, piece := range pieces {
		data, err := r.ReadPiece(piece.Row)
		if (has && !bytes.Equal(data, piece.Data)) || (!has && !errors.Is(err, ErrLacking)) {
			r.t.Fatalf("%s: piece %x of poll %d reads as %d bytes, and %v", when, piece.Row.Serial, piece.Row.Job, len(data), err)
		}
	}
}

func (r *rig) wantRows(what string, rows []*api.Row, pieces ...Piece) {
	r.t.Helper()
	for _, piece := range pieces {
		if !slices.ContainsFunc(rows, func(row *api.Row) bool { return proto.Equal(row, piece.Row) }) {
			r.t.Fatalf("%s lack piece %x", what, piece.Row.Serial)
		}
	}
	if len(rows) != len(pieces) {
		r.t.Fatalf("%s are %d, not %d", what, len(rows), len(pieces))
	}
}

func rowsOf(wants []Want) (rows []*api.Row) {
	for _, want := range wants {
		rows = append(rows, want.Row)
	}
	return rows
}

func TestTheLogDecidesWhichPiecesAreWantedAndKept(t *testing.T) {
	r := newRig(t)
	owed, ofOthers, loser := []Piece{dealing(1, 1), share(1, 1)}, []Piece{dealing(1, 2), share(1, 2)}, dealing(1, 3)
	r.keepPieces(10, loser)
	r.takeWork(mine, owed...)
	r.takeWork(others, ofOthers...)
	r.takeWork(mine)
	for range 2 {
		r.Mark()
		r.wantRows("the owed pieces", rowsOf(must(r.Wants(Need{Whole: true}, nil, 9))), owed...)
		r.wantRows("the lacking dealings", rowsOf(r.LackingDealings()), owed[0], ofOthers[0])
		r.wantRows("the lacking ciphertexts", rowsOf(must(r.Wants(Need{}, nil, 9))))
		r.wantRows("the rows to add up", must(r.Rows(1, 0, 9)))
		r.wantRows("the poll's pieces", must(r.Pieces(1)), slices.Concat(owed, ofOthers)...)
		if progress := r.Progress(); progress.Level || progress.Missing != 3 || r.UntakenIn(1) != 0 {
			t.Fatalf("%+v, with %d bytes charged to the poll", progress, r.UntakenIn(1))
		}
		r.openOn(r.disk)
	}
	for _, piece := range append(owed, ofOthers[0]) {
		must(0, r.FillPiece(t.Context(), piece))
	}
	r.Mark()
	if r.tidyAt(50); !r.Progress().Level || r.LacksDealings() {
		t.Fatalf("it has all that it should, and says %+v", r.Progress())
	}
	r.wantPieces(true, "while the poll is open", append(owed, ofOthers[0])...)
	r.wantPieces(false, "after its expiry", loser)

	r.tell(func(n News) { n.End(1, 100) })
	r.tidyAt(100)
	r.wantPieces(true, "within the retention", owed...)
	r.wantPieces(false, "once the poll is final", ofOthers...)
	r.tidyAt(101)
	r.wantPieces(false, "after the retention", owed...)
}

func TestNothingIsFetchedForAPollThatHasEnded(t *testing.T) {
	r := newRig(t)
	r.take(others, sample(1, 1))
	r.takeWork(others, dealing(1, 1))
	r.tell(func(n News) { n.End(1, 100) })
	r.wantRows("the lacking ciphertexts", rowsOf(must(r.Wants(Need{}, nil, 9))))
	r.wantRows("the lacking dealings", rowsOf(r.LackingDealings()))
}

func TestAPieceIsRenewedWithoutItsBytes(t *testing.T) {
	r, piece, gone := newRig(t), share(1, 1), share(1, 2)
	r.keepPieces(10, piece, gone)
	written := r.disk.Written.Load()
	r.keepPieces(15, piece)
	r.keepPieces(20, Piece{Row: piece.Row})
	if more := r.disk.Written.Load() - written; more != 2*headerSize {
		t.Errorf("a copy and a renewal took %d bytes", more)
	}
	r.crash()
	r.Mark()
	r.tidyAt(20)
	r.wantPieces(true, "at its last expiry", piece)
	if err := r.KeepPieces(t.Context(), []Piece{{Row: gone.Row}}, 30); !errors.Is(err, ErrLacking) {
		t.Errorf("renewing one that has expired gives %v", err)
	}
	r.disk.Flip(r.disk.Files(segments, "")[0], headerSize+1000)
	if err := r.KeepPieces(t.Context(), []Piece{{Row: piece.Row}}, 30); !errors.Is(err, ErrLacking) {
		t.Errorf("renewing one that is damaged gives %v", err)
	}
	r.keepPieces(30, piece)
	r.wantPieces(true, "once it is sent again", piece)
}

func TestADamagedDealingIsWantedByABoxThatIsNotItsHolder(t *testing.T) {
	r, piece := newRig(t), dealing(1, 1)
	r.takeWork(others, piece)
	must(0, r.FillPiece(t.Context(), piece))
	r.disk.Flip(r.disk.Files(segments, "")[0], headerSize+1000)
	r.Mark()
	if r.wantRows("the lacking dealings", rowsOf(r.LackingDealings()), piece); r.Progress().Level {
		t.Error("it is level")
	}
}

func TestPiecesAreFoundBehindADamagedHeader(t *testing.T) {
	r, pieces := newRig(t), []Piece{dealing(1, 1), dealing(1, 2)}
	r.keepPieces(10, pieces...)
	r.takeWork(mine, pieces...)
	r.loseIndex(func() { r.disk.Flip(r.disk.Files(segments, "")[0], 3) })
	r.wantPieces(true, "after a search", pieces...)

	planted := slices.Concat(pieces[0].asBallot().Bare[0], pieces[1].Data)
	if _, ok := leadingPiece(planted); ok {
		t.Error("a label is believed of other bytes")
	}
}

// The folder that 3.1 leaves has the position, and nothing of the work.
func TestWorkThatVersion31PassedOverIsTakenLate(t *testing.T) {
	r := newRig(t)
	r.tell(func(n News) {
		n.Begin(1, nil)
		n.Begin(2, nil)
		n.Begin(3, nil)
	}, func(n News) {
		n.End(2, 100)
		n.End(3, 10)
	})
	if r.tidyAt(50); r.PassedOver() != 0 {
		t.Fatal("it doubts what it read itself")
	}
	must(0, r.update(func(c *change) { c.set(numbered(tablePosition), encode(r.position)) }))
	for range 2 { // reading on must not make it forget
		r.openOn(r.disk)
		if r.tidyAt(50); r.PassedOver() != 3 {
			t.Fatalf("it passed over %d leaves", r.PassedOver())
		}
	}
	rows := func(member uint32) (rows []*api.Row) {
		for job := uint64(1); job <= 3; job++ {
			rows = append(rows, dealing(job, member).Row, share(job, member).Row)
		}
		return rows
	}
	must(0, r.TopUp([]Bundle{{1, mine, rows(1)}, {1, others, rows(2)}}))
	must(0, r.NoteReadAgain())
	if r.openOn(r.disk); r.PassedOver() != 0 {
		t.Error("it would read them a third time")
	}
	r.wantRows("the owed pieces", rowsOf(must(r.Wants(Need{Whole: true}, nil, 9))), dealing(1, 1), share(1, 1), dealing(2, 1), share(2, 1))
	r.wantRows("the lacking dealings", rowsOf(r.LackingDealings()), dealing(1, 1), dealing(1, 2))
}

// A hungDisk makes its first segment only once it is resumed.
type hungDisk struct {
	vfs.FS
	resumed chan struct{}
}

func (d hungDisk) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if d.PathBase(name) == fmt.Sprintf(segmentName, 1) {
		<-d.resumed
	}
	return d.FS.Create(name, category)
}

func TestNoBallotOrShareWaitsForADealing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := hungDisk{disktest.New(), make(chan struct{})}
		s := must(Open(configOf(disk, "box")))
		defer s.Close()
		var dealer sync.WaitGroup
		dealer.Go(func() { must(0, s.KeepPieces(t.Context(), []Piece{dealing(1, 1)}, 10)) })
		time.Sleep(time.Second)
		must(0, s.KeepPieces(t.Context(), []Piece{share(2, 1)}, 10))
		must(0, s.Keep(t.Context(), []Ballot{sample(3, 1)}, gateway, 10))
		if s.StalledFor(api.Worked_KIND_DEALING) != time.Second || s.StalledFor(api.Worked_KIND_SHARE)+s.Stalled() != 0 {
			t.Error("it does not know which of its writes has stalled")
		}
		close(disk.resumed)
		dealer.Wait()
	})
}

// The power is cut before each change that two polls' work makes to the disk, down to the moves that free the first one's room.
func TestNoPowerCutAtAnyWriteLosesAPiece(t *testing.T) {
	type moment struct {
		disk *disktest.Disk
		log  []func(News)
		kept []Piece
	}
	var mu sync.Mutex
	var now moment
	var cuts []moment
	disk, random := disktest.New(), rand.New(rand.NewPCG(1, 0))
	cut := errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			mu.Lock()
			defer mu.Unlock()
			for _, percent := range []int{0, 50} {
				cuts = append(cuts, moment{disk.AfterCrash(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: random}), now.log, now.kept})
			}
		}
		return nil
	})
	r := &rig{t: t, Store: must(Open(configOf(errorfs.Wrap(disk, cut), "box")))}
	// A promise binds once it is given, and is released before the store is told.
	bind := func(kept ...Piece) {
		mu.Lock()
		defer mu.Unlock()
		now = moment{log: r.log, kept: kept}
	}
	first, second, renewed, fetched, last := dealing(1, 1), dealing(2, 1), dealing(2, 2), dealing(2, 3), share(2, 1)
	r.keepPieces(10, first, dealing(1, 2), second, renewed)
	bind(first, second, renewed)
	r.takeWork(mine, first, second)
	r.takeWork(others, fetched)
	bind(first, second, renewed)
	must(0, r.FillPiece(t.Context(), fetched))
	r.keepPieces(40, Piece{Row: renewed.Row})
	r.keepPieces(40, last)
	r.tell(func(n News) { n.End(1, 20) }, func(n News) { n.Time(30) })
	bind(second, renewed, fetched, last)
	r.Mark()
	r.tidyAt(30)
	if slices.Contains(disk.Files(segments, ""), r.segmentPath(1)) {
		t.Fatal("nothing was moved")
	}
	must(0, r.Close())

	for i, at := range cuts {
		after := &rig{t: t, log: at.log}
		after.openOn(at.disk)
		after.Mark()
		must(0, after.Tidy(t.Context()))
		after.wantPieces(true, fmt.Sprint("after cut ", i), at.kept...)
		must(0, after.Close())
	}
	t.Log(len(cuts), "cuts")
}
