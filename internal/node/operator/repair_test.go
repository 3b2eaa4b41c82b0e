package operator_test

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/cli/devnet"
	"github.com/quorumglass/quorumglass/internal/crypto/ballot"
	"github.com/quorumglass/quorumglass/internal/lab/bugtest"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/pieces"
	"github.com/quorumglass/quorumglass/internal/net/stream"
	"github.com/quorumglass/quorumglass/internal/node/operator"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

func (p *testPoll) batches() []*api.Batch {
	response, err := p.ledger.ListBatches(p.ctx, &api.ListBatchesRequest{Job: p.id})
	if p.check(err); len(response.Batches) == 0 {
		p.t.Fatal("the poll has no batches")
	}
	return response.Batches
}

func (p *testPoll) holds(node *devnet.Node, batch *api.Batch) bool {
	statement, err := records.Batch(p.job(), batch.Certificate)
	p.check(err)
	id := statement.ID()
	s, err := p.pose().Stream(ed25519.PublicKey(node.Identity))
	if err != nil {
		return false
	}
	_, err = s.Ask(p.ctx, stream.GetPiece, &api.GetPieceRequest{Job: p.id, BatchDigest: id[:]})
	return err == nil
}

func (p *testPoll) awaitRepair(nodes ...*devnet.Node) {
	p.t.Helper()
	for _, batch := range p.batches() {
		for _, node := range nodes {
			if pieces.Signed(batch.Certificate, slices.Index(p.members, node)+1) {
				p.eventually(node.Name+" had its piece again", func() bool { return p.holds(node, batch) })
			}
		}
	}
}

func (p *testPoll) awaitPiecesOfAll(nodes []*devnet.Node) {
	p.t.Helper()
	for _, batch := range p.batches() {
		for _, node := range nodes {
			p.eventually(node.Name+" held a piece of every batch", func() bool { return p.holds(node, batch) })
		}
	}
}

// expectBallots fetches every batch as an auditor would, which checks its digests.
// A ballot that went to two gateways may be in two batches, of which only one counts it.
func (p *testPoll) expectBallots() {
	p.t.Helper()
	found := 0
	for _, batch := range p.batches() {
		ballots, err := p.client.Ballots(p.ctx, p.id, batch)
		p.check(err)
		found += len(ballots) - len(batch.Skipped)
	}
	if found != int(p.votes) {
		p.t.Fatalf("found %d of %d ballots", found, p.votes)
	}
}

func (n *network) files(node *devnet.Node) []string {
	paths, err := filepath.Glob(filepath.Join(node.DataDir, "*", "*.pieces"))
	n.check(err)
	return paths
}

func TestWipedMembersRepairThemselves(t *testing.T) {
	n := start(t, devnet.Config{Gateways: 2}, 10)
	p := n.open(10, 6, 2*briefly, patience)
	p.vote(6, 4)

	// In the end no piece is left that a gateway brought: first while the poll
	// is open, and then when it is final.
	for wave, nodes := range slices.Collect(slices.Chunk(p.members, 3)) {
		if wave == 2 {
			p.expectTally()
		}
		n.restart(n.wipe, nodes...)
		p.awaitRepair(nodes...)
	}
	for _, node := range p.members[:3] {
		node.Kill()
	}
	p.expectBallots()

	n.restart(n.wipe, p.members...)
	n.eventually("the ballots were called gone", func() bool {
		_, err := n.client.Ballots(n.ctx, p.id, p.batches()[0])
		return api.ReasonOf(err) == api.Reason_REASON_GONE
	})
}

func TestDamageIsMendedWithoutARestart(t *testing.T) {
	n := start(t, devnet.Config{Gateways: 2}, 3)
	p := n.open(3, 3, time.Hour, patience)
	p.vote(1, 1)
	p.ready(p.members[0])
	file, err := os.OpenFile(n.files(p.members[0])[0], os.O_WRONLY, 0)
	n.check(err)
	defer file.Close()
	_, err = file.WriteAt([]byte("rotten bytes"), 500)
	if n.check(err); p.holds(p.members[0], p.batches()[0]) {
		t.Fatal("a damaged piece was served")
	}
	p.awaitRepair(p.members[0])
}

