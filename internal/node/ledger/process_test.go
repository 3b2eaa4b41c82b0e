package ledger

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/cli/devnet"
	"github.com/quorumglass/quorumglass/internal/cli/devnet/devnettest"
	"github.com/quorumglass/quorumglass/internal/net/hedge"
	"github.com/quorumglass/quorumglass/internal/net/ledgerclient"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

// The bank has few accounts and little money, so that operations conflict and
// many transfers are refused.
const (
	bankAccounts = 3
	bankOpening  = 100
)

type balances [bankAccounts]uint64

// A bankCall is a transfer or, with no amount, a read of from.
type bankCall struct {
	from, to int
	amount   uint64
}

// bankModel's outputs are a read's balance, or whether a transfer was accepted.
var bankModel = porcupine.Model{
	Init: func() any { return balances{bankOpening, bankOpening, bankOpening} },
	Step: func(state, input, output any) (bool, any) {
		b, call := state.(balances), input.(bankCall)
		switch {
		case call.amount == 0:
			return output == b[call.from], b
		case b[call.from] < call.amount:
			return output == false, b
		}
		b[call.from] -= call.amount
		b[call.to] += call.amount
		return output == true, b
	},
}

func TestTheBankModelCanFail(t *testing.T) {
	paid := porcupine.Operation{Input: bankCall{0, 1, 60}, Output: true, Call: 1, Return: 2}
	for name, next := range map[string]porcupine.Operation{
		"a stale read":             {Input: bankCall{from: 1}, Output: uint64(100)},
		"a transfer applied twice": {Input: bankCall{from: 1}, Output: uint64(220)},
		"an overdraft":             {Input: bankCall{0, 2, 60}, Output: true},
		"a refusal on stale state": {Input: bankCall{1, 2, 160}, Output: false},
	} {
		next.Call, next.Return = 3, 4
		if porcupine.CheckOperations(bankModel, []porcupine.Operation{paid, next}) {
			t.Errorf("the model accepts %s", name)
		}
	}
}

// A bank records what its clients sent and got.
type bank struct {
	*world
	accounts  [bankAccounts]ed25519.PrivateKey
	began     time.Time
	firstLeaf int // after those that opened the accounts
	stopping  atomic.Bool
	clients   sync.WaitGroup

	mu      sync.Mutex
	history []porcupine.Operation
	paid    map[bankCall]int
}

func openBank(w *world) *bank {
	b := &bank{world: w, began: time.Now(), paid: map[bankCall]int{}}
	for i := range b.accounts {
		b.accounts[i] = newKey()
		w.accept(w.signed(w.treasury, transfer(b.accounts[i], bankOpening), nil))
	}
	b.firstLeaf = int(w.tree(w.checkpoint()).N)
	for i := range w.genesis.Replicas {
		client := w.newClient(ledgerclient.Options{})
		b.repeat(func() { b.pay(client, i) })
		b.repeat(func() { b.read(client, i) })
	}
	w.t.Cleanup(b.close)
	return b
}

func (b *bank) repeat(call func()) {
	b.clients.Go(func() {
		for !b.stopping.Load() {
			call()
			time.Sleep(rand.N(10 * time.Millisecond))
		}
	})
}

func (b *bank) close() {
	b.stopping.Store(true)
	b.clients.Wait()
}

func (b *bank) record(called time.Duration, call bankCall, output any) {
	returned := time.Since(b.began)
	b.mu.Lock()
	defer b.mu.Unlock()
	b.history = append(b.history, porcupine.Operation{Input: call, Output: output, Call: int64(called), Return: int64(returned)})
	if output == true {
		b.paid[call]++
	}
}

// pay sends one write until it has a definite answer, so no outcome is unknown.
func (b *bank) pay(client *ledgerclient.Client, replica int) {
	call := bankCall{rand.N(bankAccounts), rand.N(bankAccounts), 1 + rand.N[uint64](bankOpening)}
	request := b.signed(b.accounts[call.from], transfer(b.accounts[call.to], call.amount), nil)
	called := time.Since(b.began)
	switch _, err := client.Submit(b.at(replica), request); {
	case err == nil || api.ReasonOf(err) == api.Reason_REASON_INSUFFICIENT_FUNDS:
		b.record(called, call, err == nil)
	case b.ctx.Err() == nil:
		b.t.Errorf("a transfer: %v", err)
	}
}

