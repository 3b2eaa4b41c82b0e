package store

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/mod/sumdb/tlog"
	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/node/box/disktest"
)

const (
	// The box under test is keeper 1's.
	mine, others = 0b011, 0b110
	segments     = "box/segments"
)

var gateway = Source{ID: 7, OfNetwork: true}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// sample returns the same ballot for the same numbers. The store never looks inside one.
func sample(job uint64, serial uint32) Ballot {
	digest, data := sha256.Sum256(fmt.Append(nil, job, serial)), make([]byte, 1000)
	rand.NewChaCha8(digest).Read(data)
	row := &api.Row{Job: job, Serial: serial, Generation: 3, Turn: 2, Cell: 5, Weight: 1 << 40, Digest: digest[:]}
	return Ballot{row, [][]byte{data[:100], data[100:400]}, data[400:]}
}

func bareOf(b Ballot) Ballot { return Ballot{Row: b.Row, Bare: b.Bare} }

// A rig is a store, its disk, and the log that it follows.
type rig struct {
	*Store
	t        *testing.T
	disk     *disktest.Disk
	log      []func(News)
	warnings bytes.Buffer
}

func configOf(disk vfs.FS, dir string) Config {
	return Config{FS: disk, Dir: dir, Stamp: Stamp{Keeper: 1}, SegmentBytes: 8 << 10, SegmentAge: time.Minute, Log: slog.New(slog.DiscardHandler)}
}

func newRig(t *testing.T) *rig {
	r := &rig{t: t}
	r.openOn(disktest.New())
	t.Cleanup(func() { r.Close() })
	return r
}

// openOn starts afresh, and reads what it lacks of the log, as a box would.
func (r *rig) openOn(disk *disktest.Disk, meanwhile ...func()) {
	if r.Store != nil {
		r.Close()
	}
	for _, do := range meanwhile {
		do()
	}
	config := configOf(disk, "box")
	config.Log = slog.New(slog.NewTextHandler(&r.warnings, nil))
	r.disk, r.Store = disk, must(Open(config))
	r.tell()
}

// Mark scrubs too, as a box does before it is level.
func (r *rig) Mark() {
	must(0, r.Scrub(r.t.Context(), func(int) error { return nil }))
	r.Store.Mark()
}

func (r *rig) crash() { r.openOn(r.disk.AfterCrash(vfs.CrashCloneCfg{})) }

func (r *rig) tell(leaves ...func(News)) {
	r.log = append(r.log, leaves...)
	for next := r.Progress().N; next < int64(len(r.log)); next++ {
		must(r.Advance(tlog.Tree{N: next + 1}, r.log[next]))
	}
}

func (r *rig) keep(expiresMs int64, ballots ...Ballot) {
	must(0, r.Keep(r.t.Context(), ballots, gateway, expiresMs))
}

func (r *rig) take(holders uint32, b Ballot) {
	leaf := uint64(len(r.log))
	r.tell(func(n News) { n.Take(leaf, holders, []*api.Row{b.Row}) })
}

// tidyAt tidies after a leaf of some time.
func (r *rig) tidyAt(ms int64) {
	r.tell(func(n News) { n.Time(ms) })
	must(0, r.Tidy(r.t.Context()))
}

// has checks the proof too, if the ballot has one.
func (r *rig) has(b Ballot) bool {
	r.t.Helper()
	bare, proof, err := r.Read(b.Row, b.Proof != nil)
	if !errors.Is(err, ErrLacking) && (err != nil || !bytes.Equal(bare, slices.Concat(b.Bare...)) || !bytes.Equal(proof, b.Proof)) {
		r.t.Fatalf("ballot %d of poll %d reads back wrong: %v", b.Row.Serial, b.Row.Job, err)
	}
	return err == nil
}

func (r *rig) want(has bool, when string, ballots ...Ballot) {
	r.t.Helper()
	for _, b := range ballots {
		if r.has(b) != has {
			r.t.Fatalf("%s: ballot %d of poll %d is there: %t", when, b.Row.Serial, b.Row.Job, !has)
		}
	}
}

