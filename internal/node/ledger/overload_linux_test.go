package ledger

import (
	"context"
	"flag"
	"fmt"
	"io"
	"net"
	"net/http"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/cli/devnet"
	"github.com/quorumglass/quorumglass/internal/cli/devnet/devnettest"
	"github.com/quorumglass/quorumglass/internal/lab/bugtest"
	"github.com/quorumglass/quorumglass/internal/lab/usage"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

var (
	otherBuild   = flag.String("product", "", "overload the replicas of this `program`, in place of the present build's")
	replicaCores = flag.Int("replica-cores", 1, "the `number` of cores that the overloaded replicas share")
)

// startConfined starts three replicas on cores that this process then keeps off.
func startConfined(t *testing.T, config devnet.Config) (*world, *devnet.Network) {
	config.Binary = *otherBuild
	if config.Binary == "" {
		config.Binary = devnettest.Binary(t)
	}
	cores, takeBack, err := usage.SetAside(*replicaCores)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(takeBack)
	config.Ledgers, config.Cores = 3, cores
	network := devnettest.Start(t, config)
	return worldOf(t, network), network
}

// A flood sends bundles under the keys of a network's gateways, but holds none back as they would.
type flood struct {
	*world
	gateways []*world
	plays    []*play
	made     int
	taken    atomic.Int64
}

func newFlood(w *world, network *devnet.Network) *flood {
	const polls = 30
	f := &flood{world: w, plays: make([]*play, polls)}
	for _, node := range network.Gateways {
		node.Kill()
		gateway := worldOf(w.t, network)
		gateway.members = w.members
		gateway.actAsGateway(must(keyfile.Read(filepath.Join(node.KeysDir, "identity.key"))))
		f.gateways = append(f.gateways, gateway)
	}
	w.register(benchCommittee)
	spec := w.spec(time.Now().Add(time.Hour))
	spec.Committee, spec.Threshold, spec.MaxVoters, spec.MaxWeight = benchCommittee, benchThreshold, 50_000, 50_000
	inParallel(w.t, polls, runtime.GOMAXPROCS(0), func(i int) error {
		f.plays[i] = w.request(spec).makeKey()
		return nil
	})
	for _, gateway := range f.gateways {
		go every(w.ctx, time.Second, func() { gateway.asGateway.Status(w.ctx) })
	}
	return f
}

// prepare makes bundles of four ballots.
func (f *flood) prepare(count int) []*api.Bundle {
	bundles := make([]*api.Bundle, count)
	inParallel(f.t, count, runtime.GOMAXPROCS(0), func(i int) error {
		poll, first := (f.made+i)%len(f.plays), uint32((f.made+i)/len(f.plays)*4)
		bundles[i] = f.gateways[i%len(f.gateways)].bundle(f.plays[poll], f.plays[poll].rows(first, first+1, first+2, first+3)...)
		return nil
	})
	f.made += count
	return bundles
}

// send tries as a gateway does, until the bundle is taken or ctx ends.
func (f *flood) send(ctx context.Context, i int, bundle *api.Bundle) {
	for try := 0; ctx.Err() == nil; try++ {
		call, cancel := context.WithTimeout(ctx, 30*time.Second)
		_, err := f.gateways[i%len(f.gateways)].asGateway.SendBundle(call, bundle, try)
		cancel()
		if err == nil {
			f.taken.Add(1)
			return
		}
	}
}

// bestRate is that of senders who wait for their answers.
func (f *flood) bestRate() (perSecond float64) {
	bundles := f.prepare(4000)
	began := time.Now()
	inParallel(f.t, len(bundles), 256, func(i int) error {
		f.send(f.ctx, i, bundles[i])
		return nil
	})
	return float64(len(bundles)) / time.Since(began).Seconds()
}

// offer sends bundles at a rate, however slowly they are taken, and then abandons those that
// are left. It returns the rate at which they were taken in each of some equal spans.
func (f *flood) offer(perSecond float64, spans int, span time.Duration) (rates []float64) {
	bundles := f.prepare(int(perSecond * span.Seconds() * float64(spans)))
	ctx, abandon := context.WithCancel(f.ctx)
	var calls sync.WaitGroup
	defer calls.Wait()
	defer abandon()
	began := time.Now()
	calls.Go(func() {
		for i, bundle := range bundles {
			time.Sleep(time.Until(began.Add(time.Duration(float64(i) / perSecond * float64(time.Second)))))
			calls.Go(func() { f.send(ctx, i, bundle) })
		}
	})
	for range spans {
		before := f.taken.Load()
		time.Sleep(span)
		rates = append(rates, float64(f.taken.Load()-before)/span.Seconds())
	}
	return rates
}

// timeToRecover is how long it takes until every replica in turn makes a write at once.
func (w *world) timeToRecover() time.Duration {
	const atOnce = 500 * time.Millisecond
	began := time.Now()
	for quick := 0; quick < len(w.genesis.Replicas) && time.Since(began) < time.Minute; quick++ {
		asked := time.Now()
		_, err := only(w, quick, w.client.Submit, w.signed(w.treasury, transfer(w.treasury, 1), nil))
		if err != nil || time.Since(asked) > atOnce {
			quick = -1
		}
	}
	return time.Since(began)
}

// timeWrites makes one write after another, as a member might, until longest is called.
func (w *world) timeWrites() (longest func() time.Duration) {
	ctx, stop := context.WithCancel(w.ctx)
	waits, done := []time.Duration{0}, make(chan struct{})
	go func() {
		defer close(done)
		every(ctx, 250*time.Millisecond, func() {
			began := time.Now()
			w.client.Submit(ctx, w.signed(w.treasury, transfer(w.treasury, 1), nil))
			waits = append(waits, time.Since(began))
		})
	}()
	return func() time.Duration {
		stop()
		<-done
		return slices.Max(waits)
	}
}

// It compares rates, so it needs its cores to itself.
func TestALedgerAtTwiceItsRateGoesOnCommitting(t *testing.T) {
	bugtest.Heavy(t)
	w, network := startConfined(t, devnet.Config{Profile: "standard", Gateways: 4, FoundFlags: []string{"--away-after", "1h"}})
	f := newFlood(w, network)
	term, best := w.status(w.settle()).Term, f.bestRate()

	longestWrite := w.timeWrites()
	rates := f.offer(2*best, 6, 5*time.Second)
	longest, recovery := longestWrite(), w.timeToRecover()
	elections := w.status(w.settle()).Term - term

	t.Logf("at best %.0f bundles a second; offered twice that, %.0f; %d elections; another's write waited %v; well again after %v",
		best, rates, elections, longest.Round(time.Millisecond), recovery.Round(time.Millisecond))
	if elections > 0 || slices.Min(rates) < 0.6*best || longest > 5*time.Second || recovery > 5*time.Second {
		t.Error("the overload cost more than its excess")
	}
}

// A census reads the replicas' metrics.
type census []string

func newCensus() (c census) {
	for range 3 {
		listener := must(net.Listen("tcp", "127.0.0.1:0"))
		defer listener.Close()
		c = append(c, listener.Addr().String())
	}
	return c
}

func (c census) flags(node *devnet.Node) []string {
	if node.Kind != devnet.Ledger {
		time.Sleep(400 * time.Millisecond) // so that operators join a few at a time
		return nil
	}
	return []string{"--admin", c[node.Index]}
}

func (c census) sum(metric string) (sum float64) {
	for _, address := range c {
		response := must(http.Get("http://" + address + "/metrics"))
		_, rest, _ := strings.Cut(string(must(io.ReadAll(response.Body))), "\n"+metricPrefix+metric+" ")
		response.Body.Close()
		var value float64
		fmt.Sscan(rest, &value)
		sum += value
	}
	return sum
}

// slowDown lets the replicas run for a thirtieth of some time, as crowded processors would.
func slowDown(replicas []*devnet.Node, spell time.Duration) {
	for end := time.Now().Add(spell); time.Now().Before(end); time.Sleep(20 * time.Millisecond) {
		for _, replica := range replicas {
			replica.Signal(syscall.SIGSTOP)
		}
		time.Sleep(600 * time.Millisecond)
		for _, replica := range replicas {
			replica.Signal(syscall.SIGCONT)
		}
	}
}

// The operators share the replicas' cores, 500 to each as in rush-4, so all that they do
// about a slow ledger slows it more.
func TestOperatorsDoNotKeepASlowLedgerDown(t *testing.T) {
	bugtest.Heavy(t)
	slowTheLedgerBeside(t, 500**replicaCores)
}

func TestBugMoreOperatorsKeepASlowLedgerDown(t *testing.T) {
	if bugtest.Open(t, `the overload outlasted its cause|all is calm again`) {
		return
	}
	bugtest.Heavy(t)
	slowTheLedgerBeside(t, 1000**replicaCores)
}

func slowTheLedgerBeside(t *testing.T, operators int) {
	metrics := newCensus()
	_, network := startConfined(t, devnet.Config{Stakes: devnet.EqualStakes(operators), Flags: metrics.flags})
	calm := func() bool {
		time.Sleep(250 * time.Millisecond)
		return metrics.sum("watchers") >= float64(operators) && metrics.sum("lag_seconds") < 0.03 && metrics.sum("ready") == 3
	}
	eventually(t, "the operators have joined", calm)

	slowDown(network.Ledgers, 15*time.Second)
	began := time.Now()
	eventually(t, "all is calm again", calm)
	recovery := time.Since(began)
	t.Logf("all was calm %v later", recovery.Round(time.Millisecond))
	if recovery > 10*time.Second {
		t.Error("the overload outlasted its cause")
	}
}
