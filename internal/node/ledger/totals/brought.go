package totals

import (
	"bytes"
	"slices"
	"sync"
)

// BytesPerBox is about what one box brings of a thousand usual totals.
const BytesPerBox = 16 << 20

// A Box is one keeper's in one shard.
type Box struct{ Shard, Keeper uint32 }

// Brought keeps the bytes of totals that wait for more signatures, so that one box can bring them for all.
// Each box has its own room, and one place for each job. It is safe for concurrent use, and its zero value is ready.
type Brought struct {
	mu    sync.Mutex
	byJob map[uint64][]brought
	used  map[Box]int
}

type brought struct {
	by         Box
	hash, data []byte
}

// Keep takes a copy of bytes that have that hash, in place of the box's last for the job.
// It does nothing if they are here already, or if the box has no room left.
func (b *Brought) Keep(job uint64, by Box, hash, data []byte) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.find(job, hash) != nil {
		return
	}
	b.drop(job, func(other brought) bool { return other.by == by })
	if b.used[by]+len(data) > BytesPerBox {
		return
	}
	if b.byJob == nil {
		b.byJob, b.used = map[uint64][]brought{}, map[Box]int{}
	}
	b.byJob[job] = append(b.byJob[job], brought{by, slices.Clone(hash), slices.Clone(data)})
	b.used[by] += len(data)
}

// Find returns the bytes of a job's total that have a hash, or nil.
func (b *Brought) Find(job uint64, hash []byte) []byte {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.find(job, hash)
}

func (b *Brought) find(job uint64, hash []byte) []byte {
	for _, kept := range b.byJob[job] {
		if bytes.Equal(kept.hash, hash) {
			return kept.data
		}
	}
	return nil
}

// Forget makes room, once a job's total is in the log.
func (b *Brought) Forget(job uint64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.drop(job, func(brought) bool { return true })
}

// KeepOnly forgets the jobs that await no total.
func (b *Brought) KeepOnly(awaits func(job uint64) bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for job := range b.byJob {
		if !awaits(job) {
			b.drop(job, func(brought) bool { return true })
		}
	}
}

func (b *Brought) drop(job uint64, which func(brought) bool) {
	var rest []brought
	for _, kept := range b.byJob[job] {
		if which(kept) {
			b.used[kept.by] -= len(kept.data)
		} else {
			rest = append(rest, kept)
		}
	}
	if delete(b.byJob, job); rest != nil {
		b.byJob[job] = rest
	}
}
