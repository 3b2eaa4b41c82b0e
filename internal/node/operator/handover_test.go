package operator_test

import (
	"context"
	"crypto/ed25519"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/api/apiconnect"
	"github.com/quorumglass/quorumglass/internal/cli/devnet"
	"github.com/quorumglass/quorumglass/internal/node/operator"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

// Operators hear that they have work from their heartbeats, which this makes frequent.
var quickHeartbeats = []string{"--away-after", "9s"}

func (n *network) askToLeave(nodes ...*devnet.Node) {
	for _, node := range nodes {
		identity, err := keyfile.Read(filepath.Join(node.KeysDir, operator.IdentityFile))
		n.check(err)
		n.check(n.client.Leave(n.ctx, identity))
	}
}

// seeOff waits for operators to exit by themselves, and destroys each one's disk as it does.
func (n *network) seeOff(nodes ...*devnet.Node) {
	n.t.Helper()
	for _, node := range nodes {
		n.expectExit(node, "wait status 0x0)")
		n.check(os.RemoveAll(node.DataDir))
		balance, err := n.client.Balance(n.ctx, ed25519.PublicKey(node.Identity))
		if n.check(err); balance < node.Stake {
			n.t.Errorf("%s has left with %d of its stake of %d", node.Name, balance, node.Stake)
		}
	}
}

// wholeKeepers returns the running operators that have said that they have a piece of every batch.
func (p *testPoll) wholeKeepers() (nodes []*devnet.Node) {
	response, err := p.ledger.GetJob(p.ctx, &api.GetJobRequest{Id: p.id, WithKeepers: true})
	p.check(err)
	for _, keeper := range response.Keepers {
		if node := p.Operator(keeper.Operator); keeper.Whole && node.Pid() != 0 {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

// Five members once left when their poll ended, and took a quarter of its ballots with them.
func TestFiveOfElevenLeaveAndThreeMoreDisksAreLost(t *testing.T) {
	n := start(t, devnet.Config{FoundFlags: quickHeartbeats}, 11)
	p := n.open(11, 6, briefly, patience)
	p.vote(9, 5)
	n.askToLeave(p.members[:5]...)
	p.expectTally()
	n.seeOff(p.members[:5]...)

	for _, node := range p.members[5:8] {
		node.Kill()
	}
	p.expectBallots()
}

func TestAWholeCommitteeLeavesAndThenItsHeirs(t *testing.T) {
	n := start(t, devnet.Config{Gateways: 3, FoundFlags: quickHeartbeats}, 15)
	p := n.open(7, 6, briefly, patience)
	p.vote(4, 3)
	p.expectTally()
	n.askToLeave(p.members...)
	n.seeOff(p.members...)

	// An heir is repaired like a member, and hands over like one.
	heirs := p.wholeKeepers()
	n.restart(n.wipe, heirs[2:5]...)
	n.askToLeave(heirs[:2]...)
	for _, node := range heirs[2:5] {
		n.eventually(node.Name+" had its pieces again", func() bool { return p.hasAllPieces(node) })
	}
	n.seeOff(heirs[:2]...)

	keepers := p.wholeKeepers()
	if len(keepers) < 6 {
		t.Fatalf("only %d keepers are left", len(keepers))
	}
	for _, node := range keepers[3:] {
		node.Kill()
	}
	p.expectBallots()
}

func TestALeaverWaitsForAnHeirThatWorks(t *testing.T) {
	n := start(t, devnet.Config{FoundFlags: quickHeartbeats}, 3)
	p := n.open(2, 2, briefly, patience)
	p.vote(1, 2)
	p.expectTally()
	leaver := p.members[0]
	outsider := n.Operators[slices.IndexFunc(n.Operators, func(node *devnet.Node) bool { return !slices.Contains(p.members, node) })]
	outsider.Kill()
	n.askToLeave(leaver)
	n.eventually("the other member had all its pieces", func() bool { return len(p.wholeKeepers()) == 1 })
	n.eventually("the outsider was away", func() bool { return n.record(outsider).Away })
	if record := n.record(leaver); record.Left || record.Stake == 0 || leaver.Pid() == 0 {
		t.Fatal("it was let go with nobody to take its place")
	}

	n.check(outsider.Start())
	n.seeOff(leaver)
	p.members[1].Kill()
	p.expectBallots()
}

// Nobody can fill the dead member's seat, so the poll will never have t keepers.
func TestALeaverDoesNotWaitForASeatThatNobodyCanFill(t *testing.T) {
	n := start(t, devnet.Config{FoundFlags: quickHeartbeats}, 4)
	p := n.open(3, 3, briefly, patience)
	p.vote(1, 2)
	p.expectTally()
	p.members[2].Kill()
	n.askToLeave(p.members[0])
	n.seeOff(p.members[0])
	if keepers := p.wholeKeepers(); len(keepers) != 2 {
		t.Errorf("it left %d keepers, where there could be 2", len(keepers))
	}
	p.members[1].Kill()
	p.expectBallots() // from the heir alone
}

func TestWithNoHeirALeaverStaysUntilTheRetentionEnds(t *testing.T) {
	const retention = 10 * time.Second
	n := start(t, devnet.Config{Retention: retention, FoundFlags: quickHeartbeats}, 2)
	p := n.open(2, 2, briefly, patience)
	p.vote(1, 1)
	n.askToLeave(p.members[0])
	p.expectTally()
	n.seeOff(p.members[0])
	if early := time.Until(time.UnixMilli(p.job().Final.TimeMs).Add(retention)); early > 0 {
		t.Errorf("it left %v early", early)
	}
}

// Nobody lies, and nothing crashes. Operators leave, delete their data as operators.md
// says that they may, and join again. Three outsiders are there all along to be heirs.
func TestBugKeepersThatRejoinStillHandOver(t *testing.T) {
	n := start(t, devnet.Config{FoundFlags: quickHeartbeats}, 6)
	p := n.open(3, 2, briefly, patience)
	p.vote(1, 2)
	p.expectTally()
	leave := func(node *devnet.Node) {
		n.askToLeave(node)
		n.seeOff(node)
	}
	for _, member := range p.members {
		leave(member)
		n.check(member.Start())
		n.eventually(member.Name+" rejoined", func() bool { return !n.record(member).Left })
		p.expectBallots()
	}
	for _, member := range p.members {
		leave(member)
		if keepers := p.wholeKeepers(); len(keepers) < 2 {
			t.Errorf("%s was let go, and that leaves %d keepers of a poll with a threshold of 2", member.Name, len(keepers))
		}
	}
	if err := p.fetchAll(); err != nil {
		t.Fatalf("every leaver exited with status 0, and the ballots are lost: %v", err)
	}
}

// Other leavers must not count on the empty disk with which an heir may come back.
func TestAnHeirThatRejoinsCountsOnlyOnceItHasItsPiecesAgain(t *testing.T) {
	n := start(t, devnet.Config{FoundFlags: quickHeartbeats}, 4)
	p := n.open(3, 2, briefly, patience)
	p.vote(1, 2)
	p.expectTally()
	heir := n.Operators[slices.IndexFunc(n.Operators, func(node *devnet.Node) bool { return !slices.Contains(p.members, node) })]
	// The first to leave needs no heir, and so can come back as a member. The second needs one.
	for _, member := range p.members[:2] {
		n.askToLeave(member)
		n.seeOff(member)
	}
	n.check(p.members[0].Start())
	n.eventually("the first leaver rejoined", func() bool { return !n.record(p.members[0]).Left })
	n.askToLeave(heir)
	n.seeOff(heir)

	listed := func() *api.Keeper {
		response, err := p.ledger.GetJob(p.ctx, &api.GetJobRequest{Id: p.id, WithKeepers: true})
		p.check(err)
		keepers := records.Keepers(response.Keepers)
		return keepers.At(keepers.SeatOf(response.Job, heir.Identity))
	}
	if keeper := listed(); keeper == nil || keeper.Whole {
		t.Fatalf("the heir has left and deleted its pieces, and is listed as %v", keeper)
	}
	n.check(heir.Start())
	n.eventually("the heir said that it had its pieces again", func() bool { return listed().GetWhole() })
	if !p.hasAllPieces(heir) {
		t.Error("it does not have them")
	}
}

// A slowLister is honest. Something happens between the others' lists of operators and its own.
type slowLister struct {
	relay
	meanwhile func()
}

func (s slowLister) ListOperators(ctx context.Context, request *api.ListOperatorsRequest) (*api.ListOperatorsResponse, error) {
	time.Sleep(300 * time.Millisecond)
	s.meanwhile()
	return s.relay.ListOperators(ctx, request)
}

// The leaver reaches two replicas of three, of which one is slow. Somebody raises a stake by one coin at a time.
func TestBugAStakeThatKeepsRisingStopsNoHandOver(t *testing.T) {
	n := start(t, devnet.Config{Ledgers: 3, FoundFlags: quickHeartbeats}, 3)
	p := n.open(2, 2, briefly, patience)
	p.vote(1, 1)
	leaver, raiser := p.members[0], p.members[1]
	n.check(n.client.Transfer(n.ctx, n.Treasury, []byte(raiser.Identity), 10_000))
	p.expectTally()

	identity, raised := n.identity(raiser), new(atomic.Uint64)
	raise := func() {
		register := &api.Register{Stake: raiser.Stake + raised.Add(1)}
		n.ledger.Write(n.ctx, identity, &api.Write{Action: &api.Write_Register{Register: register}}, nil)
	}
	var shut atomic.Bool
	shut.Store(true)
	*n.flags = []string{"--ledgers", strings.Join([]string{
		n.Ledgers[0].Address,
		n.serveAs(1, slowLister{relay{n.replicaClient(1)}, raise}, new(atomic.Bool)), n.serveAs(2, relay{n.replicaClient(2)}, &shut),
	}, ",")}
	n.restart(func(*devnet.Node) {}, leaver)
	n.askToLeave(leaver)
	n.seeOff(leaver)
	if n.record(raiser).Stake == raiser.Stake {
		t.Error("the test missed its case: the stake never rose")
	}
}

// A firstEdition shows a keeper that has rejoined as the first edition of the rules did: with nothing to keep.
type firstEdition struct{ relay }

func (f firstEdition) GetOperator(ctx context.Context, request *api.GetOperatorRequest) (*api.GetOperatorResponse, error) {
	response, err := f.relay.GetOperator(ctx, request)
	if err == nil {
		response.Operator.KeepsUntilMs, response.Operator.Entrusted = 0, 0
	}
	return response, err
}

// The ledger would let such a leaver go once the delay on its stake is over.
func TestBugALeaverHandsOverWhatItsRecordHasForgotten(t *testing.T) {
	n := start(t, devnet.Config{FoundFlags: quickHeartbeats}, 3)
	p := n.open(2, 2, briefly, patience)
	p.vote(1, 1)
	p.expectTally()
	n.serveAll(func(_ int32, truth relay) apiconnect.LedgerServiceHandler { return firstEdition{truth} })
	n.restart(func(*devnet.Node) {}, p.members[0])
	n.askToLeave(p.members[0])
	n.eventually("the poll had two keepers", func() bool { return len(p.wholeKeepers()) == 2 })
}

// The unit is enabled, so every boot starts it unless its condition fails.
func TestBugALeaversUnitDoesNotRejoinAtBoot(t *testing.T) {
	n := start(t, devnet.Config{FoundFlags: quickHeartbeats}, 1)
	node := n.Operators[0]
	unit, err := os.ReadFile("../../../deploy/quorumglass-operator.service")
	n.check(err)
	condition := regexp.MustCompile(`(?m)^ConditionPathExists=!/var/lib/quorumglass-operator/keys/(.+)$`).FindSubmatch(unit)
	if condition == nil {
		t.Fatal("the unit starts at every boot")
	}
	wouldStart := func() bool {
		_, err := os.Stat(filepath.Join(node.KeysDir, string(condition[1])))
		return err != nil
	}
	node.Stop()
	if !wouldStart() {
		t.Error("it was only stopped, and a boot would not start it")
	}
	n.check(node.Start())
	n.askToLeave(node)
	n.seeOff(node)
	if wouldStart() {
		t.Error("it has left, and a boot would have it lock its stake again")
	}
	n.check(node.Start())
	n.eventually("it rejoined by hand, and a boot would start it", func() bool { return !n.record(node).Left && wouldStart() })
}

// A poll's key is erased only some time after the epoch keys. Here that is never, until the test removes it.
func TestBugAnOperatorThatLeftWhileItWasOffRejoins(t *testing.T) {
	n := start(t, devnet.Config{FoundFlags: quickHeartbeats}, 1)
	node := n.Operators[0]
	node.Stop()
	n.askToLeave(node)
	n.eventually("it left", func() bool { return n.record(node).Left })
	pollKey := filepath.Join(node.KeysDir, "poll-999.key")
	n.check(os.WriteFile(pollKey, nil, 0o600))
	n.check(node.Start())
	n.eventually("it erased its epoch key", func() bool { return n.logged(node, "erased an epoch key") })
	n.restart(func(*devnet.Node) { os.Remove(pollKey) }, node)
	n.seeOff(node)
}

func TestBugALeaverThatCannotPayForItsHandOverDoesNotSaySo(t *testing.T) {
	n := start(t, devnet.Config{Priced: true, FoundFlags: slices.Concat(quickHeartbeats, []string{"--seat-fee=0", "--voter-fee=0"})}, 3)
	p := n.open(3, 2, briefly, patience)
	p.vote(1, 1)
	p.expectTally()
	leaver := p.members[0]
	identity, err := keyfile.Read(filepath.Join(leaver.KeysDir, operator.IdentityFile))
	n.check(err)
	balance, err := n.client.Balance(n.ctx, keyfile.Public(identity))
	n.check(err)
	n.check(n.client.Transfer(n.ctx, identity, keyfile.Public(n.Treasury), balance-n.Genesis.WriteCharge))
	n.askToLeave(leaver)
	n.eventually("it said what it lacks", func() bool { return n.logged(leaver, "fund this operator's account") })
}
