package casting_test

import (
	"crypto/ed25519"
	"log/slog"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/lab/bugtest"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/net/ledgerclient"
	"github.com/quorumglass/quorumglass/internal/net/transport"
	"github.com/quorumglass/quorumglass/internal/node/gateway"
	"github.com/quorumglass/quorumglass/internal/protocol/intake"
)

// A keptLog has all that a test's gateways have logged.
type keptLog struct {
	mu   sync.Mutex
	text strings.Builder
}

func (l *keptLog) Write(line []byte) (int, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.text.Write(line)
}

func (l *keptLog) String() string {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.text.String()
}

func (l *keptLog) keep(node *bubble.Node, c *gateway.Config) {
	c.Log = slog.New(slog.NewTextHandler(l, nil)).With("node", node.Name)
}

// Near a close, a first upload leaves beside its stub, and so shows no ticket. A voter's machine that stalls sends it after the seal.
func TestAVoterWhoStallsIsGivenUpAndTheLogSaysWhy(t *testing.T) {
	log := new(keptLog)
	run(t, bubble.Config{Gateway: log.keep}, func(r *rig) {
		p := r.poll(open)
		r.cast(0, p.ballot(0)).receipt()
		data := p.ballot(1)
		p.at(-time.Second)
		ticket := r.stub(0, data).room()
		if troubles := p.sealed(1, intake.W-time.Second, intake.W); len(troubles) != 1 || troubles[0].GivenUp != 1 {
			r.t.Errorf("the seal has the troubles %v", troubles)
		}
		time.Sleep(prompt)
		r.cast(0, data).refused(api.Reason_REASON_TOO_LATE)
		r.cast(0, data, ticket).refused(api.Reason_REASON_NOT_COUNTED)
		if want := `voter=1 why="they were free to upload, and fell silent"`; strings.Count(log.String(), want) != 1 {
			r.t.Errorf("the log lacks %s:\n%s", want, log)
		}
	})
}

func TestTheLogSaysWhatAGatewaySawOfASealThatWarns(t *testing.T) {
	log := new(keptLog)
	run(t, bubble.Config{Gateway: log.keep}, func(r *rig) {
		p := r.poll(open)
		r.cast(0, p.ballot(0)).receipt()
		p.at(-2 * time.Second)
		r.Gateways[1].Kill()
		p.sealed(1, 0, intake.V)
		if time.Sleep(prompt); !strings.Contains(log.String(), "failed or were late from -") {
			r.t.Errorf("the log has no knock that failed:\n%s", log)
		}
	})
}

func TestTheLogOfLossesIsBounded(t *testing.T) {
	log := new(keptLog)
	run(t, bubble.Config{Gateway: log.keep}, func(r *rig) {
		const voters = 150
		p := r.poll(time.Hour, func(spec *api.JobSpec) { spec.RollSize, spec.MaxVoters, spec.MaxWeight = voters, voters, voters })
		for serial := range uint32(voters) {
			r.stub(0, p.ballot(serial)).room()
		}
		time.Sleep(2 * intake.W)
		if lines := strings.Count(log.String(), "gave a voter up"); lines < 100 || lines > 110 {
			r.t.Errorf("%d lines tell of %d voters", lines, voters)
		}
	})
}

// leaveEarly has a voter get a ticket, and fall silent long before the last minute.
func (r *rig) leaveEarly() (*poll, []byte) {
	p := r.poll(3 * intake.Lead)
	r.cast(0, p.ballot(0)).receipt()
	data := p.ballot(1)
	r.stub(0, data).room()
	p.at(-intake.Lead - 10*time.Second)
	return p, data
}

func TestAVoterWithATicketWhoFallsSilentEarlyLeavesAWarning(t *testing.T) {
	run(t, bubble.Config{}, func(r *rig) {
		p, _ := r.leaveEarly()
		if troubles := p.sealed(1, 0, prompt); len(troubles) != 1 || troubles[0].GivenUp != 1 {
			r.t.Errorf("a voter with a ticket is not counted, and the seal has the troubles %v", troubles)
		}
	})
}

func TestAVoterWhoComesBackThroughAnotherGatewayLeavesNone(t *testing.T) {
	run(t, bubble.Config{}, func(r *rig) {
		p, data := r.leaveEarly()
		r.cast(1, data).receipt()
		p.sealedCleanly(2, 0, prompt)
	})
}

func TestARestartKeepsAVoterWhoFellSilentEarly(t *testing.T) {
	run(t, bubble.Config{}, func(r *rig) {
		p, _ := r.leaveEarly()
		r.Gateways[0].Restart()
		if p.sealed(1, 0, prompt) == nil {
			r.t.Error("a voter with a ticket is not counted, and the seal does not warn")
		}
	})
}

