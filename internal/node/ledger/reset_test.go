package ledger

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/cli/devnet"
	"github.com/quorumglass/quorumglass/internal/cli/devnet/devnettest"
	"github.com/quorumglass/quorumglass/internal/node/ledger/ceremony"
	"github.com/quorumglass/quorumglass/internal/node/ledger/floor"
	"github.com/quorumglass/quorumglass/internal/node/ledger/replica"
	"github.com/quorumglass/quorumglass/internal/node/ledger/reset"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

// Keepers follow the runbook's reset, with the real command.
type keepers struct {
	*rig
	binary, genesisPath, dir string
	flags                    []string // for every replica that starts
}

func newKeepers(t *testing.T, replicas, signers int) *keepers {
	if testing.Short() {
		t.Skip("starts processes")
	}
	t.Parallel()
	k := &keepers{binary: devnettest.Binary(t), dir: t.TempDir()}
	network := devnettest.Start(t, devnet.Config{
		Binary:     k.binary,
		Ledgers:    replicas,
		FoundFlags: []string{"--signers", fmt.Sprint(signers)},
		Flags:      func(*devnet.Node) []string { return append([]string{"--log-mib", "1"}, k.flags...) },
	})
	k.rig = &rig{bank: openBank(worldOf(t, network)), nodes: network.Ledgers}
	k.genesisPath = network.GenesisPath
	k.awaitTraffic()
	return k
}

// reset runs one step for a replica, and requires it to succeed or fail, and to say something.
func (k *keepers) reset(replica int, succeeds bool, says string, args ...string) {
	k.t.Helper()
	out, err := k.tryReset(replica, args...)
	if (err == nil) != succeeds || !strings.Contains(out, says) {
		k.t.Fatalf("reset %v at replica %d ended with %v, and was to say %q:\n%s", args, replica+1, err, says, out)
	}
}

func (k *keepers) tryReset(replica int, args ...string) (string, error) {
	node := k.nodes[replica]
	cmd := exec.Command(k.binary, append([]string{"ledger", "reset", "--genesis", k.genesisPath, "--keys", node.KeysDir, "--data", node.DataDir}, args...)...)
	cmd.Dir = k.dir
	out, err := cmd.CombinedOutput()
	return string(out), err
}

// floors stops the replicas, and returns the arguments of a plan with their floors.
func (k *keepers) floors(replicas ...int) []string {
	args := []string{"plan", "plan.json"}
	for _, i := range replicas {
		k.nodes[i].Kill()
	}
	for _, i := range replicas {
		args = append(args, fmt.Sprintf("floor-%d.json", i+1))
		k.reset(i, true, "last signed", "floor", args[len(args)-1])
	}
	return args
}

// sign has some replicas' keepers sign a plan's charter.
func (k *keepers) sign(plan string, replicas ...int) {
	k.t.Helper()
	for _, i := range replicas {
		key := filepath.Join(k.nodes[i].KeysDir, "..", "keeper.key")
		if out, err := exec.Command(k.binary, "ledger", "reset", "sign", filepath.Join(k.dir, plan), "--genesis", k.genesisPath, "--key", key).CombinedOutput(); err != nil {
			k.t.Fatalf("signing: %v\n%s", err, out)
		}
	}
}

func (k *keepers) start(replicas ...int) {
	for _, i := range replicas {
		k.check(k.nodes[i].Start())
	}
}

func TestOneSoundCopyBringsANetworkBack(t *testing.T) {
	k := newKeepers(t, 3, 2)
	k.reset(0, false, "is a replica running", "floor", "floor-1.json")
	k.nodes[0].Kill()
	k.awaitTraffic() // all of which the other two have
	for _, node := range k.nodes {
		node.Kill()
	}
	k.wipe(k.nodes[0])
	k.wipe(k.nodes[1])
	k.start(0, 1, 2)
	time.Sleep(time.Second)
	if k.status(0).GetOpen() || k.status(1).GetOpen() {
		t.Fatal("the replicas did not wait for their keepers")
	}

	plan := k.floors(0, 1, 2)
	k.reset(0, false, "the data folder is empty", plan...)
	k.reset(2, false, "takes the floors of 2 replicas", "plan", "plan.json", "floor-3.json")
	k.reset(2, true, "Nothing that was confirmed is lost", plan...)
	for _, i := range []int{0, 1, 2, 1, 2} { // doing it again does no harm
		k.reset(i, true, "Start this replica once", "apply", "plan.json")
	}
	k.start(0, 1, 2)
	k.awaitTraffic()
	k.audit()
}

