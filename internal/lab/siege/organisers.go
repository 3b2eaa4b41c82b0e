package siege

// These raids take an account.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/api/apiconnect"
	"github.com/quorumglass/quorumglass/internal/lab/impostor"
	"github.com/quorumglass/quorumglass/internal/lab/trial"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
	"github.com/quorumglass/quorumglass/internal/net/hedge"
	"github.com/quorumglass/quorumglass/internal/net/rpc"
	"github.com/quorumglass/quorumglass/internal/protocol/intake"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/sys/sleep"
)

// askWithoutWords buys polls whose records take far more memory than bytes.
func (f *fort) askWithoutWords(ctx context.Context) error {
	const polls = 100
	err := each(polls, 4, func(int) error {
		spec := f.spec(len(f.Operators), len(f.Operators))
		spec.Questions, spec.MaxVoters, spec.MaxWeight = slices.Repeat([]*api.Question{{Options: []string{""}, Max: 1}}, 256), 1, 1
		spec.KeygenWindowMs = records.MinWindow.Milliseconds() // so that next to nothing is dealt for them
		_, err := f.request(ctx, spec)
		return err
	})
	if err != nil {
		return err
	}
	f.expectHonestPoll(ctx)
	listed, err := f.countPolls(ctx, &api.ListJobsRequest{Operator: f.Operators[0].Identity})
	if err == nil && listed < polls {
		err = fmt.Errorf("it has %d polls", listed)
	}
	f.ExpectNo(err, "a member's list of its polls can be read", fmt.Sprint(listed, " polls"))
	err = f.watchFromTheStart(ctx, polls)
	f.ExpectNo(err, "a watch that resumes from before them can be read", "to its end")
	return nil
}

func (f *fort) countPolls(ctx context.Context, request *api.ListJobsRequest) (count int, err error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for more := true; more && err == nil; more = request.Before != 0 {
		var page *api.ListJobsResponse
		page, err = f.ledger.ListJobs(ctx, request)
		count, request.Before = count+len(page.GetJobs()), page.GetNext()
	}
	return count, err
}

func (f *fort) watchFromTheStart(ctx context.Context, polls int) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	watch, err := f.ledger.WatchJobs(hedge.Pin(ctx, 0), &api.WatchJobsRequest{AfterRevision: 1})
	if err != nil {
		return err
	}
	defer watch.Close()
	defer cancel() // first, or Close would wait to drain the stream
	seen := map[uint64]bool{}
	for len(seen) < polls && watch.Receive() {
		for _, update := range watch.Msg().Updates {
			seen[update.Job.GetId()] = true
		}
	}
	if len(seen) < polls {
		return errors.Join(fmt.Errorf("it ended after %d polls", len(seen)), watch.Err())
	}
	return nil
}

// floodWithStubs has a gateway await more voters than it can remember, of whom none sends a ballot.
func (f *fort) floodWithStubs(ctx context.Context) error {
	const polls, large, fewEach, remembered = 170, 5, 64, 1 << 17
	spec := func() *api.JobSpec { return f.spec(len(f.Operators), len(f.Operators)) }
	all, err := f.openMany(ctx, 1+polls, spec)
	if err != nil {
		return err
	}
	bystander, own := all[0], all[1:]
	link, url := target{from: strangersAddress, node: f.Gateways[0]}.client(true)
	var ticketed, refused atomic.Int64
	// The first few send their whole rolls, and leave the others what is left.
	for i, poll := range own {
		voters := fewEach
		if i < large {
			voters = int(poll.Job.Spec().MaxVoters)
		}
		err = cmp.Or(err, each(voters, 32, func(serial int) error {
			post := rpc.Post{Path: rpc.StubPath, Body: blankStub(poll.Crypto(), organising.New(f.client).Issue(f.Treasury, poll.Job.Id, uint32(serial), 1))}
			ctx, hangUp := context.WithCancel(ctx)
			defer hangUp()
			post.Held = func(rpc.Place, string) {
				ticketed.Add(1)
				hangUp()
			}
			_, err := post.To(ctx, link, url)
			if api.ReasonOf(err) == overloaded {
				refused.Add(1)
			} else if ctx.Err() == nil {
				return err
			}
			return nil
		}))
	}
	f.Expect(err == nil && ticketed.Load() >= remembered, "stubs whose ballots never come", "%d polls got %d tickets, and %d were refused as Overloaded%s", polls, ticketed.Load(), refused.Load(), trial.Problem(err))

	voting, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	f.ExpectNo(f.vote(voting, bystander, honestVoters), "the voters of an older poll get their receipts", "at the first try")
	f.expectHonestPoll(ctx)
	return nil
}

