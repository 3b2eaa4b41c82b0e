package piecestore

import (
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"testing"
)

// Crashes, misreads and prunes come in any order. None touches a confirmed piece on the disk, so none may cost one.
func TestNoRunOfFaultsCostsAConfirmedPiece(t *testing.T) {
	for seed := range uint64(12) {
		f := &faults{t: t, s: open(t, t.TempDir()), random: rand.New(rand.NewPCG(seed, 0)), confirmed: map[int]bool{}}
		f.put()
		for range 25 {
			work := []func(){f.put, f.put, f.prune, f.read, f.crash}[f.random.IntN(5)]
			if size := f.s.Size(job); size > 0 && f.random.IntN(2) == 0 {
				f.misread(f.offsetBelow(size), work)
			} else {
				work()
			}
		}
		f.s.Forget(job)
		got := held(t, f.s, faultyPieces)
		for number := range f.confirmed {
			if !slices.Contains(got, number) {
				t.Errorf("seed %d: of %v, only %v are left", seed, slices.Sorted(maps.Keys(f.confirmed)), got)
				break
			}
		}
	}
}

const faultyPieces = 8

type faults struct {
	t         *testing.T
	s         *Store
	random    *rand.Rand
	confirmed map[int]bool
}

// offsetBelow favours the file's two ends, since its middle may be a hole.
func (f *faults) offsetBelow(size int64) int {
	offset := f.random.Int64N(min(size, 300))
	if f.random.IntN(3) > 0 {
		offset = size - 1 - offset
	}
	return int(offset)
}

// misread lasts through an opening, and then through some work unless that byte has been cut off.
func (f *faults) misread(offset int, work func()) {
	f.s.Forget(job)
	cut := false
	misread(f.s, offset, func() {
		f.read()
		cut = f.s.Size(job) <= int64(offset)
		if !cut {
			work()
		}
	})
	if cut {
		work()
	}
}

func (f *faults) put() {
	number := f.random.IntN(faultyPieces)
	put(f.t, f.s, piece(number))
	f.confirmed[number] = true
}

func (f *faults) read() { held(f.t, f.s, faultyPieces) }

func (f *faults) prune() {
	delete(f.confirmed, f.random.IntN(faultyPieces))
	f.s.Prune(job, func(batch BatchID) bool { return f.confirmed[int(batch[0])] })
}

// crash comes during a put, and leaves part of its record, or zeros in some of it.
func (f *faults) crash() {
	p := piece(faultyPieces + f.random.IntN(1<<15))
	put(f.t, f.s, p)
	f.s.Forget(job)
	size, lost := f.s.Size(job), 1+f.random.Int64N(headerOf(p).size()+int64(len(p.Data)))
	os.Truncate(f.s.path(job), size-lost)
	if f.random.IntN(2) == 0 {
		os.Truncate(f.s.path(job), size-f.random.Int64N(lost))
	}
}
