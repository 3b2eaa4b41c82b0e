package ledger

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/hedge"
	"github.com/quorumglass/quorumglass/internal/protocol/intake"
)

// wantPaused makes a call again and again, until the rate for such calls stops it.
// It makes several at once, since one after another they might not outrun that rate on a crowded machine.
func wantPaused(t *testing.T, what, rate string, until api.Reason, call func() error) {
	t.Helper()
	var stopped atomic.Bool
	inParallel(t, 2000, 8, func(int) error {
		if stopped.Load() {
			return nil
		}
		err := call()
		if api.ReasonOf(err) == until {
			return nil
		}
		stopped.Store(true)
		if api.ReasonOf(err) != api.Reason_REASON_OVERLOADED || !strings.Contains(err.Error(), rate) {
			t.Errorf("%s: %v", what, err)
		}
		return nil
	})
	if !stopped.Load() {
		t.Errorf("%s: there is no limit", what)
	}
}

func (c *cluster) submitOnce(request *api.SubmitRequest) error {
	_, err := c.client.LedgerServiceClient.Submit(hedge.Pin(c.ctx, 0), request)
	return err
}

func TestWritesThatComeToNothingAreRationed(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, nil)
	emptied, operator := newKey(), c.register(1)[0].key
	c.accept(c.signed(c.treasury, transfer(emptied, 1), nil))
	c.accept(c.signed(emptied, transfer(c.treasury, 1), nil))
	wantPaused(t, "overdrawing an empty account", "writes that are refused", api.Reason_REASON_INSUFFICIENT_FUNDS, func() error {
		return c.submitOnce(c.signed(emptied, transfer(c.treasury, 5), nil))
	})
	wantPaused(t, "raising a stake by nothing", "change nothing", api.Reason_REASON_UNSPECIFIED, func() error {
		return c.submitOnce(c.signed(operator, &api.Write{Action: &api.Write_Register{Register: new(api.Register)}}, nil))
	})
	for range 100 {
		if err := c.submitOnce(c.signed(c.treasury, transfer(emptied, 1), nil)); err != nil {
			t.Fatalf("a write that is accepted: %v", err)
		}
	}
}

func TestAMemberWhoseProofsFailMustWait(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, nil)
	c.register(3)
	p := c.request(c.spec(c.now().Add(votingTime)))
	stolen := p.dealing(2) // its proof names its dealer
	wantPaused(t, "a false dealing", "proofs that fail", api.Reason_REASON_BAD_PROOF, func() error { return c.submitOnce(p.deal(p.member(1).key, stolen)) })
	if err := c.submitOnce(p.dealBy(2)); err != nil {
		t.Errorf("another member's dealing: %v", err)
	}
}

func TestAGatewayWhoseBeatsAreFalseMustWait(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, nil)
	c.register(3)
	p := c.request(c.spec(c.now().Add(votingTime))).makeKey()
	c.skipped.Add(int64(time.UnixMilli(p.job.ClosesMs()).Sub(c.now()) - intake.Lead)) // only then may it beat
	send := func(beat *api.Beat) error {
		_, err := c.intake.SubmitBeat(hedge.Pin(c.ctx, 0), &api.SubmitBeatRequest{Beat: beat})
		return err
	}
	taken := func() bool { return send(c.beat(c.now())) == nil }
	eventually(t, "a true beat is taken", taken)
	wantPaused(t, "a false beat", "beats that do not hold", api.Reason_REASON_BAD_SIGNATURE, func() error {
		return send(altered(c.beat(c.now()), func(b *api.Beat) { b.TimeMs++ }))
	})
	eventually(t, "a true beat is taken again", taken)
}
