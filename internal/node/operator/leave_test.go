package operator_test

import (
	"crypto/ed25519"
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/quorumglass/quorumglass/internal/cli/devnet"
	"github.com/quorumglass/quorumglass/internal/node/operator"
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

// The unit is enabled, so every boot starts it unless its condition fails.
func TestALeaversUnitDoesNotRejoinAtBoot(t *testing.T) {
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
func TestAnOperatorThatLeftWhileItWasOffRejoins(t *testing.T) {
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
