package carrier

import (
	"cmp"
	"math/bits"
	"slices"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/hedge"
)

// words is what the boxes have said of one batch, and decides when that is enough. It has no I/O or clock.
// Boxes are numbered from 0, and sets of them are bits.
type words struct {
	boxes, want int
	// picky passes over a box that is behind, while another may not be. Only words that are not behind show that a shard serves.
	picky bool

	given []*api.WorkWord
	// objectors has, for each piece, the boxes that refused it. objected has all of those, and failed all whose last answer was no word.
	objectors        []uint32
	objected, failed uint32
}

func newWords(boxes, want, pieces int) *words {
	return &words{boxes: boxes, want: want, picky: pieces == 0, objectors: make([]uint32, pieces)}
}

// take is given nil for a box that failed.
func (w *words) take(box int, response *api.StoreWorkResponse) hedge.Verdict {
	if response.GetWord() == nil {
		return w.refuse(box, response)
	}
	switch w.given, w.failed = append(w.given, response.Word), w.failed&^(1<<box); {
	case !w.counts(response.Word):
		return hedge.Drop
	case w.counted() < w.want:
		return hedge.Keep
	}
	return hedge.Done
}

func (w *words) refuse(box int, response *api.StoreWorkResponse) hedge.Verdict {
	if w.failed |= 1 << box; response == nil {
		return hedge.Retry
	}
	w.objected |= 1 << box
	for i, verdict := range response.Verdicts {
		if verdict != api.Reason_REASON_UNSPECIFIED {
			w.objectors[i] |= 1 << box
		}
	}
	return hedge.Drop
}

func (w *words) counts(word *api.WorkWord) bool { return !w.picky || !word.Behind }

// holders returns the boxes that have a piece's bytes, given those that had. One that objects to some pieces keeps the others.
func (w *words) holders(piece int, had uint32) uint32 {
	return (had | w.signers() | w.objected) &^ w.objectors[piece]
}

// since returns, by box, the words that are dated no earlier than some time.
func (w *words) since(ms int64) map[int]*api.WorkWord {
	young := map[int]*api.WorkWord{}
	for _, word := range w.given {
		if word.TimeMs >= ms {
			young[int(word.Keeper-1)] = word
		}
	}
	return young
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

// awaited counts the boxes that may yet sign, given those that seem dead.
func (w *words) awaited(dead uint32) int {
	return w.boxes - bits.OnesCount32(w.signers()|w.failed|dead)
}

// blocked reports whether too few boxes seem able to sign.
func (w *words) blocked(dead uint32) bool { return len(w.given)+w.awaited(dead) < w.want }

// hopeless reports whether to stop waiting. A box that seems dead may only be busy, and to begin again
// would waste what it has done. So it is given up only if there is something better to do.
func (w *words) hopeless(dead uint32) bool {
	if len(w.given) >= w.want {
		return w.counted()+w.awaited(dead) < w.want
	}
	return w.blocked(0) || (w.objected != 0 && w.blocked(dead))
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
