package box_test

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/api/apiconnect"
	"github.com/quorumglass/quorumglass/internal/crypto/ballot"
	"github.com/quorumglass/quorumglass/internal/crypto/question"
	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/net/boxclient"
	"github.com/quorumglass/quorumglass/internal/net/ledgerclient"
	"github.com/quorumglass/quorumglass/internal/net/rpc"
	"github.com/quorumglass/quorumglass/internal/net/transport"
	"github.com/quorumglass/quorumglass/internal/node/box"
	"github.com/quorumglass/quorumglass/internal/node/box/disktest"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/protocol/intake"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
	"github.com/quorumglass/quorumglass/internal/sys/sleep"
)

const (
	retention = time.Minute
	segments  = "box/segments"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// A rig is a real network of three keepers, of whom two must sign, in which the test plays the gateway.
type rig struct {
	*bubble.Network
	*gateway
	t *testing.T
	// These have each node's *disktest.Disk and latest registry of metrics.
	disks, metrics sync.Map
}

// apart has one shard, whose boxes are machines of their own.
var apart = bubble.Config{Shards: 1}

func run(t *testing.T, config bubble.Config, test func(*rig)) {
	t.Parallel()
	r, adjust := new(rig), config.Box
	config.Replicas, config.Stopped, config.RoundTrip = 3, true, 20*time.Millisecond
	config.Genesis = func(g *genesis.Genesis) { g.Edition, g.RetentionMs = genesis.BoxEdition, retention.Milliseconds() }
	config.Box = func(node *bubble.Node, c *box.Config) {
		disk, _ := r.disks.LoadOrStore(node, disktest.New())
		c.Disk, c.Dir, c.Tunables = disk.(*disktest.Disk), "box", box.Defaults()
		if r.metrics.Store(node, c.Metrics); adjust != nil {
			adjust(node, c)
		}
	}
	bubble.Run(t, config, func(t *testing.T, n *bubble.Network) {
		r.t, r.Network = t, n
		r.gateway = r.newGateway(must(n.Gateways[0].Identity()))
		r.bearWitness(must(n.Gateways[0].Identity()))
		for _, node := range n.Nodes() {
			if node != n.Gateways[0] {
				node.Start()
			}
		}
		r.until("the operators register", func(ctx context.Context) bool {
			status, _ := n.Ledger.Status(ctx)
			return int(status.GetOperators()) == len(n.Operators)
		})
		test(r)
	})
}

// bearWitness tells the replicas that the listed gateway, which the rig plays, has no checkpoint. Their gates would wait for it.
func (r *rig) bearWitness(identity ed25519.PrivateKey) {
	ctx, dialer := r.t.Context(), transport.Dialer{Identity: identity, Network: r.Net.NewHost().Dial}
	for _, replica := range r.Genesis.Replicas {
		service := apiconnect.NewWitnessServiceClient(dialer.Client(ed25519.PublicKey(replica.Key)), "https://"+replica.Address, rpc.ClientOptions())
		go sleep.Every(ctx, 100*time.Millisecond, func(time.Duration) { service.ShowCheckpoint(ctx, new(api.ShowCheckpointRequest)) })
	}
}

func (r *rig) check(err error) {
	r.t.Helper()
	if err != nil {
		r.t.Fatal(err)
	}
}

func (r *rig) until(what string, done func(context.Context) bool) {
	r.t.Helper()
	r.Await(func(ctx context.Context) error {
		if !done(ctx) {
			return fmt.Errorf("still waiting until %s", what)
		}
		return nil
	})
}

// node returns the machine of a keeper's box in shard 0.
func (r *rig) node(keeper uint32) *bubble.Node {
	if len(r.Boxes) == 0 {
		return r.Replicas[keeper-1]
	}
	return r.Boxes[keeper-1]
}

func (r *rig) disk(keeper uint32) *disktest.Disk {
	disk, _ := r.disks.Load(r.node(keeper))
	return disk.(*disktest.Disk)
}

// synced returns what a power cut would leave of a box's disk.
func (r *rig) synced(keeper uint32) *disktest.Disk {
	return r.disk(keeper).AfterCrash(vfs.CrashCloneCfg{})
}

// restartOn returns once the box serves.
func (r *rig) restartOn(keeper uint32, disk *disktest.Disk) {
	r.t.Helper()
	r.node(keeper).Kill()
	r.disks.Store(r.node(keeper), disk)
	r.node(keeper).Start()
	r.until("the box serves", func(context.Context) bool { return r.status(keeper) != nil })
}

func (r *rig) status(keeper uint32) *api.GetBoxStatusResponse {
	status, _ := r.shard(0).Status(r.Context(), keeper)
	return status
}

func (r *rig) awaitLevel(keepers ...uint32) {
	r.t.Helper()
	for _, keeper := range keepers {
		r.until("the box is level", func(context.Context) bool {
			status := r.status(keeper)
			return status.GetLevel() && status.Missing == 0
		})
	}
}

func (r *rig) counter(keeper uint32, name string) float64 {
	registry, _ := r.metrics.Load(r.node(keeper))
	for _, family := range must(registry.(*prometheus.Registry).Gather()) {
		if family.GetName() == "quorumglass_box_"+name {
			return family.Metric[0].Counter.GetValue()
		}
	}
	panic("no box has the counter " + name)
}

type poll struct {
	*ballot.Poll
	r         *rig
	registrar ed25519.PrivateKey
	job       *api.Job
}

func (r *rig) request(closesIn time.Duration, edits ...func(*api.JobSpec)) *poll {
	r.t.Helper()
	spec := r.Spec(closesIn)
	for _, edit := range edits {
		edit(spec)
	}
	p := r.open(r.Treasury, spec)
	p.r = r
	return p
}

// pass puts the voters in the roll's cells in turn.
func (p *poll) pass(serial uint32) ballot.Pass {
	return ballot.DerivePass(p.registrar, p.Job.Network(), ballot.Terms{Roll: p.Number, Serial: serial, Weight: 1, Group: serial % p.Job.Params().Cells()})
}

var changeCode = ballot.NewChangeCode()

func (p *poll) ballot(serial uint32, option int) []byte {
	data, _, err := p.MakeChangeable(p.pass(serial), changeCode, []question.Answer{{option}})
	return must(data, err)
}

func (p *poll) change(parent []byte, option int) []byte {
	stub := must(ballot.StubOf(parent))
	data, _, err := p.MakeChange(p.pass(stub.Credential.Serial), changeCode, stub, []question.Answer{{option}})
	return must(data, err)
}

// wantCounts waits for the committee to decrypt the boxes' total.
func (p *poll) wantCounts(want ...uint64) *api.Job {
	p.r.t.Helper()
	time.Sleep(time.Until(time.UnixMilli(p.job.ClosesMs())))
	job := p.r.AwaitStage(p.Number, api.Stage_STAGE_COMPLETE)
	if fmt.Sprint(job.Final.Counts) != fmt.Sprint(want) {
		p.r.t.Fatalf("the counts are %v, not %v; the failure is %v", job.Final.Counts, want, job.Final.Failure)
	}
	return job
}

func rowsOf(ballots ...[]byte) (rows []*api.Row) {
	for _, data := range ballots {
		rows = append(rows, records.Row(must(ballot.RowOf(data))))
	}
	return rows
}

// A gateway does only as it is told.
type gateway struct {
	tb      testing.TB
	genesis *genesis.Genesis
	key     ed25519.PrivateKey
	ledger  *ledgerclient.Client
	boxes   *boxclient.Client
	jobs    sync.Map
}

func (r *rig) newGateway(key ed25519.PrivateKey) *gateway {
	return newGateway(r.t, r.Genesis, transport.Dialer{Identity: key, Network: r.Net.NewHost().Dial})
}

func newGateway(tb testing.TB, g *genesis.Genesis, dialer transport.Dialer) *gateway {
	ledger := ledgerclient.New(g, ledgerclient.Options{Dialer: dialer})
	return &gateway{tb: tb, genesis: g, key: dialer.Identity, ledger: ledger, boxes: boxclient.New(g, dialer, ledger.Pool.URL)}
}

func (g *gateway) soon() context.Context {
	ctx, cancel := context.WithTimeout(g.tb.Context(), bubble.Patience)
	g.tb.Cleanup(cancel)
	return ctx
}

// keyed waits for a poll's key.
func (g *gateway) keyed(id uint64) *api.GetJobResponse {
	if known, ok := g.jobs.Load(id); ok {
		return known.(*api.GetJobResponse)
	}
	for ctx := g.soon(); ; time.Sleep(100 * time.Millisecond) {
		if response := must(g.ledger.GetJob(ctx, &api.GetJobRequest{Id: id, WithKey: true, WithProof: true})); response.Job.Keyed != nil {
			g.jobs.Store(id, response)
			return response
		}
	}
}

// open has a poll's registrar request it.
func (g *gateway) open(registrar ed25519.PrivateKey, spec *api.JobSpec) *poll {
	spec.Version = records.Version
	response := g.keyed(must(g.ledger.Write(g.soon(), registrar, &api.Write{Action: &api.Write_Request{Request: spec}}, nil)).Job)
	return &poll{Poll: must(must(records.NewNetwork(g.genesis)).Poll(response.Job, response.Key)), registrar: registrar, job: response.Job}
}

func (g *gateway) shard(number uint32) *boxclient.Shard { return must(g.boxes.Shard(number)) }

// offer returns what a box says to a store: "held", a refusal's reason, or the verdicts.
func (g *gateway) offer(keeper uint32, request *api.StoreRequest) string {
	switch response, err := g.shard(request.Shard).Store(g.soon(), keeper, request); {
	case err != nil:
		return api.ReasonOf(err).String()
	case response.Held != nil:
		return "held"
	default:
		return fmt.Sprint(response.Verdicts)
	}
}

func (g *gateway) want(answer string, keeper uint32, ballots ...[]byte) {
	g.tb.Helper()
	if got := g.offer(keeper, &api.StoreRequest{Ballots: ballots}); got != answer {
		g.tb.Fatalf("the box says %s, not %s", got, answer)
	}
}

// bundle stores ballots of one shard at two keepers' boxes.
func (g *gateway) bundle(first, second uint32, ballots ...[]byte) *api.Bundle {
	g.tb.Helper()
	ctx, bundle := g.soon(), &api.Bundle{Rows: rowsOf(ballots...), Gateway: keyfile.Public(g.key)}
	for _, id := range intake.JobsOf(bundle.Rows) {
		job := must(g.ledger.GetJob(ctx, &api.GetJobRequest{Id: id})).Job
		bundle.Shard, bundle.Contexts = job.Requested.Shard, append(bundle.Contexts, intake.Context(job))
	}
	request := &api.StoreRequest{Shard: bundle.Shard, Ballots: ballots}
	for _, row := range bundle.Rows {
		if row.Turn > 0 {
			request.Parents = append(request.Parents, g.receipt(row.Job, row.Serial, row.Turn-1))
		}
	}
	for _, keeper := range []uint32{first, second} {
		response, err := g.shard(bundle.Shard).Store(ctx, keeper, request)
		if response.GetHeld() == nil {
			g.tb.Fatalf("box %d did not sign: %v, %v", keeper, response, err)
		}
		bundle.Helds = append(bundle.Helds, response.Held)
	}
	bundle.Signature = ed25519.Sign(g.key, intake.FirstEra(g.genesis.ID()).Bundle(intake.StoreOf(bundle.Shard, bundle.Rows, bundle.Contexts), 0))
	return bundle
}

func (g *gateway) send(bundle *api.Bundle) {
	g.tb.Helper()
	verdicts, err := g.ledger.SendBundle(g.soon(), bundle, 0)
	if fmt.Sprint(verdicts) != fmt.Sprint(make([]api.Reason, len(bundle.Rows))) {
		g.tb.Fatalf("the ledger did not take the rows: %v, %v", verdicts, err)
	}
}

func (g *gateway) cast(first, second uint32, ballots ...[]byte) {
	g.tb.Helper()
	g.send(g.bundle(first, second, ballots...))
}

func (g *gateway) receipt(job uint64, serial, turn uint32) *api.Receipt {
	return must(g.ledger.GetReceipt(g.soon(), &api.GetReceiptRequest{Job: job, Serial: serial, Turn: turn})).Receipt
}

// fetch returns no reason if some box of shard 0 gives the whole ballot.
func (g *gateway) fetch(data []byte) api.Reason {
	got, err := g.shard(0).Fetch(g.soon(), rowsOf(data), false, 0)
	if err == nil && !bytes.Equal(got[0], data) {
		g.tb.Fatal("a fetch gave another ballot")
	}
	return api.ReasonOf(err)
}

// wantOnly checks that one box gives whole ballots with the others down, and starts those again.
func (r *rig) wantOnly(keeper uint32, ballots ...[]byte) {
	r.t.Helper()
	for _, other := range []uint32{keeper%3 + 1, (keeper+1)%3 + 1} {
		r.node(other).Kill()
		defer r.restartOn(other, r.disk(other))
	}
	for i, data := range ballots {
		if reason := r.fetch(data); reason != 0 {
			r.t.Fatalf("box %d does not give ballot %d: %v", keeper, i, reason)
		}
	}
}