func TestOthersTakeOverFromMembersWhoLeave(t *testing.T) {
	n := start(t, devnet.Config{Gateways: 2}, 9, "--repair-every", "500ms")
	p := n.open(9, 6, 2*briefly, patience)
	p.vote(4, 3)
	p.expectTally()

	leavers, stayers := p.members[:3], p.members[3:]
	for _, node := range leavers {
		identity, err := keyfile.Read(filepath.Join(node.KeysDir, operator.IdentityFile))
		n.check(err)
		n.check(n.client.Leave(n.ctx, identity))
	}
	p.awaitPiecesOfAll(stayers)
	for _, node := range leavers {
		n.expectExit(node, "wait status 0x0)")
		if epochs := n.ring(node).Epochs(); len(epochs) > 0 {
			t.Errorf("%s left, and kept epochs %v", node.Name, epochs)
		}
	}
	for _, node := range stayers[:3] {
		node.Kill()
	}
	p.expectBallots()

	n.check(leavers[0].Start())
	n.eventually("an operator that was started again rejoined", func() bool { return !n.record(leavers[0]).Left })
}

func TestOthersTakeOverFromMembersWhoStayAway(t *testing.T) {
	n := start(t, devnet.Config{Gateways: 2, FoundFlags: []string{"--away-after", "5s"}}, 9, "--repair-every", "500ms")
	p := n.open(9, 6, time.Hour, patience)
	p.vote(4, 3)
	for _, node := range p.members[:3] {
		node.Kill()
	}
	p.awaitPiecesOfAll(p.members[3:])
	for _, node := range p.members[3:6] {
		node.Kill()
	}
	p.expectBallots()
}

func TestUnacceptedAndExpiredPiecesAreDropped(t *testing.T) {
	n := start(t, devnet.Config{Gateways: 2, Retention: 10 * time.Second}, 2, "--repair-every", "500ms")
	p := n.open(2, 2, briefly, patience)
	p.vote(1, 1)
	member := p.members[0]
	size := func() int64 {
		info, err := os.Stat(n.files(member)[0])
		n.check(err)
		return info.Size()
	}
	accepted := size()
	_, err := p.ready(member).Certify(n.ctx, p.id, [][]byte{p.ballot(50), p.ballot(51)})
	if n.check(err); size() <= accepted {
		t.Fatal("a batch was signed and not stored")
	}
	p.expectTally()
	n.eventually("the stray batch was dropped", func() bool { return size() == accepted })
	p.expectBallots()

	n.eventually("the poll's file was removed", func() bool { return len(n.files(member)) == 0 })
	if early := time.Until(time.UnixMilli(p.job().Final.TimeMs).Add(10 * time.Second)); early > 0 {
		t.Errorf("the ballots were dropped %v early", early)
	}
}

// fetchAll fetches every batch as an auditor would.
func (p *testPoll) fetchAll() error {
	for _, batch := range p.batches() {
		ctx, cancel := context.WithTimeout(p.ctx, 10*time.Second)
		_, err := p.client.Ballots(ctx, p.id, batch)
		if cancel(); err != nil {
			return err
		}
	}
	return nil
}

// One member is paused from before a poll's draw until after its end, and its replica restarts
// meanwhile. Later one of the two signers dies, and the third member should stand in.
func TestBugAMemberThatSleptThroughAPollNeverStandsIn(t *testing.T) {
	for _, name := range []string{"control, restarted", "woken"} {
		t.Run(name, func(t *testing.T) {
			n := start(t, devnet.Config{FoundFlags: []string{"--away-after", "9s"}}, 3, "--repair-every", "500ms")
			sleeper := n.Operators[2]
			time.Sleep(2 * time.Second) // it has looked for its earlier polls
			sleeper.Signal(syscall.SIGSTOP)
			defer sleeper.Signal(syscall.SIGCONT)
			n.restart(func(*devnet.Node) {}, n.Ledgers...)
			p := n.open(3, 2, briefly, patience)
			p.vote(1, 2)
			p.expectTally()
			if name == "woken" {
				sleeper.Signal(syscall.SIGCONT)
			} else {
				n.restart(func(*devnet.Node) {}, sleeper)
			}
			n.eventually("it was back", func() bool { return !n.record(sleeper).Away })

			n.Operators[0].Kill()
			n.eventually("the signer was away", func() bool { return n.record(n.Operators[0]).Away })
			if !within(30*time.Second, func() bool { return len(n.files(sleeper)) > 0 }) {
				t.Error("sixty rounds after a signer went away, the one spare member has not stood in")
			}
		})
	}
}