// read asks one replica only, and outwaits a pause, since a leader that wakes up
// with requests in hand is the likeliest to give a stale answer.
func (b *bank) read(client *ledgerclient.Client, replica int) {
	ctx, cancel := context.WithTimeout(hedge.Pin(b.ctx, replica), 10*time.Second)
	defer cancel()
	call, called := bankCall{from: rand.N(bankAccounts)}, time.Since(b.began)
	if response, err := client.GetAccount(ctx, &api.GetAccountRequest{Account: keyfile.Public(b.accounts[call.from])}); err == nil {
		b.record(called, call, response.Balance)
	}
}

// awaitTraffic keeps an idle run from passing.
func (b *bank) awaitTraffic() {
	b.t.Helper()
	payments := func() (count int) {
		b.mu.Lock()
		defer b.mu.Unlock()
		for _, times := range b.paid {
			count += times
		}
		return count
	}
	goal := payments() + 30
	eventually(b.t, "transfers go through", func() bool { return payments() >= goal })
}

// audit stops the clients and checks their history, and that every replica's log
// has exactly the transfers that were confirmed.
func (b *bank) audit() {
	b.close()
	if result := porcupine.CheckOperationsTimeout(bankModel, b.history, 5*time.Minute); result != porcupine.Ok {
		b.t.Errorf("the history of %d operations is %s", len(b.history), result)
	}
	number := map[string]int{}
	for i, account := range b.accounts {
		number[string(keyfile.Public(account))] = i
	}
	for replica := range b.genesis.Replicas {
		logged := map[bankCall]int{}
		for _, event := range b.wholeLog(replica)[b.firstLeaf:] {
			if event.GetEra() != nil {
				continue
			}
			moved := event.GetTransferred()
			logged[bankCall{number[string(moved.From)], number[string(moved.To)], moved.Amount}]++
		}
		if !maps.Equal(logged, b.paid) {
			b.t.Errorf("replica %d's log does not have exactly the confirmed transfers", replica+1)
		}
	}
	b.t.Logf("%d operations", len(b.history))
}

// A rig does harm to replicas that are real processes.
type rig struct {
	*bank
	nodes []*devnet.Node
	// oldDisks has a copy of each data folder from before any fault.
	oldDisks []string
}

func (r *rig) check(err error) {
	r.t.Helper()
	if err != nil {
		r.t.Fatal(err)
	}
}

func (r *rig) saveDisks() {
	for _, node := range r.nodes {
		node.Kill()
		r.oldDisks = append(r.oldDisks, filepath.Join(r.t.TempDir(), "data"))
		r.check(os.CopyFS(r.oldDisks[node.Index], os.DirFS(node.DataDir)))
		r.check(node.Start())
		r.settle()
	}
}

func (r *rig) keep(*devnet.Node) {}

func (r *rig) wipe(node *devnet.Node) { r.check(os.RemoveAll(node.DataDir)) }

func (r *rig) rollBack(node *devnet.Node) {
	r.wipe(node)
	r.check(os.CopyFS(node.DataDir, os.DirFS(r.oldDisks[node.Index])))
}

// kill has the others carry on without one replica, which then returns.
func (r *rig) kill(victim int, disk func(*devnet.Node)) {
	r.nodes[victim].Kill()
	r.awaitTraffic()
	disk(r.nodes[victim])
	r.check(r.nodes[victim].Start())
}

func (r *rig) pause(victim int) {
	r.nodes[victim].Signal(syscall.SIGSTOP)
	r.awaitTraffic()
	r.nodes[victim].Signal(syscall.SIGCONT)
}

// killAll brings the network back with as many bad disks as it may have,
// the leader's among them.
func (r *rig) killAll(leader int, disk func(*devnet.Node)) {
	for _, node := range r.nodes {
		node.Kill()
	}
	for i := range len(r.nodes) / 2 {
		disk(r.nodes[(leader+i)%len(r.nodes)])
	}
	for _, node := range r.nodes {
		r.check(node.Start())
	}
}