func TestAResetSaysWhenItLosesWhatWasConfirmed(t *testing.T) {
	k := newKeepers(t, 3, 2)
	k.close()
	pay := func() { k.accept(k.signed(k.treasury, transfer(newKey(), 1), nil)) }
	kept := k.checkpoint()
	k.checkExtends(2, kept)
	k.nodes[2].Kill()
	pay()
	lost := k.tree(k.checkpoint())

	plan := k.floors(0, 1, 2)
	k.wipe(k.nodes[0])
	k.wipe(k.nodes[1])
	k.reset(2, true, fmt.Sprint("MAY BE LOST: a replica signed a log of size ", lost.N), plan...)
	k.check(os.WriteFile(filepath.Join(k.dir, "copy.json"), must(os.ReadFile(filepath.Join(k.dir, "plan.json"))), 0o600))
	k.sign("plan.json", 0, 0)
	k.sign("copy.json", 2)
	before := must(floor.ReadAll(k.nodes[0].KeysDir))
	k.reset(0, false, "--accept-loss", "apply", "plan.json", "copy.json")
	k.reset(0, false, "1 of them have, and it takes 2", "apply", "plan.json", "--accept-loss")
	if must(floor.ReadAll(k.nodes[0].KeysDir)) != before {
		t.Error("a floor has moved without consent, or on one signature")
	}
	for _, i := range []int{0, 1, 2, 1, 2} {
		k.reset(i, true, "This begins era", "apply", "plan.json", "copy.json", "--accept-loss")
	}
	k.start(0, 1, 2)
	pay()
	for i := range 3 {
		k.checkExtends(i, kept)
	}
}

func TestALoneReplicaThatLostItsLastWrites(t *testing.T) {
	k := newKeepers(t, 1, 1)
	k.close()
	kept, node := k.checkpoint(), k.nodes[0]
	node.Stop()
	k.start(0) // which moves all so far out of the write-ahead log
	k.accept(k.signed(k.treasury, transfer(newKey(), 1), nil))
	k.checkpoint()
	node.Kill()
	log, _ := largest(node.DataDir, "db/*.log")
	k.check(os.Truncate(log, 0))
	k.start(0)
	eventually(t, "the replica refuses to serve", func() bool { return node.TakeCrash() != nil })

	k.reset(0, true, "MAY BE LOST", k.floors(0)...)
	k.sign("plan.json", 0)
	k.reset(0, true, "Start this replica", "apply", "plan.json", "--accept-loss")
	k.start(0)
	k.accept(k.signed(k.treasury, transfer(newKey(), 1), nil))
	k.checkExtends(0, kept)
}

// A liar has had one replica sign another history, and has left. Without that
// replica's signature there are too few.
func TestAResetJoinsSplitFloors(t *testing.T) {
	k := newKeepers(t, 5, 4)
	k.nodes[4].Kill()
	k.awaitTraffic()
	for _, node := range k.nodes {
		node.Kill()
	}
	stray, head, err := floor.Open(k.nodes[3].KeysDir)
	k.check(err)
	k.check(stray.Write(tlog.Tree{N: head.N + 1, Hash: tlog.RecordHash([]byte("another history"))}))
	k.check(stray.Close())

	// Whichever has applied the most has every floor but the stray one.
	plan, source := k.floors(0, 1, 2, 3), 0
	for i := range 3 {
		if must(floor.Read(k.nodes[i].KeysDir)).N > must(floor.Read(k.nodes[source].KeysDir)).N {
			source = i
		}
	}
	k.reset(source, true, "Floors on it: [1 2 3]. Off it: [4]. Unknown: [5].\nWHAT WAS CONFIRMED MAY BE LOST", plan...)
	k.sign("plan.json", 0, 1, 2, 3)
	for i := range 4 {
		k.reset(i, true, "--bar 5 once", "apply", "plan.json", "--accept-loss")
	}
	k.flags = []string{"--bar", "5"}
	k.start(0, 1, 2, 3)
	k.awaitTraffic()

	// The absentee comes back as it was, and the bar is lifted one at a time.
	k.flags = nil
	k.start(4)
	for i := range 4 {
		k.nodes[i].Kill()
		k.start(i)
	}
	k.settle()
	k.awaitTraffic()
	k.audit()
}

