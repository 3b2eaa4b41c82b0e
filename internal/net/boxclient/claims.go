package boxclient

// Answers from several boxes share the caller's link. So a box that is asked beside a slow one is
// asked for other rows. That helps if the first box is what is slow, and wastes little if the link is.

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"github.com/quorumglass/quorumglass/internal/protocol/intake"
)

// A portion is how many rows to ask of a box in one call: about as many as have lately come within patience.
type portion struct{ rows atomic.Int64 }

// firstPortion is for a link of which nothing is known. With no leastPortion, one slow box could have the others asked a row at a time.
const firstPortion, leastPortion = 32, 8

// note takes for how long the answer for some rows was arriving.
func (p *portion) note(rows int, took time.Duration) {
	fits := int64(time.Duration(rows) * patience / max(took, time.Millisecond))
	if took <= patience {
		fits = max(fits, p.rows.Load())
	}
	p.rows.Store(min(max(fits, leastPortion), intake.MaxRows))
}

// A claim is the places of the rows that one call has asked for.
type claim struct {
	places []int
	// repeats is set if they are all arriving from other boxes.
	repeats bool
	// began is when its answer began to arrive, or nil.
	began atomic.Pointer[time.Time]
}

func (c *claim) begin() { c.began.Store(new(time.Now())) }

// took returns for how long the answer has been arriving.
func (c *claim) took() time.Duration { return time.Since(*cmp.Or(c.began.Load(), new(time.Now()))) }

// claim returns what a box is to be asked for next, or nil. Rows that nobody has been asked for come first, and then
// those of boxes that are silent. Last come those that are arriving, of which it takes one at first, and twice as many with each such repeat.
func (f *fetch) claim(answered []bool, repeats int) *claim {
	const silent, arriving = 1, 1 << 8
	f.mu.Lock()
	defer f.mu.Unlock()
	covered := make([]int, len(f.rows))
	for other := range f.claims {
		weight := silent
		if other.began.Load() != nil {
			weight = arriving
		}
		for _, place := range other.places {
			covered[place] += weight
		}
	}
	var places []int
	for place := range f.rows {
		if f.ballots[place] == nil && !answered[place] {
			places = append(places, place)
		}
	}
	if len(places) == 0 {
		return nil
	}
	slices.SortStableFunc(places, func(a, b int) int { return cmp.Compare(covered[a], covered[b]) })
	most := int(f.portion.rows.Load())
	if covered[places[0]] >= arriving {
		most = min(most, 1<<min(repeats, 8))
	} else {
		places = slices.DeleteFunc(places, func(place int) bool { return covered[place] >= arriving })
	}
	c := &claim{places: places[:min(most, len(places))], repeats: covered[places[0]] >= arriving}
	f.claims[c] = true
	return c
}

func (f *fetch) release(c *claim) {
	if c.began.Load() != nil {
		f.portion.note(len(c.places), c.took())
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	delete(f.claims, c)
}
