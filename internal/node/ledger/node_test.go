package ledger

import (
	"context"
	"errors"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/hedge"
	"github.com/quorumglass/quorumglass/internal/net/rpc"
	"github.com/quorumglass/quorumglass/internal/node/ledger/ceremony"
	"github.com/quorumglass/quorumglass/internal/node/ledger/home"
	"github.com/quorumglass/quorumglass/internal/node/ledger/replica"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

func TestFoundingAndKeys(t *testing.T) {
	t.Parallel()
	dir, otherDir := t.TempDir(), t.TempDir()
	found := func(dir string, addresses ...string) error {
		return ceremony.Found(dir, genesis.New("test", "toy"), addresses)
	}
	if err := found(dir, "a:1", "b:1", "c:1", "d:1", "e:1", "f:1", "g:1", "h:1"); err == nil {
		t.Error("a network of eight replicas was founded")
	}
	if err := errors.Join(found(dir, "a:1"), found(otherDir, "a:1")); err != nil {
		t.Fatal(err)
	}
	if err := found(dir, "a:1"); err == nil {
		t.Error("a network was founded over another")
	}

	g, keys := must(genesis.Load(filepath.Join(dir, "genesis.json"))), filepath.Join(dir, "replica-1", "keys")
	run := func(dataDir string) error {
		return Run(t.Context(), Config{Genesis: g, KeysDir: keys, DataDir: dataDir, Listener: must(net.Listen("tcp", "127.0.0.1:0"))})
	}
	if err := run(t.TempDir()); !errors.Is(err, replica.ErrNotFounded) {
		t.Errorf("a lone replica with a blank disk: %v", err)
	}
	if err := run(filepath.Join(otherDir, "replica-1", "data")); !errors.Is(err, replica.ErrWrongDisk) {
		t.Errorf("another network's disk: %v", err)
	}
	for _, name := range []string{home.BeaconKeyFile, home.IdentityFile} {
		if err := os.Rename(filepath.Join(otherDir, "replica-1", "keys", name), filepath.Join(keys, name)); err != nil {
			t.Fatal(err)
		}
		if err := run(filepath.Join(dir, "replica-1", "data")); err == nil || !strings.Contains(err.Error(), name) {
			t.Errorf("another network's %s: %v", name, err)
		}
	}
}

func TestAFailedFsyncStopsTheNodeAndConfirmsNothing(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, nil)
	payee, r := newKey(), c.replicas[0]
	var broken atomic.Bool
	r.stop()
	r.adjust = func(cfg *replica.Config) {
		cfg.FS = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if broken.Load() && (op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData) {
				return syscall.EIO
			}
			return nil
		}))
	}
	c.start(0)
	c.accept(c.signed(c.treasury, transfer(payee, 1), nil))

	broken.Store(true)
	_, err := c.client.Submit(hedge.Pin(c.ctx, 0), c.signed(c.treasury, transfer(payee, 1), nil))
	wantRefusal(t, "a write to a broken disk", err, api.Reason_REASON_UNAVAILABLE)
	if err := <-r.ended; !errors.Is(err, replica.ErrDisk) || !errors.Is(err, syscall.EIO) {
		t.Errorf("the node ended with %v", err)
	}
}

// A replica that has missed more than the others' logs hold takes their whole state.
func TestCatchingUpFromASnapshot(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, nil)
	for _, r := range c.replicas {
		r.stop()
		r.adjust = func(cfg *replica.Config) { cfg.LogBytes = 16 << 10 }
	}
	for i := range c.replicas {
		c.start(i)
	}
	c.register(3)
	c.settle() // a replica that has just restarted needs both of the others to open
	c.replicas[2].stop()
	p := c.request(c.spec(time.Now().Add(time.Hour))).makeKey()
	p.vote([]uint64{1, 0, 0, 0}, 0)
	first := &api.GetReceiptRequest{Job: p.job.Id}
	receipt := must(c.client.GetReceipt(c.ctx, first)).Receipt
	for serial := range uint32(200) {
		p.vote([]uint64{1, 0, 0, 0}, serial+1)
	}
	c.start(2)
	c.settle()

	job := &api.GetJobRequest{Id: p.job.Id, WithProof: true, WithKey: true, WithSerials: true}
	again := must(only(c.world, 2, c.client.GetReceipt, first)).Receipt
	must(c.evidence.Receipt(again))
	wantEqual(t, "an old receipt", again.ByLeaf(), receipt.ByLeaf())
	must(only(c.world, 2, c.intake.SubmitBundle, &api.SubmitBundleRequest{Bundle: p.bundleOf(500)}))
	must(c.evidence.Receipt(must(only(c.world, 2, c.client.GetReceipt, &api.GetReceiptRequest{Job: p.job.Id, Serial: 500})).Receipt))
	wantEqual(t, "the job", c.jobByLeaf(must(only(c.world, 2, c.client.GetJob, job))), c.jobByLeaf(must(c.client.GetJob(c.at(0), job))))
}

