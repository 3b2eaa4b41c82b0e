package recordings_test

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/lab/recordings"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/protocol/rules"
)

func (r resumed) awaitEdition(want uint32) {
	r.Await(func(ctx context.Context) error {
		status, err := r.Ledger.Status(ctx)
		if err == nil && status.Edition != want {
			err = errors.New("another edition is in force")
		}
		return err
	})
}

func (r resumed) releaseLocked() {
	p := r.poll("locked")
	r.check(p, r.Client.Release(r.Context(), r.Treasury, p.ID))
	r.checkEnd(p)
}

func TestANetworkOfVersion3EntersEdition4WithItsPollsOpen(t *testing.T) {
	resume(t, recordings.Boxed, func(*bubble.Config) {}, func(r resumed) {
		r.awaitEdition(rules.FourthEdition)
		for _, step := range []func(*recordings.Poll){r.vote, r.checkReceipts, r.checkEnd, r.checkAudits} {
			for _, p := range r.recording.Polls {
				if p.Name != "locked" {
					step(p)
				}
			}
		}
		r.checkBalances()

		fresh := r.Request(r.Spec(10 * time.Second))
		_, err := fresh.Vote(0, client.Answer{2})
		if old, next := r.record(r.poll("voting")).Sealed, fresh.Result().Job.Sealed; err != nil || old.CountEdition != 0 || next.CountEdition != rules.FourthEdition {
			r.t.Errorf("an open poll is counted by edition %d, and a new one by %d; %v", old.CountEdition, next.CountEdition, err)
		}

		r.Kill() // idle nodes would only slow the test
		time.Sleep(r.Genesis.Retention())
		r.Start()
		r.releaseLocked()
	})
}

// A gateway that is still away holds the edition back. With one replica of four down, every checkpoint needs the one that replayed.
func TestTodaysReplicaReplaysEdition3(t *testing.T) {
	resume(t, recordings.Boxed, func(c *bubble.Config) { c.Stopped = true }, func(r resumed) {
		start(slices.Concat(r.Replicas, r.Gateways[:1], r.Operators)...)
		r.Replicas[0].Wipe()
		start(r.Replicas[0])
		r.Replicas[1].Kill()
		r.vote(r.poll("voting"))
		for _, p := range r.recording.Polls {
			r.checkReceipts(p)
		}
		r.checkEnd(r.poll("unsealed"))
		r.awaitEdition(rules.ThirdEdition)
	})
}
