package handover

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/api/apiconnect"
	"github.com/quorumglass/quorumglass/internal/net/rpc"
	"github.com/quorumglass/quorumglass/internal/net/transport"
	"github.com/quorumglass/quorumglass/internal/node/ledger/eras"
	"github.com/quorumglass/quorumglass/internal/protocol/era"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/sys/sleep"
)

const (
	// CallTimeout bounds one call to a replica.
	CallTimeout = 10 * time.Second
	retry       = 500 * time.Millisecond
)

// A Seat calls one replica, whatever era that is in.
type Seat struct {
	Ledger   apiconnect.LedgerServiceClient
	Handover apiconnect.HandoverServiceClient
	client   *http.Client
}

// Seats are in the order in which they were dialled.
type Seats []Seat

// Dial connects to each replica when it is first called.
func Dial(dialer transport.Dialer, replicas ...genesis.Replica) (seats Seats) {
	for _, replica := range replicas {
		client, url := dialer.Client(ed25519.PublicKey(replica.Key)), "https://"+replica.Address
		seats = append(seats, Seat{
			Ledger:   apiconnect.NewLedgerServiceClient(client, url, rpc.ClientOptions()),
			Handover: apiconnect.NewHandoverServiceClient(client, url, rpc.ClientOptions()),
			client:   client,
		})
	}
	return seats
}

// Close drops idle connections.
func (seats Seats) Close() {
	for _, seat := range seats {
		seat.client.CloseIdleConnections()
	}
}

// each calls all at once, and returns all their errors.
func (seats Seats) each(ctx context.Context, call func(ctx context.Context, i int, seat Seat) error) error {
	ctx, cancel := context.WithTimeout(ctx, CallTimeout)
	defer cancel()
	errs := make([]error, len(seats))
	var calls sync.WaitGroup
	for i, seat := range seats {
		calls.Go(func() {
			if err := call(ctx, i, seat); err != nil {
				errs[i] = fmt.Errorf("replica %d: %w", i+1, err)
			}
		})
	}
	calls.Wait()
	return errors.Join(errs...)
}

// Level returns nil if every replica of g's era says that it and its boxes are level. It also returns about how large the ledger is.
func Level(ctx context.Context, dialer transport.Dialer, g *genesis.Genesis) (ledgerBytes uint64, err error) {
	seats, id := Dial(dialer, g.Replicas...), g.EraID()
	defer seats.Close()
	var mu sync.Mutex
	err = seats.each(ctx, func(ctx context.Context, _ int, seat Seat) error {
		level, err := seat.Handover.GetLevel(ctx, new(api.GetLevelRequest))
		mu.Lock()
		defer mu.Unlock()
		switch ledgerBytes = max(ledgerBytes, level.GetLedgerBytes()); {
		case err != nil:
			return rpc.Refusal(err)
		case !bytes.Equal(level.Era, id[:]):
			return errors.New("it is in another era")
		case level.WhyNot != "":
			return fmt.Errorf("not level: %.400q", level.WhyNot)
		}
		return nil
	})
	return ledgerBytes, err
}

// CheckPending returns nil only if the charter had not been logged when it was called. A replica gives a
// checkpoint only once it has caught up, and only if the log is still in its era. Next is the next roster, as the caller reaches it.
func (c Change) CheckPending(ctx context.Context, dialer transport.Dialer, next []genesis.Replica) error {
	chain, err := eras.Follow(c.From, c.Records)
	if err != nil {
		return err
	}
	present := slices.Clone(c.From.Replicas)
	for _, seat := range c.Staying() {
		present[c.From.Roster().Seat(next[seat].Key)] = next[seat]
	}
	seats := Dial(dialer, present...)
	defer seats.Close()
	// Whoever asked the caller waits for a CallTimeout, and should be told why.
	ctx, enough := context.WithTimeout(ctx, CallTimeout*4/5)
	defer enough()
	var wanted atomic.Int64
	wanted.Store(int64(2*c.From.Signers - len(present))) // as many as it takes to fork
	err = seats.each(ctx, func(ctx context.Context, _ int, seat Seat) error {
		response, err := seat.Ledger.GetCheckpoint(ctx, new(api.GetCheckpointRequest))
		if err != nil {
			return rpc.Refusal(err)
		}
		if _, err = chain.Present().Format.Open(response.Checkpoint); err == nil && wanted.Add(-1) == 0 {
			enough()
		}
		return err
	})
	if wanted.Load() <= 0 {
		return nil
	}
	return err
}

