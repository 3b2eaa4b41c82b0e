package holder

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/hedge"
	"github.com/quorumglass/quorumglass/internal/net/ledgerclient"
	"github.com/quorumglass/quorumglass/internal/net/rpc"
	"github.com/quorumglass/quorumglass/internal/protocol/intake"
)

const (
	// blobsOfACall is the most that GetBlobs takes, and gatherBlobs how long the first waits for company.
	blobsOfACall, gatherBlobs = 32, 2 * time.Millisecond
	// replicaPatience is how long one replica has before another is asked too.
	replicaPatience = 500 * time.Millisecond
)

// blobs reads the replicas' blobs, and asks in one call for those that are wanted at about the same time.
type blobs struct {
	life   context.Context
	ledger *ledgerclient.Client
	calls  prometheus.Counter

	mu   sync.Mutex
	next *blobCall
}

type blobCall struct {
	hashes [][]byte
	done   chan struct{}
	blobs  [][]byte
	err    error
}

func (b *blobs) read(ctx context.Context, hash [32]byte) ([]byte, error) {
	call, at := b.join(hash[:])
	select {
	case <-call.done:
	case <-ctx.Done():
		return nil, lack(context.Cause(ctx))
	}
	fetched, err := call.blobs, call.err
	if err != nil && len(call.hashes) > 1 { // another may be gone, or all too large together
		at = 0
		fetched, err = b.fetch(ctx, [][]byte{hash[:]})
	}
	if err != nil {
		return nil, err
	}
	return fetched[at], nil
}

func (b *blobs) join(hash []byte) (call *blobCall, at int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if call = b.next; call == nil || len(call.hashes) == blobsOfACall {
		call = &blobCall{done: make(chan struct{})}
		b.next = call
		time.AfterFunc(gatherBlobs, func() { b.make(call) })
	}
	call.hashes = append(call.hashes, hash)
	return call, len(call.hashes) - 1
}

func (b *blobs) make(call *blobCall) {
	b.mu.Lock()
	if b.next == call {
		b.next = nil
	}
	b.mu.Unlock()
	call.blobs, call.err = b.fetch(b.life, call.hashes)
	close(call.done)
}

func (b *blobs) fetch(ctx context.Context, hashes [][]byte) ([][]byte, error) {
	return askReplicas(ctx, b.ledger, func(ctx context.Context) ([][]byte, error) {
		b.calls.Inc()
		response, err := b.ledger.GetBlobs(ctx, &api.GetBlobsRequest{Hashes: hashes})
		if err == nil && !slices.EqualFunc(response.Blobs, hashes, hasHash) {
			err = errors.New("a replica gave other blobs than were asked for")
		}
		return response.GetBlobs(), err
	})
}

func hasHash(data, hash []byte) bool {
	sum := sha256.Sum256(data)
	return bytes.Equal(sum[:], hash)
}

// askReplicas returns the first answer that ask accepts. It gives up once every replica has refused for good.
func askReplicas[T any](ctx context.Context, ledger *ledgerclient.Client, ask func(context.Context) (T, error)) (answer T, err error) {
	ctx, cancel := hedge.WhileMoving(ctx, intake.HeldLife)
	defer cancel()
	var last error
	err = hedge.Run(ctx, hedge.Call[T]{
		Peers: ledger.Pool.Order(ctx), Health: ledger.Pool.Health, Patience: replicaPatience,
		Ask: func(ctx context.Context, replica int) (T, error) { return ask(hedge.Pin(ctx, replica)) },
		Weigh: func(_ int, value T, err error) hedge.Verdict {
			if last = err; err == nil {
				answer = value
				return hedge.Done
			} else if api.ReasonOf(rpc.Refusal(err)).Retryable() {
				return hedge.Retry
			}
			return hedge.Drop
		},
	})
	if err != nil {
		return answer, lack(cmp.Or(last, err))
	}
	return answer, nil
}
