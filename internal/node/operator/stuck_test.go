package operator

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorumglass/quorumglass/api"
)

func batchOf(ballots int, signers ...uint32) *api.Batch {
	certificate := &api.Certificate{Entries: make([]*api.Certificate_Entry, ballots)}
	for _, member := range signers {
		certificate.Signatures = append(certificate.Signatures, &api.Certificate_Signature{Member: member})
	}
	return &api.Batch{Certificate: certificate}
}

// One batch is lost for good. Two others need a signer that is down for an hour.
func TestAStuckRepairIsTakenUpOnceAPieceCanBeHad(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var stuck stuckBatches
		small := batchOf(1, 1, 3)
		for _, batch := range []*api.Batch{batchOf(5, 1, 2), batchOf(64, 1, 3), small} {
			stuck.add(batch)
		}
		r := newRepairer(new(node))
		r.jobs[1] = new(keptJob)
		back, asked := time.Now().Add(time.Hour), 0
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Hour)
		defer cancel()
		r.probe(ctx, 1, stuck.batches, func(batch *api.Batch) error {
			asked++
			if batch != small || time.Now().Before(back) {
				return errors.New("too few members have it")
			}
			return nil
		})
		if due := r.jobs[1].due; due.Before(back) || due.Sub(back) > 20*time.Second || asked > 730 {
			t.Errorf("after %d probes, a check is due %v after the signer's return", asked, due.Sub(back))
		}
	})
}
