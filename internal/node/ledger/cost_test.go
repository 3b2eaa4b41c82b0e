package ledger

import (
	"context"
	"crypto/ed25519"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/api/apiconnect"
	"github.com/quorumglass/quorumglass/internal/cli/devnet"
	"github.com/quorumglass/quorumglass/internal/cli/devnet/devnettest"
	"github.com/quorumglass/quorumglass/internal/lab/bugtest"
	"github.com/quorumglass/quorumglass/internal/net/hedge"
	"github.com/quorumglass/quorumglass/internal/net/ledgerclient"
	"github.com/quorumglass/quorumglass/internal/net/limit"
	"github.com/quorumglass/quorumglass/internal/net/rpc"
	"github.com/quorumglass/quorumglass/internal/net/transport"
	"github.com/quorumglass/quorumglass/internal/node/ledger/cost"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/protocol/intake"
	"github.com/quorumglass/quorumglass/internal/protocol/rules"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
	"github.com/quorumglass/quorumglass/internal/sys/sched"
)

// floodAsStranger has no key and no money. It keeps so many calls under way at each
// replica, over one connection, and waits whenever it is told that it is over its share.
func floodAsStranger(c *cluster, width int, call func(context.Context, apiconnect.LedgerServiceClient) error) (stop func() (served, refused int64)) {
	ctx, cancel := context.WithTimeout(c.ctx, 2*time.Minute)
	var calls sync.WaitGroup
	var served, refused atomic.Int64
	for _, r := range c.genesis.Replicas {
		link := transport.Dialer{}.Client(ed25519.PublicKey(r.Key))
		client := apiconnect.NewLedgerServiceClient(link, "https://"+r.Address, rpc.ClientOptions())
		for range width {
			calls.Go(func() {
				for ctx.Err() == nil {
					if api.ReasonOf(call(ctx, client)) == api.Reason_REASON_OVERLOADED {
						refused.Add(1)
						time.Sleep(50 * time.Millisecond)
					} else {
						served.Add(1)
					}
				}
			})
		}
	}
	return func() (int64, int64) {
		cancel()
		calls.Wait()
		return served.Load(), refused.Load()
	}
}

// offerAll sends all the writes at once, each again and again until the time is up.
func offerAll(c *cluster, writes []*api.SubmitRequest, within time.Duration) {
	ctx, cancel := context.WithTimeout(c.ctx, within)
	defer cancel()
	var members sync.WaitGroup
	for _, write := range writes {
		members.Go(func() {
			for ctx.Err() == nil {
				if _, err := c.client.Submit(ctx, write); !api.ReasonOf(err).Retryable() {
					return
				}
			}
		})
	}
	members.Wait()
}

// starveDealings opens some polls, and has a stranger read them in turn while a new poll makes its key.
// In the control the stranger asks in the same way about just one of them.
func starveDealings(t *testing.T, polls int, committee, threshold uint32, width int, read func(job uint64) *api.GetSlicesRequest) {
	const window = 30 * time.Second
	c := newCluster(t, 1, func(g *genesis.Genesis) { g.Profile = "standard" })
	c.register(int(committee))
	inParallel(t, polls, 4, func(int) error {
		spec := c.spec(c.now().Add(24 * time.Hour))
		spec.Committee, spec.Threshold = committee, threshold
		c.request(spec).makeKey()
		return nil
	})

	play := func(what string, among int) {
		var turn atomic.Uint64
		stop := floodAsStranger(c, width, func(ctx context.Context, client apiconnect.LedgerServiceClient) error {
			_, err := client.GetSlices(ctx, read(1+turn.Add(1)%uint64(among)))
			return err
		})
		began := time.Now()
		spec := c.spec(c.now().Add(24 * time.Hour))
		spec.Committee, spec.Threshold, spec.KeygenWindowMs = 11, 6, window.Milliseconds()
		victim := c.request(spec)
		var dealings []*api.SubmitRequest
		for member := 1; member <= 11; member++ {
			dealings = append(dealings, victim.dealBy(member))
		}
		sent := time.Since(time.UnixMilli(victim.job.Drawn.TimeMs)).Round(time.Millisecond)
		offerAll(c, dealings, window)
		served, refused := stop()
		t.Logf("%s: in %v the stranger had %d calls answered, and %d refused as over its share", what, time.Since(began).Round(time.Millisecond), served, refused)

		job := must(c.client.GetJob(c.ctx, &api.GetJobRequest{Id: victim.job.Id})).Job
		if job.Keyed == nil {
			t.Errorf("%s: all 11 members sent their dealings %v into a window of %v, and the poll is %s (%s) with %d of them; it blames members %v",
				what, sent, window, job.Stage.Name(), job.Final.GetFailure().Name(), len(job.Dealings), job.Final.GetAbsent())
		}
	}
	play("control", 1)
	play("attack", polls)
}

