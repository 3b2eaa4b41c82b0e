package handover_test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/net/transport"
	"github.com/quorumglass/quorumglass/internal/node/ledger"
	"github.com/quorumglass/quorumglass/internal/node/ledger/ceremony"
	"github.com/quorumglass/quorumglass/internal/node/ledger/eras"
	"github.com/quorumglass/quorumglass/internal/node/ledger/floor"
	"github.com/quorumglass/quorumglass/internal/node/ledger/handover"
	"github.com/quorumglass/quorumglass/internal/node/ledger/reset"
	"github.com/quorumglass/quorumglass/internal/protocol/era"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

// A crew is the keepers of a network. They take the steps of docs/runbook.md, to the letter.
type crew struct {
	*bubble.Network
	t *testing.T
	// offline has each replica's offline copy of its keys folder.
	offline map[*bubble.Node]string

	// The rest is what the replicas' settings say at their next start.
	mu        sync.Mutex
	published *genesis.Genesis
	barred    *bubble.Node
	waived    bool
	moved     map[*bubble.Node]string
	moves     int
}

func withKeepers(t *testing.T, signers, replicas int, test func(*crew)) {
	t.Parallel()
	k := &crew{offline: map[*bubble.Node]string{}, moved: map[*bubble.Node]string{}}
	config := bubble.Config{Replicas: replicas, Genesis: func(g *genesis.Genesis) { g.Signers = signers }, Replica: k.configure}
	bubble.Run(t, config, func(t *testing.T, n *bubble.Network) {
		k.Network, k.t = n, t
		k.publish()
		k.renewOffline(n.Replicas)
		test(k)
	})
}

func (k *crew) configure(node *bubble.Node, cfg *ledger.Config) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.published != nil {
		cfg.Genesis = k.published
	}
	cfg.WaiveWitnesses = k.waived
	if k.barred != nil {
		cfg.Barred, cfg.BarredIn = []int{k.barred.Index + 1}, eras.Name(k.present().EraID())
	}
	if cfg.Advertise = k.moved[node]; cfg.Advertise != "" {
		cfg.Listener.Close()
		cfg.Listener = must(node.Host.Listen(cfg.Advertise))
	}
}

func (k *crew) set(change func()) {
	k.mu.Lock()
	defer k.mu.Unlock()
	change()
}

func (k *crew) publish() {
	k.set(func() { k.published = must(eras.Known(k.Genesis, k.Replicas[0].KeysDir)).Published() })
}

func (k *crew) present() *genesis.Genesis { return must(era.Open(k.published)).Present().Network }

// copyOver puts a copy of one folder in the place of another.
func copyOver(to, from string) string {
	must(0, errors.Join(os.RemoveAll(to), os.CopyFS(to, os.DirFS(from))))
	for _, secret := range slices.Concat(must(filepath.Glob(to+"/*.key")), must(filepath.Glob(to+"/*/*.key"))) {
		must(0, os.Chmod(secret, 0o600))
	}
	return to
}

func (k *crew) renewOffline(replicas []*bubble.Node) {
	for _, node := range replicas {
		k.offline[node] = copyOver(k.t.TempDir(), node.KeysDir)
	}
}

// backUp copies a replica's whole machine, and returns what puts that back.
func (k *crew) backUp(node *bubble.Node) (restore func()) {
	node.Stop()
	home := filepath.Dir(node.KeysDir)
	backup := copyOver(k.t.TempDir(), home)
	start(node)
	return func() { copyOver(home, backup) }
}

func start(nodes ...*bubble.Node) {
	each(nodes, (*bubble.Node).Start)
	each(nodes, (*bubble.Node).AwaitReady)
}

func each(nodes []*bubble.Node, do func(*bubble.Node)) {
	for _, node := range nodes {
		do(node)
	}
}

