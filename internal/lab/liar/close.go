package liar

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/lab/impostor"
	"github.com/quorumglass/quorumglass/internal/net/client/observing"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
	"github.com/quorumglass/quorumglass/internal/net/rpc"
	"github.com/quorumglass/quorumglass/internal/protocol/intake"
	"github.com/quorumglass/quorumglass/internal/protocol/rules/rulespb"
	"github.com/quorumglass/quorumglass/internal/sys/sleep"
)

// These attacks try to choose who votes.

func beats(list ...*api.Beat) []byte {
	return encode(&rulespb.Command{Kind: &rulespb.Command_Beats{Beats: &rulespb.Beats{Beats: list}}})
}

// openBriefly returns a poll that has one ballot for its first option, and closes as soon as the rules allow.
// Its gateways can hold it for so long after that.
func (t *town) openBriefly(ctx context.Context, grace time.Duration) (poll *voting.Poll, closes time.Time, err error) {
	spec := t.spec(longPoll)
	spec.EarliestCloseMs, spec.DecryptWindowMs = time.Now().Add(intake.W).UnixMilli(), 2*grace.Milliseconds()
	id, err := organising.New(t.client).Request(ctx, t.Treasury, spec)
	if err != nil {
		return nil, closes, err
	}
	if poll, err = voting.New(t.client).Open(ctx, id); err != nil {
		return nil, closes, err
	}
	if err := t.vote(ctx, poll, 0, 0); err != nil {
		return nil, closes, err
	}
	err = until(ctx, "the close has moved", func() (bool, error) {
		closes = time.Now().Add(intake.W + time.Second).Truncate(time.Millisecond)
		return true, organising.New(t.client).Move(ctx, t.Treasury, poll.Job, closes)
	})
	return poll, closes, err
}

// sealEarly clears a poll for every gateway. Then the liars' gateway keeps it unsealed, for voters who come too late.
func (t *town) sealEarly(ctx context.Context) error {
	poll, closes, err := t.openBriefly(ctx, patience)
	if err != nil {
		return err
	}
	release := t.holdOpen(ctx, poll.Job.Id)
	defer release()
	const run = 1
	own, forged := t.turncoat().Beat(t.gatewayKey(0), run, closes), t.signer(t.replicaKeys[0]).Beat(t.gatewayKey(1), run, closes)
	t.expectRefused(ctx, "a beat that clears a poll, in an honest gateway's name", badSignature, beats(own, forged))
	// This stands for one that the liar has overheard.
	awaiting := t.signer(t.keys[string(t.gatewayKey(1))]).Beat(t.gatewayKey(1), run, time.Now(), &api.Beat_Poll{Job: poll.Job.Id, Awaited: 1})
	emptied, redated := proto.CloneOf(awaiting), proto.CloneOf(awaiting)
	emptied.Polls, redated.TimeMs = nil, awaiting.TimeMs+1
	t.expectRefused(ctx, "a true beat, less the voter that it awaits", badSignature, beats(emptied))
	t.expectRefused(ctx, "a true beat with a later date", badSignature, beats(redated))

	sleep.For(ctx, time.Until(closes)+time.Second/2)
	if err := t.forgeTickets(ctx, poll, closes); err != nil {
		return err
	}
	release()
	return t.expectResult(ctx, "  only that ballot joins the timely one", poll.Job.Id, 1, 1)
}

// holdOpen has another run of the liars' gateway await a voter of a poll, until release.
func (t *town) holdOpen(ctx context.Context, job uint64) (release func()) {
	const run = 2
	gateway := impostor.NewGateway(ctx, t.Genesis, t.turncoat().Secret)
	holding, stop := context.WithCancel(ctx)
	go func() {
		for sleep.For(holding, 250*time.Millisecond) == nil {
			gateway.SendBeat(holding, gateway.Beat(gateway.Key, run, time.Now(), &api.Beat_Poll{Job: job, Awaited: 1})) // or the next will do
		}
		gateway.SendBeat(ctx, gateway.Beat(gateway.Key, run, time.Now())) // or the run lapses
	}()
	return stop
}

