package client

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/quorumglass/quorumglass/api"
)

// holders are the gateways that have one ballot and have yet to answer. Each is told
// of those before it, so that its copy does not spoil a batch of theirs. The zero value is ready.
type holders struct {
	mu  sync.Mutex
	all []*holder
}

type holder struct {
	gateway  *gateway
	answered atomic.Bool
}

func (h *holder) atWork() bool { return !h.answered.Load() && h.gateway.alive() }

func (hs *holders) add(h *holder) (earlier []*holder) {
	hs.mu.Lock()
	defer hs.mu.Unlock()
	earlier = slices.DeleteFunc(slices.Clone(hs.all), func(h *holder) bool { return h.answered.Load() })
	hs.all = append(earlier, h)
	return earlier
}

// cast gives the ballot to g. A gateway that seemed dead may only have been late with
// one probe. If so, the copy that said that it was dead is taken back and sent anew.
func (hs *holders) cast(ctx context.Context, g *gateway, data []byte) (*api.CastResponse, error) {
	h := &holder{gateway: g}
	defer h.answered.Store(true)
	earlier := hs.add(h)
	if len(earlier) == 0 {
		return g.ballots.Cast(ctx, &api.CastRequest{Ballot: data})
	}
	if !slices.ContainsFunc(earlier, (*holder).atWork) {
		whileDead, takeBack := context.WithCancel(ctx)
		defer takeBack()
		go func() {
			defer takeBack()
			awaitAnyAtWork(whileDead, earlier)
		}()
		response, err := g.ballots.Cast(whileDead, &api.CastRequest{Ballot: data, Hedged: true})
		if takenBack := whileDead.Err() != nil && ctx.Err() == nil; err == nil || !takenBack {
			return response, err
		}
	}
	return g.ballots.Cast(ctx, &api.CastRequest{Ballot: data, Hedged: true, OtherAlive: true})
}

func awaitAnyAtWork(ctx context.Context, holders []*holder) {
	for {
		back := holders[0].gateway.pulse.Back()
		if slices.ContainsFunc(holders, (*holder).atWork) {
			return
		}
		select {
		case <-back:
		case <-ctx.Done():
			return
		}
	}
}