func (k *crew) awaitLevel() {
	k.t.Helper()
	replicas := slices.Clone(k.present().Replicas)
	for number, address := range k.addresses() {
		replicas[number-1].Address = address
	}
	seats := handover.Dial(transport.Dialer{Network: k.Net.NewHost().Dial}, replicas...)
	defer seats.Close()
	for _, seat := range seats {
		k.Await(func(ctx context.Context) error {
			level, err := seat.Handover.GetLevel(ctx, new(api.GetLevelRequest))
			if level.GetWhyNot() != "" {
				return errors.New(level.WhyNot)
			}
			return err
		})
	}
}

func (k *crew) addresses() map[int]string {
	addresses := map[int]string{}
	for i, node := range k.Replicas {
		if address := k.moved[node]; address != "" {
			addresses[i+1] = address
		}
	}
	return addresses
}

// handOver leaves it to the test to publish the genesis file.
func (k *crew) handOver(signers int, seats ...int) {
	k.t.Helper()
	h := k.PrepareWish(handover.Wish{Signers: signers, Moved: k.addresses()}, seats...)
	k.renewOffline(slices.Concat(k.Replicas, h.Newcomers))
	h.Begin()
	h.Finish()
	for _, node := range k.Replicas {
		for _, secret := range must(filepath.Glob(k.offline[node] + "/*.key")) {
			if _, err := os.Stat(filepath.Join(node.KeysDir, filepath.Base(secret))); err != nil {
				must(0, os.Remove(secret))
			}
		}
	}
}

func (k *crew) replaceMachine(node *bubble.Node, bringFloor bool) {
	node.Wipe()
	path := filepath.Join(node.KeysDir, floor.Name)
	brought := must(os.ReadFile(path))
	copyOver(node.KeysDir, k.offline[node])
	if bringFloor {
		must(0, os.WriteFile(path, brought, 0o600))
	}
}

func (k *crew) move(node *bubble.Node) {
	node.Stop()
	k.moves++
	k.set(func() { k.moved[node] = fmt.Sprintf("127.253.%d.1:7400", k.moves) })
	start(node)
}

// plan is for replicas that are stopped. The first is the source.
func (k *crew) plan(taking []*bubble.Node, restored ...*bubble.Node) (reset.Plan, reset.Verdict) {
	var reports []reset.Report
	for _, node := range taking {
		reports = append(reports, must(k.stopped(node).Report(slices.Contains(restored, node))))
	}
	plan := must(k.stopped(taking[0]).Plan(reports, nil))
	return plan, must(plan.Judge(k.published))
}

func (k *crew) stopped(node *bubble.Node) *ceremony.Stopped {
	return must(ceremony.OpenStopped(k.published, node.KeysDir, node.DataDir, slog.New(slog.DiscardHandler)))
}

// apply has every keeper apply a plan, and start again.
func (k *crew) apply(plan reset.Plan, verdict reset.Verdict) {
	k.applyStopped(&plan, verdict)
	start(k.Replicas...)
}

func (k *crew) applyStopped(plan *reset.Plan, verdict reset.Verdict) {
	for _, node := range k.Replicas {
		if verdict.Loss != "" {
			must(0, plan.SignCharter(verdict, must(keyfile.Read(filepath.Join(filepath.Dir(node.KeysDir), "keeper.key")))))
		}
	}
	for _, until := range plan.Waits(verdict) {
		time.Sleep(time.Until(until))
	}
	for _, node := range k.Replicas {
		must(k.stopped(node).Apply(*plan, ceremony.Consent{Loss: verdict.Loss != ""}))
	}
}

// requireAll fails unless the ledger has every ballot that got a receipt.
func (e *electorate) requireAll() {
	e.t.Helper()
	stranger := e.n.NewClient()
	for _, receipt := range e.receipts {
		if _, err := stranger.Checkpoint(e.n.Context(), receipt.Proof.Checkpoint); err != nil {
			e.t.Fatalf("the receipt of voter %d does not tie to today's log: %v", receipt.Serial, err)
		}
	}
}
