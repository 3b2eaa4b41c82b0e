package operator_test

import (
	"crypto/ed25519"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/cli/devnet"
	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/node/operator"
	"github.com/quorumglass/quorumglass/internal/node/operator/keyring"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

func (n *network) ring(node *devnet.Node) *keyring.Ring {
	for {
		// The operator may erase a key between the listing and the reading.
		if ring, err := keyring.Open(node.KeysDir, bfv.Toy, n.Genesis.ID()); !errors.Is(err, fs.ErrNotExist) {
			n.check(err)
			return ring
		}
	}
}

// loseOpenings leaves a stopped member with only its epoch keys.
func (n *network) loseOpenings(node *devnet.Node) {
	paths, err := filepath.Glob(filepath.Join(node.KeysDir, "poll-*.key"))
	n.check(err)
	for _, path := range paths {
		n.check(os.Remove(path))
	}
}

// expectExit waits for a node to end by itself, with a status or last words that contain want.
func (n *network) expectExit(node *devnet.Node, want string) {
	n.t.Helper()
	n.eventually(node.Name+" ended", func() bool { return node.Pid() == 0 })
	if how := node.TakeCrash(); how == nil || !strings.Contains(how.Error(), want) {
		n.t.Fatalf("want %q in: %v", want, how)
	}
}

func TestAPollOutlivesItsEpochKeys(t *testing.T) {
	n := start(t, devnet.Config{}, 2, "--epoch", "1s")
	p := n.open(2, 2, 2*briefly, patience)
	p.vote(1, 3)
	for i, member := range p.members {
		pinned := p.job().Drawn.Committee[i].Key.Epoch
		n.eventually("the pinned epoch and two more were erased", func() bool { return n.ring(member).Epochs()[0] > pinned+2 })
		if stage := p.job().Stage; stage != api.Stage_STAGE_VOTING || !slices.Equal(n.ring(member).Polls(), []uint64{p.id}) {
			t.Fatalf("the poll is %s, and a member keeps the secrets of %v", stage.Name(), n.ring(member).Polls())
		}
	}
	n.restart(func(*devnet.Node) {}, p.members...)
	p.vote(1, 2)
	p.expectTally()
	for _, member := range p.members {
		n.eventually("the poll's secret was erased", func() bool { return len(n.ring(member).Polls()) == 0 })
	}
}

func (n *network) identity(node *devnet.Node) ed25519.PrivateKey {
	identity, err := keyfile.Read(filepath.Join(node.KeysDir, operator.IdentityFile))
	n.check(err)
	return identity
}

func TestAPollThatEndsUnseenLeavesNoSecret(t *testing.T) {
	n := start(t, devnet.Config{}, 2, "--epoch", "1s")
	p := n.open(2, 2, time.Hour, patience)
	member := p.members[0]
	n.eventually("the poll's secret was kept", func() bool { return len(n.ring(member).Polls()) == 1 })
	n.restart(func(*devnet.Node) { n.check(organising.New(n.client).Cancel(n.ctx, n.Treasury, p.id)) }, member)
	n.eventually("the poll's secret was erased", func() bool { return len(n.ring(member).Polls()) == 0 })
}

// With its last key pinned, an operator that is leaving would keep its finished polls open to a thief.
func TestALeavingOperatorGoesOnErasingKeys(t *testing.T) {
	n := start(t, devnet.Config{}, 2, "--epoch", "1s")
	p := n.open(2, 2, time.Hour, patience)
	member := p.members[0]
	n.check(n.client.Leave(n.ctx, n.identity(member)))
	last := n.record(member).Key.Epoch
	n.eventually("its last key was erased", func() bool { return n.ring(member).Epochs()[0] > last })

	n.check(organising.New(n.client).Cancel(n.ctx, n.Treasury, p.id))
	n.eventually("it stopped", func() bool { return member.Pid() == 0 })
	member.TakeCrash()
	if ring := n.ring(member); len(ring.Polls()) > 0 || ring.Key(n.record(member).Key.Epoch) != nil {
		t.Errorf("it left the secrets of polls %v and epochs %v", ring.Polls(), ring.Epochs())
	}
}

func TestAMemberThatLostItsKeySaysSo(t *testing.T) {
	n := start(t, devnet.Config{}, 3)
	spared, needed := n.open(3, 2, briefly, patience), n.open(3, 3, briefly, 10*time.Second)
	spared.vote(1, 2)
	needed.vote(1, 2)
	victim := spared.members[0]
	n.restart(func(node *devnet.Node) {
		n.loseOpenings(node)
		n.check(os.Remove(filepath.Join(node.KeysDir, "epoch-1.key")))
	}, victim)
	n.eventually("a new key was registered", func() bool { return n.record(victim).Key.Epoch == 2 })
	for _, p := range []*testPoll{spared, needed} {
		n.eventually("the loss was reported", func() bool { return p.job().HasLost(slices.Index(p.members, victim) + 1) })
	}

	if spared.vote(3, 1); spared.job().CanDecrypt() != 2 {
		t.Errorf("%d members can decrypt", spared.job().CanDecrypt())
	}

	later := n.open(3, 3, briefly, patience)
	later.vote(1, 2)
	later.expectTally()
	spared.expectTally()
	needed.expectFailure(api.Failure_FAILURE_DECRYPTION_TIMEOUT)
	if final := needed.job().Final; !slices.Contains(final.Absent, uint32(slices.Index(needed.members, victim)+1)) || final.Turnout.Ballots != 2 {
		t.Errorf("members %v were named absent, with %d ballots", final.Absent, final.Turnout.Ballots)
	}
}

func TestSecretsThatGoFromUnderARunningMemberAreWrittenAgain(t *testing.T) {
	n := start(t, devnet.Config{}, 2)
	p := n.open(2, 2, briefly, patience)
	p.vote(1, 1)
	identities := make(map[*devnet.Node][]byte)
	for _, member := range p.members {
		identity, err := os.ReadFile(filepath.Join(member.KeysDir, operator.IdentityFile))
		n.check(errors.Join(err, os.RemoveAll(member.KeysDir)))
		identities[member] = identity
	}
	p.vote(1, 2)
	for _, member := range p.members {
		n.eventually("a heartbeat's chores found the loss", func() bool { return n.logged(member, "were written again") })
	}
	// The owner restores the one file that has a backup.
	n.restart(func(node *devnet.Node) {
		n.check(os.WriteFile(filepath.Join(node.KeysDir, operator.IdentityFile), identities[node], 0o600))
	}, p.members...)
	p.expectTally()
}

// A ledger that is rolled back closes the same job a second time, with one
// ballot fewer. A share of that total would give the ballot away.
func TestRolledBackLedgerGetsNoSecondDecryption(t *testing.T) {
	n := start(t, devnet.Config{}, 2)
	p := n.open(2, 2, briefly, time.Hour)
	p.vote(1, 2)
	backup := filepath.Join(t.TempDir(), "backup")
	n.restart(func(node *devnet.Node) { n.check(os.CopyFS(backup, os.DirFS(node.DataDir))) }, n.Ledgers...)
	p.vote(1, 1)
	p.expectTally()
	answered := p.job().Closed.TotalDigest

	// One operator lives through the rollback, and the other sleeps through it.
	awake, asleep := p.members[0], p.members[1]
	asleep.Stop()
	gateway := n.Gateways[0]
	gateway.Kill()
	n.restart(func(node *devnet.Node) {
		n.wipe(node)
		n.check(os.CopyFS(node.DataDir, os.DirFS(backup)))
		n.check(os.Remove(filepath.Join(node.KeysDir, "floor"))) // or it would sign no second history
		// The gateway must forget too, or as a witness it would keep the ledger shut.
		n.check(os.Remove(filepath.Join(gateway.KeysDir, "checkpoint.json")))
		n.check(gateway.Start())
	}, n.Ledgers...)
	n.expectExit(awake, "contradicts")

	// A longer log is no better than a shorter one.
	// The first client may have seen both histories, and would then believe neither.
	unaware, err := client.New(client.Config{Genesis: n.Genesis, Gateways: n.GatewayURLs()})
	n.check(err)
	n.client = unaware
	t.Cleanup(unaware.Close)
	for range 10 {
		n.check(n.client.Transfer(n.ctx, n.Treasury, []byte(awake.Identity), 1))
	}
	n.check(asleep.Start())
	n.expectExit(asleep, "contradicts")

	// Even operators that are told to forget the log remember what they answered.
	n.restart(func(node *devnet.Node) { n.check(os.Remove(filepath.Join(node.KeysDir, "log-head"))) }, p.members...)
	for _, node := range p.members {
		n.eventually(node.Name+" refused", func() bool { return n.logged(node, keyring.ErrOtherTotal.Error()) })
	}
	if job := p.job(); job.Stage != api.Stage_STAGE_DECRYPTING || slices.Equal(job.Closed.TotalDigest, answered) || len(job.Shares) > 0 {
		t.Errorf("the job is %s with %d shares; want it waiting in vain on another total", job.Stage.Name(), len(job.Shares))
	}
}

// Both members of 2 of 2 hold their keys from long before the close, and reach the ledger.
// One of them was once started without its key file, as on a disk that was not mounted.
func TestAKeyThatComesBackIsUsed(t *testing.T) {
	n := start(t, devnet.Config{}, 2)
	p := n.open(2, 2, briefly, 10*time.Second)
	p.vote(1, 2)
	member := p.members[0]
	path, aside := filepath.Join(member.KeysDir, "epoch-1.key"), filepath.Join(t.TempDir(), "epoch-1.key")
	n.restart(func(*devnet.Node) {
		n.loseOpenings(member)
		n.check(os.Rename(path, aside))
	}, member)
	n.eventually("the loss was reported", func() bool { return p.job().HasLost(1) })
	n.eventually("a new key was registered, so that the log frees the old", func() bool { return n.record(member).Key.Epoch == 2 })
	n.restart(func(*devnet.Node) { n.check(os.Rename(aside, path)) }, member)

	erased := within(5*time.Second, func() bool { _, err := os.Stat(path); return errors.Is(err, os.ErrNotExist) })
	if stage := p.job().Stage; erased && stage == api.Stage_STAGE_VOTING && len(n.ring(member).Polls()) == 0 {
		t.Errorf("the member has erased the only key that can still decrypt an open poll with %d ballots", p.votes)
	}
	// As at the end of any epoch, the poll's own secret may have taken the key's place. The disk alone must do.
	n.restart(func(*devnet.Node) {}, member)
	n.eventually("the poll ended", func() bool { return p.job().Stage.Final() })
	if final := p.job().Final; !slices.Equal(final.Counts, []uint64{0, 2}) {
		t.Fatalf("the poll ended as %v, with members %v absent", final.Failure, final.Absent)
	}
	n.eventually("the key and the poll's secret were erased", func() bool { return n.ring(member).Key(1) == nil && len(n.ring(member).Polls()) == 0 })
}

// A crash, or a full disk, between making a key's file and writing it leaves the file empty.
func TestAnEmptyKeyFileDoesNotKeepALeaverForEver(t *testing.T) {
	n := start(t, devnet.Config{FoundFlags: quickHeartbeats}, 2, "--epoch", "1h")
	node := n.Operators[0]
	*n.flags = []string{"--epoch", "2s"}
	n.restart(func(*devnet.Node) { n.check(os.WriteFile(filepath.Join(node.KeysDir, "epoch-2.key"), nil, 0o600)) }, node)
	n.eventually("a later key was registered", func() bool { return n.record(node).Key.Epoch > 2 })
	*n.flags = nil
	n.restart(func(*devnet.Node) {}, node)

	n.askToLeave(node)
	n.eventually("the ledger let it go", func() bool { return n.record(node).Left })
	if !within(30*time.Second, func() bool { return node.Pid() == 0 }) {
		t.Errorf("it has left, and 30 s later it still runs, with the files of epochs %v", n.ring(node).Epochs())
	}
	node.TakeCrash()
	n.restart(func(*devnet.Node) {}, node)
	if !within(15*time.Second, func() bool { return !n.record(node).Left }) {
		t.Errorf("it was started again, and does not rejoin")
	}
}

// An empty file is what a kill between creating an epoch's key and writing it leaves, and a full disk too.
func TestAHalfMadeEpochKeyDoesNotKeepAnOperatorFromLeavingOrRejoining(t *testing.T) {
	n := start(t, devnet.Config{FoundFlags: []string{"--stake-delay=1s"}}, 1)
	node := n.Operators[0]
	n.restart(func(*devnet.Node) {
		n.check(os.WriteFile(filepath.Join(node.KeysDir, "epoch-2.key"), nil, 0o600))
		*n.flags = []string{"--epoch", "2s"}
	}, node)
	n.eventually("it renewed its key", func() bool { return n.record(node).Key.Epoch > 2 })

	node.ExpectCrash()
	n.check(n.client.Leave(n.ctx, n.identity(node)))
	n.eventually("it left", func() bool { return n.record(node).Left })
	if !within(30*time.Second, func() bool { return node.Pid() == 0 }) {
		t.Errorf("30 s after it left it has not exited, and holds the files of epochs %v", n.ring(node).Epochs())
	}
	node.TakeCrash()

	n.restart(func(*devnet.Node) {}, node)
	if !within(30*time.Second, func() bool { return !n.record(node).Left }) {
		t.Errorf("30 s after it was started again it has not rejoined")
	}
}
