package handover_test

import (
	"context"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/internal/cli/doctor"
	"github.com/quorumglass/quorumglass/internal/cli/keeper"
	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/net/transport"
	"github.com/quorumglass/quorumglass/internal/node/box"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
)

func TestANewcomerOnAnothersFolderIsReadyOnceThatIsEmptied(t *testing.T) {
	withKeepers(t, 2, 3, func(k *crew) {
		h := k.refusedForAnothersFolder()
		must(0, os.RemoveAll(h.Newcomers[0].DataDir))
		h.Begin()
	})
}

func TestANewcomerTakesOverOnlyItsPredecessorsFolder(t *testing.T) {
	withKeepers(t, 2, 3, func(k *crew) {
		old := k.Replicas[2]
		h := k.refusedForAnothersFolder()
		copyOver(h.Newcomers[0].DataDir, old.DataDir)
		h.Begin()
		start(k.Replicas...)
	})
}

// refusedForAnothersFolder stops the third replica, and tries to give its seat to a newcomer that has the first's data.
func (k *crew) refusedForAnothersFolder() *bubble.Handover {
	old, h := k.Replicas[2], k.PrepareHandover(3)
	k.Replicas[0].Stop()
	copyOver(h.Newcomers[0].DataDir, k.Replicas[0].DataDir)
	start(k.Replicas[0])
	old.Stop()
	ctx, cancel := context.WithTimeout(k.Context(), 20*time.Second)
	defer cancel()
	if err := h.Try(ctx); !strings.Contains(fmt.Sprint(err), "give the newcomer an empty data folder") {
		k.t.Fatalf("the handover gives %v", err)
	}
	h.Newcomers[0].Stop() // as a keeper does before changing its folder
	return h
}

func TestBallotsThatEveryBoxHasLostHoldUpNoHandover(t *testing.T) {
	withKeepers(t, 2, 3, func(k *crew) {
		openPoll(k.t, k.Network, 12*time.Second).poll.Result()
		for _, node := range k.Replicas {
			node.Stop()
			must(0, os.RemoveAll(keeper.BoxDir(node.DataDir)))
		}
		start(k.Replicas...)
		k.handOver(0, 3)
		time.Sleep(10 * time.Second) // for the boxes to find that the leaver is gone
		k.handOver(0, 2)
	})
}

// requireFinding fails unless doctor finds some fault.
func requireFinding(t *testing.T, n *bubble.Network, want string) {
	t.Helper()
	findings := doctor.Examine(n.Context(), doctor.Config{Genesis: n.Genesis, Dialer: transport.Dialer{Network: n.Net.NewHost().Dial}, Now: time.Now})
	if !slices.ContainsFunc(findings, func(f doctor.Finding) bool { return !f.OK && strings.HasPrefix(f.Check+": "+f.Detail, want) }) {
		t.Errorf("want %q among %+v", want, findings)
	}
}

// A firewall keeps the second box from calling out. It can still be called.
type firewall struct {
	raised context.Context
	raise  func()
	spared []genesis.Replica
}

func (f *firewall) configure(node *bubble.Node, cfg *box.Config) {
	if dial := cfg.Network; node.Name == "box-2" {
		cfg.Network = func(ctx context.Context, address string) (net.Conn, error) {
			conn, err := dial(ctx, address)
			if err == nil && !slices.ContainsFunc(f.spared, func(r genesis.Replica) bool { return r.Address == address }) {
				context.AfterFunc(f.raised, func() { conn.Close() })
			}
			return conn, err
		}
	}
}

func behindAFirewall(t *testing.T, config bubble.Config, test func(*testing.T, *bubble.Network, *firewall)) {
	t.Parallel()
	f := new(firewall)
	config.Box, config.Stopped = f.configure, true
	bubble.Run(t, config, func(t *testing.T, n *bubble.Network) {
		f.raised, f.raise = context.WithCancel(context.Background())
		test(t, n, f)
	})
}

func TestDoctorFindsBoxesThatAreCutOffOrStillNeeded(t *testing.T) {
	behindAFirewall(t, bubble.Config{Shards: 2}, func(t *testing.T, n *bubble.Network, f *firewall) {
		n.Start()
		amend(n, func(s *genesis.Settings) { s.Shards[1].Closed = true })
		openPoll(t, n, time.Hour)
		amend(n, func(s *genesis.Settings) { s.Shards[0].Closed, s.Shards[1].Closed = true, false })
		n.Boxes[1].AwaitReady()
		n.Boxes[0].Kill()
		requireFinding(t, n, "box 1 of shard 0: takes no ballots")

		f.raise()
		time.Sleep(20 * time.Second)
		if err := n.Boxes[1].Ready(); !strings.Contains(fmt.Sprint(err), "cannot reach the ledger") {
			t.Errorf("a box that is cut off says %v", err)
		}
		requireFinding(t, n, "box 1 of shard 1: cut off")
	})
}

func TestABoxThatCannotFetchWhatItLacksIsNotReady(t *testing.T) {
	config := bubble.Config{Replicas: 3, Shards: 1, Genesis: func(g *genesis.Genesis) { g.Signers = 2 }}
	behindAFirewall(t, config, func(t *testing.T, n *bubble.Network, f *firewall) {
		f.spared = n.Genesis.Replicas
		f.raise()
		n.Start()
		n.Boxes[1].AwaitReady()
		n.Boxes[1].Cut()
		openPoll(t, n, time.Hour)
		n.Boxes[1].Heal()
		time.Sleep(30 * time.Second)
		if err := n.Boxes[1].Ready(); !strings.Contains(fmt.Sprint(err), "cannot reach the boxes") {
			t.Errorf("it says %v", err)
		}
	})
}

func TestAStayerThatCannotTakeItsSeatIsNotReady(t *testing.T) {
	withKeepers(t, 2, 3, func(k *crew) {
		stayer := k.Replicas[0]
		secrets := must(filepath.Glob(stayer.KeysDir + "/beacon*.key"))
		h := k.PrepareHandover(3)
		stayer.Stop()
		must(0, os.Remove(secrets[0]))
		stayer.Start()
		ctx, cancel := context.WithTimeout(k.Context(), 20*time.Second)
		defer cancel()
		if err := h.Try(ctx); !strings.Contains(fmt.Sprint(err), "lacks the secrets") {
			k.t.Fatalf("the handover gives %v", err)
		}
	})
}
