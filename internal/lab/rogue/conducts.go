package rogue

import (
	"context"
	"slices"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/ballot"
	"github.com/quorumglass/quorumglass/internal/lab/impostor"
	"github.com/quorumglass/quorumglass/internal/protocol/intake"
	"github.com/quorumglass/quorumglass/internal/sys/sleep"
)

// A conduct is one way in which a dishonest box answers. It may change the response that it is given.
type conduct[R any] struct {
	name   string
	answer func(ctx context.Context, response R) error
}

// A holding is the answer to a store, and a way to sign for that store with any date.
type holding struct {
	*api.StoreResponse
	ballots int
	signAt  func(time.Time) *api.Held
}

// storeConducts are taken in turn, with the first between any two.
// A gateway shuns the box for some seconds after each of the last three.
var storeConducts = [...]conduct[holding]{
	{"signs, and keeps nothing", func(context.Context, holding) error { return nil }},
	{"calls good ballots bad", object(badProof)},
	{"says that the poll has closed", object(api.Reason_REASON_TOO_LATE)},
	{"says that the quota is used up", object(api.Reason_REASON_OVERLOADED)},
	{"dates its word a year ahead", redate(365 * 24 * time.Hour)},
	{"dawdles", func(ctx context.Context, _ holding) error { return sleep.For(ctx, 400*time.Millisecond) }},
	{"never answers", stall[holding]},
	{"gives a false signature", func(_ context.Context, h holding) error {
		h.Held.Signature = flipped(h.Held.Signature)
		return nil
	}},
	{"gives a word that has run out", redate(-intake.HeldLife)},
	{"neither signs nor objects", object(api.Reason_REASON_UNSPECIFIED)},
}

func object(reason api.Reason) func(context.Context, holding) error {
	return func(_ context.Context, h holding) error {
		h.Held, h.Verdicts = nil, slices.Repeat([]api.Reason{reason}, h.ballots)
		return nil
	}
}

func redate(by time.Duration) func(context.Context, holding) error {
	return func(_ context.Context, h holding) error {
		h.Held = h.signAt(time.Now().Add(by))
		return nil
	}
}

func stall[R any](ctx context.Context, _ R) error {
	<-ctx.Done()
	return ctx.Err()
}

// fetchConducts are given an accomplice's sound ballot in place of each that is asked for.
var fetchConducts = [...]conduct[*api.FetchResponse]{
	{"denies those that it signed for", func(_ context.Context, r *api.FetchResponse) error {
		clear(r.Ballots)
		return nil
	}},
	{"never answers", stall[*api.FetchResponse]},
	{"gives an accomplice's instead", func(context.Context, *api.FetchResponse) error { return nil }},
}

// keyed spares the ledger if it can. A gateway does without the word of a box that is late.
func (b *box) keyed(ctx context.Context, id uint64) *api.Job {
	for poll := range b.scene.Plan.Polls {
		if job := b.scene.Tracker.Job(poll); job.GetId() == id && job.Keyed != nil {
			return job
		}
	}
	job, _ := b.await(ctx, id, anyRecord) // it fails if the caller has gone
	return job
}

func (b *box) Store(ctx context.Context, request *api.StoreRequest) (*api.StoreResponse, error) {
	rows, err := impostor.Rows(func(id uint64) *api.Job { return b.keyed(ctx, id) }, request.Ballots...)
	if err != nil {
		return nil, err
	}
	signAt := func(at time.Time) *api.Held { return b.self.Held(lyingKeeper, rows, at) }
	response := &api.StoreResponse{Held: signAt(time.Now())}
	turn, number := 0, int(b.asked.Add(1))
	if number%2 == 0 {
		turn = number / 2 % len(storeConducts)
	}
	b.stores[turn].Add(1)
	return response, storeConducts[turn].answer(ctx, holding{response, len(request.Ballots), signAt})
}

func (b *box) Fetch(ctx context.Context, request *api.FetchRequest) (*api.FetchResponse, error) {
	data, err := b.substitute()
	if err == nil && request.Bare {
		data, err = ballot.Bare(data)
	}
	if err != nil {
		return nil, err
	}
	response, turn := &api.FetchResponse{Level: true, Ballots: slices.Repeat([][]byte{data}, len(request.Rows))}, b.fetchTurn.Load()
	b.fetches[turn].Add(1)
	return response, fetchConducts[turn].answer(ctx, response)
}

// GetBoxStatus passes every probe, so that the others keep coming back.
func (b *box) GetBoxStatus(context.Context, *api.GetBoxStatusRequest) (*api.GetBoxStatusResponse, error) {
	return &api.GetBoxStatusResponse{Keeper: lyingKeeper, Level: true}, nil
}
