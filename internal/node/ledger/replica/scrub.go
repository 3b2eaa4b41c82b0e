package replica

import (
	"time"

	"github.com/quorumglass/quorumglass/internal/node/ledger/replica/core"
	"github.com/quorumglass/quorumglass/internal/sys/sleep"
)

const (
	// scrubRate, in bytes a second, is the fastest that the data folder is read to check it.
	scrubRate = 8 << 20
	// scrubStep is how much is read between two pauses.
	scrubStep = 256 << 10
)

// scrubLoop reads all that the replica keeps, again and again. Damage that nobody
// reads would otherwise be found only when another replica needs a copy.
func (r *Replica) scrubLoop() {
	var unpaid int
	pace := func(bytes int) {
		unpaid += bytes
		if unpaid >= scrubStep {
			sleep.For(r.ctx, time.Duration(unpaid)*time.Second/scrubRate)
			unpaid = 0
		}
	}
	for rest := r.cfg.ScrubRest; sleep.For(r.ctx, rest) == nil; {
		began := time.Now()
		r.store.Scrub(r.ctx, pace)
		r.shelf.Scrub(r.ctx, pace)
		r.blobs.Scrub(r.ctx, pace)
		r.scrubs.Add(1)
		rest = max(r.cfg.ScrubRest, time.Since(began))
	}
}

// reportDamage tells the Node, which decides when the replica can be spared to rebuild.
func (r *Replica) reportDamage() {
	select {
	case <-r.store.Damaged():
		r.loop.report((*core.Node).Damaged)
	case <-r.ctx.Done():
	}
}
