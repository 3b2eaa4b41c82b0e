package liar

import (
	"context"
	"crypto/ed25519"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/cli/devnet"
	"github.com/quorumglass/quorumglass/internal/protocol/rules/rulespb"
	"github.com/quorumglass/quorumglass/internal/protocol/seal"
)

// These attacks try to choose who votes.

// refuseFalsely gives a gateway every reason there is to give up on a good ballot.
func (t *town) refuseFalsely(ctx context.Context) error {
	log, err := t.copyLog(ctx)
	if err != nil {
		return err
	}
	nobody := make([]byte, (maxVoters+7)/8)
	sealed := log.add(t.long.Job.Id, &api.Event{Kind: &api.Event_Sealed{Sealed: &api.Sealed{SerialsHash: hashOf(nobody)}}})
	reasons := []api.Reason{api.Reason_REASON_TOO_LATE, api.Reason_REASON_ALREADY_VOTED, api.Reason_REASON_OVER_WEIGHT, api.Reason_REASON_REVOKED, badCertificate}

	var refusals, seals atomic.Int64
	t.switchboard.herd(devnet.Gateway)
	defer tell(&t.lies.toCallers, func(_ context.Context, request any, truth func() (any, error)) error {
		switch r := request.(type) {
		case *api.SubmitBatchRequest:
			refusal := api.Refuse(reasons[int(refusals.Add(1)-1)%len(reasons)], "so says a dishonest replica")
			refusal.Serials = []uint32{r.Certificate.Entries[0].Serial}
			return refusal
		case *api.GetFatesRequest:
			answer, err := truth()
			if response, ok := answer.(*api.GetFatesResponse); ok {
				response.Proof, response.Serials = t.prove(log, t.liarKeys(), sealed...), nobody
				seals.Add(1)
			}
			return err
		}
		return nil
	})()
	voted := make(chan error, 1)
	go func() { voted <- t.voteInLongPoll(ctx) }()
	err = until(ctx, "the gateways have heard every lie", func() (bool, error) {
		return len(voted) > 0 || (refusals.Load() >= int64(len(reasons)) && seals.Load() > 0), nil
	})
	early := len(voted) > 0
	t.switchboard.herd() // the liars go on lying, but others can be asked
	voteErr := <-voted
	t.Expect(!early && voteErr == nil, "a good batch is refused, and its poll said to be sealed",
		"after %d refusals and %d forged seals, the voter's error: %v", refusals.Load(), seals.Load(), voteErr)
	return err
}

// earlySeal has the first gateway, which is on the liars' side, release a poll. The
// other's hold is said to have lapsed, in the first replicas' names and with these keys.
func (t *town) earlySeal(job *api.Job, keys []ed25519.PrivateKey) []byte {
	network, closes := seal.NewNetwork(t.Genesis), time.UnixMilli(job.Spec().ClosesMs)
	gateways := job.Requested.Gateways
	holds := []*api.Hold{{Release: network.Release(t.keys[string(gateways[0].Key)], job, 0, time.UnixMilli(job.Requested.TimeMs))}, {}}
	for i, key := range keys {
		holds[1].Lapses = append(holds[1].Lapses, network.Lapse(key, uint32(i+1), gateways[1].Key, closes.Add(-time.Hour), closes))
	}
	return encode(&rulespb.Command{Kind: &rulespb.Command_Seal{Seal: &rulespb.Seal{Jobs: []*rulespb.Seal_Job{{Job: job.Id, Holds: holds}}}}})
}

// borrowedKeys has the liars' keys, and then the first liar's in place of honest replicas', so many in all.
func (t *town) borrowedKeys(count int) []ed25519.PrivateKey {
	return slices.Concat(t.liarKeys(), slices.Repeat(t.replicaKeys[:1], count-t.Liars))
}

func (t *town) sealEarly(ctx context.Context) error {
	t.expectRefused(ctx, "a seal before the close, with the liars' word that a gateway is gone", badSignature, t.earlySeal(t.long.Job, t.liarKeys()))
	t.expectRefused(ctx, "  the same, in honest replicas' names", badSignature, t.earlySeal(t.long.Job, t.borrowedKeys(t.Signers)))
	return nil
}

// censor has the leader lose every batch with one voter's ballot, however it comes.
func (t *town) censor(job uint64, serial uint32, dropped *atomic.Int64) (stop func()) {
	unwanted := func(id uint64, certificate *api.Certificate) bool {
		has := id == job && slices.ContainsFunc(certificate.GetEntries(), func(e *api.Certificate_Entry) bool { return e.Serial == serial })
		if has {
			dropped.Add(1)
		}
		return has
	}
	stopCallers := tell(&t.lies.toCallers, func(_ context.Context, request any, _ func() (any, error)) error {
		if r, ok := request.(*api.SubmitBatchRequest); ok && unwanted(r.Job, r.Certificate) {
			return api.Refuse(api.Reason_REASON_UNAVAILABLE, "try again")
		}
		return nil
	})
	stopPeers := tell(&t.lies.toPeers, func(_ link, m message) bool {
		proposed := new(rulespb.Command)
		proto.Unmarshal(m.control.GetProposal().GetCommand(), proposed) // what cannot be read is no batch
		return !unwanted(proposed.GetBatch().GetJob(), proposed.GetBatch().GetCertificate())
	})
	return func() {
		stopCallers()
		stopPeers()
	}
}

// dropBatches cannot be prevented. The result must say that it may have happened.
func (t *town) dropBatches(ctx context.Context) error {
	const favoured, unwanted = 0, 1
	spec := t.spec(shortPoll)
	spec.DecryptWindowMs = 2 * shortPoll.Milliseconds() // gateways can hold the poll for half of it
	id, err := t.client.Request(ctx, t.Treasury, spec)
	if err != nil {
		return err
	}
	poll, err := t.client.Open(ctx, id)
	if err != nil {
		return err
	}
	if err := t.vote(ctx, poll, favoured, 0); err != nil {
		return err
	}
	var dropped atomic.Int64
	defer t.censor(id, unwanted, &dropped)()
	voted := make(chan error, 1)
	go func() { voted <- t.vote(ctx, poll, unwanted, 1) }()
	time.Sleep(time.Until(time.UnixMilli(spec.ClosesMs)))
	t.expectRefused(ctx, "a seal after the close, while a gateway has a voter in line", badSignature, t.earlySeal(poll.Job, t.borrowedKeys(t.Signers)))

	voteErr := <-voted
	if _, err := t.job(ctx, id, api.Stage_STAGE_COMPLETE); err != nil {
		return err
	}
	result, err := t.client.Result(ctx, id)
	if err != nil {
		return errors.Join(err, voteErr)
	}
	marked := result.Job.GetSealed().GetCutShort() && api.ReasonOf(voteErr) == api.Reason_REASON_NOT_COUNTED
	t.Expect(dropped.Load() > 0 && marked, "the leader drops one voter's batches",
		"%d were dropped; the voter is told %s, and the result %v is marked as cut short: %v", dropped.Load(), api.ReasonOf(voteErr).Name(), result.Counts, result.Job.GetSealed().GetCutShort())
	return nil
}