// Promise 4: a poll completes if t members respond. The cache of whole dealings holds three of
// these large polls, and refilling it was Urgent work, which always goes before a dealing.
func TestAStrangersReadsStarveDealings(t *testing.T) {
	bugtest.Heavy(t)
	starveDealings(t, 24, 32, 32, 24, func(job uint64) *api.GetSlicesRequest {
		return &api.GetSlicesRequest{Job: job, Members: []uint32{1}, Dealt: true}
	})
}

// The same with only ordinary polls, of which the cache of sums holds about 600. A call that names
// no member has an empty reply, so it cost its caller next to nothing. This needs over 3 GB of disk.
func TestAStrangersEmptyReadsStarveDealings(t *testing.T) {
	bugtest.Heavy(t)
	starveDealings(t, 1000, 11, 6, 300, func(job uint64) *api.GetSlicesRequest { return &api.GetSlicesRequest{Job: job} })
}

// docs/limits.md: callers of one kind cannot touch the allowance of another. A list that
// matches nothing read and decoded 10,000 records, and was charged like any small request.
//
// The replica, the gateway and the operators are real processes. In the control the stranger
// has as many calls under way, of a kind that is cheap.
func TestAStrangersListsMakePollsMissTheirDeadlines(t *testing.T) {
	bugtest.Heavy(t)
	network := devnettest.Start(t, devnet.Config{Gateways: 1, Stakes: devnet.EqualStakes(11), FoundFlags: []string{"--away-after=1h"}})
	c := &cluster{world: worldOf(t, network)}
	known := c.newClient(ledgerclient.Options{Dialer: transport.Dialer{Identity: must(keyfile.Read(filepath.Join(network.Operators[0].KeysDir, "identity.key")))}})
	spec := func() *api.JobSpec {
		spec := c.spec(c.now().Add(time.Hour))
		spec.Committee, spec.Threshold, spec.Fee, spec.KeygenWindowMs = 11, 6, 0, 10_000
		return spec
	}

	// The past, made quickly.
	for _, node := range network.Operators {
		node.Stop()
	}
	inParallel(t, 10_000, 64, func(int) error {
		_, err := c.submit(c.request(spec()).cancel(c.treasury))
		return err
	})
	for _, node := range network.Operators {
		must(0, node.Start())
	}
	member, nobody := c.request(spec()), keyfile.Public(newKey())
	member.await(api.Stage_STAGE_VOTING)
	time.Sleep(10 * time.Second)

	play := func(what string, call func(context.Context, apiconnect.LedgerServiceClient) error) {
		stop := floodAsStranger(c, 1000, call)
		time.Sleep(5 * time.Second)
		ids := make([]uint64, 10)
		inParallel(t, len(ids), len(ids), func(i int) error {
			response, err := known.Submit(c.ctx, c.signed(c.treasury, &api.Write{Action: &api.Write_Request{Request: spec()}}, nil))
			ids[i] = response.GetOutcome().GetJob()
			return err
		})
		time.Sleep(25 * time.Second)
		served, refused := stop()
		t.Logf("%s: the stranger had %d calls answered, and %d refused as over its share", what, served, refused)
		for _, id := range ids {
			job := must(known.GetJob(c.ctx, &api.GetJobRequest{Id: id})).Job
			if job.Stage == api.Stage_STAGE_FAILED {
				t.Errorf("%s: every member was running, and poll %d failed as %s with %d dealings", what, id, job.Final.Failure.Name(), len(job.Dealings))
			} else if job.Keyed != nil {
				t.Logf("%s: poll %d had its key %d ms after its draw", what, id, job.Keyed.TimeMs-job.Drawn.TimeMs)
			}
		}
	}
	play("control", func(ctx context.Context, client apiconnect.LedgerServiceClient) error {
		_, err := client.GetAccount(ctx, &api.GetAccountRequest{Account: nobody})
		return err
	})
	play("attack", func(ctx context.Context, client apiconnect.LedgerServiceClient) error {
		_, err := client.ListJobs(ctx, &api.ListJobsRequest{Operator: member.job.Drawn.Committee[0].Operator, Requester: nobody})
		return err
	})
}

