package liar

import (
	"context"
	"crypto/ed25519"
	"slices"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/cli/devnet"
	"github.com/quorumglass/quorumglass/internal/lab/impostor"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
	"github.com/quorumglass/quorumglass/internal/protocol/authority"
	"github.com/quorumglass/quorumglass/internal/protocol/rules/rulespb"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

const (
	malformed      = api.Reason_REASON_MALFORMED
	badSignature   = api.Reason_REASON_BAD_SIGNATURE
	badCertificate = api.Reason_REASON_BAD_CERTIFICATE
)

// forgeCommands is all that can be tried with a replica's keys folder and nothing else.
func (t *town) forgeCommands(ctx context.Context) error {
	t.expectRefused(ctx, "a command that cannot be read", malformed, []byte{0xff, 0xff})
	const laterField = "\xf8\x07\x01"
	t.expectRefused(ctx, "a command of a later edition", malformed, append(encode(t.theft(t.Treasury)), laterField...))
	t.expectRefused(ctx, "D: the treasury is sent to the liar", badSignature, encode(t.theft(t.replicaKeys[0])))

	cancel := &api.Write{Action: &api.Write_Cancel{Cancel: &api.Cancel{Job: t.long.Job.Id}}}
	t.expectRefused(ctx, "a poll is cancelled in its organiser's name", badSignature, encode(command(t.write(keyfile.Public(t.Treasury), t.replicaKeys[0], cancel))))
	rotation := t.write(t.Operators[1].Identity, t.replicaKeys[0], &api.Write{Action: &api.Write_Rotate{Rotate: &api.Rotate{
		Key: &api.EpochKey{Epoch: 1 << 40, Digest: hashOf(nil), Hash: hashOf(nil)},
	}}})
	// With every replica's attestation, only the author's signature is left to stop it.
	if err := t.attest(rotation, nil, t.Replicas); err != nil {
		return err
	}
	t.expectRefused(ctx, "an operator is given an epoch key of the liar's", badSignature, encode(command(rotation)))

	if err := t.forgeBundles(ctx); err != nil {
		return err
	}
	t.forgeAway(ctx)
	return t.forgeBeacon(ctx)
}

func (t *town) theft(key ed25519.PrivateKey) *rulespb.Command {
	transfer := &api.Transfer{To: t.thief(), Amount: devnet.TreasuryFunds / 2}
	return command(t.write(keyfile.Public(t.Treasury), key, &api.Write{Action: &api.Write_Transfer{Transfer: transfer}}))
}

// stuffing returns a bundle of the liars' gateway. The first boxes are said to have its ballot, and these keys sign for them.
func (t *town) stuffing(poll *voting.Poll, keys []ed25519.PrivateKey) (*rulespb.Command, error) {
	data, err := t.ballot(poll, freeSerial, 1)
	if err != nil {
		return nil, err
	}
	rows, err := impostor.RowsIn(poll.Job, data)
	if err != nil {
		return nil, err
	}
	var helds []*api.Held
	for i, key := range keys {
		helds = append(helds, t.signer(key).Held(uint32(i+1), rows, time.Now().Add(longPoll)))
	}
	return &rulespb.Command{Kind: &rulespb.Command_Bundle{Bundle: t.turncoat().Bundle(t.gatewayKey(0), rows, helds...)}}, nil
}

func (t *town) forgeBundles(ctx context.Context) error {
	for _, attack := range []struct {
		what   string
		keys   []ed25519.PrivateKey
		change func(*api.Bundle)
		want   api.Reason
	}{
		{"D: a bundle that only the liars' boxes have signed", t.liarKeys(), func(*api.Bundle) {}, badCertificate},
		{"  the same, in honest boxes' names", t.borrowedKeys(t.Signers), func(*api.Bundle) {}, badCertificate},
		{"  the same, with one box's word twice", t.quorumKeys(), func(b *api.Bundle) { b.Helds[1] = b.Helds[0] }, badCertificate},
		{"a true bundle with another row", t.quorumKeys(), func(b *api.Bundle) { b.Rows[0].Weight++ }, badCertificate},
		{"a true bundle in an honest gateway's name", t.quorumKeys(), func(b *api.Bundle) { b.Gateway = t.gatewayKey(1) }, badSignature},
	} {
		stuffing, err := t.stuffing(t.long, attack.keys)
		if err != nil {
			return err
		}
		attack.change(stuffing.GetBundle())
		t.expectRefused(ctx, attack.what, attack.want, encode(stuffing))
	}
	return nil
}

func (t *town) forgeAway(ctx context.Context) {
	t.expectRefused(ctx, "an away list that only the liars attest", badSignature, encode(t.awayList(t.liarKeys())))

	t.expectRefused(ctx, "an away list attested in honest replicas' names", badSignature, encode(t.awayList(t.borrowedKeys(t.Replicas))))
}

// awayList has the last operator's silence attested in the first replicas' names, with these keys.
func (t *town) awayList(keys []ed25519.PrivateKey) *rulespb.Command {
	away := new(rulespb.Away)
	for i, key := range keys {
		silence := &rulespb.Silence{UntilMs: time.Now().UnixMilli(), Operators: [][]byte{t.Operators[len(t.Operators)-1].Identity}}
		silence.Attestation = authority.Attest(key, i+1, t.checker.SilenceStatement(silence))
		away.Silences = append(away.Silences, silence)
	}
	return &rulespb.Command{Kind: &rulespb.Command_Away{Away: away}}
}

// forgeBeacon puts a draw right behind a request, before the true beacon can exist.
func (t *town) forgeBeacon(ctx context.Context) error {
	id, err := t.nextJob(ctx)
	if err != nil {
		return err
	}
	request := t.signedBy(t.Treasury, &api.Write{Action: &api.Write_Request{Request: t.spec(longPoll)}})
	known := t.long.Job.Drawn.Beacon
	draw := &rulespb.Command{Kind: &rulespb.Command_Draw{Draw: &rulespb.Draw{Entries: []*rulespb.Draw_Entry{{Job: id, Beacon: known}}}}}
	t.expectRefused(ctx, "a draw with a beacon that is known already", badSignature, encode(command(request)), encode(draw))
	job, err := t.job(ctx, id, api.Stage_STAGE_VOTING)
	if err != nil {
		return err
	}
	t.Expect(!slices.Equal(job.Drawn.GetBeacon().GetSignature(), known.Signature), "  the poll is drawn with its own", "poll %d is %s", id, job.Stage.Name())
	return nil
}

// addWhatWasLacking is the controls of the forged commands. They do real harm.
func (t *town) addWhatWasLacking(ctx context.Context) error {
	t.expectTaken(ctx, "the transfer, signed by the treasury", t.theft(t.Treasury), func() (bool, error) {
		loot, err := t.client.Balance(ctx, t.thief())
		return loot > 0, err
	})
	stuffing, err := t.stuffing(t.long, t.quorumKeys())
	if err != nil {
		return err
	}
	t.expectTaken(ctx, "the bundle, signed by Q boxes", stuffing, func() (bool, error) {
		job, err := t.job(ctx, t.long.Job.Id, api.Stage_STAGE_VOTING)
		return job.GetTurnout().GetBallots() > t.longBallots, err
	})
	return t.dealTheKey(ctx)
}

// markAway is the control of the away lists. No whole committee can be drawn after it.
func (t *town) markAway(ctx context.Context) {
	// The operator's next heartbeat brings it back, so the log is asked.
	t.expectTaken(ctx, "the away list, attested by k", t.awayList(t.replicaKeys[:t.Genesis.Attesters()]), func() (bool, error) {
		log, err := t.copyLog(ctx)
		return err == nil && slices.ContainsFunc(log.events, func(e *api.Event) bool { return e.GetOperator().GetAway() }), err
	})
}
