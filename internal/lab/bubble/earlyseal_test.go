package bubble_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/audit"
	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

func TestADeadGatewayDelaysOnlyAPollThatItMayHaveVotersOf(t *testing.T) {
	inEdition(t, genesis.FifthEdition, func(t *testing.T, n *bubble.Network) {
		request := func(closesIn time.Duration, voters uint32) *bubble.Poll {
			spec := n.Spec(closesIn)
			spec.MaxVoters, spec.DecryptWindowMs = voters, time.Hour.Milliseconds()
			p := n.Request(spec)
			_, err := p.Vote(0, voting.Answer{0})
			check(t, err)
			return p
		}
		noTurnLeft, justDead, longDead := request(20*time.Second, 1), request(20*time.Second, 2), request(60*time.Second, 2)
		time.Sleep(time.Until(noTurnLeft.Closes) - 5*time.Second)
		n.Gateways[1].Kill()

		for _, p := range []*bubble.Poll{noTurnLeft, justDead, longDead} {
			result, due := p.Result(), time.Duration(0)
			if p == justDead {
				due = records.Doubt(p.Job.Spec())
			}
			waited := time.UnixMilli(result.Job.Sealed.TimeMs).Sub(p.Closes)
			if waited < due || waited > due+time.Second || result.ShutOut.Possible() == (p == noTurnLeft) {
				t.Errorf("poll %d was sealed %v after its close, and not %v, with %+v", p.ID, waited, due, result.ShutOut)
			}
			if served := result.Job.GatewaysServed; (served == 1) != result.ShutOut.Possible() || (served == 1) != result.ShutOut.OneOut {
				t.Errorf("poll %d says that %d gateways served it", p.ID, served)
			}
			if report, err := audit.Live(n.Context(), n.Client, p.ID, audit.Options{}); err != nil || !report.Established || report.ShutOut.OneOut != result.ShutOut.OneOut {
				t.Errorf("the audit of poll %d gave %+v, %v", p.ID, report, err)
			}
		}
	})
}

// A voter may have known only those that fail. The third serves throughout.
func TestTheSealWaitsForGatewaysThatAreCutOffAtTheCloseAndIsMildOnlyAboutOne(t *testing.T) {
	for _, cut := range []int{1, 2} {
		t.Run(fmt.Sprint(cut), func(t *testing.T) {
			bubble.Run(t, bubble.Config{Gateways: 3}, func(t *testing.T, n *bubble.Network) {
				spec := n.Spec(20 * time.Second)
				spec.DecryptWindowMs = time.Hour.Milliseconds()
				p := n.Request(spec)
				_, err := p.Vote(0, voting.Answer{0})
				check(t, err)
				time.Sleep(time.Until(p.Closes) - 5*time.Second)
				for _, gateway := range n.Gateways[:cut] {
					gateway.Cut()
				}
				time.Sleep(10 * time.Second)
				n.Gateways[0].Heal() // with its word that the others' URLs were dead
				result := p.Result()
				waited := time.UnixMilli(result.Job.Sealed.TimeMs).Sub(p.Closes)
				if !result.ShutOut.Possible() || result.ShutOut.OneOut != (cut == 1) || (waited >= records.Doubt(spec)) != (cut == 2) {
					t.Errorf("it was sealed %v after its close, with %+v", waited, result.ShutOut)
				}
			})
		})
	}
}

// The gateway is lost while no poll is open, 40 s before the close of a motion.
func TestAShortMotionDoesNotWaitForAGatewayThatIsLongDead(t *testing.T) {
	for name, lose := range map[string]func(*bubble.Node){"killed": (*bubble.Node).Kill, "cut off": (*bubble.Node).Cut} {
		t.Run(name, func(t *testing.T) {
			bubble.Run(t, bubble.Config{Replicas: 3, Gateways: 3}, func(t *testing.T, n *bubble.Network) {
				time.Sleep(10 * time.Second)
				lose(n.Gateways[2])
				spec := n.Spec(40 * time.Second)
				spec.DecryptWindowMs = time.Hour.Milliseconds()
				time.Sleep(22 * time.Second)
				p := n.Request(spec)
				_, err := p.Vote(0, voting.Answer{0})
				check(t, err)
				result := p.Result()
				if waited := time.UnixMilli(result.Job.Sealed.TimeMs).Sub(p.Closes); waited > time.Second || !result.ShutOut.OneOut {
					t.Errorf("it was sealed %v after its close, with %+v", waited, result.ShutOut)
				}
			})
		})
	}
}

// The failed knocks from before it came back must neither warn, nor let the seal do without it when it is cut off again.
func TestAGatewayThatCameBackBeforeAMotionIsAwaitedAsAnyOther(t *testing.T) {
	bubble.Run(t, bubble.Config{Gateways: 3}, func(t *testing.T, n *bubble.Network) {
		n.Gateways[2].Kill()
		time.Sleep(time.Minute)
		n.Gateways[2].Start()
		time.Sleep(5 * time.Second)
		request := func(closesIn time.Duration) *bubble.Poll {
			spec := n.Spec(closesIn)
			spec.DecryptWindowMs = time.Hour.Milliseconds()
			p := n.Request(spec)
			must(p.Vote(0, voting.Answer{0}))
			return p
		}
		if signs := request(10 * time.Second).Result().ShutOut; signs.Possible() {
			t.Errorf("a motion that all of them served warns: %+v", signs)
		}
		p := request(10 * time.Second)
		n.Gateways[2].Cut()
		result := p.Result()
		if waited := time.UnixMilli(result.Job.Sealed.TimeMs).Sub(p.Closes); waited < records.Doubt(p.Job.Spec()) || !result.ShutOut.Possible() {
			t.Errorf("it was sealed %v after its close, with %+v", waited, result.ShutOut)
		}
	})
}
