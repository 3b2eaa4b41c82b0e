package handover_test

import (
	"context"
	"errors"
	"sync"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/audit"
	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/lab/bugtest"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/node/ledger/handover"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
)

func TestAnAuditBeginsAgainInANewEra(t *testing.T) {
	withKeepers(t, 1, 1, func(k *crew) {
		poll, auditor := openPoll(k.t, k.Network, 12*time.Second).poll, k.NewClient()
		poll.Result()
		midway, resume, audited := make(chan struct{}), make(chan struct{}), make(chan struct{})
		pause := sync.OnceFunc(func() {
			close(midway)
			<-resume
		})
		go func() {
			defer close(audited)
			report, err := audit.Live(k.t.Context(), auditor, poll.ID, audit.Options{Progress: func(done, total int) {
				if done == total {
					pause()
				}
			}})
			if err != nil || report.Verdict != audit.OK {
				k.t.Errorf("the audit gives %+v, %v", report, err)
			}
		}()
		<-midway
		k.handOver(2, 2, 3)
		k.Await(func(ctx context.Context) error {
			if _, err := auditor.Settings(ctx); auditor.Evidence().Era().TimeMs() == 0 {
				return errors.Join(errors.New("the auditor has not learnt of the era"), err)
			}
			return nil
		})
		close(resume)
		<-audited
	})
}

func TestBugAQuoteFromBeforeARosterGrewIsRefused(t *testing.T) {
	if bugtest.Open(t) {
		return
	}
	bubble.Run(t, bubble.Config{Genesis: func(g *genesis.Genesis) { g.MemberCharge = 1000 }}, func(t *testing.T, n *bubble.Network) {
		quote := must(organising.New(n.Client).Quote(n.Context(), n.Spec(time.Hour)))
		n.PrepareWish(handover.Wish{Signers: 2}, 2, 3).Begin()
		start(n.Replicas...)
		if _, err := organising.New(n.Client).Request(n.Context(), n.Treasury, quote.Spec); err != nil {
			t.Error(err)
		}
	})
}
