package holds

import (
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/internal/lab/bugtest"
	"github.com/quorumglass/quorumglass/internal/net/voter"
	"github.com/quorumglass/quorumglass/internal/protocol/seal"
)

const closes = 10 * time.Second

// setsOut returns when a voter sends their ticket to a second gateway. Their ballot came to the first at the close, and its answer takes so long.
func setsOut(roundTrip, answer time.Duration) time.Duration {
	policy := voter.New([]int{0, 1}, voter.Link{RoundTrip: roundTrip})
	sent, now := epoch.Add(closes-roundTrip/2), epoch.Add(closes+answer)
	if second := policy.Step(sent).Wake; second.Before(now) {
		policy.Step(second)
		policy.Late(1, now)
	}
	policy.InLine(0, now)
	for step := policy.Step(now); step.Sends == nil; step = policy.Step(now) {
		now = step.Wake
	}
	return now.Sub(epoch)
}

// The gateway was cut off from the replicas and from every other gateway, but not from its voter, who must dial the next.
func wantUnnamedVoterAwaited(t *testing.T, roundTrip time.Duration) {
	r := newTrio()
	r.record()
	delete(r.hears, b)
	if sealed := r.run(setsOut(roundTrip, roundTrip/2) + roundTrip*5/2); sealed != "nothing" {
		t.Errorf("a voter with a ticket is on the way, and the seal came at %s", sealed)
	}
}

func TestTheSealWaitsForASlowVoterWhomNoGatewayCouldName(t *testing.T) {
	for roundTrip := time.Duration(0); roundTrip <= 1100*time.Millisecond; roundTrip += TickEvery {
		wantUnnamedVoterAwaited(t, roundTrip)
	}
}

// The replicas hear just what they would of a dead gateway with no voters, whose poll must be sealed within 4 s.
func TestBugASlowVoterWhomNoGatewayCouldNameIsLost(t *testing.T) {
	if bugtest.Open(t) {
		return
	}
	wantUnnamedVoterAwaited(t, 2*time.Second)
}

// The voter's second upload is meanwhile late at the other gateway, which takes the name back. Round trips take a second.
func wantSlowTicketAwaited(t *testing.T, takes time.Duration) {
	r := withAVoterMissing()
	r.run(closes + seal.TicketlessAfter)
	r.name(a, nil, []uint32{9})
	if sealed := r.run(setsOut(time.Second, takes) + time.Second); sealed != "nothing" {
		t.Errorf("a voter with a ticket is on the way, and the seal came at %s", sealed)
	}
}

func TestTheSealWaitsForAVoterWhoseTicketIsSlowToCome(t *testing.T) {
	wantSlowTicketAwaited(t, 2*time.Second)
}

// Until the ticket comes, nobody can tell it from one that the gateway died too soon to give.
func TestBugAVoterWhoseTicketIsSlowToComeIsLost(t *testing.T) {
	if bugtest.Open(t) {
		return
	}
	wantSlowTicketAwaited(t, 4*time.Second)
}

func TestWithEveryGatewaySilentTheSealWaitsLongOnlyForAMissingVoter(t *testing.T) {
	for want, counted := range map[string][]byte{"25s": nil, "12.8s": {0, 2}} {
		r := withAVoterMissing()
		r.job.Holds, r.hears, r.counted = nil, nil, counted
		expect(t, r.run(time.Minute), want+" 1 [lapsed lapsed]")
	}
}

// The other replicas' last word that it was silent is still at hand, since they say nothing once they hear it.
func TestAGatewayThatIsHeardAgainIsNotSealedOver(t *testing.T) {
	r := newTrio()
	r.record()
	delete(r.hears, b)
	r.run(13300 * time.Millisecond)
	leader := r.listeners[0]
	leader.Heard(r.now.Add(TickEvery/2), b)
	leader.Told(r.now.Add(TickEvery), 1, leader.Tick(r.now.Add(TickEvery), r.views[0]))
	if command := leader.Seal(r.now.Add(TickEvery), true); command != nil {
		t.Errorf("the gateway is back with its line, and the leader proposes %v", describe(command))
	}
}
