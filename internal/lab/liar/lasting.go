package liar

// These lies are meant to go on doing harm after the liar has stopped.

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/cli/devnet"
	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
	"github.com/quorumglass/quorumglass/internal/net/hedge"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
	"github.com/quorumglass/quorumglass/internal/sys/sleep"
)

// shortRetention has replicas sweep their blobs every minute.
const shortRetention = 2 * time.Minute

// restartWith kills nodes, and starts them with further flags.
func (t *town) restartWith(nodes []*devnet.Node, flags ...string) (err error) {
	t.moreFlags = flags
	defer func() { t.moreFlags = nil }()
	for _, node := range nodes {
		node.Kill()
		err = errors.Join(err, node.Start())
	}
	return err
}

// advertiseRubbish gives the other replicas addresses that fit in no header and no status, for them to save and repeat.
func (t *town) advertiseRubbish(ctx context.Context) error {
	for _, attack := range []struct{ what, address string }{
		{"an address that is not text", "\xff:7400"},
		{"an address of 20,000 letters", strings.Repeat("a", 20_000) + ":7400"},
	} {
		told := t.streamsOpened()
		if err := t.restartWith(t.Ledgers[:1], "--advertise", attack.address); err != nil {
			return err
		}
		if err := until(ctx, "the liar has told every replica", told); err != nil {
			return err
		}
		t.ExpectNo(t.checkAddresses(ctx), attack.what, "no honest replica repeats it")
	}
	if err := t.restartWith(t.Ledgers[:1]); err != nil {
		return err
	}
	t.ExpectNo(t.voteInLongPoll(ctx), "  the ledger goes on", "a voter has a receipt")
	return until(ctx, "the liar is back", func() (bool, error) {
		status, err := t.ledger.Status(hedge.Pin(ctx, 0))
		return status.GetOpen(), err
	})
}

// streamsOpened returns a test of whether every honest replica has since begun a stream to the first liar,
// and used it. The liar's answer to that has its address.
func (t *town) streamsOpened() func() (bool, error) {
	var before []*tap
	for _, node := range t.honest() {
		before = append(before, t.masks[0].fromPeer[node.Index].Load())
	}
	return func() (bool, error) {
		for i, node := range t.honest() {
			if now := t.masks[0].fromPeer[node.Index].Load(); now == before[i] || !now.used.Load() {
				return false, nil
			}
		}
		return true, nil
	}
}

// checkAddresses wants every honest replica to say where the liar truly is.
func (t *town) checkAddresses(ctx context.Context) error {
	for _, node := range t.honest() {
		var status *api.GetStatusResponse
		err := until(ctx, node.Name+" gives its status", func() (done bool, err error) {
			status, err = t.ledger.GetStatus(hedge.Pin(ctx, node.Index), new(api.GetStatusRequest))
			return true, err
		})
		if err != nil {
			return err
		}
		if status.Addresses[0] != t.Ledgers[0].Address {
			return fmt.Errorf("%s repeats %.20q", node.Name, status.Addresses[0])
		}
	}
	return nil
}

// poisonCaches adds what is false to the true answer that gateways keep of a new poll.
func (t *town) poisonCaches(ctx context.Context) error {
	var told tally
	t.switchboard.herd(devnet.Gateway)
	stop := tell(&t.lies.toCallers, func(ctx context.Context, request any, truth func() (any, error)) error {
		caller, _ := ctx.Value(callerKey{}).(ed25519.PublicKey)
		if r, ok := request.(*api.GetJobRequest); !ok || !r.WithKey || t.Operator(caller) != nil {
			return nil
		}
		answer, err := truth()
		if response, ok := answer.(*api.GetJobResponse); ok && response.Job.GetKeyed() != nil {
			response.Job.Stage, response.Notes = api.Stage_STAGE_DECRYPTING, &api.LogProof{Leaves: response.Proof.GetLeaves()}
			told.add(string(caller))
		}
		return err
	})
	defer stop()
	id, err := t.requestDirectly(ctx, t.spec(longPoll))
	if err != nil {
		return err
	}
	if err := until(ctx, "every gateway has asked", func() (bool, error) { return told.count() >= len(t.Gateways), nil }); err != nil {
		return err
	}
	time.Sleep(time.Second) // for the answers to arrive
	stop()
	t.switchboard.herd()
	err = until(ctx, "a voter has a receipt", func() (bool, error) {
		poll, err := voting.New(t.client).Open(ctx, id)
		if err == nil {
			err = t.vote(ctx, poll, 0, 0)
		}
		return true, err
	})
	t.ExpectNo(err, "a false stage in the answer that gateways keep", "once the lying stops, a voter has a receipt")
	return nil
}

