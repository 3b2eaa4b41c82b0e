package liar

import (
	"context"
	"crypto/ed25519"
	"errors"
	"io"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/audit"
	"github.com/quorumglass/quorumglass/internal/lab/bugtest"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/client/observing"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
)

// silentAddresses returns addresses that take a connection and say nothing.
func silentAddresses(t *testing.T, count int) (addresses []string) {
	for range count {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		staged(t, err)
		t.Cleanup(func() { listener.Close() })
		go func() {
			for {
				conn, err := listener.Accept()
				if err != nil {
					return
				}
				go func() {
					defer conn.Close()
					conn.SetDeadline(time.Now().Add(10 * time.Second))
					io.Copy(io.Discard, conn)
				}()
			}
		}()
		addresses = append(addresses, listener.Addr().String())
	}
	return addresses
}

// The liar reports a new false address for every other replica each time that it is asked. It drops
// a voter's bundles, and the beats that await that voter, so that the gateways seem to have gone.
func TestOneLiarSealsOnTwoHonestGatewaysLinesWithNoMark(t *testing.T) {
	bugtest.Heavy(t)
	town, ctx := townWithOneLiar(t, Cast{1, 5, 4, true}, 3)
	const favoured, unwanted = 0, 1
	spec := town.spec(80 * time.Second)
	spec.DecryptWindowMs = time.Minute.Milliseconds()
	id, err := organising.New(town.client).Request(ctx, town.Treasury, spec)
	staged(t, err)
	poll, err := voting.New(town.client).Open(ctx, id)
	staged(t, err)
	staged(t, town.vote(ctx, poll, favoured, 0))
	data, err := town.ballot(poll, unwanted, 1)
	staged(t, err)

	pits := silentAddresses(t, 211)
	var turn, dropped atomic.Int64
	town.censor(id, unwanted, func(beat *api.Beat) bool { return len(beat.Polls) > 0 }, &dropped)
	toCallers := *town.lies.toCallers.Load()
	tell(&town.lies.toCallers, func(ctx context.Context, request any, truth func() (any, error)) error {
		caller, _ := ctx.Value(callerKey{}).(ed25519.PublicKey)
		if _, ok := request.(*api.GetStatusRequest); !ok || town.Operator(caller) != nil {
			return toCallers(ctx, request, truth)
		}
		answer, err := truth()
		if status, ok := answer.(*api.GetStatusResponse); ok {
			status.Leader = max(status.Leader, 1)
			for i := town.Liars; i < len(status.Addresses); i++ {
				status.Addresses[i] = pits[turn.Add(1)%int64(len(pits))]
			}
		}
		return err
	})

	// For two seconds it stands for election again and again, so that no honest replica has a leader.
	status, err := town.ledger.GetStatus(town.truthfully(ctx), new(api.GetStatusRequest))
	staged(t, err)
	for round := range uint64(100) {
		for peer := town.Liars; peer < town.Replicas; peer++ {
			town.masks[0].toPeer[peer].Load().send(message{raft: &raftpb.Message{
				Type: raftpb.MsgVote.Enum(), From: new(uint64(1)), To: new(uint64(peer + 1)), Term: new(status.Term + 10*(round+1)), Context: []byte("CampaignTransfer"),
			}})
		}
		time.Sleep(20 * time.Millisecond)
	}
	staged(t, until(ctx, "the liar leads again", func() (bool, error) {
		status, err := town.ledger.GetStatus(town.truthfully(ctx), new(api.GetStatusRequest))
		if leader := int(status.GetLeader()) - 1; leader > 0 {
			town.masks[0].fromPeer[leader].Load().send(standNow(leader, 0, status.Term))
			time.Sleep(time.Second)
		}
		return status.GetLeader() == 1, err
	}))

	closes := time.UnixMilli(spec.ClosesMs)
	time.Sleep(time.Until(closes.Add(-8 * time.Second)))
	var ticketed []string
	voted := make(chan error, 1)
	go func() {
		short, cancel := context.WithTimeout(ctx, patience)
		defer cancel()
		_, err := voting.New(town.client).Cast(voting.WithCastTrace(short, voting.CastTrace{GaveTicket: func(gateway string) { ticketed = append(ticketed, gateway) }}), data)
		voted <- err
	}()
	voteErr := <-voted
	_, err = town.job(ctx, id, api.Stage_STAGE_COMPLETE)
	staged(t, err)
	result, err := observing.New(town.client).Result(ctx, id)
	staged(t, err)
	slices.Sort(ticketed)
	if ticketed = slices.Compact(ticketed); len(ticketed) < 2 || voteErr == nil {
		t.Fatalf("could not be staged: the ballot had tickets from %v, and the voter was told %v", ticketed, voteErr)
	}
	if !result.ShutOut.Possible() {
		t.Errorf("a ballot had tickets from two honest gateways, and its voter is told %s; the poll was sealed %d ms after its close, and the result %v has no mark: %+v",
			api.ReasonOf(voteErr).Name(), result.Job.Sealed.TimeMs-spec.ClosesMs, result.Counts, result.ShutOut)
	}
}