// Stores, leaves, fetches, deletions and power cuts come in a random order. Segments are tiny, so records keep moving.
func TestNoPowerCutLosesWhatMustBeKept(t *testing.T) {
	seeds := uint64(12)
	if testing.Short() {
		seeds = 3
	}
	for seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			const life, retention, open = 30, 150, 1 << 40
			type duty struct {
				Ballot
				until       int64
				taken, owed bool
			}
			r, random, job := newRig(t), rand.New(rand.NewPCG(seed, 0)), uint64(254)
			var duties []*duty
			end := func(now int64) {
				ended := job
				r.tell(func(n News) { n.End(ended, now+retention) })
				for _, d := range duties {
					if d.until == open && d.owed {
						d.until = now + retention
					} else if d.until == open {
						d.until = 0
					}
				}
				job++
			}
			for now := int64(1); now < 400; now++ {
				b := sample(job, uint32(now))
				switch draw := random.IntN(100); {
				case draw < 35 || len(duties) == 0:
					r.keep(now+life, b)
					duties = append(duties, &duty{Ballot: b, until: now + life})
				case draw < 65:
					if d := duties[max(0, len(duties)-1-random.IntN(8))]; !d.taken && d.until > now && d.Row.Job == job {
						r.take(mine, d.Ballot)
						d.taken, d.owed, d.until = true, true, open
					}
				case draw < 75:
					r.take(others, b)
					must(0, r.Fill(t.Context(), []Ballot{bareOf(b)}))
					duties = append(duties, &duty{Ballot: bareOf(b), until: open, taken: true})
				case draw < 78:
					end(now)
				case draw < 81:
					r.openOn(r.disk)
				case draw < 95:
					r.Mark()
					r.tidyAt(now)
				default:
					r.openOn(r.disk.AfterCrash(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * random.IntN(3), RNG: random}))
				}
				for _, d := range duties {
					if d.until >= now {
						r.want(true, fmt.Sprint("at step ", now), d.Ballot)
					}
				}
			}
			end(400)
			r.crash()
			r.Mark()
			r.tidyAt(1000)
			if figures, files := r.Figures(), r.disk.Files(segments, ""); len(files) > 0 || figures != (Figures{Position: figures.Position, Level: true}) {
				t.Errorf("when all has expired there are still %v, and %+v", files, figures)
			}
			if r.warnings.Len() > 0 {
				t.Errorf("a power cut must not look like damage: %s", &r.warnings)
			}
			for table := byte('a'); table <= 'z'; table++ {
				for k := range r.scan([]byte{table}, nil) {
					if table != tablePosition {
						t.Errorf("the index still has %q", k)
					}
				}
			}
		})
	}
}

func TestAFailedWriteStopsTheStore(t *testing.T) {
	for name, fault := range map[string]disktest.Fault{"persisted": disktest.SyncPersists, "dropped": disktest.SyncDrops, "torn": disktest.WriteTears} {
		t.Run(name, func(t *testing.T) {
			r, first, second := newRig(t), sample(1, 1), sample(1, 2)
			r.keep(10, first)
			r.disk.FailOnce(fault)
			for range 2 { // the second time the disk would oblige
				if r.Keep(t.Context(), []Ballot{second}, gateway, 10) == nil || r.Renew(first.Row, gateway, 20) {
					t.Fatal("it vouches for a ballot after a failed write")
				}
			}

			// It starts again with no power cut, and so may find the ballot in the kernel's cache.
			r.openOn(r.disk)
			if had := r.Renew(second.Row, gateway, 20); had != (fault != disktest.WriteTears) {
				t.Fatalf("it has the ballot: %t", had)
			} else if had {
				r.keep(20, Ballot{Row: second.Row})
			} else {
				r.keep(20, second)
			}
			r.crash()
			r.want(true, "after a power cut", first, second)
		})
	}
}