// forgeTickets brings the honest gateway ballots after the close. Only the word of one of the poll's gateways may make one timely.
func (t *town) forgeTickets(ctx context.Context, poll *voting.Poll, closes time.Time) error {
	liar, early := t.signer(t.replicaKeys[0]), closes.Add(-time.Second)
	for i, attack := range []struct {
		what   string
		ticket func(data []byte) string
		want   rpc.Place
	}{
		{"a late ballot, with a replica's ticket", func(data []byte) string { return liar.Ticket(t.replicaKey(0), poll.Job, data, early) }, rpc.Late},
		{"  with one in an honest gateway's name", func(data []byte) string { return liar.Ticket(t.gatewayKey(1), poll.Job, data, early) }, rpc.Late},
		{"  with another ballot's", func(data []byte) string { return t.turncoat().Ticket(t.gatewayKey(0), poll.Job, data[1:], early) }, rpc.Late},
		{"  with another poll's", func(data []byte) string { return t.turncoat().Ticket(t.gatewayKey(0), t.long.Job, data, early) }, rpc.Late},
		{"  with one dated at the close", func(data []byte) string { return t.turncoat().Ticket(t.gatewayKey(0), poll.Job, data, closes) }, rpc.Late},
		{"  control: with one that a gateway has backdated", func(data []byte) string { return t.turncoat().Ticket(t.gatewayKey(0), poll.Job, data, early) }, rpc.InLine},
	} {
		data, err := t.ballot(poll, uint32(1+i), 1)
		if err != nil {
			return err
		}
		var got rpc.Place
		casting, hangUp := context.WithTimeout(ctx, patience)
		post := rpc.Post{Path: rpc.CastPath, Body: data, Tickets: []string{attack.ticket(data)}, Held: func(place rpc.Place, _ string) {
			if got = place; place == rpc.Late {
				hangUp()
			}
		}}
		post.To(casting, http.DefaultClient, t.GatewayURLs()[1]) // the result shows whether it was counted
		hangUp()
		t.Expect(got == attack.want, attack.what, "status %d", got)
	}
	return nil
}

// censor has the leader lose every bundle with one voter's ballot, and every unwanted beat, however they come.
func (t *town) censor(job uint64, serial uint32, unwanted func(*api.Beat) bool, dropped *atomic.Int64) (stop func()) {
	drops := func(bundle *api.Bundle, beats ...*api.Beat) bool {
		has := slices.ContainsFunc(beats, unwanted) || slices.ContainsFunc(bundle.GetRows(), func(row *api.Row) bool { return row.Job == job && row.Serial == serial })
		if has {
			dropped.Add(1)
		}
		return has
	}
	stopCallers := tell(&t.lies.toCallers, func(_ context.Context, request any, _ func() (any, error)) error {
		bundle, _ := request.(*api.SubmitBundleRequest)
		if beat, ok := request.(*api.SubmitBeatRequest); drops(bundle.GetBundle()) || (ok && drops(nil, beat.Beat)) {
			return api.Refuse(api.Reason_REASON_UNAVAILABLE, "try again")
		}
		return nil
	})
	stopPeers := tell(&t.lies.toPeers, func(_ link, m message) bool {
		proposed := new(rulespb.Command)
		proto.Unmarshal(m.control.GetProposal().GetCommand(), proposed) // what cannot be read is neither
		return !drops(proposed.GetBundle(), proposed.GetBeats().GetBeats()...)
	})
	return func() {
		stopCallers()
		stopPeers()
	}
}

func noBeat(*api.Beat) bool { return false }

// dropBundles cannot be prevented. The result must say that it may have happened.
func (t *town) dropBundles(ctx context.Context) error {
	awaits := func(beat *api.Beat) bool { return len(beat.Polls) > 0 }
	return errors.Join(
		t.shutOut(ctx, "the leader drops one voter's bundles", noBeat, func(s observing.ShutOut) bool { return s.CutShort }),
		t.shutOut(ctx, "  and the beats that await that voter", awaits, observing.ShutOut.Possible),
	)
}

func (t *town) shutOut(ctx context.Context, what string, unwanted func(*api.Beat) bool, marked func(observing.ShutOut) bool) error {
	const victim = 1
	poll, closes, err := t.openBriefly(ctx, shortPoll)
	if err != nil {
		return err
	}
	var dropped atomic.Int64
	defer t.censor(poll.Job.Id, victim, unwanted, &dropped)()
	told := api.ReasonOf(t.vote(ctx, poll, victim, 1))
	if _, err := t.job(ctx, poll.Job.Id, api.Stage_STAGE_COMPLETE); err != nil {
		return err
	}
	result, err := observing.New(t.client).Result(ctx, poll.Job.Id)
	if err != nil {
		return err
	}
	t.Expect(dropped.Load() > 0 && told == api.Reason_REASON_NOT_COUNTED && marked(result.ShutOut), what, "%d were dropped; the seal came %d ms after the close; the voter is told %s, and the result warns: %q",
		dropped.Load(), result.Job.Sealed.TimeMs-closes.UnixMilli(), told.Name(), result.ShutOut.Sentences())
	return nil
}
