package ledger

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/node/ledger/cosign"
	"github.com/quorumglass/quorumglass/internal/node/ledger/floor"
	"github.com/quorumglass/quorumglass/internal/node/ledger/replica"
	"github.com/quorumglass/quorumglass/internal/node/ledger/state"
)

// A replica that agrees with its peers on entries may still hold a wrong state: all their
// disks may be old, or its own may have lost a part unnoticed. So it answers no client until
// its log has been seen to extend its floor and Q replicas have signed that log, and it stops
// as soon as they sign another. Its peers' recovery, and a reset, are served regardless.

const astrayAdvice = `see "A replica that has gone astray" in the runbook`

var errFull = errors.New("its disk is full, so it gives only results and receipts; make room, and do not restart it")

var errUnproven = errors.New("it is waiting for enough replicas to sign its log")

// standing is what a replica knows of its own log.
type standing struct {
	// proven is set for good once the log has passed both of those checks.
	proven atomic.Bool
	// offFloor has the outcome of the last check of the floor, if that failed.
	offFloor atomic.Pointer[error]
	rival    atomic.Pointer[cosign.Rival]
}

// whyNotServing is the one place that says why this replica answers no client, and signs
// for no write. It returns nil if there is no such reason.
func (n *node) whyNotServing() error {
	status := n.replica.Status()
	if status.Stuck != "" && status.Full {
		return errFull
	}
	return n.whyNotAnswering(status)
}

// whyNotAnswering is about what can never change. A full disk still reads, and all replicas' disks fill together.
func (n *node) whyNotAnswering(status replica.Status) error {
	if status.Stuck != "" && !status.Full {
		return fmt.Errorf("its disk hangs: %s has taken seconds, and has not ended", status.Stuck)
	}
	if !status.Open {
		return fmt.Errorf("it is not open: %s", status.Waiting)
	}
	if err := cmp.Or(n.astray(), n.leaps.Check(), n.awaited(), n.outsideEra()); err != nil {
		return err
	}
	if !n.standing.proven.Load() {
		return errUnproven
	}
	return nil
}

// needsKeeper returns what is wrong with a replica that serves nonetheless. Only its keeper is told: whoever
// held a stray checkpoint could otherwise hold up a handover.
func (n *node) needsKeeper() error {
	switch status := n.replica.Status(); {
	case n.panel.LacksReset():
		return errors.New(`a gateway has shown it a checkpoint that its log does not extend, so confirmed writes may be missing; see the runbook on "A gateway has seen more"`)
	case status.Full:
		return errFull
	case status.Damaged:
		return errors.New(`part of its database cannot be read, and it has yet to copy that from the others; see the runbook on "A damaged disk"`)
	}
	return nil
}

// unfit is whyNotServing as a refusal.
func (n *node) unfit() error { return notServing(n.whyNotServing()) }

func notServing(why error) error {
	if why == nil {
		return nil
	}
	return api.Refuse(api.Reason_REASON_UNAVAILABLE, "the replica does not serve: %v", why)
}

// astray returns the reasons for which it is no use to wait.
func (n *node) astray() error {
	if err := n.standing.offFloor.Load(); err != nil {
		return fmt.Errorf("%w; %s", *err, astrayAdvice)
	}
	if rival := n.standing.rival.Load(); rival != nil {
		return fmt.Errorf("%w; %s", rival, astrayAdvice)
	}
	if entry := n.state.MissedGrounds(); entry != 0 {
		return fmt.Errorf("its log is not the one by which it signed refusals (at entry %d); %s", entry, astrayAdvice)
	}
	if entry := n.replica.Outvoted(); entry != 0 {
		return fmt.Errorf("the network has signed another state than this replica's (at entry %d); %s", entry, astrayAdvice)
	}
	return nil
}

// expectGrounds keeps a replica that has lost entries from signing others that undo its refusals.
func (n *node) expectGrounds(refusals floor.Refusals) {
	var grounds state.Grounds
	if refusals.Grounds != [16]byte{} {
		grounds = state.Grounds{Entry: refusals.Entry, Digest: refusals.Grounds}
	}
	secret := sha256.Sum256(append([]byte("quorumglass grounds of refusals\n"), n.secrets.Identity.Seed()...))
	// The next entry may be a savepoint, which cannot wait for keepInTouch.
	n.state.Expect(secret[:], grounds, func() { n.replica.SetAstray(true) })
}

// catchUp returns nil once the replica has applied all that was committed before the
// call, and may answer from that.
func (n *node) catchUp(ctx context.Context) error {
	if err := n.replica.Barrier(ctx); err != nil {
		return replica.Named(err)
	}
	return n.vouch(ctx)
}

// vouch must follow a barrier, before which a log that is short of its floor proves nothing.
func (n *node) vouch(ctx context.Context) error {
	if n.standing.proven.Load() {
		return n.unfit()
	}
	head, c := n.head(), n.cosigning
	if err := c.core.CheckFloor(c.firstFloor, head); err != nil {
		n.standing.offFloor.Store(&err)
		n.refuseFrom(n.replica.Status().Self, faultySignatures, err)
		return n.unfit()
	}
	n.standing.offFloor.Store(nil)
	if _, err := n.prover.Await(ctx, uint64(head.N)); err != nil {
		return cmp.Or(n.unfit(), err)
	}
	// Whoever is shown a checkpoint of a new era must be able to get its record.
	if n.eras.Pending() == nil {
		n.standing.proven.Store(true)
	}
	return n.unfit()
}

// head is that of the log as far as it has been applied.
func (n *node) head() cosign.Head {
	applied := n.state.Summary().Head
	head := cosign.Head{N: int64(applied.GetSize())}
	copy(head.Hash[:], applied.GetRoot())
	return head
}