// meter makes a call as a request of an allowance with the given lane, and returns what its caller
// then owes beyond the request itself. The reply is not sent, and so is not in that.
func meter(ctx context.Context, lane int, call func(context.Context) error) (owed int, err error) {
	const rate, burst = 8 << 10, 5 * time.Second
	allowance := &limit.Allowance{Memory: limit.NewBudget(1<<30, 1<<30), Rate: limit.NewRate(rate, rate), Lane: limit.NewLane(lane)}
	caller, began := limit.Key([]byte("caller")), time.Now()
	serve := func(_ http.ResponseWriter, r *http.Request, _ []byte) { err = call(r.Context()) }
	allowance.Serve(httptest.NewRecorder(), httptest.NewRequestWithContext(ctx, "GET", "/", nil), caller, limit.Route{Serve: serve})
	allowance.Rate.Spend(caller, 1<<20) // so that there is a wait, which tells the debt
	paidIn := allowance.Rate.Take(caller, 0) + burst + time.Since(began)
	return int(paidIn.Seconds()*rate) - 1<<20 - limit.PerRequest, err
}

func TestCostlyReadsAreChargedAndWaitTheirTurn(t *testing.T) {
	t.Parallel()
	const ended = 200
	c := newOldCluster(t, 1, 3, nil)
	over := c.drawn(c.spec(c.now().Add(time.Hour))) // only version 2 has revocations
	c.upgrade()
	member := keyfile.Public(over.member(1).key)
	spec := c.spec(c.now().Add(time.Hour))
	p := c.request(spec).makeKey()
	p.vote([]uint64{1, 0, 0, 0}, 0)
	c.requestAndCancel(ended)
	revoke := func(serials ...uint32) *api.SubmitRequest {
		return c.signed(c.treasury, &api.Write{Action: &api.Write_Revoke{Revoke: &api.Revoke{Job: over.job.Id, Serials: serials}}}, nil)
	}
	c.accept(revoke(0))
	c.accept(over.cancel(c.treasury))
	revocation := revoke(make([]uint32, rules.MaxRevoked)...)
	n, _ := c.takeOver(0)
	nobody, dealings := keyfile.Public(newKey()), len(p.job.Keyed.Dealings)*p.crypto.Params().MaxDealingSize()

	// Every processor of the pool is taken, as by proofs. No read may need one, or it could take theirs.
	for range runtime.GOMAXPROCS(0) {
		taken := make(chan struct{})
		go n.pool.Do(c.ctx, sched.Urgent, func() error {
			close(taken)
			<-t.Context().Done()
			return nil
		})
		<-taken
	}

	long := &api.GetQuoteRequest{Spec: &api.JobSpec{Registrar: make([]byte, 100<<10)}}
	if owed, _ := meter(c.ctx, 1, asking(n.reads.GetQuote, long)); owed < 800<<10 {
		t.Errorf("the quote of a long request was charged %d", owed)
	}
	for name, read := range map[string]struct {
		call  func(context.Context) error
		least int
	}{
		"a list that matches nothing": {asking(n.reads.ListJobs, &api.ListJobsRequest{Operator: member, Requester: nobody}), ended * cost.PerKey},
		"operators":                   {asking(n.reads.ListOperators, new(api.ListOperatorsRequest)), 3 * cost.PerKey},
		"summed slices":               {asking(n.reads.GetSlices, &api.GetSlicesRequest{Job: p.job.Id, Members: []uint32{1}}), dealings / cost.ReadsPerByte},
		"dealt slices":                {asking(n.reads.GetSlices, &api.GetSlicesRequest{Job: p.job.Id, Members: []uint32{1}, Dealt: true}), dealings / cost.ReadsPerByte},
		"fates":                       {asking(n.reads.GetFates, &api.GetFatesRequest{Job: p.job.Id, Serials: make([]uint32, intake.MaxRows)}), intake.MaxRows * cost.PerRowProof},
		"epochs":                      {asking(n.reads.GetOperator, &api.GetOperatorRequest{Identity: member, WithProof: true, Epochs: make([]uint64, 256)}), 256 * cost.PerKey},
		"a quote":                     {asking(n.reads.GetQuote, &api.GetQuoteRequest{Spec: spec}), cost.PerQuote},
		"a request for a poll":        {asking(n.Submit, c.signed(c.treasury, &api.Write{Action: &api.Write_Request{Request: spec}}, nil)), cost.PerQuote},
		"a revocation sent again":     {asking(n.Submit, revocation), rules.MaxRevoked * cost.PerKey},
		"a watch from the beginning": {func(ctx context.Context) error {
			s := &watchStream{node: n, keepalive: time.Hour, spoke: time.Now(), request: &api.WatchJobsRequest{Operator: nobody}, position: n.state.Hub().Position()}
			return s.finalSince(ctx, 1, 0, func(uint64) error { return nil })
		}, ended * cost.PerKey},
	} {
		brief, cancel := context.WithTimeout(c.ctx, 200*time.Millisecond)
		if _, err := meter(brief, 0, read.call); err == nil {
			t.Errorf("%s: it did not wait for its turn", name)
		}
		cancel()
		if owed, err := meter(c.ctx, 1, read.call); err != nil || owed < read.least*9/10 {
			t.Errorf("%s: it was charged %d, want %d (%v)", name, owed, read.least, err)
		}
	}
}

