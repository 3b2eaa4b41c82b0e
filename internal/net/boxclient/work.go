package boxclient

// The calls about work, which is dealings and shares, but for a member's own: see carry.go.

import (
	"context"
	"net/http"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/api/apiconnect"
	"github.com/quorumglass/quorumglass/internal/net/hedge"
	"github.com/quorumglass/quorumglass/internal/net/rpc"
	"github.com/quorumglass/quorumglass/internal/sys/sleep"
)

// Stores of shares take shareLanes in turn. With Linux's usual buffers, one connection of 80 ms carries those of some 65 polls a second.
const shareLanes = 2

// A lane is a connection of its own to a box.
type lane struct {
	apiconnect.WorkServiceClient
	status apiconnect.BoxServiceClient
	box    *box
	http   *http.Client
}

func (b *box) newLane() *lane {
	dialer := b.client.dialer
	dialer.Closed = func() { sleep.Wake(b.laneClosed) }
	l := &lane{box: b, http: dialer.Client(b.key)}
	l.WorkServiceClient = apiconnect.NewWorkServiceClient(l, "https://box", rpc.ClientOptions())
	l.status = apiconnect.NewBoxServiceClient(l, "https://box", rpc.ClientOptions())
	return l
}

func (b *box) lanes() []*lane { return append(b.shares[:], b.dealings) }

func (l *lane) Do(request *http.Request) (*http.Response, error) { return l.box.send(l.http, request) }

// StoreWork asks one box, once. The caller must check the signature of its word.
func (s *Shard) StoreWork(ctx context.Context, keeper uint32, dealings bool, request *api.StoreWorkRequest) (*api.StoreWorkResponse, error) {
	const piecesField, writeField, attachmentField = 2, 1, 2
	var pieces rpc.Encoding
	for _, piece := range request.Pieces {
		write, err := proto.Marshal(piece.Write)
		if err != nil {
			return nil, rpc.Refusal(err)
		}
		pieces = append(pieces, rpc.Field(piecesField, append(rpc.Field(writeField, write), rpc.Field(attachmentField, piece.Attachment)...)...)...)
	}
	b := s.boxes[keeper-1]
	l := b.dealings
	if !dealings {
		l = b.shares[b.stores.Add(1)%shareLanes]
	}
	return l.StoreWork(rpc.Attach(ctx, pieces), &api.StoreWorkRequest{Shard: request.Shard})
}

// ConnectForWork opens the connections by which work is stored at a box, unless they are open.
func (s *Shard) ConnectForWork(ctx context.Context, keeper uint32) error {
	var calls errgroup.Group
	for _, l := range s.boxes[keeper-1].lanes() {
		calls.Go(func() error {
			_, err := l.status.GetBoxStatus(ctx, &api.GetBoxStatusRequest{})
			return err
		})
	}
	return calls.Wait()
}

// Disconnected rouses one waiter after any of those connections has ended.
func (s *Shard) Disconnected(keeper uint32) <-chan struct{} { return s.boxes[keeper-1].laneClosed }

// Combine gives a Publish to the carrier that sent the shares, once.
func (s *Shard) Combine(ctx context.Context, keeper uint32, publish *api.SignedWrite) error {
	_, err := s.boxes[keeper-1].work.Combine(ctx, &api.CombineRequest{Write: publish})
	return err
}

// ReadWork asks want boxes at once about a job, and more if they are slow or fail, until accept says that it is done.
// Answers are unchecked: accept returns an error for one that is false. It is given at most one answer of each box.
// ReadWork gives up once every box has answered or failed, and returns the last error.
func (s *Shard) ReadWork(ctx context.Context, job uint64, request *api.ReadWorkRequest, want int, accept func(keeper uint32, response *api.ReadWorkResponse) (done bool, err error)) error {
	return read(ctx, s, job, want, patience, accept, func(ctx context.Context, b *box) (*api.ReadWorkResponse, error) { return b.work.ReadWork(ctx, request) })
}

// AwaitShares returns some box's answer, unchecked. A box that hears of no share still answers once the log has them.
func (s *Shard) AwaitShares(ctx context.Context, request *api.AwaitSharesRequest) (shares *api.AwaitSharesResponse, err error) {
	// The wait is long by nature, and a box that dies meanwhile fails its probe.
	const patience = 2 * time.Second
	take := func(_ uint32, response *api.AwaitSharesResponse) (bool, error) {
		shares = response
		return true, nil
	}
	err = read(ctx, s, request.Job, 1, patience, take, func(ctx context.Context, b *box) (*api.AwaitSharesResponse, error) {
		return b.proofs.AwaitShares(ctx, request)
	})
	return shares, err
}

// read begins with the box that a job's work goes to, which is the first to have it.
func read[T any](ctx context.Context, s *Shard, job uint64, want int, patience time.Duration, accept func(uint32, T) (bool, error), ask func(context.Context, *box) (T, error)) error {
	var last error = api.Refuse(api.Reason_REASON_UNAVAILABLE, "too few ballot boxes answered alike about poll %d", job)
	answered := map[int]bool{}
	err := hedge.Run(ctx, hedge.Call[T]{
		Peers: Carriers(job, len(s.boxes)), Health: s.Health, Want: want, Patience: patience,
		Ask: func(ctx context.Context, peer int) (T, error) { return ask(ctx, s.boxes[peer]) },
		Weigh: func(peer int, response T, err error) hedge.Verdict {
			answered[peer] = true
			if err != nil {
				if last = err; api.ReasonOf(err).Retryable() {
					return hedge.Retry // it may be back before a silent one is
				}
				return hedge.Drop
			}
			switch done, err := accept(uint32(peer+1), response); {
			case err != nil:
				s.Health.Shun(peer)
				last = api.Refuse(api.Reason_REASON_UNAVAILABLE, "keeper %d's box gave a wrong answer about poll %d: %v", peer+1, job, err)
				return hedge.Drop
			case done:
				return hedge.Done
			}
			return hedge.Keep
		},
		GiveUp: func() bool { return len(answered) == len(s.boxes) },
	})
	if err != nil {
		return last
	}
	return nil
}
