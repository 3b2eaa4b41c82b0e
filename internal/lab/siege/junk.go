package siege

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"errors"
	"net/http"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/ballot"
	"github.com/quorumglass/quorumglass/internal/lab/impostor"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/net/rpc"
	"github.com/quorumglass/quorumglass/internal/protocol/intake"
)

const (
	malformed    = api.Reason_REASON_MALFORMED
	notAllowed   = api.Reason_REASON_NOT_ALLOWED
	notFound     = api.Reason_REASON_NOT_FOUND
	ineligible   = api.Reason_REASON_INELIGIBLE
	badSignature = api.Reason_REASON_BAD_SIGNATURE
	badProof     = api.Reason_REASON_BAD_PROOF
	tooLarge     = api.Reason_REASON_TOO_LARGE
)

// sendJunk wants a named refusal at each door of the ballot's path. A poll's own gateway gets furthest of those whom anybody can be.
func (f *fort) sendJunk(ctx context.Context) error {
	poll, own, err := f.openWithGateways(ctx, 1)
	if err != nil {
		return err
	}
	ballots, err := f.freshBallots(poll, 1)
	if err != nil {
		return err
	}
	bundle, err := own[0].Gather(ctx, poll.Job, ballots[0], 1)
	if err != nil {
		return err
	}
	f.junkBallots(ctx, own[0], poll.Crypto(), ballots[0])
	f.junkForBoxes(ctx, own[0], ballots[0], bundle.Rows)
	f.junkForTheLedger(ctx, own[0], bundle)
	if bundle, err = own[0].Gather(ctx, poll.Job, ballots[0], 1); err != nil {
		return err
	}
	err = errors.Join(own[0].Send(ctx, bundle), own[0].SendBeat(ctx, own[0].Beat(own[0].Key, 1, time.Now())))
	f.ExpectNo(err, "a sound store, bundle and beat, made in the same way", "accepted")
	f.expectHonestPoll(ctx)
	return nil
}

func (f *fort) junkBallots(ctx context.Context, own *impostor.Gateway, poll *ballot.Poll, sound []byte) {
	post := func(path string, body []byte) error {
		_, err := rpc.Post{Path: path, Body: body, Tickets: []string{"junk", "%"}}.To(ctx, http.DefaultClient, f.GatewayURLs()[0])
		return err
	}
	unsigned := func(data []byte) []byte {
		return slices.Concat(data[:len(data)-ed25519.SignatureSize], ed25519.Sign(own.Secret, nil))
	}
	pass, falsePass, nowhere := organising.New(f.client).Issue(f.Treasury, poll.Number, 1, 1), organising.New(f.client).Issue(own.Secret, poll.Number, 2, 1), elsewhere(poll, 1<<20)
	stub := blankStub(poll, pass)
	for _, junk := range []struct {
		what             string
		whole, stub      []byte
		atGateway, atBox api.Reason
	}{
		{"nothing", nil, nil, malformed, malformed},
		{"ones", bytes.Repeat([]byte{0xff}, len(sound)), bytes.Repeat([]byte{0xff}, len(stub)), notFound, ineligible}, // so high a voter number is that of a dealing or a share
		{"a part", sound[:1000], stub[:len(stub)-1], malformed, malformed},
		{"another's signature", unsigned(sound), unsigned(stub), badSignature, badSignature},
		{"another registrar's pass", blankBallot(poll, falsePass), blankStub(poll, falsePass), ineligible, ineligible},
		{"no such poll", blankBallot(nowhere, pass), blankStub(nowhere, pass), notFound, notAllowed},
	} {
		f.ExpectRefusal("a ballot: "+junk.what, post(rpc.CastPath, junk.whole), junk.atGateway)
		f.ExpectRefusal("a stub: "+junk.what, post(rpc.StubPath, junk.stub), junk.atGateway)
		_, err := own.Store(ctx, 1, junk.whole)
		f.ExpectRefusal("a store: "+junk.what, err, junk.atBox)
	}
	f.ExpectRefusal("a ballot: no proof", post(rpc.CastPath, blankBallot(poll, pass)), badProof)
	f.ExpectRefusal("a ballot: only its stub", post(rpc.CastPath, stub), malformed)
	f.ExpectRefusal("a stub: the whole ballot", post(rpc.StubPath, sound), tooLarge)
}