// openWithGateways opens a poll that names so many new gateways as its own.
func (f *fort) openWithGateways(ctx context.Context, count int) (poll *voting.Poll, own []*impostor.Gateway, err error) {
	spec := f.spec(len(f.Operators), len(f.Operators))
	spec.EarliestCloseMs = time.Now().Add(time.Minute).UnixMilli() // so that they may beat
	for i := range count {
		own = append(own, impostor.NewStranger(ctx, f.Genesis))
		spec.Gateways = append(spec.Gateways, own[i].Named())
	}
	poll, err = f.open(ctx, spec)
	return poll, own, err
}

// withholdLastBytes has many polls' own gateways send one replica, and its box, all but the last byte of the largest calls.
func (f *fort) withholdLastBytes(ctx context.Context) error {
	const polls, gatewaysEach = 40, 4
	body := make([]byte, rpc.MaxMessageSize-1)
	unfinished := []request{
		{path: apiconnect.BoxServiceStoreProcedure, body: fixed(body), withheld: 1},
		{path: apiconnect.IntakeServiceSubmitTotalProcedure, body: fixed(body), withheld: 1},
		{path: apiconnect.IntakeServiceSubmitBeatProcedure, body: fixed(body[:1<<20-1]), withheld: 1},
	}
	var stopped atomic.Int64
	for range polls {
		_, own, err := f.openWithGateways(ctx, gatewaysEach)
		if err != nil {
			return err
		}
		for _, gateway := range own {
			link, url := target{from: strangersAddress, node: f.Ledgers[0], key: gateway.Secret}.client(true)
			for _, r := range unfinished {
				f.attackers.Go(func() {
					if response, err := r.send(ctx, link, url); err == nil {
						response.Body.Close()
					}
					stopped.Add(1)
				})
			}
		}
	}
	sleep.For(ctx, headStart)
	f.Expect(stopped.Load() > 0, "stores, totals and beats that lack their last byte", "%d were sent, and %d refused or cut off", polls*gatewaysEach*len(unfinished), stopped.Load())
	f.expectHonestPoll(ctx)
	return nil
}

// shareQuota has a second gateway send again each store of the first's, as if it were its own. Neither bundles any.
func (f *fort) shareQuota(ctx context.Context) error {
	const quota, perStore = 128 << 20, 128 // docs/boxes.md has the quota
	poll, own, err := f.openWithGateways(ctx, 2)
	if err != nil {
		return err
	}
	var stored, last int64
	var refusal error
	for refusal == nil && stored < 3*quota {
		ballots, err := f.freshBallots(poll, perStore)
		if err != nil {
			return err
		}
		if _, refusal = own[0].Store(ctx, 1, ballots...); refusal == nil {
			last = int64(len(slices.Concat(ballots...)))
			stored += last
			own[1].Store(ctx, 1, ballots...)
		}
	}
	f.ExpectRefusal("one gateway stores ballots that it never bundles", refusal, overloaded)
	kept := ballotsOnDisk(f.Ledgers[0])
	f.Expect(kept > quota && kept <= 2*(quota+last), "the box keeps no more than the two gateways' quotas", "%d MiB, where each may have %d and one store", kept>>20, quota>>20)

	sleep.For(ctx, intake.HeldLife)
	f.expectHonestPoll(ctx) // its leaves show that the box's words have run out
	ballots, err := f.freshBallots(poll, perStore)
	if err != nil {
		return err
	}
	for began := time.Now(); refusal != nil && time.Since(began) < patience && sleep.For(ctx, time.Second) == nil; {
		_, refusal = own[0].Store(ctx, 1, ballots...)
	}
	f.ExpectNo(refusal, "the quota is free again once those cannot be taken", "a new store is signed for")
	return nil
}
