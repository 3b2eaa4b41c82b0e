// Package news passes polls' milestones and notes on to observers, from the cosigned log that a gateway follows anyway.
// An observer has a poll's record already, and needs only the leaves that follow it. Each is proved under the checkpoint
// that it came with, so nothing is kept of the log's tree, or of a poll that has no news. See journal/news-from-the-log.md.
package news

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/evidence"
)

const (
	// Budget holds all the leaves of 20,000 polls' closes.
	Budget = 128 << 20
	// keptFor is ample for a reader to move here from another gateway.
	keptFor = time.Minute
	// perItem is the memory of an item besides its leaf and its path.
	perItem = 192
)

// A Feed keeps the latest news. It is safe for concurrent use.
type Feed struct {
	budget int
	isLive func() bool

	mu sync.Mutex
	// items has all the news among the leaves from the index from until before next.
	items      []*item
	from, next uint64
	size       int
	byJob      map[uint64][]*item
	// readers has those who wait for each job. Those who want all are under everyJob.
	readers map[uint64]map[*reader]bool
}

// everyJob is no job's number.
const everyJob = 0

// An item is one leaf with its proof. It never changes.
type item struct {
	job, index     uint64
	came           time.Time
	isSeal, isNote bool
	checkpoint     string
	data           []byte
	// path is in one piece, which halves its memory.
	path []byte
}

func newItem(leaf *evidence.Leaf, now time.Time) *item {
	proof := leaf.Proof()
	return &item{
		job: leaf.Job, index: leaf.Index, came: now, isSeal: leaf.GetSealed() != nil, isNote: leaf.GetLeftInLine() != nil,
		checkpoint: proof.Checkpoint, data: proof.Leaves[0].Data, path: slices.Concat(proof.Leaves[0].Path...),
	}
}

// size counts half of the checkpoint, which the items of one run share.
func (it *item) size() int { return len(it.data) + len(it.path) + len(it.checkpoint)/2 + perItem }

// proofsOf gives items that came together one proof.
func proofsOf(items []*item) (proofs []*api.LogProof) {
	for _, it := range items {
		if len(proofs) == 0 || proofs[len(proofs)-1].Checkpoint != it.checkpoint {
			proofs = append(proofs, &api.LogProof{Checkpoint: it.checkpoint})
		}
		proof := proofs[len(proofs)-1]
		path := slices.AppendSeq(make([][]byte, 0, len(it.path)/tlog.HashSize), slices.Chunk(it.path, tlog.HashSize))
		proof.Leaves = append(proof.Leaves, &api.LogProof_Leaf{Index: it.index, Data: it.data, Path: path})
	}
	return proofs
}

// New returns a feed that keeps at most so many bytes, and awaits [Feed.Begin].
// isLive reports whether a lack of leaves means that the log has no more.
func New(budget int, isLive func() bool) *Feed {
	return &Feed{budget: budget, isLive: isLive, byJob: map[uint64][]*item{}, readers: map[uint64]map[*reader]bool{}}
}

// Begin takes the index of the first leaf that will be read. It comes before any other use.
func (f *Feed) Begin(index uint64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.from, f.next = index, index
}

// Read takes the log's next leaves. It never waits for a reader.
func (f *Feed) Read(run *evidence.Run) {
	var items []*item
	now := time.Now()
	for _, leaf := range run.Leaves {
		if evidence.IsMilestone(leaf.Event.Event) || leaf.GetLeftInLine() != nil {
			items = append(items, newItem(leaf, now))
		}
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, it := range items {
		f.items, f.byJob[it.job], f.size = append(f.items, it), append(f.byJob[it.job], it), f.size+it.size()
		for _, id := range [...]uint64{it.job, everyJob} {
			for r := range f.readers[id] {
				r.alert(it.index)
			}
		}
	}
	f.next = uint64(run.After.N)
	f.forget(now)
}

// forget drops the oldest items, while they are too many or too old.
func (f *Feed) forget(now time.Time) {
	for len(f.items) > 0 && (f.size > f.budget || now.Sub(f.items[0].came) > keptFor) {
		it := f.items[0]
		f.items[0], f.items = nil, f.items[1:]
		f.from, f.size = it.index+1, f.size-it.size()
		if f.byJob[it.job] = slices.Delete(f.byJob[it.job], 0, 1); len(f.byJob[it.job]) == 0 {
			delete(f.byJob, it.job)
		}
	}
}

// since returns the items from a leaf's index on.
func since(items []*item, index uint64) []*item {
	first, _ := slices.BinarySearchFunc(items, index, func(it *item, index uint64) int { return cmp.Compare(it.index, index) })
	return items[first:]
}