// For a moment the one other member cannot find its piece, as when its disk misreads. The next round is half an hour away.
func TestBugARepairThatWasOnceToldGoneIsPutOff(t *testing.T) {
	n := start(t, devnet.Config{}, 2)
	p := n.open(2, 2, time.Hour, patience)
	p.vote(1, 1)
	wiped, file := p.members[0], n.files(p.members[1])[0]
	n.check(os.Rename(file, file+".away"))
	n.restart(n.wipe, wiped)
	n.eventually("it was told twice that the piece is gone", func() bool {
		log, _ := os.ReadFile(wiped.LogPath)
		return strings.Count(string(log), "too few members have pieces") > 1
	})
	n.check(os.Rename(file+".away", file))
	n.eventually("it had its piece again", func() bool { return p.hasAllPieces(wiped) })
}

// By the end of the outage, checks that had only slowed down would be one or two minutes apart.
func TestARepairFollowsALongOutageWithinThirtySeconds(t *testing.T) {
	bugtest.Heavy(t)
	for name, out := range map[string]func(*testPoll) []*devnet.Node{
		"of the other signer":       func(p *testPoll) []*devnet.Node { return p.members[1:] },
		"of too many for Q to read": func(p *testPoll) []*devnet.Node { return p.Ledgers[3:] },
		"of the whole ledger":       func(p *testPoll) []*devnet.Node { return p.Ledgers },
	} {
		t.Run(name, func(t *testing.T) {
			n := start(t, devnet.Config{Ledgers: 5, FoundFlags: []string{"--signers", "4"}}, 2)
			p := n.open(2, 2, time.Hour, patience)
			p.vote(1, 1)
			wiped, down := p.members[0], out(p)
			for _, node := range down {
				node.Kill()
			}
			n.restart(n.wipe, wiped)
			time.Sleep(150 * time.Second)
			if down[0].Kind == devnet.Operator {
				// Right after the seventh failure or a later one, the next check is at least 64 s off.
				failures := func() int {
					log, _ := os.ReadFile(wiped.LogPath)
					return strings.Count(string(log), "cannot yet repair")
				}
				enough := max(failures()+1, 7)
				if !within(5*time.Minute, func() bool { return failures() >= enough }) {
					t.Fatalf("only %d checks have failed", failures())
				}
			}
			for _, node := range down {
				n.check(node.Start())
			}
			time.Sleep(30 * time.Second)
			if len(n.files(wiped)) == 0 {
				t.Error("it has no piece yet")
			}
		})
	}
}

// The poll is open, and its next check half an hour off.
func TestBugADataFolderThatIsLostUnderARunningOperatorIsNotRepaired(t *testing.T) {
	n := start(t, devnet.Config{}, 2)
	p := n.open(2, 2, time.Hour, patience)
	p.vote(1, 1)
	n.wipe(p.members[0])
	n.eventually("it had its piece again", func() bool { return len(n.files(p.members[0])) > 0 })
}

// loseWhileItWaits has the first of two members sign a batch, lose its piece, and see the batch accepted 15 s later.
func (p *testPoll) loseWhileItWaits(lose func(*devnet.Node)) {
	signer, paused := p.members[0], p.members[1]
	before := p.stored(signer)
	paused.Signal(syscall.SIGSTOP)
	data, cast := p.ballot(p.votes), make(chan error, 1)
	go func() {
		_, err := p.client.Cast(p.ctx, data)
		cast <- err
	}()
	p.eventually("it stored its piece", func() bool { return p.stored(signer) > before })
	time.Sleep(2 * time.Second)
	lose(signer)
	time.Sleep(15 * time.Second)
	paused.Signal(syscall.SIGCONT)
	p.check(<-cast)
}

func (n *network) stored(node *devnet.Node) (bytes int64) {
	for _, path := range n.files(node) {
		if info, err := os.Stat(path); err == nil {
			bytes += info.Size()
		}
	}
	return bytes
}

func TestBugABatchThatIsAcceptedLongAfterItsSignerLostItIsNotRepaired(t *testing.T) {
	n := start(t, devnet.Config{}, 2)
	p := n.open(2, 2, time.Hour, patience)
	p.loseWhileItWaits(func(node *devnet.Node) { n.restart(n.wipe, node) })
	n.eventually("it had its piece again", func() bool { return n.stored(p.members[0]) > 0 })
}

