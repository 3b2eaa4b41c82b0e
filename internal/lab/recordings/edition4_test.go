package recordings_test

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/lab/recordings"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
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
	r.check(p, organising.New(r.Client).Release(r.Context(), r.Treasury, p.ID))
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
		_, err := fresh.Vote(0, voting.Answer{2})
		if counts := fresh.Result().Counts; err != nil || !slices.Equal(counts, []uint64{0, 0, 1}) {
			r.t.Errorf("a new poll counted %v; %v", counts, err)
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
