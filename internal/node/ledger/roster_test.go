package ledger

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/ledgerclient"
	"github.com/quorumglass/quorumglass/internal/node/ledger/ceremony"
	"github.com/quorumglass/quorumglass/internal/node/ledger/eras"
	"github.com/quorumglass/quorumglass/internal/node/ledger/home"
	"github.com/quorumglass/quorumglass/internal/node/ledger/replica"
	"github.com/quorumglass/quorumglass/internal/protocol/authority"
	"github.com/quorumglass/quorumglass/internal/protocol/era"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/protocol/rules/rulespb"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

// compacted returns three replicas that keep so little log that a newcomer needs their snapshot.
func compacted(t *testing.T) *cluster {
	t.Parallel()
	c := newClusterWithGateway(t)
	for _, r := range c.replicas {
		r.stop()
		r.adjust = func(cfg *replica.Config) { cfg.LogBytes = 4 << 10 }
	}
	c.startAll()
	c.register(20)
	return c
}

// ceremony founds a roster whose replicas have only their keys, and do not run.
func (c *cluster) ceremony(signers, size int) (seating *genesis.Genesis, replicas []*running) {
	seating, dir := genesis.New("only for its keys", "toy"), c.t.TempDir()
	seating.Signers = signers
	var addresses []string
	for i := range size {
		replicas = append(replicas, &running{dir: filepath.Join(dir, fmt.Sprint("replica-", i+1)), listener: listenShared(c.t.(*testing.T)), stop: func() {}})
		addresses = append(addresses, replicas[i].listener.Addr().String())
	}
	must(0, ceremony.Found(dir, seating, addresses))
	for _, r := range replicas {
		must(0, os.RemoveAll(filepath.Join(r.dir, "data")))
	}
	return seating, replicas
}

func (c *cluster) talkTo(next *genesis.Genesis) {
	c.client = ledgerclient.New(next, ledgerclient.Options{})
	c.t.Cleanup(c.client.Close)
}

func TestALossMayChangeEveryKeyAndAddress(t *testing.T) {
	c := compacted(t)
	balance := c.balance(c.treasury)
	c.wantBalance(balance, 0)
	reports, old := c.reports(0, 1), c.replicas
	seating, replicas := c.ceremony(3, 4)
	must(0, os.Rename(c.path(0, "data"), filepath.Join(replicas[2].dir, "data")))

	c.replicas = replicas
	plan := c.withSignatures(must(c.stopped(2).Plan(reports, seating)))
	if _, err := c.stopped(2).Apply(plan, ceremony.Consent{Loss: true}); !errors.Is(err, era.ErrUnsigned) {
		t.Fatalf("with only the new keepers' signatures: %v", err)
	}
	c.replicas = old
	plan = c.withSignatures(plan)
	c.replicas = replicas
	next := c.apply(plan, 0, 1, 2, 3)
	c.barred = []int{3} // which is of the old roster
	c.startAll()
	c.talkTo(next)
	c.wantEra(next, 0, 1, 2, 3)
	c.wantBalance(balance, 0, 1, 2, 3)

	// The new roster attests keys, and its beacon draws.
	c.lossMs = next.Charter().TimeMs
	c.register(24)
	spec := c.spec(c.now().Add(time.Hour))
	spec.Version = records.Version
	c.request(spec)
}

func TestReplicasFollowAHandover(t *testing.T) {
	c := compacted(t)
	opened := make(chan *node, 2)
	c.replicas[0].stop()
	c.replicas[0].opened = func(n *node) { opened <- n }
	c.start(0)
	c.settle()
	balance := c.balance(c.treasury)

	// The first two stay, in each other's seats. The third goes, and two come.
	seating, replicas := c.ceremony(3, 4)
	for seat, was := range []int{1, 0} {
		must(0, os.Rename(filepath.Join(replicas[seat].dir, "keys", home.BeaconKeyFile), c.path(was, "keys", home.BeaconKeyFile)))
		stays := c.genesis.Replicas[was]
		stays.BeaconKey = seating.Replicas[seat].BeaconKey
		seating.Replicas[seat], replicas[seat] = stays, c.replicas[was]
	}
	charter := c.genesis.Handover(c.now().UnixMilli(), seating.Roster(), c.genesis.Settings, 0)
	sign := func(i int) *api.Era_Signature { return era.Sign(charter, must(keyfile.Read(c.path(i, "keeper.key")))) }
	command := &rulespb.Charter{Era: era.Signed(charter, sign(0), sign(2))}
	for seat, r := range replicas {
		signature := ed25519.Sign(must(keyfile.Read(filepath.Join(r.dir, "keys", home.IdentityFile))), authority.ReadyStatement(genesis.CharterID(charter), charter.TimeMs))
		command.Ready = append(command.Ready, &rulespb.Charter_Ready{TimeMs: charter.TimeMs, Attestation: &rulespb.Attestation{Replica: uint32(seat + 1), Signature: signature}})
	}
	leaf := c.tree(c.checkpoint()).N
	must((<-opened).propose(c.ctx, &rulespb.Command{Kind: &rulespb.Command_Charter{Charter: command}}))
	c.reenter(0, 1)
	if signed := c.floorOf(2).N; signed > leaf+1 {
		t.Errorf("the charter is leaf %d, and the replica that goes has signed for %d", leaf, signed)
	}

	c.replicas = replicas
	for _, i := range []int{2, 3} {
		must(0, os.WriteFile(c.path(i, "keys", eras.RecordsName), must(os.ReadFile(c.path(0, "keys", eras.RecordsName))), 0o600))
		c.start(i)
	}
	next := must(c.genesis.Under(charter))
	c.talkTo(next)
	c.pay(1)
	c.wantEra(next, 0, 1, 2, 3)
	c.wantBalance(balance-1, 0, 1, 2, 3)
}