// Submit has a signed charter logged, and returns once it has the era's record. It may be
// repeated. Until ctx ends it waits out whatever may pass, and tells waiting of each reason.
func (c Change) Submit(ctx context.Context, dialer transport.Dialer, waiting func(why error)) (*era.Chain, error) {
	return c.SubmitInLull(ctx, dialer, 0, waiting)
}

// SubmitInLull is [Change.Submit], but first waits, for at most patience, until the fewest voters' polls are closing.
func (c Change) SubmitInLull(ctx context.Context, dialer transport.Dialer, patience time.Duration, waiting func(why error)) (*era.Chain, error) {
	if err := era.CheckSigned(c.Era, c.From.Roster()); err != nil {
		return nil, err
	}
	chain, err := eras.Follow(c.From, c.Records)
	if err != nil {
		return nil, err
	}
	seats := Dial(dialer, c.To.Replicas...)
	defer seats.Close()
	quiet := lull{deadline: time.Now().Add(patience)}
	for {
		err := quiet.check(ctx, seats)
		if err == nil {
			err = c.attempt(ctx, dialer, seats)
		}
		// Replicas restart as soon as the charter is cosigned, so an error proves nothing.
		if c.hasBegun(ctx, seats, chain) {
			return chain, nil
		}
		if lasts(err) {
			return nil, err
		}
		if err != nil && ctx.Err() == nil {
			waiting(err)
		}
		if sleep.For(ctx, retry) != nil {
			return nil, api.Refuse(api.Reason_REASON_UNAVAILABLE, "the charter is not known to be logged")
		}
	}
}

// AwaitRecord is [Change.Submit] for a keeper who lacks the others' signatures, and so leaves the submitting to them.
func (c Change) AwaitRecord(ctx context.Context, dialer transport.Dialer, waiting func(why error)) (*era.Chain, error) {
	chain, err := eras.Follow(c.From, c.Records)
	if err != nil {
		return nil, err
	}
	seats := Dial(dialer, c.To.Replicas...)
	defer seats.Close()
	for !c.hasBegun(ctx, seats, chain) {
		waiting(errors.New("another keeper has yet to submit the charter; if none has every signature, all must begin again"))
		if sleep.For(ctx, retry) != nil {
			return nil, api.Refuse(api.Reason_REASON_UNAVAILABLE, "the charter is not known to be logged")
		}
	}
	return chain, nil
}

func lasts(err error) bool {
	switch api.ReasonOf(err) {
	case api.Reason_REASON_MALFORMED, api.Reason_REASON_BAD_SIGNATURE, api.Reason_REASON_NOT_ALLOWED, api.Reason_REASON_TOO_LATE:
		return true
	}
	return false
}

// attempt goes to every present replica, since any one that took requests could keep polls
// awaiting their draws. It waits for no leaver, who may be gone.
func (c Change) attempt(ctx context.Context, dialer transport.Dialer, seats Seats) error {
	id, request := c.ID(), &api.SubmitCharterRequest{Era: c.Era, Ready: make([]*api.GetReadyResponse, len(seats))}
	err := seats.each(ctx, func(ctx context.Context, i int, seat Seat) (err error) {
		request.Ready[i], err = seat.Handover.GetReady(ctx, &api.GetReadyRequest{Era: id[:]})
		return rpc.Refusal(err)
	})
	if err != nil {
		return err
	}
	leavers := Dial(dialer, Leavers(c.From, c.To)...)
	defer leavers.Close()
	var telling sync.WaitGroup
	defer telling.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	for _, leaver := range leavers {
		telling.Go(func() { _, _ = leaver.Handover.SubmitCharter(ctx, request) })
	}
	return seats.each(ctx, func(ctx context.Context, i int, seat Seat) (err error) {
		if c.From.Roster().Seat(c.To.Replicas[i].Key) >= 0 {
			_, err = seat.Handover.SubmitCharter(ctx, request)
		}
		return rpc.Refusal(err)
	})
}

func (c Change) hasBegun(ctx context.Context, seats Seats, chain *era.Chain) bool {
	ctx, enough := context.WithCancel(ctx)
	defer enough()
	_ = seats.each(ctx, func(ctx context.Context, _ int, seat Seat) error { // any one record is proof
		response, err := seat.Ledger.GetEras(ctx, new(api.GetErasRequest))
		if _, _ = chain.Take(response.GetRecords()...); c.isIn(chain) {
			enough()
		}
		return err
	})
	return c.isIn(chain)
}

// isIn reports whether the change led to a chain's present era, or to one that it follows from.
func (c Change) isIn(chain *era.Chain) bool {
	lineage, _ := chain.Lineage(chain.Present())
	return chain.Present().ID == c.ID() || slices.ContainsFunc(lineage, func(e *era.Era) bool { return e.ID == c.ID() })
}
