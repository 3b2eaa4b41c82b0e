package rogue

import (
	"context"
	"errors"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/ballot"
	"github.com/quorumglass/quorumglass/internal/lab/impostor"
	"github.com/quorumglass/quorumglass/internal/protocol/intake"
	"github.com/quorumglass/quorumglass/internal/sys/sleep"
)

// These attacks use a seized gateway's key on the boxes and the ledger.

const (
	badSignature = api.Reason_REASON_BAD_SIGNATURE
	expired      = api.Reason_REASON_EXPIRED
)

// anyBoxHolds asks every box to sign for some ballots, and returns nil if one does.
func (g *gateway) anyBoxHolds(ctx context.Context, ballots ...[]byte) (err error) {
	for keeper := range uint32(g.seized.Boxes.Keepers()) {
		var held *api.Held
		if held, err = g.seized.Store(ctx, keeper+1, ballots...); held != nil {
			return nil
		}
	}
	return err
}

// illegalBallot has a true pass and signature, the proof of a legal vote, and a thousand votes.
func (t *target) illegalBallot() ([]byte, error) {
	valid, err1 := t.validBallot(0)
	stuffed, err2 := impostor.ThousandVotes(t.Poll)
	parts, err3 := ballot.Split(t.Job.Params(), valid)
	if err := errors.Join(err1, err2, err3); err != nil {
		return nil, err
	}
	return t.Seal(t.pass(0), stuffed.Bytes(), parts.Proof), nil
}

func (g *gateway) storeFalseBallots(ctx context.Context, t, other *target) error {
	valid, err1 := t.validBallot(1)
	illegal, err2 := t.illegalBallot()
	parts, err3 := ballot.Split(t.Job.Params(), valid)
	if err := errors.Join(err1, err2, err3); err != nil {
		return err
	}
	g.ExpectRefusal("boxes are given a ballot of 1,000 votes", g.anyBoxHolds(ctx, illegal), badProof)
	g.ExpectRefusal("the same, behind a sound one", g.anyBoxHolds(ctx, valid, illegal), badProof)
	g.ExpectRefusal("boxes are given a ballot with another poll's pass", g.anyBoxHolds(ctx, t.Seal(other.pass(0), parts.Ciphertext, parts.Proof)), api.Reason_REASON_INELIGIBLE)
	// Casting many copies of a victim's ballot would show its vote in the tally.
	g.ExpectRefusal("boxes are given a copy of another voter's ballot", g.anyBoxHolds(ctx, t.Seal(t.pass(0), parts.Ciphertext, parts.Proof)), badProof)
	return nil
}

// bendBundle has the true word of Q boxes for an accomplice's ballot, which must never be counted.
func (g *gateway) bendBundle(ctx context.Context, t, other *target) error {
	data, err := t.validBallot(0)
	if err != nil {
		return err
	}
	as := g.seized
	bundle, err := as.Gather(ctx, t.record, data, 1, 2)
	if err != nil {
		return err
	}
	first, second := bundle.Helds[0], bundle.Helds[1]
	g.Expect(true, "it gets the boxes' true word for an accomplice's ballot", "%d signatures", len(bundle.Helds))
	g.ExpectRefusal("the bundle, with one box too few", as.Submit(ctx, bundle, first), badCertificate)
	g.ExpectRefusal("the bundle, with one box twice", as.Submit(ctx, bundle, first, first), badCertificate)
	g.ExpectRefusal("the bundle, with a made-up second box", as.Submit(ctx, bundle, first, as.Held(2, bundle, time.Now())), badCertificate)
	for _, forgery := range []struct {
		what   string
		change func(*api.Bundle)
	}{
		{"a higher weight", func(b *api.Bundle) { b.Rows[0].Weight++ }},
		{"another voter's serial", func(b *api.Bundle) { b.Rows[0].Serial-- }},
		{"a later generation", func(b *api.Bundle) { b.Rows[0].Generation++ }},
		{"another ballot's digest", func(b *api.Bundle) { b.Rows[0].Digest[0] ^= 1 }},
		{"one more row", func(b *api.Bundle) {
			b.Rows = append(b.Rows, &api.Row{Job: t.Number, Weight: 1, Digest: b.Rows[0].Digest})
		}},
		{"another poll's number", func(b *api.Bundle) { b.Rows[0].Job, b.Contexts[0] = other.Number, intake.Context(other.record) }},
		{"a later date on a box's word", func(b *api.Bundle) { b.Helds[0].TimeMs += time.Hour.Milliseconds() }},
	} {
		changed := proto.CloneOf(bundle)
		forgery.change(changed)
		g.ExpectRefusal("the bundle, with "+forgery.what, as.Submit(ctx, changed, changed.Helds...), badCertificate)
	}
	honest := g.scene.Network.Genesis.Gateways[0].Key
	g.ExpectRefusal("the bundle, in an honest gateway's name", as.Send(ctx, as.Bundle(honest, bundle, first, second)), notAllowed)

	// From then on the boxes may have deleted the ballot.
	if err := sleep.For(ctx, time.Until(time.UnixMilli(first.TimeMs))+intake.HeldLife+time.Second); err != nil {
		return err
	}
	g.ExpectRefusal("the true bundle, once a box's word has run out", as.Send(ctx, bundle), expired)
	return nil
}

// forgeBeats ends by clearing a poll before its close, about as early as the rules take a beat of that date.
func (g *gateway) forgeBeats(ctx context.Context, t *target) error {
	const run = 1
	as, outsider, closes := g.seized, impostor.NewStranger(ctx, g.scene.Network.Genesis), time.UnixMilli(t.record.ClosesMs())
	honest := g.scene.Network.Genesis.Gateways[0].Key
	g.ExpectRefusal("a beat in an honest gateway's name", as.SendBeat(ctx, as.Beat(honest, run, time.Now())), notAllowed)
	g.ExpectRefusal("a beat that another key has signed", as.SendBeat(ctx, outsider.Beat(as.Key, run, time.Now())), badSignature)
	g.ExpectRefusal("a beat dated an hour ahead", as.SendBeat(ctx, as.Beat(as.Key, run, closes.Add(time.Hour))), expired)
	g.ExpectRefusal("a beat of a minute ago", as.SendBeat(ctx, as.Beat(as.Key, run, time.Now().Add(-time.Minute))), expired)

	sleep.For(ctx, time.Until(closes)-intake.W+time.Second)
	if err := as.SendBeat(ctx, as.Beat(as.Key, run, closes)); err != nil {
		return err
	}
	ahead := time.Until(closes)
	job, err := g.scene.Tracker.Await(ctx, liedTo, api.Stage_STAGE_DECRYPTING)
	after := job.GetSealed().GetTimeMs() - closes.UnixMilli()
	g.Expect(after >= 0, "it clears a poll before the close", "by %.1f s; the seal came %d ms after the close", ahead.Seconds(), after)
	return err
}
