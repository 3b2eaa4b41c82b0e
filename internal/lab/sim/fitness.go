package sim

import (
	"time"

	"github.com/quorumglass/quorumglass/internal/node/ledger/cosign"
)

// This file follows package ledger's fitness.go and quorum.go, and has their times.
const (
	barrierTimeout                          = 5 * time.Second
	touchTimeout, touchInterval, touchRetry = 2 * time.Second, 250 * time.Millisecond, 20 * time.Millisecond
)

// fitness is what a replica knows of its own log.
type fitness struct {
	firstFloor       cosign.Head
	proven, offFloor bool
}

// fit is false while package ledger's whyNotServing would have a reason.
func (r *replica) fit() bool { return r.status.Stuck == "" && r.open() && !r.astray() && r.proven }

func (r *replica) astray() bool { return r.offFloor || r.cosigner.Rival() != nil }

func (r *replica) unfit() error {
	if r.fit() {
		return nil
	}
	return errUnavailable
}

// barrier succeeds once the replica has applied all that was committed, and may answer from that.
func (r *replica) barrier(done func(error)) { r.catchUp(barrierTimeout, func() {}, done) }

func (r *replica) catchUp(patience time.Duration, caughtUp func(), done func(error)) {
	over := false
	end := func(err error) {
		if !over {
			over = true
			done(err)
		}
	}
	r.after(patience, func() { end(errUnavailable) })
	r.read(func(err error) {
		if over || err != nil {
			end(err)
			return
		}
		caughtUp()
		r.vouch(end)
	})
}

func (r *replica) vouch(done func(error)) {
	if r.proven {
		done(r.unfit())
		return
	}
	head := r.ledger.head()
	r.offFloor = r.cosigner.CheckFloor(r.firstFloor, head) != nil
	if r.offFloor {
		done(errUnavailable)
		return
	}
	prove(r, []uint64{uint64(head.N - 1)}, head, func(_ cosign.Head, err error) {
		r.proven = r.proven || err == nil
		done(r.unfit())
	})
}

// keepInTouch ends the watches of a replica that is cut off or far behind, which would get no news.
func (r *replica) keepInTouch() {
	r.catchUp(touchTimeout, func() { r.cosigner.CaughtUp(r.ledger.head()) }, func(err error) {
		if err == nil {
			r.after(touchInterval, r.keepInTouch)
			return
		}
		if r.astray() || !r.open() || !r.status.Recovering {
			r.endStreams()
		}
		r.after(touchRetry, r.keepInTouch)
	})
}
