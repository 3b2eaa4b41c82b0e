package holder

import (
	"container/list"
	"context"
	"sync"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/intake"
	"github.com/quorumglass/quorumglass/internal/sys/sleep"
)

// delays knows whether the box has lately kept work waiting, or turned it away for its own lack.
// Nobody is blamed for such a time, so nothing that a member can bring about at will may count. The zero value is ready.
type delays struct {
	mu sync.Mutex
	// waits has when each began, the oldest first.
	waits    list.List
	lackedAt time.Time
}

func (d *delays) begin() (done func()) {
	d.mu.Lock()
	defer d.mu.Unlock()
	wait := d.waits.PushBack(time.Now())
	return func() {
		d.mu.Lock()
		defer d.mu.Unlock()
		d.waits.Remove(wait)
	}
}

func (d *delays) noteLack() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.lackedAt = time.Now()
}

func (d *delays) behind() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return time.Since(d.lackedAt) < intake.WorkLag || d.longest() >= intake.WorkLag
}

// longest needs d.mu held.
func (d *delays) longest() time.Duration {
	if oldest := d.waits.Front(); oldest != nil {
		return time.Since(oldest.Value.(time.Time))
	}
	return 0
}

// LongestWait returns for how long the oldest work at this box has been waiting.
func (h *Holder) LongestWait() time.Duration {
	h.delays.mu.Lock()
	defer h.delays.mu.Unlock()
	return h.delays.longest()
}

// Waiting notes that some work waits at this box until done is called. If that takes long, the box is behind.
func (h *Holder) Waiting() (done func()) { return h.delays.begin() }

// Behind reports what the box's next word will say.
func (h *Holder) Behind() bool {
	return h.delays.behind() || h.cfg.Store.Fit(api.Worked_KIND_DEALING) != nil || h.cfg.Store.Fit(api.Worked_KIND_SHARE) != nil
}

// mindLog makes the box behind while it is so in the log. A piece that waits for its leaf does not, since any member can send one too early.
func (h *Holder) mindLog(ctx context.Context) {
	for sleep.For(ctx, intake.WorkLag/4) == nil {
		select {
		case <-h.doubtLog:
			done := h.Waiting()
			h.cfg.Log.CatchUp(ctx)
			done()
		case <-ctx.Done():
		}
	}
}