func TestABallotThatIsNotTakenGoesAfterItsLastExpiry(t *testing.T) {
	r, once, twice := newRig(t), sample(1, 1), sample(1, 2)
	r.keep(10, once, twice)
	written := r.disk.Written.Load()
	if !r.Renew(twice.Row, gateway, 20) || r.Renew(sample(1, 3).Row, gateway, 20) {
		t.Fatal("it does not know which ballots it has")
	}
	r.keep(20, Ballot{Row: twice.Row})
	if more := r.disk.Written.Load() - written; more != headerSize {
		t.Errorf("a copy took %d bytes", more)
	}
	r.crash()
	if own, all := r.Untaken(gateway); own != written || all != written {
		t.Errorf("the gateway is charged %d bytes, and its kind %d; want %d", own, all, written)
	}
	r.tidyAt(11)
	r.want(true, "before the mark", once, twice)
	r.Mark()
	r.tidyAt(20)
	r.want(false, "after its expiry", once)
	r.want(true, "at its second expiry", twice)
	r.tidyAt(21)
	r.want(false, "after that", twice)
}

func TestWhoeverRenewsABallotIsChargedForIt(t *testing.T) {
	r, b, other := newRig(t), sample(1, 1), Source{ID: 8}
	r.keep(10, b)
	r.Renew(b.Row, other, 20)
	first, _ := r.Untaken(gateway)
	if second, _ := r.Untaken(other); first != 0 || second != headerSize+1000 {
		t.Errorf("the first gateway is charged %d bytes, and the second %d", first, second)
	}
}

func TestWhatWasSignedForOutlastsItsPoll(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, signed, spare, fetched, ofOpenPoll := newRig(t), sample(1, 1), sample(1, 2), bareOf(sample(1, 3)), sample(2, 1)
		r.keep(10, signed, spare, ofOpenPoll)
		r.take(mine, signed)
		r.take(others, spare)
		r.take(others, fetched)
		r.take(others, ofOpenPoll)
		must(0, r.Fill(t.Context(), []Ballot{fetched, bareOf(signed)}))
		r.Mark()
		r.tidyAt(50)
		r.want(true, "while the poll is open", signed, spare, fetched)

		r.tell(func(n News) { n.End(1, 100) })
		r.tidyAt(100)
		r.want(true, "within the retention", signed)
		r.want(false, "once the poll is final", spare, fetched)

		time.Sleep(2 * r.cfg.SegmentAge)
		r.tidyAt(101)
		r.want(false, "after the retention", signed)
		r.want(true, "after another poll's retention", ofOpenPoll)
		if files := r.disk.Files(segments, ""); len(files) != 1 || must(r.disk.Stat(files[0])).Size() != headerSize+1000 {
			t.Errorf("one ballot is left, in %v", files)
		}
	})
}

func TestTheScrubFindsAFlippedBit(t *testing.T) {
	for _, offset := range []int64{0, 399, 400, 999} {
		r, b := newRig(t), sample(1, 1)
		r.keep(10, b, sample(1, 2))
		r.take(mine, b)
		r.Mark()
		r.disk.Flip(r.disk.Files(segments, "")[0], headerSize+offset)
		must(0, r.Scrub(t.Context(), func(int) error { return nil }))
		if r.openOn(r.disk); r.Progress().Missing != 1 {
			t.Fatalf("a restart forgets the flip at %d", offset)
		}
		r.Mark()
		for _, need := range []Need{{}, {Job: 1}, {Whole: true}} {
			if wants := must(r.Wants(need, nil, 9)); offset >= 400 && !need.Whole {
				if len(wants) > 0 || !r.has(bareOf(b)) {
					t.Fatalf("a flip in the proof, at %d, costs the ciphertext", offset)
				}
			} else if len(wants) != 1 || !proto.Equal(wants[0].Row, b.Row) || wants[0].Holders != mine {
				t.Fatalf("after a flip at %d, %+v gives %v", offset, need, wants)
			}
		}
		if progress := r.Progress(); r.Renew(b.Row, gateway, 20) || progress.Level || progress.Missing != 1 {
			t.Fatalf("it relies on a ballot with a flip at %d: %+v", offset, progress)
		}
		must(0, r.Fill(t.Context(), []Ballot{b}))
		if !r.has(b) || !r.Progress().Level {
			t.Fatal("a fetched copy does not mend it")
		}
	}
}