// A client believes a refusal on the word of two gateways. Each passes on one replica's, and it may be the same one.
func TestOneFollowerIsBothOfTheTwoGateways(t *testing.T) {
	town, ctx := townWithOneLiar(t, Cast{1, 3, 2, false}, 11)
	id, err := town.request(ctx, shortPoll)
	staged(t, err)
	poll, err := voting.New(town.client).Open(ctx, id)
	staged(t, err)
	staged(t, town.vote(ctx, poll, 0, 0))
	_, err = town.job(ctx, id, api.Stage_STAGE_COMPLETE)
	staged(t, err)
	if report, err := audit.Live(ctx, town.client, id, audit.Options{}); err != nil || !report.Established {
		t.Fatalf("could not be staged: with no lie the audit gives %+v, %v", report, err)
	}

	// The liar does nothing to be the one that is asked.
	tell(&town.lies.toCallers, func(_ context.Context, request any, _ func() (any, error)) error {
		switch request.(type) {
		case *api.GetBlobsRequest:
			return api.Refuse(api.Reason_REASON_GONE, "it is no longer kept")
		case *api.GetReceiptRequest:
			return api.Refuse(api.Reason_REASON_NOT_FOUND, "job %d has counted no ballot with serial 0", id)
		}
		return nil
	})
	const audits, lookUps = 10, 100
	failed, denied := 0, 0
	for range audits {
		auditor, err := town.newClient(ctx, town.GatewayURLs()...)
		staged(t, err)
		if report, err := audit.Live(ctx, auditor, id, audit.Options{}); err == nil && report.Verdict == audit.Unavailable {
			failed++
		}
	}
	for range lookUps {
		voter, err := town.newClient(ctx, town.GatewayURLs()...)
		staged(t, err)
		if _, err := voting.New(voter).Receipt(ctx, id, 0); api.ReasonOf(err) == api.Reason_REASON_NOT_FOUND {
			denied++
		}
	}
	if failed > 0 || denied > 0 {
		t.Errorf("through honest gateways, %d of %d full audits of an honest poll end as %q, and a counted voter is told NotFound %d times of %d", failed, audits, audit.Unavailable, denied, lookUps)
	}
}

// A gateway checks the proof and the key in a replica's answer, and serves voters the whole of it.
func TestOneAnswerOfAFollowerKeepsAPollShutAfterTheLiarHasGone(t *testing.T) {
	town, ctx := townWithOneLiar(t, Cast{1, 5, 4, false}, 3)
	var lies atomic.Int64
	stop := tell(&town.lies.toCallers, func(_ context.Context, request any, truth func() (any, error)) error {
		if r, ok := request.(*api.GetJobRequest); !ok || !r.WithKey {
			return nil
		}
		answer, err := truth()
		if response, ok := answer.(*api.GetJobResponse); ok {
			response.Job.Stage = api.Stage_STAGE_DECRYPTING               // for the Go client
			response.Notes = &api.LogProof{Leaves: response.Proof.Leaves} // for the page
			lies.Add(1)
		}
		return err
	})
	liarTakesTurn(ctx, t, town, 1)
	spec := town.spec(longPoll)
	spec.Fee = 1000
	outcome, err := town.ledger.Write(town.truthfully(ctx), town.Treasury, &api.Write{Action: &api.Write_Request{Request: organising.WithDefaults(town.Genesis, spec)}}, nil)
	staged(t, err)
	_, err = town.job(ctx, outcome.Job, api.Stage_STAGE_VOTING)
	staged(t, err)
	time.Sleep(2 * time.Second)

	stop()
	town.Ledgers[0].Stop()
	for range 9 {
		time.Sleep(5 * time.Second)
		if _, err = voting.New(town.client).Open(ctx, outcome.Job); err == nil {
			return
		}
	}
	t.Errorf("45 s after the liar was stopped, its %d answers still keep every voter from opening the poll (false answer: %v): %v", lies.Load(), errors.Is(err, client.ErrFalseAnswer), err)
}
