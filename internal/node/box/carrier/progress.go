package carrier

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/boxclient"
	"github.com/quorumglass/quorumglass/internal/net/rpc"
	"github.com/quorumglass/quorumglass/internal/sys/stack"
)

// A Progress is how far one piece has got.
type Progress struct {
	step atomic.Int32
	// stuck is told of each try that fails. The carrier goes on trying, but the member is to ask another box too.
	stuck chan struct{}
	// shares has room for the one message that makes this member the combiner.
	shares chan []*api.Share
}

func (p *Progress) reach(step api.CarryResponse_Step) { p.step.Store(int32(step)) }

func (p *Progress) isAt(step api.CarryResponse_Step) bool { return p.step.Load() == int32(step) }

func (p *Progress) response(shares []*api.Share) *api.CarryResponse {
	return &api.CarryResponse{Step: api.CarryResponse_Step(p.step.Load()), Shares: shares}
}

// Report runs carry, and meanwhile tells its member how it is going. It speaks only as often as the member
// needs, so most steps are never said. A member that is slow to read keeps nothing else waiting.
func Report(ctx context.Context, request *api.CarryRequest, send func(*api.CarryResponse) error, carry func(context.Context, *Progress) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	p := &Progress{stuck: make(chan struct{}, 1), shares: make(chan []*api.Share, 1)}
	p.reach(api.CarryResponse_STEP_RECEIVED)
	first, began, done := p.response(nil), time.Now(), make(chan error, 1)
	go func() {
		stack.Grow()
		done <- carry(ctx, p)
	}()

	timer := time.NewTimer(boxclient.NextSign(request, 0))
	defer timer.Stop()
	var err error
	if !rpc.IsQuiet(ctx) { // its member would bear with a long silence, as during an upload
		err = send(first)
	}
	var stillStuck <-chan time.Time
	for stuck := p.stuck; err == nil; {
		select {
		case shares := <-p.shares:
			err = send(p.response(shares))
		case <-timer.C:
			timer.Reset(boxclient.NextSign(request, time.Since(began)))
			err = send(p.response(nil))
		case <-stuck:
			timer.Stop()
			stillStuck = time.Tick(longestCarry / 2)       // a server ends a reply that is silent for a minute
			stuck, err = nil, send(new(api.CarryResponse)) // which has no step
		case <-stillStuck:
			err = send(new(api.CarryResponse))
		case err := <-done:
			if rpc.EndQuietly(ctx); err != nil {
				return err
			}
			last := &api.CarryResponse{Step: api.CarryResponse_STEP_TAKEN}
			if len(p.shares) > 0 {
				last.Shares = <-p.shares
			}
			return send(last)
		}
	}
	return err
}
