package backlog

import (
	"time"

	"github.com/quorumglass/quorumglass/internal/protocol/intake"
)

const (
	// A window is of the slices, of 39 KB each, that may be on their way in
	// dealings. The widest is those of 33 jobs at 6 of 10, which keeps a ledger and
	// its dealers busy on 32 cores. More would only wait.
	widest, narrowest = 2000, 240
	// A rush begins at the first width, which grows by so much a second.
	firstWidth, growth = 800, 600
	// The widths grow with the round trip beyond this, as TCP's window does.
	windowRoundTrip = 15 * time.Millisecond

	// A replica that lags by maxLag has more work than processors, or its machine has.
	maxLag = 15 * time.Millisecond
	// narrowEvery gives one narrowing the time to show before the next.
	narrowEvery = 250 * time.Millisecond
	// forgetAfter is how long without a draw ends a rush.
	forgetAfter = 10 * time.Second
)

// A window finds how much a network can take, as TCP's does: it widens slowly
// while it is full, and narrows sharply when the leader lags, or the boxes do. It is never much wider than its flow.
type window struct {
	width            float64
	looked, narrowed time.Time
	// short is when the leader or the boxes were last known to be short of processor time.
	short    time.Time
	distance distance
	flow     flow
}

// admits reports whether there is room beside so many slices.
func (w *window) admits(slices int64, view View) bool {
	elapsed := view.Now.Sub(w.looked)
	if w.looked = view.Now; elapsed.Abs() > forgetAfter {
		w.width, w.flow, elapsed = firstWidth, flow{}, 0
	}
	strained := view.Lag >= maxLag || view.Behind
	// A box says that it is behind once work has waited for WorkLag, so a narrowing takes that long to show there.
	if since := view.Now.Sub(w.narrowed).Abs(); (view.Lag >= maxLag && since >= narrowEvery) || (view.Behind && since >= intake.WorkLag) {
		w.width, w.narrowed, w.short = max(w.width*2/3, narrowest), view.Now, view.Now
	}
	slack := int64(narrowest)
	if w.isShort() {
		slack /= tightening
	}
	if w.flow.look(view, w.isShort()); !w.flow.admits(slices - w.distance.widen(slack, view.RoundTrip)) {
		if w.isShort() { // they keep up only because draws are held back
			w.short = view.Now
		}
		return false
	}
	room := slices < w.distance.widen(int64(w.width), view.RoundTrip)
	if !room && !strained {
		w.width = min(w.width+growth*min(elapsed.Abs(), narrowEvery).Seconds(), widest)
	}
	return room
}

func (w *window) isShort() bool { return w.looked.Sub(w.short).Abs() < forgetAfter }

// A distance is the least round trip seen, since load makes them longer.
type distance struct{ least time.Duration }

// widen notes a round trip, which is zero if unknown, and scales a width to the distance.
func (d *distance) widen(width int64, roundTrip time.Duration) int64 {
	if roundTrip > 0 && (d.least == 0 || roundTrip < d.least) {
		d.least = roundTrip
	}
	return width * int64(max(d.least, windowRoundTrip)) / int64(windowRoundTrip)
}