func TestARecordThatFailedOneReadIsKept(t *testing.T) {
	r, b := newRig(t), sample(1, 1)
	r.keep(10, b, sample(1, 2), sample(1, 3))
	r.take(mine, b)
	r.crash()
	file := r.disk.Files(segments, "")[0]
	r.disk.Flip(file, 500)
	r.Mark()
	r.tidyAt(50)
	r.want(false, "while it reads wrong", b)
	r.disk.Flip(file, 500)
	r.want(true, "once it reads right", bareOf(b), b)
	if !r.Progress().Level {
		t.Error("it is still wanted")
	}
}

func TestTheIndexIsRebuilt(t *testing.T) {
	rot := func(suffix string) func(*disktest.Disk) {
		return func(d *disktest.Disk) {
			for _, name := range d.Files("box/index", suffix) {
				d.Edit(name, func(data []byte) []byte { return bytes.ReplaceAll(data, []byte{1}, []byte{2}) })
			}
		}
	}
	for name, harm := range map[string]func(*disktest.Disk){
		"deleted":    func(d *disktest.Disk) { d.RemoveAll("box/index") },
		"its tables": rot(".sst"),
		"every file": rot(""),
	} {
		t.Run(name, func(t *testing.T) {
			r, whole, bare := newRig(t), sample(1, 1), bareOf(sample(1, 2))
			r.keep(10, whole)
			r.take(mine, whole)
			r.tidyAt(500) // so a leaf that is later than its expiry comes before that of the second
			r.take(others, bare)
			must(0, r.Fill(t.Context(), []Ballot{bare}))
			r.openOn(r.disk, func() { harm(r.disk) })
			r.Mark()
			r.tidyAt(600)
			r.want(true, "afterwards", whole, bare)
			if rows := must(r.Rows(1, 0, 9)); len(rows) != 2 || !proto.Equal(rows[1], bare.Row) || !r.Progress().Level {
				t.Errorf("it has the rows %v, and %+v", rows, r.Progress())
			}
		})
	}
}

func TestSegmentsThatAreOlderThanTheIndexAreNoticedAtOnce(t *testing.T) {
	r, first, second := newRig(t), sample(1, 1), sample(1, 2)
	r.keep(10, first, second)
	r.take(mine, first)
	r.take(mine, second)
	r.openOn(r.disk, func() {
		r.disk.Edit(r.disk.Files(segments, "")[0], func(data []byte) []byte { return data[:len(data)-1] })
	})
	if r.Progress().Missing != 1 {
		t.Fatal("it takes a scrub to notice")
	}
	r.Mark()
	if progress := r.Progress(); progress.Level || progress.Missing != 1 || !r.has(first) {
		t.Errorf("with its last byte gone: %+v", progress)
	}
}

func TestLaterWantsDoNotKeepAStoreFromBeingLevel(t *testing.T) {
	r, early := newRig(t), bareOf(sample(1, 1))
	r.take(others, early)
	r.Mark()
	r.take(others, sample(1, 2))
	before := r.Progress()
	must(0, r.Fill(t.Context(), []Ballot{early}))
	if after := r.Progress(); before.Level || !after.Level || after.Missing != 1 {
		t.Errorf("%+v, and then %+v", before, after)
	}
}