// loseAfterLag is the case that loses data without the recovery gate: what two
// replicas confirmed is left on only one, which is the last to come back.
func (r *rig) loseAfterLag(leader int, disk func(*devnet.Node)) {
	size := len(r.nodes)
	for i := range size / 2 {
		r.nodes[(leader+size-1-i)%size].Kill()
	}
	r.awaitTraffic()
	for _, node := range r.nodes {
		node.Kill()
	}
	for i := 1; i < size; i++ {
		if node := r.nodes[(leader+i)%size]; i <= size/2 {
			disk(node)
		}
		r.check(r.nodes[(leader+i)%size].Start())
	}
	time.Sleep(2 * time.Second) // long enough to elect a leader, if they would
	r.check(r.nodes[leader].Start())
}

func TestProcessesUnderFaults(t *testing.T) {
	if testing.Short() {
		t.Skip("starts processes, and takes half a minute")
	}
	t.Parallel()
	for _, size := range []int{3, 5} {
		t.Run(fmt.Sprint(size, " replicas"), func(t *testing.T) {
			t.Parallel()
			network := devnettest.Start(t, devnet.Config{Ledgers: size})
			r := &rig{bank: openBank(worldOf(t, network)), nodes: network.Ledgers}
			r.awaitTraffic()
			r.saveDisks()
			follower := func(leader int) int { return (leader + 1) % size }
			for _, fault := range []struct {
				name string
				do   func(leader int)
			}{
				{"kill the leader", func(leader int) { r.kill(leader, r.keep) }},
				{"pause the leader", r.pause},
				{"pause a follower", func(leader int) { r.pause(follower(leader)) }},
				{"wipe the leader", func(leader int) { r.kill(leader, r.wipe) }},
				{"wipe a follower", func(leader int) { r.kill(follower(leader), r.wipe) }},
				{"roll back the leader", func(leader int) { r.kill(leader, r.rollBack) }},
				{"roll back a follower", func(leader int) { r.kill(follower(leader), r.rollBack) }},
				{"kill all", func(leader int) { r.killAll(leader, r.keep) }},
				{"kill all, and wipe", func(leader int) { r.killAll(leader, r.wipe) }},
				{"kill all, and roll back", func(leader int) { r.killAll(leader, r.rollBack) }},
				{"wipe while others lag", func(leader int) { r.loseAfterLag(leader, r.wipe) }},
				{"roll back while others lag", func(leader int) { r.loseAfterLag(leader, r.rollBack) }},
			} {
				t.Log(fault.name)
				before := r.checkpoint()
				fault.do(r.settle())
				r.settle()
				r.awaitTraffic()
				for replica := range size {
					r.checkExtends(replica, before)
				}
			}
			r.audit()
		})
	}
}

func TestReplacingAReplicaAtANewAddress(t *testing.T) {
	if testing.Short() {
		t.Skip("starts processes")
	}
	t.Parallel()
	var flags []string
	network := devnettest.Start(t, devnet.Config{Ledgers: 3, Flags: func(*devnet.Node) []string { return flags }})
	w := worldOf(t, network)
	m := w.register(1)[0]
	r := &rig{bank: &bank{world: w}, nodes: network.Ledgers}

	// In the end the network has none of the machines of its genesis file.
	for _, node := range network.Ledgers {
		w.settle()
		node.Kill()
		r.wipe(node)
		host, _, _ := net.SplitHostPort(node.Address)
		node.Address = must(devnet.FreePorts(host, 20000+rand.N(math.MaxInt16-21000))(node))
		if node.Index == 2 { // it has nobody left to ask where the others have gone
			flags = []string{"--ledgers", strings.Join([]string{r.nodes[0].Address, r.nodes[1].Address, node.Address}, ",")}
		}
		r.check(node.Start())
		eventually(t, "the others tell clients of the new address", func() bool {
			status := w.status((node.Index + 1) % 3)
			// A client takes addresses only from a replica that has a quorum.
			return status != nil && ledgerclient.Serving(status) && status.Addresses[node.Index] == node.Address
		})
		w.settle()
		w.accept(w.signed(w.treasury, transfer(m.key, 1), nil))
	}
	for i := range network.Ledgers {
		if got := must(only(w, i, w.client.GetAccount, &api.GetAccountRequest{Account: keyfile.Public(m.key)})).Balance; got != 3 {
			t.Errorf("replica %d has a balance of %d, want 3", i+1, got)
		}
		if _, err := only(w, i, w.client.GetBlobs, &api.GetBlobsRequest{Hashes: [][]byte{hashOf(m.public.Bytes())}}); err != nil {
			t.Errorf("replica %d, the epoch key: %v", i+1, err)
		}
	}
}
