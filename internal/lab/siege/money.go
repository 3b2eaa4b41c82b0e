package siege

import (
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"sync/atomic"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
	"github.com/quorumglass/quorumglass/internal/lab/trial"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
	"github.com/quorumglass/quorumglass/internal/sys/sleep"
)

const (
	// purse has a coin for every place that the network has for a poll.
	purse = 10_000
	// spendPace is the mean time between the requester's writes of each kind.
	spendPace = 250 * time.Millisecond
)

// A spender is the funded requester.
type spender struct {
	*siege
	key ed25519.PrivateKey
	// These count the requests with no fee.
	granted, underpaid atomic.Int64
}

// spend starts the attacks that have a price. Once ctx has ended them, done says what they
// bought. It must be called before the lasting context ends.
func (s *siege) spend(ctx, lasting context.Context) (done func() error, err error) {
	seed := sha256.Sum256([]byte("the siege's requester"))
	r := &spender{siege: s, key: ed25519.NewKeyFromSeed(seed[:])}
	err = s.scene.Client.Transfer(ctx, s.scene.Network.Treasury, keyfile.Public(r.key), purse)
	if err != nil {
		return nil, err
	}
	filler, err := r.newFiller(lasting) // while there is money
	if err != nil {
		return nil, err
	}
	filler.start(ctx)
	for attack, try := range map[string]func(context.Context) error{
		"a requester: polls with no fee":                r.askWithNoFee,
		"a requester: polls of 90 days":                 r.holdPlace,
		"a requester: polls that are drawn and dropped": r.askAgain,
		"a requester: transfers to itself":              r.writeIdly,
		"an operator: registering again":                s.registerAgain,
	} {
		s.keepTrying(ctx, attack, spendPace, try)
	}
	return func() error { return errors.Join(filler.review(lasting), r.review(lasting)) }, nil
}

// keepTrying starts an attack that is made once at a time, until ctx ends.
func (s *siege) keepTrying(ctx context.Context, attack string, pace time.Duration, try func(context.Context) error) {
	s.attackers.Go(func() {
		for sleep.For(ctx, about(pace)) == nil {
			s.count(attack, 1, 0)
			if try(ctx) != nil {
				s.count(attack, 0, 1)
			}
		}
	})
}

// junk is a poll for which every operator must deal.
func (r *spender) junk(open time.Duration) *api.JobSpec {
	return &api.JobSpec{
		Version: uint32(bfv.V3), Title: "junk", Questions: []*api.Question{{Text: "Which?", Options: []string{"a", "b"}, Min: 1, Max: 1}},
		Committee: trial.Members, Threshold: trial.Members, Registrar: keyfile.Public(r.key),
		MaxVoters: 10, MaxWeight: 10, MinBallots: 1, ClosesMs: time.Now().Add(open).UnixMilli(),
		KeygenWindowMs: time.Hour.Milliseconds(), DecryptWindowMs: time.Hour.Milliseconds(),
	}
}

const ninetyDays = 90*24*time.Hour - time.Minute

func (r *spender) askWithNoFee(ctx context.Context) error {
	_, err := r.scene.Ledger.Write(ctx, r.key, &api.Write{Action: &api.Write_Request{Request: r.junk(ninetyDays)}}, nil)
	if err == nil {
		r.granted.Add(1)
	} else if api.ReasonOf(err) == api.Reason_REASON_UNDERPAID {
		r.underpaid.Add(1)
	}
	return err
}

func (r *spender) holdPlace(ctx context.Context) error {
	spec := r.junk(ninetyDays)
	spec.Committee, spec.Threshold = 2, 2 // the cheapest, if the network allows it
	_, err := organising.New(r.scene.Client).Request(ctx, r.key, spec)
	return err
}

// askAgain is one try at buying a committee.
func (r *spender) askAgain(ctx context.Context) error {
	id, err := organising.New(r.scene.Client).Request(ctx, r.key, r.junk(2*time.Hour))
	for err == nil {
		var job *api.Job
		job, err = r.scene.Client.Job(ctx, id)
		if job.GetDrawn() != nil {
			return organising.New(r.scene.Client).Cancel(ctx, r.key, id)
		}
		sleep.For(ctx, spendPace)
	}
	return err
}

func (r *spender) writeIdly(ctx context.Context) error {
	transfer := &api.Transfer{To: keyfile.Public(r.key), Amount: 1}
	_, err := r.scene.Ledger.Write(ctx, r.key, &api.Write{Action: &api.Write_Transfer{Transfer: transfer}}, nil)
	return err
}

func (s *siege) registerAgain(ctx context.Context) error {
	_, err := s.scene.Ledger.Write(ctx, s.operator, &api.Write{Action: &api.Write_Register{Register: new(api.Register)}}, nil)
	return err
}

func (r *spender) review(ctx context.Context) error {
	account, err := r.scene.Ledger.GetAccount(ctx, &api.GetAccountRequest{Account: keyfile.Public(r.key)})
	if err != nil {
		return err
	}
	listed, err := r.scene.Ledger.ListJobs(ctx, &api.ListJobsRequest{Requester: keyfile.Public(r.key), Limit: 500})
	if err != nil {
		return err
	}
	polls, least := uint64(len(listed.Jobs)), r.scene.Network.Genesis.DrawCharge
	r.Expect(r.granted.Load() == 0 && r.underpaid.Load() > 0, "no poll is free", "%d were granted, and %d refused as Underpaid", r.granted.Load(), r.underpaid.Load())
	r.Expect(polls > 0 && purse-account.Balance >= polls*least, "the requester pays for what it gets",
		"%d of %d coins bought %d polls", purse-account.Balance, purse, polls)
	return nil
}