// By the second restart it has rebuilt a piece, so its folder shows no loss.
func TestAMemberRemembersItsLossAcrossARestart(t *testing.T) {
	n := start(t, devnet.Config{}, 3)
	p := n.open(3, 3, time.Hour, patience)
	p.vote(1, 1)
	signer := p.members[0]
	first := p.stored(signer)
	p.loseWhileItWaits(func(*devnet.Node) {
		n.restart(n.wipe, signer)
		for began := time.Now(); p.stored(signer) < first; time.Sleep(100 * time.Microsecond) {
			if time.Since(began) > patience {
				t.Fatal("it never rebuilt the first piece")
			}
		}
		if _, err := os.Stat(filepath.Join(signer.DataDir, "lost")); err != nil {
			t.Errorf("it has its piece again, and would forget its loss if it were killed now: %v", err)
		}
		n.restart(func(*devnet.Node) {}, signer)
	})
	n.eventually("it had both pieces", func() bool { return p.hasAllPieces(signer) })
}

// The test is the gateway, and like one of version 2.0 it sends no batch again. So the member must look out for it.
func TestAMemberLooksOutForALostBatchThatNoGatewaySendsAgain(t *testing.T) {
	n := start(t, devnet.Config{Gateways: 2}, 3)
	p := n.open(3, 3, time.Hour, patience)
	p.vote(1, 1)
	signer, ballots := p.members[0], [][]byte{p.ballot(1)}
	first := p.stored(signer)
	verified, err := p.Crypto().Verify(ballots[0])
	n.check(err)
	batch, sum, err := p.Crypto().NewBatch([]*ballot.Ballot{verified})
	n.check(err)
	batch.PiecesRoot = pieces.Root(ballots, 3, 3)
	var signatures []ballot.Signature
	for i, member := range p.members {
		signature, err := p.ready(member).Certify(n.ctx, p.id, ballots)
		n.check(err)
		signatures = append(signatures, ballot.Signature{Member: i + 1, Bytes: signature})
	}

	n.restart(n.wipe, signer)
	n.eventually("it rebuilt the first piece", func() bool { return p.stored(signer) >= first })
	n.restart(func(*devnet.Node) {}, signer)
	time.Sleep(15 * time.Second) // for the check that it makes at its start
	_, err = n.ledger.SubmitBatch(n.ctx, &api.SubmitBatchRequest{Job: p.id, Certificate: records.Certificate(batch, signatures), Sum: sum.Bytes()})
	n.check(err)
	n.eventually("it had both pieces", func() bool { return len(p.batches()) == 2 && p.hasAllPieces(signer) })
}

func TestBugACopyOfADiskThatLacksOnlyAWaitingBatchIsRepairedLate(t *testing.T) {
	n := start(t, devnet.Config{}, 2)
	p := n.open(2, 2, time.Hour, patience)
	p.vote(1, 1)
	file, before := n.files(p.members[0])[0], n.stored(p.members[0])
	p.loseWhileItWaits(func(node *devnet.Node) {
		n.restart(func(*devnet.Node) { n.check(os.Truncate(file, before)) }, node)
	})
	n.eventually("it had both pieces", func() bool { return p.hasAllPieces(p.members[0]) })
}

// A paused process's kernel keeps its connections alive.
func TestBugAnOperatorStaysWithGatewaysThatHang(t *testing.T) {
	n := start(t, devnet.Config{Gateways: 3}, 2)
	p := n.open(2, 2, briefly, patience)
	p.vote(1, 1)
	p.expectTally()
	p.members[1].Kill()
	batch := p.batches()[0]
	order := stream.Rank(p.members[0].Identity, p.job().Requested.Gateways)
	var third *client.Client
	for i, node := range n.Gateways {
		if bytes.Equal(node.Identity, order[stream.Homes].Key) {
			var err error
			third, err = client.New(client.Config{Genesis: n.Genesis, Gateways: n.GatewayURLs()[i : i+1]})
			n.check(err)
			defer third.Close()
		}
	}
	time.Sleep(2 * time.Second) // it has seen the poll end, and left the third
	for _, node := range n.Gateways {
		if !bytes.Equal(node.Identity, order[stream.Homes].Key) {
			node.Signal(syscall.SIGSTOP)
			defer node.Signal(syscall.SIGCONT)
		}
	}
	n.eventually("its piece could be read through the third gateway", func() bool {
		ctx, cancel := context.WithTimeout(n.ctx, 5*time.Second)
		defer cancel()
		_, err := third.Ballots(ctx, p.id, batch)
		return err == nil
	})
}
