package bubble_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/audit"
	"github.com/quorumglass/quorumglass/internal/crypto/ballot"
	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/lab/bugtest"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

func inEdition(t *testing.T, edition uint32, test func(*testing.T, *bubble.Network)) {
	t.Parallel()
	bubble.Run(t, bubble.Config{Replicas: 3, Gateways: 2, Genesis: func(g *genesis.Genesis) { g.Edition = edition }}, test)
}

// heldInEditionFour runs a network that cannot go on to edition 5, since the boxes of its second shard are off. Its first poll is in the first.
func heldInEditionFour(t *testing.T, test func(*testing.T, *bubble.Network)) {
	config := bubble.Config{Replicas: 3, Gateways: 2, Shards: 2, Stopped: true, Genesis: func(g *genesis.Genesis) { g.Edition = genesis.ServiceEdition }}
	bubble.Run(t, config, func(t *testing.T, n *bubble.Network) {
		running := slices.Concat(n.Replicas, n.Boxes[:3], n.Gateways, n.Operators)
		for _, node := range running {
			node.Start()
		}
		for _, node := range running {
			node.AwaitReady()
		}
		test(t, n)
	})
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func wantReason(t *testing.T, err error, want api.Reason) {
	t.Helper()
	if api.ReasonOf(err) != want {
		t.Errorf("got %v, and not %s", err, want.Name())
	}
}

func restartGateways(n *bubble.Network) {
	for _, gateway := range n.Gateways {
		gateway.Kill()
	}
	n.Start()
}

func TestAnEndedLinkChangesNoVote(t *testing.T) {
	inEdition(t, genesis.FifthEdition, endedLinkChangesNoVote)
}

func TestBugAnEndedLinkChangesAVoteInEdition4(t *testing.T) {
	if bugtest.Open(t, `got <nil>, and not Revoked`) {
		return
	}
	heldInEditionFour(t, endedLinkChangesNoVote)
}

// Three vote for and two against. One of the three is removed and another gets a new link, and both try to change sides.
func endedLinkChangesNoVote(t *testing.T, n *bubble.Network) {
	c, voter, code := organising.New(n.Client), voting.New(n.Client), ballot.NewChangeCode()
	id, err := c.MakeRoll(n.Context(), n.Treasury, &api.MakeRoll{Registrar: keyfile.Public(n.Treasury), Size: 5})
	check(t, err)
	roll, err := c.GetRoll(n.Context(), id)
	check(t, err)
	spec := n.Spec(90 * time.Second)
	spec.Changes = 1
	id, err = c.RequestOnRoll(n.Context(), n.Treasury, n.Treasury, roll, spec)
	check(t, err)
	p := n.Open(id)
	var firsts, changes [][]byte
	for serial, side := range []int{0, 0, 0, 1, 1} {
		pass := c.PassFor(n.Treasury, p.Job, organising.Voter{Serial: uint32(serial), Weight: 1})
		first, err := p.MakeChangeable(pass, code, []voting.Answer{{side}})
		check(t, err)
		_, err = voter.Cast(n.Context(), first.Data)
		check(t, err)
		parent, err := ballot.StubOf(first.Data)
		check(t, err)
		change, err := p.MakeChange(pass, code, parent, []voting.Answer{{side + 1}})
		check(t, err)
		firsts, changes = append(firsts, first.Data), append(changes, change.Data)
	}
	_, err = c.ChangeRoll(n.Context(), n.Treasury, n.Treasury, roll, func(*organising.VoterRoll) (*api.ChangeRoll, error) {
		return &api.ChangeRoll{Generations: []*api.Generation{{Serial: 0, Generation: records.NextGeneration(0, true)}, {Serial: 1, Generation: 1}}}, nil
	})
	check(t, err)

	_, err = voter.Cast(n.Context(), changes[0])
	wantReason(t, err, api.Reason_REASON_REVOKED)
	restartGateways(n)
	for _, change := range changes[:2] {
		_, err = voter.Cast(n.Context(), change)
		wantReason(t, err, api.Reason_REASON_REVOKED)
	}
	for _, counted := range [][]byte{firsts[0], changes[4]} { // a vote that stands keeps its receipt, and others may still change
		_, err = voter.Cast(n.Context(), counted)
		check(t, err)
	}
	if result := p.Result(); !slices.Equal(result.Counts, []uint64{3, 1, 1}) || result.ShutOut.Possible() {
		t.Errorf("counted %v, with %+v", result.Counts, result.ShutOut)
	}
	_, err = voter.Cast(n.Context(), changes[1])
	wantReason(t, err, api.Reason_REASON_REVOKED)
	if report, err := audit.Live(n.Context(), n.Client, p.ID, audit.Options{}); err != nil || !report.Established {
		t.Errorf("the audit gave %+v, %v", report, err)
	}
}

func TestAResultWarnsOfAVoterWhomItsCapKeptOut(t *testing.T) {
	for _, edition := range []uint32{genesis.BoxEdition, genesis.ServiceEdition, genesis.FifthEdition} {
		t.Run(fmt.Sprint("edition ", edition), func(t *testing.T) {
			inEdition(t, edition, func(t *testing.T, n *bubble.Network) { warnsOfTheCap(t, n, func(*bubble.Network) {}) })
		})
	}
}

func TestTheWarningOfTheCapOutlivesEveryGateway(t *testing.T) {
	inEdition(t, genesis.FifthEdition, func(t *testing.T, n *bubble.Network) {
		if said := warnsOfTheCap(t, n, restartGateways); !strings.HasSuffix(said, "its cap on voters or weight: 1.") {
			t.Error(said)
		}
	})
}

func TestBugRestartsLoseTheWarningOfTheCapInEdition4(t *testing.T) {
	if bugtest.Open(t, `the result has \{CutShort:false .*GivenUp:0 .*OverWeight:0`) {
		return
	}
	heldInEditionFour(t, func(t *testing.T, n *bubble.Network) { warnsOfTheCap(t, n, restartGateways) })
}

func TestAVoterWhoIsCountedWithALowerWeightLeavesNoWarning(t *testing.T) {
	heldInEditionFour(t, func(t *testing.T, n *bubble.Network) {
		p := n.Request(n.Spec(10 * time.Second))
		_, err := p.Vote(0, voting.Answer{0})
		check(t, err)
		heavy := organising.New(n.Client).PassFor(n.Treasury, p.Job, organising.Voter{Serial: 1, Weight: 100})
		_, err = p.VoteWith(heavy, voting.Answer{1})
		wantReason(t, err, api.Reason_REASON_OVER_WEIGHT)
		_, err = p.Vote(1, voting.Answer{1})
		check(t, err)
		if signs := p.Result().ShutOut; signs.Possible() {
			t.Error(signs.Sentences())
		}
	})
}

// warnsOfTheCap has a voter refused long before the close, and returns what the result says.
func warnsOfTheCap(t *testing.T, n *bubble.Network, meanwhile func(*bubble.Network)) string {
	p := n.Request(n.Spec(100 * time.Second))
	_, err := p.Vote(0, voting.Answer{0})
	check(t, err)
	_, err = p.VoteWith(organising.New(n.Client).PassFor(n.Treasury, p.Job, organising.Voter{Serial: 1, Weight: 100}), voting.Answer{1})
	wantReason(t, err, api.Reason_REASON_OVER_WEIGHT)
	meanwhile(n)
	signs := p.Result().ShutOut
	report, err := audit.Live(n.Context(), n.Client, p.ID, audit.Options{})
	if check(t, err); !signs.Possible() || len(signs.Absent) > 0 || !report.Established || !report.ShutOut.Possible() {
		t.Errorf("the result has %+v, and the audit %+v", signs, report)
	}
	return strings.Join(signs.Sentences(), " ")
}

func TestAVoterLearnsThatAPollWasSetAside(t *testing.T) {
	inEdition(t, genesis.FifthEdition, func(t *testing.T, n *bubble.Network) {
		spec := n.Spec(time.Hour)
		spec.MinBallots, spec.MaySetAside = 2, true
		p := n.Request(spec)
		_, err := p.Vote(0, voting.Answer{0})
		check(t, err)
		check(t, organising.New(n.Client).Cancel(n.Context(), n.Treasury, p.ID))
		_, err = p.Vote(1, voting.Answer{0})
		wantReason(t, err, api.Reason_REASON_NOT_COUNTED)
		if report, err := audit.Live(n.Context(), n.Client, p.ID, audit.Options{}); err != nil || report.Verdict != audit.OK || !report.Job.WasSetAside() {
			t.Errorf("the audit gave %+v, %v", report, err)
		}
	})
}
