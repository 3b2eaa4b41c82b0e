package liar

import (
	"context"
	"crypto/ed25519"
	"slices"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/cli/devnet"
	"github.com/quorumglass/quorumglass/internal/crypto/ballot"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/protocol/authority"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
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

	stuffing, err := t.stuffing(t.long, func(member ed25519.PrivateKey) bool { return member.Equal(t.accomplice()) })
	if err != nil {
		return err
	}
	t.expectRefused(ctx, "D: a batch with one true signature", badCertificate, encode(stuffing))
	stuffing, err = t.stuffing(t.long, everyone)
	if err != nil {
		return err
	}
	stuffing.GetBatch().Sum[0] ^= 1
	t.expectRefused(ctx, "a true certificate with another sum", badCertificate, encode(stuffing))

	t.forgeAway(ctx)
	return t.forgeBeacon(ctx)
}

func (t *town) theft(key ed25519.PrivateKey) *rulespb.Command {
	transfer := &api.Transfer{To: t.thief(), Amount: devnet.TreasuryFunds / 2}
	return command(t.write(keyfile.Public(t.Treasury), key, &api.Write{Action: &api.Write_Transfer{Transfer: transfer}}))
}

// stuffing returns a batch that every member is said to have
// signed. The liar signs for those who are not willing.
func (t *town) stuffing(poll *client.Poll, willing func(member ed25519.PrivateKey) bool) (*rulespb.Command, error) {
	data, err := t.ballot(poll, freeSerial, 1)
	if err != nil {
		return nil, err
	}
	verified, err := poll.Crypto().Verify(data)
	if err != nil {
		return nil, err
	}
	batch, sum, err := poll.Crypto().NewBatch([]*ballot.Ballot{verified})
	if err != nil {
		return nil, err
	}
	var signatures []ballot.Signature
	for i, member := range poll.Job.Drawn.Committee {
		key := t.keys[string(member.Operator)]
		if !willing(key) {
			key = t.replicaKeys[0]
		}
		signatures = append(signatures, ballot.Signature{Member: i + 1, Bytes: ballot.SignBatch(key, batch.ID())})
	}
	certificate := records.Certificate(batch, signatures)
	return &rulespb.Command{Kind: &rulespb.Command_Batch{Batch: &rulespb.Batch{Job: poll.Job.Id, Certificate: certificate, Sum: sum.Bytes()}}}, nil
}

func everyone(ed25519.PrivateKey) bool { return true }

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
	stuffing, err := t.stuffing(t.long, everyone)
	if err != nil {
		return err
	}
	t.expectTaken(ctx, "the batch, signed by the members", stuffing, func() (bool, error) {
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
