package carrier

import (
	"cmp"
	"slices"

	"github.com/quorumglass/quorumglass/api"
)

// words is what the boxes have said of one batch, and decides when that is enough. It has no I/O or clock.
// Boxes are numbered from 0, and sets of them are bits.
type words struct {
	boxes, want int
	// picky passes over a box that is behind, while another may not be. Only words that are not behind show that a shard serves.
	picky bool

	given []*api.WorkWord
	// objectors has, for each piece, the boxes that refused it. failed has those whose last answer was no word.
	objectors []uint32
	failed    uint32
}

func newWords(boxes, want, pieces int) *words {
	return &words{boxes: boxes, want: want, picky: pieces == 0, objectors: make([]uint32, pieces)}
}

// sign reports whether a word counts toward what is wanted.
func (w *words) sign(word *api.WorkWord) (counts bool) {
	w.given, w.failed = append(w.given, word), w.failed&^(1<<(word.Keeper-1))
	return w.counts(word)
}

func (w *words) counts(word *api.WorkWord) bool { return !w.picky || !word.Behind }

func (w *words) fail(box int) { w.failed |= 1 << box }

func (w *words) object(box int, verdicts []api.Reason) {
	w.fail(box)
	for i, verdict := range verdicts {
		if verdict != api.Reason_REASON_UNSPECIFIED {
			w.objectors[i] |= 1 << box
		}
	}
}

func (w *words) signers() (set uint32) {
	for _, word := range w.given {
		set |= 1 << (word.Keeper - 1)
	}
	return set
}

func (w *words) counted() (n int) {
	for _, word := range w.given {
		if w.counts(word) {
			n++
		}
	}
	return n
}

func (w *words) enough() bool { return w.counted() >= w.want }

// hopeless reports whether to stop waiting, given the boxes that seem dead.
func (w *words) hopeless(dead uint32) bool {
	awaited := 0
	for box := range w.boxes {
		if (w.signers()|w.failed|dead)>>box&1 == 0 {
			awaited++
		}
	}
	if len(w.given)+awaited < w.want {
		return true
	}
	return len(w.given) >= w.want && w.counted()+awaited < w.want
}

// quorum returns exactly Q words by rising keeper, or nil if there are too few.
func (w *words) quorum() []*api.WorkWord {
	if len(w.given) < w.want {
		return nil
	}
	var chosen, behind []*api.WorkWord
	for _, word := range w.given {
		if w.counts(word) {
			chosen = append(chosen, word)
		} else {
			behind = append(behind, word)
		}
	}
	chosen = append(chosen, behind...)[:w.want]
	slices.SortFunc(chosen, func(a, b *api.WorkWord) int { return cmp.Compare(a.Keeper, b.Keeper) })
	return chosen
}

// regroup parts a batch by who objected, so that one piece cannot keep the others from a word. Each group keeps its order.
func (w *words) regroup(batch []*parcel) map[uint32][]*parcel {
	groups := map[uint32][]*parcel{}
	for i, p := range batch {
		groups[w.objectors[i]] = append(groups[w.objectors[i]], p)
	}
	return groups
}
