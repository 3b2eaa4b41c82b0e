package siege

// These raids take no key and no money.

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"math/bits"
	"net"
	"net/http"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/api/apiconnect"
	"github.com/quorumglass/quorumglass/internal/cli/devnet"
	"github.com/quorumglass/quorumglass/internal/lab/trial"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/net/rpc"
	"github.com/quorumglass/quorumglass/internal/sys/sleep"
)

// headStart is how long an attack has before anybody else comes.
const headStart = 5 * time.Second

var strangersAddress = net.IPv4(127, 77, 0, 1)

// flood keeps so many calls under way at the first replica, while a new poll is held.
func (f *fort) flood(ctx context.Context, attack string, width int, call func(apiconnect.LedgerServiceClient) error) {
	link, url := target{from: strangersAddress, node: f.Ledgers[0]}.client(true)
	replica := apiconnect.NewLedgerServiceClient(link, url, rpc.ClientOptions())
	var answered, refused atomic.Int64
	for range width {
		f.attackers.Go(func() {
			for ctx.Err() == nil {
				if call(replica) == nil {
					answered.Add(1)
					continue
				}
				refused.Add(1)
				sleep.For(ctx, 50*time.Millisecond)
			}
		})
	}
	sleep.For(ctx, headStart)
	f.expectHonestPoll(ctx)
	f.Expect(answered.Load() > 0, attack, "%d answered, and %d refused", answered.Load(), refused.Load())
}

// readSlices asks in turn for the slices of more large polls than a replica has in its cache.
func (f *fort) readSlices(ctx context.Context) error {
	polls, err := f.openMany(ctx, 24, func() *api.JobSpec { return f.spec(len(f.Operators), len(f.Operators)) })
	if err != nil {
		return err
	}
	var turn atomic.Int64
	f.flood(ctx, "reads of slices that no cache holds", 24, func(replica apiconnect.LedgerServiceClient) error {
		poll := polls[int(turn.Add(1))%len(polls)]
		_, err := replica.GetSlices(ctx, &api.GetSlicesRequest{Job: poll.Job.Id, Members: []uint32{1}, Dealt: true})
		return err
	})
	return nil
}

// listNothing has a replica go through an operator's long past for a requester who has none.
func (f *fort) listNothing(ctx context.Context) error {
	for _, node := range f.Operators {
		node.Kill() // or they would deal for all of these
	}
	err := each(10_000, 64, func(int) error { return f.drawAndCancel(ctx) })
	for _, node := range f.Operators {
		err = errors.Join(err, node.Start())
	}
	if err != nil {
		return err
	}
	if _, err := f.open(ctx, f.spec(len(f.Operators), len(f.Operators))); err != nil { // they are all back
		return err
	}
	unmatched := &api.ListJobsRequest{Operator: f.Operators[0].Identity, Requester: make([]byte, ed25519.PublicKeySize)}
	f.flood(ctx, "lists that match nothing", 1000, func(replica apiconnect.LedgerServiceClient) error {
		_, err := replica.ListJobs(ctx, unmatched)
		return err
	})
	return nil
}

func (f *fort) drawAndCancel(ctx context.Context) error {
	id, err := f.request(ctx, f.spec(len(f.Operators), len(f.Operators)))
	for drawn := false; err == nil && !drawn; {
		sleep.For(ctx, 100*time.Millisecond)
		var response *api.GetJobResponse
		response, err = f.ledger.GetJob(ctx, &api.GetJobRequest{Id: id})
		drawn = response.GetJob().GetDrawn() != nil
	}
	if err == nil {
		_, err = f.ledger.Write(ctx, f.Treasury, &api.Write{Action: &api.Write_Cancel{Cancel: &api.Cancel{Job: id}}}, nil)
	}
	return err
}

// repeat begins an attack so many times a second, whatever comes of it, and counts those that have ended.
func (f *fort) repeat(ctx context.Context, rate int, attack func(number int)) (ended *atomic.Int64) {
	ended, began := new(atomic.Int64), time.Now()
	f.attackers.Go(func() {
		for number := 0; sleep.For(ctx, time.Until(began.Add(time.Duration(number)*time.Second/time.Duration(rate)))) == nil; number++ {
			f.attackers.Go(func() {
				attack(number)
				ended.Add(1)
			})
		}
	})
	return ended
}