// Two replicas lose their disks, and the third its snapshot.
func TestAResetFromASoundDatabaseWithNoSnapshot(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, nil)
	c.stopAll()
	for _, r := range c.replicas {
		r.adjust = func(cfg *replica.Config) { cfg.LogBytes = 4 << 10 }
	}
	c.startAll()
	c.settle()
	for range 200 {
		c.pay(1)
	}
	confirmed := c.checkpoint()
	must(only(c.world, 0, c.client.GetCheckpoint, new(api.GetCheckpointRequest)))
	balance := c.balance(c.treasury)
	c.stopAll()
	for _, lost := range []string{c.path(0, "data", "SNAPSHOT"), c.path(1, "data"), c.path(2, "data")} {
		must(0, os.RemoveAll(lost))
	}

	var stopped []*ceremony.Stopped
	var reports []reset.Report
	for i := range c.replicas {
		stopped = append(stopped, must(ceremony.OpenStopped(c.genesis, c.path(i, "keys"), c.path(i, "data"), slog.New(slog.DiscardHandler))))
		reports = append(reports, must(stopped[i].Report(false)))
	}
	plan := must(stopped[0].Plan(reports, nil))
	for _, s := range stopped {
		if _, err := s.Apply(plan, ceremony.Consent{Loss: true}); !errors.Is(err, ceremony.ErrUnsignedState) {
			t.Fatalf("without its keeper's consent: %v", err)
		}
		must(s.Apply(plan, ceremony.Consent{UnsignedState: true}))
	}
	c.startAll()
	c.settle()
	for i := range c.replicas {
		c.checkExtends(i, confirmed)
		if got := must(only(c.world, i, c.client.GetAccount, &api.GetAccountRequest{Account: keyfile.Public(c.treasury)})); got.Balance != balance {
			t.Errorf("replica %d has a balance of %d, want %d", i+1, got.Balance, balance)
		}
	}
}

// Until there is a new leaf the floor is as the plan has it, and the database is already a new one.
func TestAPlanIsNotAppliedAgainOnceItsReplicaHasRun(t *testing.T) {
	k := newKeepers(t, 3, 2)
	k.close()
	k.checkExtends(0, k.checkpoint())
	k.reset(0, true, "Nothing that was confirmed is lost", k.floors(0, 1, 2)...)
	for i := range 3 {
		k.reset(i, true, "Start this replica", "apply", "plan.json")
	}
	floorPath := filepath.Join(k.nodes[1].KeysDir, floor.Name)
	applied := must(os.ReadFile(floorPath))
	k.start(0, 1, 2)
	k.settle()
	k.nodes[1].Kill()
	k.check(os.WriteFile(floorPath, applied, 0o600)) // in case a leaf has come meanwhile
	k.reset(1, false, "has been applied", "apply", "plan.json")
}

// Two processes would write over each other's floor, and a report of it would be out of date at once.
func TestAKeysFolderServesOneProcessAtATime(t *testing.T) {
	k := newKeepers(t, 1, 1)
	folders := []string{"--genesis", k.genesisPath, "--keys", k.nodes[0].KeysDir, "--data", t.TempDir()}
	for _, args := range [][]string{{"ledger", "reset", "floor", filepath.Join(k.dir, "floor.json")}, {"ledger", "--listen", "127.0.0.1:0"}} {
		out, err := exec.Command(k.binary, append(args, folders...)...).CombinedOutput()
		if err == nil || !strings.Contains(string(out), "is a replica running with it?") {
			t.Errorf("%v ended with %v:\n%s", args, err, out)
		}
	}
}
