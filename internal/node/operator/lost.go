package operator

// A reset that lost part of the log leaves secrets that no leaf will ever free. The log cannot
// prove that it lacks something, so these go on the word of Q replicas. Each must also say that it
// has been through a reset since the secret was made: on any other network, nothing here erases.

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/ledgerclient"
	"github.com/quorumglass/quorumglass/internal/node/operator/keyring"
	"github.com/quorumglass/quorumglass/internal/protocol/evidence"
)

// eraseLost erases the secrets of the epochs and the polls that the log has lost.
func (m *membership) eraseLost(ctx context.Context, logged []*api.Freed) (err error) {
	for _, epoch := range m.keys.Epochs() {
		// The log takes no key that is older than the one it has.
		if key := m.keys.Key(epoch); key != nil && epoch < m.me.GetKey().GetEpoch() && wholeFreed(logged, epoch) == nil {
			err = errors.Join(err, m.eraseIfNeverRegistered(ctx, key))
		}
	}
	for _, job := range m.keys.Polls() {
		if proved := m.seats.proved(job); proved.MemberNumber(m.public) == 0 || !m.keys.Keeps(m.placeIn(proved)) {
			err = errors.Join(err, m.forgetIfLost(ctx, job))
		}
	}
	return err
}

// An old key that the log did register is pinned by an open job, or else has been freed. It can go
// from the first to the second between two questions, and so they are asked in that order.
func (m *membership) eraseIfNeverRegistered(ctx context.Context, key *keyring.Key) error {
	age := m.ledger.Now().Sub(key.Created)
	if !m.resetWithin(ctx, age) {
		return nil
	}
	if seats, _, err := m.openSeats(ctx, key.Epoch); err != nil || len(seats) > 0 {
		return err
	}
	lost, err := m.lostInReset(ctx, age, func(ctx context.Context) (bool, error) {
		response, err := m.ledger.GetOperator(ctx, &api.GetOperatorRequest{Identity: m.public, WithProof: true, Epochs: []uint64{key.Epoch}})
		if err != nil {
			return false, err
		}
		events, err := m.network.Events(response.Proof)
		return !slices.ContainsFunc(events, func(event evidence.Event) bool { return event.GetFreed() != nil }), err
	})
	if err != nil || !lost {
		return err
	}
	m.log.Warn("erasing an epoch key that a reset of the ledger has lost", "epoch", key.Epoch)
	return m.keys.Erase(key.Epoch)
}

func (m *membership) forgetIfLost(ctx context.Context, job uint64) error {
	digest, written, ok := m.keys.Written(job)
	age := time.Since(written)
	if !ok || !m.resetWithin(ctx, age) {
		return nil
	}
	lost, err := m.lostInReset(ctx, age, func(ctx context.Context) (bool, error) {
		response, err := m.ledger.GetJob(ctx, &api.GetJobRequest{Id: job})
		if api.ReasonOf(err) == api.Reason_REASON_NOT_FOUND {
			return true, nil
		}
		drawn := response.GetJob().GetDrawn() // its number may have been given to another
		return drawn != nil && !bytes.Equal(drawn.JobDigest, digest[:]), err
	})
	if err != nil || !lost {
		return err
	}
	m.log.Warn("erasing the secret of a poll that a reset of the ledger has lost", "job", job)
	return m.keys.ForgetOnly(job, digest)
}

// resetWithin is one replica's word, which spares the others a question. The next round asks another.
func (m *membership) resetWithin(ctx context.Context, age time.Duration) bool {
	response, _ := m.ledger.GetCheckpoint(ctx, &api.GetCheckpointRequest{ResetWithinMs: age.Milliseconds()})
	return response.GetWasReset()
}

// lostInReset reports whether Q replicas have each been reset within some time, and lack something.
func (m *membership) lostInReset(ctx context.Context, age time.Duration, lacks func(context.Context) (bool, error)) (bool, error) {
	ask := func(ctx context.Context) (bool, error) {
		if !m.resetWithin(ctx, age) {
			return false, nil
		}
		return lacks(ctx)
	}
	return ledgerclient.Agreed(ctx, m.ledger, ask, func(lost bool) bool { return lost })
}