// castForNoPoll keeps to the rate at which a gateway looks polls up, for long enough that a queue of those would be long.
func (f *fort) castForNoPoll(ctx context.Context) error {
	poll, err := f.open(ctx, f.spec(len(f.Operators), len(f.Operators)))
	if err != nil {
		return err
	}
	pass := organising.New(f.client).Issue(f.Treasury, poll.Job.Id, 0, 1)
	link, url := target{from: strangersAddress, node: f.Gateways[0]}.client(true)
	ended := f.repeat(ctx, 200, func(number int) {
		path := []string{rpc.CastPath, rpc.StubPath}[number%2]
		rpc.Post{Path: path, Body: blankStub(elsewhere(poll.Crypto(), uint64(1<<20+number)), pass)}.To(ctx, link, url)
	})
	sleep.For(ctx, time.Minute)
	f.expectHonestPoll(ctx)
	f.Expect(ended.Load() > 0, "ballots and stubs for polls that do not exist", "%d were answered", ended.Load())
	return nil
}

// closeConnections says "Connection: close" in calls that a gateway relays over connections that all callers share.
func (f *fort) closeConnections(ctx context.Context) error {
	const calls, within = 50, 3 * time.Second // a call takes one round trip
	stranger := &http.Client{Transport: &http.Transport{DialContext: target{from: strangersAddress}.dialer().DialContext, DisableKeepAlives: true}}
	ask := func(link *http.Client) error {
		gateway := apiconnect.NewLedgerServiceClient(link, f.GatewayURLs()[0], rpc.ClientOptions())
		_, err := gateway.GetStatus(ctx, new(api.GetStatusRequest))
		return err
	}
	ended := f.repeat(ctx, 100, func(int) { ask(stranger) })
	sleep.For(ctx, headStart)
	var slowest time.Duration
	var err error
	for i := 0; i < calls && err == nil && slowest < within; i++ {
		began := time.Now()
		err = ask(http.DefaultClient)
		slowest = max(slowest, time.Since(began))
	}
	if err == nil && slowest >= within {
		err = fmt.Errorf("one took %.1f s", slowest.Seconds())
	}
	f.ExpectNo(err, "another caller's calls are not stalled", fmt.Sprintf("the slowest of %d took %.2f s", calls, slowest.Seconds()))
	f.Expect(ended.Load() > 0, "calls that close their connections", "%d were answered", ended.Load())
	return nil
}

// leaveBallotsUnread has five strangers ask the gateway and every box for many ballots, and read nothing.
// An auditor then needs them, and so does a box that has lost its disk.
func (f *fort) leaveBallotsUnread(ctx context.Context) error {
	const strangers, asks = 5, 16
	poll, err := f.open(ctx, f.spec(len(f.Operators), len(f.Operators)))
	if err != nil {
		return err
	}
	voteErr := f.vote(ctx, poll, client.MaxBallotsAsked)
	taken, err := f.client.Rows(ctx, poll.Job, patience)
	if err := errors.Join(voteErr, err); err != nil {
		return err
	}
	var rows []*api.Row
	for _, row := range taken {
		rows = append(rows, row.Row)
	}
	downloads := map[devnet.Kind]request{
		devnet.Gateway: {path: apiconnect.GatewayServiceGetBallotsProcedure, body: fixed(encoded(&api.GetBallotsRequest{Job: poll.Job.Id, Rows: rows}))},
		devnet.Ledger:  {path: apiconnect.BoxServiceFetchProcedure, body: fixed(encoded(&api.FetchRequest{Rows: rows}))},
	}
	for i := range byte(strangers) {
		for _, node := range slices.Concat(f.Gateways, f.Ledgers) {
			link, url := target{from: net.IPv4(127, 77, 0, 1+i), node: node}.client(false)
			for range asks {
				f.attackers.Go(func() { hold(ctx, link, url, downloads[node.Kind], false) })
			}
		}
	}
	sleep.For(ctx, headStart)

	auditing, cancel := context.WithTimeout(ctx, patience/2)
	defer cancel()
	began := time.Now()
	_, err = f.client.BallotsOf(auditing, rows)
	f.ExpectNo(err, "an auditor gets the same ballots", "in "+time.Since(began).Round(time.Millisecond).String())

	victim := f.Ledgers[bits.TrailingZeros32(taken[0].Holders)]
	victim.Kill()
	if err := errors.Join(os.RemoveAll(victim.BoxDir), victim.Start()); err != nil {
		return err
	}
	began = time.Now()
	err = trial.AwaitBox(ctx, f.Genesis, victim.Index, (*api.GetBoxStatusResponse).GetLevel)
	f.ExpectNo(err, "a wiped box is repaired", "in "+time.Since(began).Round(time.Millisecond).String())
	return nil
}
