package closes

import (
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/ballot"
	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
)

// changeAcross has four voters change from other devices 5 s before their closes, in a fault that lasts until some time after. All are owed a receipt.
func (s *site) changeAcross(f fault, until time.Duration) {
	closes := time.Now().Add(12 * time.Second).Truncate(time.Millisecond)
	var voting sync.WaitGroup
	for range 4 {
		p := s.open(closes, longWindow, false, slices.Repeat([]voter{{way: byNotice}}, 2))
		vote := s.prepare(p, int(p.ID/4%2)) // so that each begins at another gateway
		voting.Go(func() {
			time.Sleep(time.Until(closes.Add(-5 * time.Second)))
			if err := vote(s.Context()); err != nil {
				s.t.Errorf("the change in poll %d is lost: %v", p.ID, err)
			}
		})
	}
	time.Sleep(time.Until(closes.Add(-6 * time.Second)))
	heal := f.strike(s)
	time.Sleep(time.Until(closes.Add(until)))
	heal()
	voting.Wait()
}

func TestANoticeOutlastsALongOutage(t *testing.T) {
	signerDown := fault{"a signer killed", 0, func(s *site) func() { return s.kill(s.Replicas[2:]) }}
	for _, f := range []fault{boxesDown, signerDown} {
		t.Run(f.name, func(t *testing.T) {
			t.Parallel()
			config := bubble.Config{Replicas: 3, Gateways: 2, Shards: 1, RoundTrip: roundTrip, Genesis: func(g *genesis.Genesis) { g.Signers = 3 }}
			bubble.Run(t, config, func(t *testing.T, n *bubble.Network) { (&site{Network: n, t: t}).changeAcross(f, 45*time.Second) })
		})
	}
}

func TestAChangeThatIsRightlyRefusedLeavesNoWarning(t *testing.T) {
	t.Parallel()
	bubble.Run(t, bubble.Config{Replicas: 3, Gateways: 2, RoundTrip: 200 * time.Millisecond}, func(t *testing.T, n *bubble.Network) {
		p := (&site{Network: n, t: t}).open(time.Now().Add(45*time.Second), longWindow, false, nil)
		pass, code, answers := organising.New(n.Client).PassFor(n.Treasury, p.Job, organising.Voter{Weight: 1}), ballot.NewChangeCode(), []voting.Answer{{1}}
		with := func(code voting.ChangeCode) voting.ChangeOfLast {
			return voting.ChangeOfLast{Pass: pass, Code: code, Answers: answers, Notice: new(voting.Notice)}
		}
		refused := func(code voting.ChangeCode) {
			ticketed := false
			ctx := voting.WithCastTrace(n.Context(), voting.CastTrace{Ticketed: func([]string) { ticketed = true }})
			if _, err := voting.New(n.Client).MakeChangeOfLast(ctx, p.Poll.Poll, with(code)); api.ReasonOf(err) != api.Reason_REASON_NOT_ALLOWED || !ticketed {
				t.Fatalf("got %v, and a ticket: %t; want a notice, and then NotAllowed", err, ticketed)
			}
		}
		must(voting.New(n.Client).Cast(n.Context(), must(p.MakeChangeable(pass, code, answers)).Data))
		must(voting.New(n.Client).Cast(n.Context(), must(voting.New(n.Client).MakeChangeOfLast(n.Context(), p.Poll.Poll, with(code))).Data))
		refused(code) // no change is left
		pass = organising.New(n.Client).PassFor(n.Treasury, p.Job, organising.Voter{Serial: 1, Weight: 1})
		must(voting.New(n.Client).Cast(n.Context(), must(p.MakeChangeable(pass, code, answers)).Data))
		for range 6 { // which is more than a gateway remembers
			refused(ballot.NewChangeCode())
		}
		if troubles := n.AwaitStage(p.ID, api.Stage_STAGE_DECRYPTING).Sealed.Troubles; troubles != nil {
			t.Errorf("the seal warns of %v", troubles)
		}
	})
}