func (f *fort) junkForBoxes(ctx context.Context, own *impostor.Gateway, sound []byte, untaken []*api.Row) {
	stranger := impostor.NewStranger(ctx, f.Genesis)
	_, err := own.Store(ctx, 1)
	f.ExpectRefusal("a store: no ballot", err, malformed)
	_, err = own.Store(ctx, 1, make([][]byte, intake.MaxRows+1)...)
	f.ExpectRefusal("a store: too many", err, malformed)
	_, err = stranger.Store(ctx, 1, sound)
	f.ExpectRefusal("a store: a stranger's", err, notAllowed)
	_, err = own.Boxes.Store(ctx, 1, &api.StoreRequest{Shard: 7, Ballots: [][]byte{sound}})
	f.ExpectRefusal("a store: another shard's", err, notAllowed)
	given, err := stranger.Boxes.Fetch(ctx, untaken, false, 0)
	f.Expect(given[0] == nil, "a stranger's fetch of a ballot that was stored, and not taken", "%s", api.ReasonOf(err).Name())
}

func (f *fort) junkForTheLedger(ctx context.Context, own *impostor.Gateway, sound *api.Bundle) {
	for _, junk := range []struct {
		what   string
		change func(*api.Bundle)
		want   api.Reason
	}{
		{"no row", func(b *api.Bundle) { b.Rows = nil }, malformed},
		{"too many rows", func(b *api.Bundle) { b.Rows = slices.Repeat(b.Rows, intake.MaxRows+1) }, malformed},
		{"a short digest", func(b *api.Bundle) { b.Rows[0].Digest = []byte{1} }, malformed},
		{"a turn that no byte holds", func(b *api.Bundle) { b.Rows[0].Turn = intake.MaxTurn + 1 }, malformed},
		{"no context", func(b *api.Bundle) { b.Contexts = nil }, malformed},
		{"no such shard", func(b *api.Bundle) { b.Shard, b.Helds = 1<<31, nil }, notFound},
		{"no such keeper", func(b *api.Bundle) { b.Helds[0] = own.Held(1<<31, b, time.Now()) }, api.Reason_REASON_BAD_CERTIFICATE},
		{"no gateway", func(b *api.Bundle) { b.Gateway = nil }, notAllowed},
	} {
		bundle := proto.CloneOf(sound)
		junk.change(bundle)
		f.ExpectRefusal("a bundle: "+junk.what, own.Send(ctx, bundle), junk.want)
	}

	beat := func(as *impostor.Gateway, polls ...*api.Beat_Poll) error {
		return as.SendBeat(ctx, as.Beat(as.Key, 1, time.Now(), polls...))
	}
	var many []*api.Beat_Poll
	for job := range uint64(1000) {
		many = append(many, &api.Beat_Poll{Job: job + 1, Awaited: 1})
	}
	f.ExpectRefusal("a beat: nothing", own.SendBeat(ctx, nil), notAllowed)
	f.ExpectRefusal("a beat: a stranger's", beat(impostor.NewStranger(ctx, f.Genesis)), notAllowed)
	f.ExpectRefusal("a beat: an empty entry", beat(own, new(api.Beat_Poll)), malformed)
	f.ExpectRefusal("a beat: one poll twice", beat(own, many[0], many[0]), malformed)
	f.ExpectRefusal("a beat: more polls than are its own", beat(own, many...), malformed)
	f.ExpectRefusal("a total: nothing", own.OfferTotal(ctx, 0, new(api.SubmitTotalRequest)), notFound)
	f.ExpectRefusal("a total: an open poll's", own.OfferTotal(ctx, 0, &api.SubmitTotalRequest{Summed: &api.Summed{Job: sound.Rows[0].Job}}), api.Reason_REASON_TOO_EARLY)
}