func TestAFolderServesOneBox(t *testing.T) {
	disk := disktest.New()
	config := configOf(disk, "box")
	first := must(Open(config))
	if _, err := Open(config); err == nil {
		t.Error("it opened twice")
	}
	must(0, first.Close())
	config.FS = disk.AfterCrash(vfs.CrashCloneCfg{})
	for _, config.Stamp = range []Stamp{{Keeper: 2}, {Keeper: 1, Shard: 1}, {Keeper: 1, Network: [32]byte{1}}} {
		if _, err := Open(config); !errors.Is(err, ErrForeign) {
			t.Errorf("%v: %v", config.Stamp, err)
		}
	}
}

func TestADamagedStampIsWrittenAgain(t *testing.T) {
	r, path := newRig(t), "box/"+stampFile
	r.keep(10, sample(1, 1))
	for at := range len(r.cfg.Stamp.text()) {
		r.openOn(r.disk, func() { r.disk.Flip(path, int64(at)) })
		r.openOn(r.disk, func() { r.disk.Edit(path, func(data []byte) []byte { return data[:at] }) })
	}
	r.want(true, "with a new stamp", sample(1, 1))
	other := configOf(r.disk.AfterCrash(vfs.CrashCloneCfg{}), "box")
	other.Stamp.Keeper++
	if _, err := Open(other); !errors.Is(err, ErrForeign) {
		t.Errorf("another box opens it: %v", err)
	}
}

func TestThoseWhoWaitShareASync(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		resume := r.disk.Hang()
		var callers sync.WaitGroup
		for serial := range uint32(50) {
			callers.Go(func() { r.keep(10, sample(1, serial)) })
			synctest.Wait()
		}
		impatient, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if r.Keep(impatient, []Ballot{sample(2, 0)}, gateway, 10) == nil || r.has(sample(1, 0)) || r.Stalled() != time.Second {
			t.Errorf("a hung disk has answered, or has stalled for %v", r.Stalled())
		}
		resume()
		callers.Wait()
		if syncs := r.disk.Syncs.Load(); syncs != 2 {
			t.Errorf("%d syncs", syncs)
		}
	})
}

func FuzzReadRecords(f *testing.F) {
	f.Add(slices.Concat(append(newRecord(sample(1, 1), promise{9, gateway}).pieces, newRecord(Ballot{Row: sample(1, 1).Row}, promise{}).pieces...)...))
	f.Add(slices.Concat(append([][]byte{{1}}, newRecord(encoded(1), promise{}).pieces...)...))
	f.Fuzz(func(t *testing.T, data []byte) {
		end := int64(0)
		for r := range readRecords(bytes.NewReader(data), int64(len(data))) {
			at := data[r.offset:]
			if r.offset < end || r.size() > int64(len(at)) || r.damage != r.check(at[headerSize:r.size()]) ||
				(!r.salvaged && (r.offset != end || keyOf(r.Key.row()) != key(at))) {
				t.Fatalf("%+v is not next in %x", r, data)
			}
			end = r.offset + r.size()
		}
	})
}

type countingDisk struct {
	vfs.FS
	opened *int
}

func (d countingDisk) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	if d.PathDir(name) == segments {
		*d.opened++
	}
	return d.FS.Open(name, options...)
}

func TestAReaderOpensEachSegmentOfARunOnce(t *testing.T) {
	disk, opened := disktest.New(), 0
	s := must(Open(configOf(countingDisk{disk, &opened}, "box")))
	defer s.Close()
	const count = 30
	for serial := range uint32(count) {
		must(0, s.Keep(t.Context(), []Ballot{sample(1, serial)}, gateway, 1000))
	}
	reader := s.NewReader()
	defer reader.Close()
	for serial := range uint32(count) {
		want := sample(1, serial)
		if bare, proof, err := reader.Read(want.Row, true, nil); err != nil || !bytes.Equal(bare, slices.Concat(want.Bare...)) || !bytes.Equal(proof, want.Proof) {
			t.Fatalf("ballot %d reads back wrong: %v", serial, err)
		}
	}
	if files := len(s.segments); files < 2 || opened != files {
		t.Errorf("%d segments were opened %d times; want several, once each", files, opened)
	}
}