func TestWithoutAQuorum(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, nil)
	m := c.register(1)[0]
	leader := c.settle()
	alone := hedge.Pin(c.ctx, leader)
	stream := must(c.client.WatchJobs(alone, &api.WatchJobsRequest{KeepaliveMs: 200}))
	defer stream.Close()
	stream.Receive()

	c.replicas[(leader+1)%3].stop()
	c.replicas[(leader+2)%3].stop()
	for stream.Receive() { // keepalives, which must not go on for ever
	}
	_, readErr := c.client.GetAccount(alone, &api.GetAccountRequest{Account: keyfile.Public(m.key)})
	_, writeErr := c.client.Submit(alone, c.signed(c.treasury, transfer(m.key, 1), nil))
	_, beatErr := c.client.Submit(alone, c.signed(m.key, heartbeat(), nil))
	_, receiptErr := c.client.GetReceipt(alone, &api.GetReceiptRequest{Job: 1})
	for what, err := range map[string]error{"a read": readErr, "a write": writeErr, "a heartbeat": beatErr, "a missing receipt": receiptErr} {
		wantRefusal(t, what, err, api.Reason_REASON_UNAVAILABLE)
	}
	// Had the replica read this, it would have found it malformed.
	_, bulkErr := c.client.Submit(alone, &api.SubmitRequest{Attachment: make([]byte, 2*rpc.LargeBody)})
	wantRefusal(t, "a large write", bulkErr, api.Reason_REASON_UNAVAILABLE)
	if status, err := c.client.Status(alone); err != nil || status.Leader != 0 || c.metric(leader, "ready") != 0 {
		t.Errorf("the status is %v (%v)", status, err)
	}
}

func TestPresence(t *testing.T) {
	// It runs alone: a replica that other networks in this process hold up for four seconds truly hears nobody.
	const awayAfter = 4 * time.Second
	c := newCluster(t, 3, func(g *genesis.Genesis) { g.AwayAfterMs = awayAfter.Milliseconds() })
	isAway := func(m *member) bool {
		return must(c.client.GetOperator(c.ctx, &api.GetOperatorRequest{Identity: keyfile.Public(m.key)})).Operator.Away
	}
	// Three operators speak to a replica each, from the moment that they are registered.
	c.settle()
	beating, stop := context.WithCancel(c.ctx)
	defer stop()
	var speakers []*member
	for i := range c.replicas {
		m := c.register(1)[0]
		speakers = append(speakers, m)
		go every(beating, awayAfter/20, func() { c.client.Submit(hedge.Pin(beating, i), c.signed(m.key, heartbeat(), nil)) })
	}
	silent := c.register(1)[0]
	eventually(t, "the silent operator is away", func() bool { return isAway(silent) })
	beat := time.Now()
	c.accept(c.signed(silent.key, heartbeat(), nil))
	if isAway(silent) && time.Since(beat) < awayAfter {
		t.Error("a heartbeat did not bring the operator back")
	}

	// Nobody can be heard during an outage, and nobody is blamed for that.
	for _, r := range c.replicas {
		r.stop()
	}
	time.Sleep(awayAfter)
	for i := range c.replicas {
		c.start(i)
	}
	eventually(t, "the silent operator is away again", func() bool { return isAway(silent) })

	changes, before := map[string]int{}, map[string]*api.Operator{}
	for _, event := range c.wholeLog(0) {
		op, name := event.GetOperator(), string(event.GetOperator().GetIdentity())
		if was := before[name]; was == nil || op.Edition == was.Edition || op.Away != was.Away { // a first heartbeat logs its edition
			changes[name]++
		}
		before[name] = op
	}
	changesOf := func(m *member) int { return changes[string(keyfile.Public(m.key))] - 1 } // the first is its registration
	if got := changesOf(silent); got != 3 {
		t.Errorf("the log has %d changes of the silent operator's presence, want 3", got)
	}
	for i, m := range speakers {
		if got := changesOf(m); got != 0 {
			t.Errorf("the log has %d changes of presence of an operator that spoke to replica %d", got, i+1)
		}
	}
}

// The leader once went by its old note of an operator that had come back through
// a follower, and marked it away again before that follower's news arrived.
func TestAnOperatorThatReturnsAtOnceStaysBack(t *testing.T) {
	t.Parallel()
	const awayAfter = 4 * time.Second
	c := newCluster(t, 3, func(g *genesis.Genesis) { g.AwayAfterMs = awayAfter.Milliseconds() })
	m := c.register(1)[0]
	isAway := func(ctx context.Context) bool {
		return must(c.client.GetOperator(ctx, &api.GetOperatorRequest{Identity: keyfile.Public(m.key)})).Operator.Away
	}
	for _, after := range []int{1, 2} {
		follower := c.at((c.settle() + after) % 3)
		eventually(t, "the operator is away", func() bool { return isAway(follower) })
		beat := time.Now()
		must(c.client.Submit(follower, c.signed(m.key, heartbeat(), nil)))
		time.Sleep(awayAfter / 4)
		if isAway(follower) && time.Since(beat) < awayAfter {
			t.Fatalf("it is away again %v after its heartbeat", time.Since(beat))
		}
	}
}