// Its start is a pass over all open polls, and a gateway's callers have no rate here.
func TestAWatchAmongManyPollsWaitsItsTurn(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, nil)
	c.register(3)
	inParallel(t, limit.PerRequest/cost.PerOpenJob+1, 32, func(int) error {
		spec := c.spec(c.now().Add(time.Hour))
		spec.KeygenWindowMs, spec.DrawWindowMs = time.Hour.Milliseconds(), time.Hour.Milliseconds()
		_, err := c.submit(c.signed(c.treasury, &api.Write{Action: &api.Write_Request{Request: spec}}, nil))
		return err
	})
	n, _ := c.takeOver(0)
	s := &watchStream{node: n, request: &api.WatchJobsRequest{Ids: []uint64{1}}} // it has no stream to send on
	brief, cancel := context.WithTimeout(c.ctx, 200*time.Millisecond)
	defer cancel()
	if _, err := meter(brief, 0, s.follow); err == nil {
		t.Error("it did not wait")
	}
}

func asking[Request, Response any](procedure func(context.Context, Request) (Response, error), request Request) func(context.Context) error {
	return func(ctx context.Context) error {
		_, err := procedure(ctx, request)
		return err
	}
}

// A watch's pass over history is made in pieces, which must leave nothing out.
func TestAWatchThatResumesFromLongAgoMissesNothing(t *testing.T) {
	t.Parallel()
	const ended = 3 * cost.ShortScan
	c := newCluster(t, 1, nil)
	member := keyfile.Public(c.register(3)[0].key)
	c.requestAndCancel(ended)
	for _, operator := range [][]byte{nil, member} {
		stream := must(c.client.WatchJobs(hedge.Pin(c.ctx, 0), &api.WatchJobsRequest{AfterRevision: 1, Operator: operator}))
		seen := map[uint64]bool{}
		for stream.Receive() {
			for _, update := range stream.Msg().Updates {
				seen[update.Job.Id] = true
			}
			if stream.Msg().Synced {
				break
			}
		}
		stream.Close()
		if len(seen) != ended {
			t.Errorf("a watch for operator %x was sent %d polls of %d (%v)", operator, len(seen), ended, stream.Err())
		}
	}
}

func (c *cluster) requestAndCancel(polls int) {
	inParallel(c.t, polls, 16, func(int) error {
		_, err := c.submit(c.request(c.spec(c.now().Add(time.Hour))).cancel(c.treasury))
		return err
	})
}
