package handover_test

import (
	"context"
	"errors"
	"sync"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/audit"
	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/net/client/payment"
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

// A memo keeps a payment in memory.
type memo struct{ write []byte }

func (m *memo) Saved() []byte                                { return m.write }
func (m *memo) Save(write []byte) error                      { m.write = write; return nil }
func (m *memo) Refused(context.Context, error) (bool, error) { return true, m.Save(nil) }

func TestAPollIsQuotedAgainOnceTheRosterHasGrown(t *testing.T) {
	bubble.Run(t, bubble.Config{Genesis: func(g *genesis.Genesis) { g.MemberCharge = 1000 }}, func(t *testing.T, n *bubble.Network) {
		c := organising.New(n.Client)
		old := must(c.Quote(n.Context(), n.Spec(time.Hour)))
		n.PrepareWish(handover.Wish{Signers: 2}, 2, 3).Begin()
		start(n.Replicas...)
		if _, err := c.Request(n.Context(), n.Treasury, old.Spec); api.ReasonOf(err) != api.Reason_REASON_UNDERPAID {
			t.Errorf("a request that accepts only the old charge got %v", err)
		}
		quotes := []*organising.Quote{old, must(c.Quote(n.Context(), n.Spec(time.Hour)))}
		_, err := payment.Once(n.Context(), new(memo), c.Settle, func() ([]byte, error) {
			defer func() { quotes = quotes[1:] }()
			return c.SignRequest(n.Context(), n.Treasury, quotes[0].Spec)
		})
		if err != nil {
			t.Error(err)
		}
	})
}
