package bubble

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/quorumglass/quorumglass/internal/net/transport"
	"github.com/quorumglass/quorumglass/internal/node/ledger/ceremony"
	"github.com/quorumglass/quorumglass/internal/node/ledger/eras"
	"github.com/quorumglass/quorumglass/internal/node/ledger/handover"
	"github.com/quorumglass/quorumglass/internal/node/ledger/home"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

// A Handover has had its ceremony, and Q keepers have signed its charter.
type Handover struct {
	handover.Change
	// Newcomers and Leavers have each replica, followed by its boxes that run apart.
	Newcomers, Leavers []*Node
	// Dialer is that of the machine from which the charter is submitted.
	Dialer transport.Dialer

	network         *Network
	replicas, boxes []*Node
}

// PrepareHandover gives the seats of some numbers, from 1, to new keepers. It starts nothing.
func (n *Network) PrepareHandover(numbers ...int) *Handover {
	n.t.Helper()
	return n.PrepareWish(handover.Wish{}, numbers...)
}

// PrepareWish is [Network.PrepareHandover] with the rest of a wish.
func (n *Network) PrepareWish(wish handover.Wish, numbers ...int) *Handover {
	n.t.Helper()
	h := &Handover{network: n, replicas: slices.Clone(n.Replicas), Dialer: transport.Dialer{Network: n.Net.NewHost().Dial}}
	inForce, err := n.Client.Settings(n.Context())
	n.check(err)
	wish.Newcomers = map[int]handover.Newcomer{}
	shards := slices.Collect(slices.Chunk(slices.Clone(n.Boxes), len(n.Replicas)))
	for _, number := range numbers {
		replica, address := h.seat(&h.replicas, number, "replica", n.replicaAt)
		keeper, err := keyfile.Generate(replica.keeperPath())
		n.check(err)
		newcomer := handover.Newcomer{Address: address}
		for shard, listed := range inForce.Shards {
			if !listed.Inner() {
				box, address := h.seat(&shards[len(newcomer.Boxes)], number, "box", n.BoxAt)
				key, err := newKey(identityPath(n.Dir, box.Name))
				n.check(err)
				newcomer.Boxes = append(newcomer.Boxes, genesis.NewBox(keeper, shard, ed25519.PublicKey(key), address))
			}
		}
		wish.Newcomers[number] = newcomer
	}
	h.boxes = slices.Concat(shards...)
	// Those who stay sign first.
	signers := slices.DeleteFunc(slices.Clone(n.Replicas), func(node *Node) bool { return slices.Contains(h.Leavers, node) })
	chain, err := eras.Known(n.Genesis, signers[0].KeysDir)
	n.check(err)
	plan, err := handover.Plan(chain, inForce, wish, time.Now())
	n.check(err)
	h.hold(plan)
	for _, node := range append(signers, h.Leavers...)[:h.From.Signers] {
		keeper, err := keyfile.Read(node.keeperPath())
		n.check(err)
		n.check(h.Sign(keeper))
	}
	return h
}

func (n *Node) keeperPath() string { return filepath.Join(n.network.Dir, n.Name, "keeper.key") }

// seat puts a new node in a list, in place of any that has its number.
func (h *Handover) seat(list *[]*Node, number int, kind string, program func(address string) Program) (_ *Node, address string) {
	n := h.network
	n.newcomers++
	address = fmt.Sprintf("127.254.%d.1:7400", n.newcomers)
	node := n.Add(fmt.Sprint("new-", n.newcomers, "-", kind), number-1, program(address))
	n.check(os.Mkdir(filepath.Dir(node.KeysDir), 0o700))
	if h.Newcomers = append(h.Newcomers, node); number > len(*list) {
		*list = append(*list, node)
	} else {
		h.Leavers, (*list)[number-1] = append(h.Leavers, (*list)[number-1]), node
	}
	return node, address
}

func (h *Handover) hold(plan handover.Paper) {
	n := h.network
	n.t.Helper()
	folder := n.t.TempDir()
	n.check(plan.Write(filepath.Join(folder, handover.PlanName)))
	for waiting := slices.Clone(h.replicas); len(waiting) > 0; waiting = waiting[1:] {
		node := waiting[0]
		keeper, err := keyfile.Read(node.keeperPath())
		n.check(err)
		progress, err := ceremony.Founder{Folder: folder, Number: node.Index + 1, Keeper: keyfile.Public(keeper), KeysDir: node.KeysDir, DataDir: node.DataDir}.JoinHandover(n.Genesis)
		if n.check(err); progress.Genesis == nil {
			waiting = append(waiting, node)
		}
	}
	charter, err := handover.Read(filepath.Join(folder, handover.CharterName))
	n.check(err)
	h.Change, err = charter.Open(n.Genesis)
	n.check(err)
}

// Try starts the newcomers, and submits the charter until ctx ends. Any goroutine may call it.
func (h *Handover) Try(ctx context.Context) (err error) {
	for _, node := range h.Newcomers {
		node.Start()
	}
	var why error
	if _, err = h.Submit(ctx, h.Dialer, func(err error) { why = err }); err != nil {
		return fmt.Errorf("%w, after %v", err, why)
	}
	return nil
}

// Begin returns once the era has its record. The network's Replicas and Boxes are then the new ones.
func (h *Handover) Begin() {
	n := h.network
	n.t.Helper()
	n.check(h.Try(n.Context()))
	n.Replicas, n.Boxes = h.replicas, h.boxes
}

// Finish waits until everybody is level. Then all erase their old keys, and the leavers their disks.
func (h *Handover) Finish() {
	n := h.network
	n.t.Helper()
	n.Await(func(ctx context.Context) error {
		_, err := handover.Level(ctx, h.Dialer, h.To)
		return err
	})
	for _, node := range n.Replicas {
		chain, err := eras.Known(n.Genesis, node.KeysDir)
		n.check(err)
		_, err = home.At(node.KeysDir, "").ErasePast(chain)
		n.check(err)
	}
	h.LoseLeavers()
}

// LoseLeavers ends them for good, keys and all.
func (h *Handover) LoseLeavers() {
	n := h.network
	n.t.Helper()
	for _, node := range h.Leavers {
		node.Kill()
		n.check(os.RemoveAll(filepath.Dir(node.KeysDir)))
	}
	n.nodes = slices.DeleteFunc(n.nodes, func(node *Node) bool { return slices.Contains(h.Leavers, node) })
}