func TestOnlyThoseWhoNeverCameBackWarnAfterRestarts(t *testing.T) {
	run(t, bubble.Config{}, func(r *rig) {
		p := r.poll(3 * intake.Lead)
		whileDown, afterwards, never := p.ballot(0), p.ballot(1), p.ballot(2)
		for _, data := range [][]byte{whileDown, afterwards, never} {
			r.stub(0, data).room()
		}
		time.Sleep(3 * intake.W)
		r.Gateways[0].Kill()
		r.cast(1, whileDown).receipt()
		r.Gateways[0].Start()
		time.Sleep(intake.V + 3*intake.W)
		r.cast(1, afterwards).receipt()
		time.Sleep(intake.W)
		r.Gateways[0].Restart()
		if troubles := p.sealed(2, 0, prompt); len(troubles) != 1 || troubles[0].GivenUp != 1 {
			r.t.Errorf("one voter with a ticket is not counted, and the seal has the troubles %v", troubles)
		}
	})
}

func TestBugARestartForgetsAVoterWhoIsNotYetGivenUp(t *testing.T) {
	if bugtest.Open(t, `a voter with a ticket is not counted, and the seal does not warn`) {
		return
	}
	run(t, bubble.Config{}, func(r *rig) {
		p := r.poll(3 * intake.Lead)
		r.cast(0, p.ballot(0)).receipt()
		r.stub(0, p.ballot(1)).room()
		r.Gateways[0].Restart()
		if p.sealed(1, 0, prompt) == nil {
			r.t.Error("a voter with a ticket is not counted, and the seal does not warn")
		}
	})
}

func TestBugAGatewayThatIsPartlyCutOffNamesASoundOne(t *testing.T) {
	if bugtest.Open(t, `the seal names a sound gateway`) {
		return
	}
	run(t, bubble.Config{Gateways: 3}, func(r *rig) {
		p := r.poll(open)
		r.cast(0, p.ballot(0)).receipt()
		p.at(-2 * time.Second)
		r.Gateways[0].Host.Shun(r.Gateways[1].Host, r.Replicas[0].Host)
		for _, trouble := range p.sealed(1, 0, intake.V) {
			if trouble.Url != r.Genesis.Gateways[0].URL {
				r.t.Errorf("the seal names a sound gateway: %v", trouble)
			}
		}
	})
}

// A paused replica keeps the beats that it was sent, and proposes them when it wakes.
func TestBugADeadRunsLateBeatHoldsTheSealAgain(t *testing.T) {
	if bugtest.Open(t, `the seal came after \S+ with 1 voters; want 0s to 4s`) {
		return
	}
	run(t, bubble.Config{}, func(r *rig) {
		p, identity := r.poll(open), must(r.Gateways[1].Identity())
		r.cast(0, p.ballot(0)).receipt()
		p.at(-time.Second)
		beat := func(at time.Time) *api.Beat {
			b := &api.Beat{Gateway: r.Genesis.Gateways[1].Key, Run: 1, TimeMs: at.UnixMilli()}
			b.Signature = ed25519.Sign(identity, intake.Scope{Network: r.Genesis.ID()}.Beat(b))
			return b
		}
		first, last := beat(time.Now().Add(-time.Millisecond)), beat(time.Now())
		ledger := ledgerclient.New(r.Genesis, ledgerclient.Options{Dialer: transport.Dialer{Identity: identity, Network: r.Net.NewHost().Dial}})
		defer ledger.Close()
		must(0, ledger.SendBeat(r.Context(), first, true))
		p.at(1500 * time.Millisecond)
		must(0, ledger.SendBeat(r.Context(), last, true))
		p.sealed(1, 0, 4*time.Second)
	})
}

// The log has no word of a refusal that a gateway gave by asking the replicas.
func TestAPassThatAnotherGatewayRefusedLongBeforeTheCloseLeavesNoWarning(t *testing.T) {
	run(t, bubble.Config{}, func(r *rig) {
		p := r.poll(2 * intake.Lead)
		r.cast(0, p.ballot(0)).receipt()
		must(0, organising.New(r.Client).Revoke(r.Context(), r.Treasury, p.ID, 1))
		r.Gateways[1].Restart()
		time.Sleep(intake.W)
		data := p.ballot(1)
		r.stub(0, data).room()
		r.stub(1, data).refused(api.Reason_REASON_REVOKED)
		p.sealedCleanly(1, 0, prompt)
	})
}