// requestDirectly needs no gateway.
func (t *town) requestDirectly(ctx context.Context, spec *api.JobSpec) (uint64, error) {
	spec.Fee = 1000
	outcome, err := t.ledger.Write(t.truthfully(ctx), t.Treasury, &api.Write{Action: &api.Write_Request{Request: spec}}, nil)
	return outcome.GetJob(), err
}

// registerASweptKey has an accomplice's epoch key attested, and commits it only after
// two sweeps. No member can deal for a committee if it cannot get one of their keys.
func (t *town) registerASweptKey(ctx context.Context) error {
	_, accomplice, _ := ed25519.GenerateKey(nil) // it fails only with a reader of ours
	secret, err := bfv.GenerateOperatorSecret(t.long.Crypto().Job.Params().Profile, t.network)
	if err := errors.Join(err, t.client.Transfer(ctx, t.Treasury, keyfile.Public(accomplice), 10)); err != nil {
		return err
	}
	key := secret.PublicFor(bfv.V3).Bytes()
	digest := bfv.OperatorKeyDigest(key)
	registration := t.signedBy(accomplice, &api.Write{Action: &api.Write_Register{Register: &api.Register{
		Stake: 1, Key: &api.EpochKey{Epoch: 1, Digest: digest[:], Hash: hashOf(key)},
	}}})
	attestations, err := t.askHonest(ctx, registration.Signed, key)
	if err := errors.Join(err, t.attest(registration, nil, t.Liars)); err != nil {
		return err
	}
	registration.Attestations = slices.Concat(registration.Attestations, attestations)[:t.Genesis.Attesters()]
	sleep.For(ctx, shortRetention+15*time.Second)
	err = t.slipIn(ctx, func() (bool, error) {
		_, err := t.ledger.GetOperator(t.truthfully(ctx), &api.GetOperatorRequest{Identity: keyfile.Public(accomplice)})
		return err == nil, nil
	}, encode(command(registration)))
	if err != nil {
		return err
	}
	spec := t.spec(longPoll)
	spec.Committee, spec.Threshold = spec.Committee+1, spec.Threshold+1
	id, err := t.requestDirectly(ctx, spec)
	if err != nil {
		return err
	}
	job, err := t.job(ctx, id, api.Stage_STAGE_VOTING)
	t.Expect(err == nil && job.Keyed != nil, "an epoch key that is registered two sweeps after it was attested", "a poll that draws it is %s", job.GetStage().Name())
	return nil
}

// denyWhatIsThere says that a counted ballot does not exist. Gateways ask the replicas in turn.
func (t *town) denyWhatIsThere(ctx context.Context) error {
	const lookUps = 40
	var lied atomic.Int64
	defer tell(&t.lies.toCallers, func(_ context.Context, request any, _ func() (any, error)) error {
		if _, ok := request.(*api.GetReceiptRequest); !ok {
			return nil
		}
		lied.Add(1)
		return api.Refuse(api.Reason_REASON_NOT_FOUND, "no such ballot was counted")
	})()
	asked, denied := 0, 0
	err := until(ctx, "the liar has been asked often", func() (bool, error) {
		voter, err := t.newClient(ctx, t.GatewayURLs()...)
		if err != nil {
			return false, err
		}
		asked++
		if _, err := voting.New(voter).Receipt(ctx, t.long.Job.Id, 1); api.ReasonOf(err) == api.Reason_REASON_NOT_FOUND {
			denied++
		}
		return asked >= lookUps && lied.Load() >= lookUps/4, nil
	})
	t.Expect(denied == 0, `"no such ballot was counted"`, "said %d times, and a counted voter was told so in %d of %d look-ups", lied.Load(), denied, asked)
	return err
}
