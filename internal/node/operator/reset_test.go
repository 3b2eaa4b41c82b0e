package operator_test

import (
	"context"
	"crypto/ed25519"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/node/operator"
	"github.com/quorumglass/quorumglass/internal/node/operator/keyring"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

func ringOf(t *testing.T, n *bubble.Network, node *bubble.Node) *keyring.Ring {
	t.Helper()
	ring, err := keyring.Open(node.KeysDir, bfv.Toy, n.Genesis.ID())
	if err != nil {
		t.Fatal(err)
	}
	return ring
}

// resetTo returns once the operators have had time for new keys.
func resetTo(n *bubble.Network, old string) {
	n.ResetTo(old)
	n.Start()
	time.Sleep(20 * time.Second)
}

func TestAResetErasesEverySecretFromBeforeIt(t *testing.T) {
	config := bubble.Config{Operator: func(_ *bubble.Node, c *operator.Config) { c.Epoch = time.Minute }}
	bubble.Run(t, config, func(t *testing.T, n *bubble.Network) {
		n.Request(n.Spec(time.Hour))
		old := n.CopyLedger()
		n.Request(n.Spec(time.Hour))
		time.Sleep(80 * time.Second)
		had := map[bfv.Digest]bool{}
		for _, node := range n.Operators {
			ring := ringOf(t, n, node)
			if had[ring.Key(ring.Latest()).Digest] = true; len(ring.Polls()) != 2 {
				t.Fatalf("the setup went wrong: it keeps the secrets of polls %v", ring.Polls())
			}
		}
		n.Operators[0].Stop() // this one has saved the lost log's head, and the others run on
		resetTo(n, old)
		for _, node := range n.Operators {
			ring := ringOf(t, n, node)
			if len(ring.Polls()) > 0 || len(ring.Epochs()) != 1 || had[ring.Key(ring.Latest()).Digest] || ring.LossMs() == 0 {
				t.Errorf("%s keeps polls %v and epochs %v, filed under %d", node.Name, ring.Polls(), ring.Epochs(), ring.LossMs())
			}
		}
		n.Request(n.Spec(time.Hour)) // whose committee is all of them
	})
}

func TestAnOperatorWithoutItsRecordsDoesNotGoBackToALostLog(t *testing.T) {
	bubble.Run(t, bubble.Config{}, func(t *testing.T, n *bubble.Network) {
		replica, member := n.Replicas[0], n.Operators[0]
		// swap exchanges all of the replica's folders with some others.
		swap := func(other string) {
			replica.Stop()
			own, aside := filepath.Dir(replica.KeysDir), filepath.Join(t.TempDir(), "aside")
			if err := errors.Join(os.Rename(own, aside), os.Rename(other, own), os.Rename(aside, other)); err != nil {
				t.Fatal(err)
			}
			replica.Start()
		}
		old, lost := n.CopyLedger(), filepath.Join(t.TempDir(), "lost")
		n.Request(n.Spec(time.Hour))
		replica.Stop()
		if err := os.CopyFS(lost, os.DirFS(filepath.Dir(replica.KeysDir))); err != nil {
			t.Fatal(err)
		}
		resetTo(n, old)
		member.Stop()
		before := ringOf(t, n, member)
		if err := os.Remove(filepath.Join(member.KeysDir, "eras.json")); err != nil {
			t.Fatal(err)
		}

		swap(lost)
		member.Start()
		time.Sleep(30 * time.Second)
		if err := member.Ready(); err == nil || !strings.Contains(err.Error(), "lacks that reset's record") {
			t.Errorf("shown the lost log, its readiness is %v", err)
		}
		swap(lost)
		n.Await(func(context.Context) error { return member.Ready() })
		if key := ringOf(t, n, member).Key(before.Latest()); key == nil || key.Digest != before.Key(before.Latest()).Digest {
			t.Error("it has lost the key that it made after the reset")
		}
	})
}

func TestALeaverWhoseLastPollIsLostDoesNotStakeAgain(t *testing.T) {
	config := bubble.Config{Genesis: func(g *genesis.Genesis) { g.StakeDelayMs = 1000 }}
	bubble.Run(t, config, func(t *testing.T, n *bubble.Network) {
		n.Request(n.Spec(time.Hour))
		leaver := n.Operators[0]
		identity, err := leaver.Identity()
		if err == nil {
			_, err = n.Ledger.Write(n.Context(), identity, &api.Write{Action: &api.Write_Leave{Leave: new(api.Leave)}}, nil)
		}
		if err != nil {
			t.Fatal(err)
		}
		leaver.MayEnd()
		time.Sleep(2 * time.Second)
		old := n.CopyLedger()
		gift := &api.Transfer{To: keyfile.Public(identity), Amount: 1}
		if _, err := n.Ledger.Write(n.Context(), n.Treasury, &api.Write{Action: &api.Write_Transfer{Transfer: gift}}, nil); err != nil {
			t.Fatal(err)
		}
		n.ResetTo(old)
		n.Replicas[0].Start()
		time.Sleep(30 * time.Second)
		found, err := n.Ledger.GetOperator(n.Context(), &api.GetOperatorRequest{Identity: keyfile.Public(identity)})
		if err != nil || !found.Operator.Left {
			t.Errorf("after the loss, the leaver's record is %v, %v", found, err)
		}
	})
}

func TestAnOperatorServesThoughALossUndoesItsStaking(t *testing.T) {
	for _, undone := range []string{"rejoining", "raise"} {
		t.Run(undone, func(t *testing.T) {
			var more atomic.Uint64
			config := bubble.Config{
				Genesis:  func(g *genesis.Genesis) { g.StakeDelayMs = 1000 },
				Operator: func(_ *bubble.Node, c *operator.Config) { c.Stake += more.Load() },
			}
			bubble.Run(t, config, func(t *testing.T, n *bubble.Network) {
				node := n.Operators[0]
				identity, err := node.Identity()
				write := func(key ed25519.PrivateKey, w *api.Write) {
					if _, failure := n.Ledger.Write(n.Context(), key, w, nil); err != nil || failure != nil {
						t.Fatal(err, failure)
					}
				}
				gift := func() *api.Write {
					return &api.Write{Action: &api.Write_Transfer{Transfer: &api.Transfer{To: keyfile.Public(identity), Amount: 2 * bubble.Stake}}}
				}
				if undone == "rejoining" {
					write(n.Treasury, gift())
					node.MayEnd()
					write(identity, &api.Write{Action: &api.Write_Leave{Leave: new(api.Leave)}})
					time.Sleep(30 * time.Second)
				} else {
					more.Store(bubble.Stake)
				}
				old := n.CopyLedger()
				write(n.Treasury, gift())
				node.Stop()
				node.Start()
				node.AwaitReady()
				n.ResetTo(old)
				n.Replicas[0].Start()
				time.Sleep(30 * time.Second)
				node.AwaitReady()
				n.Request(n.Spec(time.Hour))
			})
		})
	}
}
