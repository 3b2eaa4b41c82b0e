package operator_test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/client"
	"github.com/quorumglass/quorumglass/internal/cli/devnet"
	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
	"github.com/quorumglass/quorumglass/internal/node/operator/keyring"
)

func (n *network) epochs(node *devnet.Node) []uint64 {
	for {
		// The operator may erase a key between the listing and the reading.
		if ring, err := keyring.Open(node.KeysDir, bfv.Toy, n.Genesis.ID()); !os.IsNotExist(err) {
			n.check(err)
			return ring.Epochs()
		}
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

func TestOldKeysLastExactlyAsLongAsTheirJobs(t *testing.T) {
	n := start(t, devnet.Config{}, 2, "--epoch", "1s")
	p := n.open(2, 2, briefly, patience)
	p.vote(1, 3)
	member, pinned := p.members[0], p.job().Drawn.Committee[0].Key.Epoch

	n.eventually("a later epoch came and went", func() bool {
		epochs := n.epochs(member)
		return slices.Max(epochs) > pinned+1 && !slices.Contains(epochs, pinned+1)
	})
	if !slices.Contains(n.epochs(member), pinned) && !p.job().Stage.Final() {
		t.Fatal("a key was erased while its job was open")
	}
	n.restart(func(*devnet.Node) {}, member)
	p.expectTally()
	n.eventually("the job's key was erased", func() bool { return !slices.Contains(n.epochs(member), pinned) })
}

func TestLostEpochKeyMeansAbsence(t *testing.T) {
	n := start(t, devnet.Config{}, 3)
	spared, needed := n.open(3, 2, briefly, patience), n.open(3, 3, briefly, 3*time.Second)
	spared.vote(1, 2)
	needed.vote(1, 2)
	victim := spared.members[0]
	n.restart(func(node *devnet.Node) { n.check(os.Remove(filepath.Join(node.KeysDir, "epoch-1.key"))) }, victim)
	n.eventually("a new key was registered", func() bool { return n.record(victim).Key.Epoch == 2 })

	later := n.open(3, 3, briefly, patience)
	later.vote(1, 2)
	later.expectTally()
	spared.expectTally()
	needed.expectFailure(api.Failure_FAILURE_DECRYPTION_TIMEOUT)
	if absent := needed.job().Final.Absent; !slices.Contains(absent, uint32(slices.Index(needed.members, victim)+1)) {
		t.Errorf("members %v were named absent", absent)
	}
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
	n.restart(func(node *devnet.Node) {
		n.wipe(node)
		n.check(os.CopyFS(node.DataDir, os.DirFS(backup)))
		n.check(os.Remove(filepath.Join(node.KeysDir, "floor"))) // or it would sign no second history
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
