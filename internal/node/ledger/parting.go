package ledger

import (
	"context"
	"crypto/ed25519"
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/transport"
	"github.com/quorumglass/quorumglass/internal/node/ledger/eras"
	"github.com/quorumglass/quorumglass/internal/node/ledger/handover"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
	"github.com/quorumglass/quorumglass/internal/sys/sleep"
)

// A parting is the time from when a replica has the record of a handover until it stops. It may be the
// only one that has. Stopped at once, it would tell the others only after its restart, and then wait out theirs.
type parting struct {
	passage atomic.Pointer[eras.Passage]
}

func (p *parting) begun() bool { return p.passage.Load() != nil }

// recordsFor returns nil except to the next era's replicas. Others take a record to mean that its giver has entered.
func (p *parting) recordsFor(caller ed25519.PublicKey) []*api.LogProof {
	if passage := p.passage.Load(); passage != nil && passage.To.Network.Roster().Seat(caller) >= 0 {
		return passage.Records()
	}
	return nil
}

// passOn returns why the node stops. If that is a handover, it first waits
// until each of the next era's replicas has the record or has stopped, for at most touchTimeout.
func (p *parting) passOn(ctx context.Context, dialer transport.Dialer, why error) error {
	later, ok := errors.AsType[laterEra](why)
	if !ok || later.To.Network.Charter().GetCause() != api.Charter_CAUSE_HANDOVER {
		return why
	}
	if !p.passage.CompareAndSwap(nil, later.Passage) {
		return nil // whoever was first stops the node
	}
	if awaitFellows(ctx, dialer, later.Passage); ctx.Err() != nil {
		return nil
	}
	return why
}

func awaitFellows(ctx context.Context, dialer transport.Dialer, later *eras.Passage) {
	ctx, cancel := context.WithTimeout(ctx, touchTimeout)
	defer cancel()
	isSelf := func(r genesis.Replica) bool { return keyfile.Public(dialer.Identity).Equal(ed25519.PublicKey(r.Key)) }
	seats := handover.Dial(dialer, slices.DeleteFunc(slices.Clone(later.To.Network.Replicas), isSelf)...)
	defer seats.Close()
	var asking sync.WaitGroup
	for _, seat := range seats {
		asking.Go(func() {
			for {
				response, err := seat.Ledger.GetEras(ctx, new(api.GetErasRequest))
				if err != nil || len(response.Records) >= len(later.Records()) || sleep.For(ctx, handoverPoll) != nil {
					return
				}
			}
		})
	}
	asking.Wait()
}
