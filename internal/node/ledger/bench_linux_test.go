package ledger

import (
	"flag"
	"fmt"
	"os"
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
	"github.com/quorumglass/quorumglass/internal/net/hedge"
	"github.com/quorumglass/quorumglass/internal/net/ledgerclient"
)

// These benchmarks load three real replicas at the standard profile. All that
// operators would compute is made beforehand, so they measure the ledger alone.
// They want a large machine, 4 GB of memory for themselves, and -benchtime 1x.
const (
	benchOperators = 2000
	benchJobs      = 300
	benchCommittee = 10
	benchThreshold = 6
)

var adminPort = flag.Int("admin", 0, "serve the benchmarks' replicas' metrics and profiles on loopback, from this `port` up")

func adminFlags(node *devnet.Node) []string {
	if *adminPort == 0 {
		return nil
	}
	return []string{"--admin", fmt.Sprintf("127.0.0.1:%d", *adminPort+node.Index)}
}

type bench struct {
	*world
	b     *testing.B
	nodes []*devnet.Node
	// spread has many connections to the replicas, as operators do.
	spread []*ledgerclient.Client
}

func newBench(b *testing.B) *bench {
	network := devnettest.Start(b, devnet.Config{Ledgers: 3, Profile: "standard", Flags: adminFlags})
	s := &bench{world: worldOf(b, network), b: b, nodes: network.Ledgers}
	s.register(benchOperators)
	s.spread = make([]*ledgerclient.Client, benchJobs)
	for i := range s.spread {
		s.spread[i] = s.newClient(ledgerclient.Options{})
		must(s.spread[i].Status(s.ctx))
	}
	return s
}

// requestJobs returns jobs in KeyGen, and the dealings that will give them keys.
func (s *bench) requestJobs(closes time.Time) ([]*play, []*api.SubmitRequest) {
	spec := s.spec(closes)
	spec.Committee, spec.Threshold, spec.MaxVoters, spec.MaxWeight = benchCommittee, benchThreshold, 50_000, 50_000
	plays, dealings := make([]*play, benchJobs), make([]*api.SubmitRequest, benchJobs*benchThreshold)
	inParallel(s.b, benchJobs, benchJobs, func(i int) error {
		plays[i] = s.request(spec)
		return nil
	})
	inParallel(s.b, len(dealings), runtime.GOMAXPROCS(0), func(i int) error {
		dealings[i] = plays[i/benchThreshold].dealBy(i%benchThreshold + 1)
		return nil
	})
	return plays, dealings
}

func (s *bench) keyedJobs(closes time.Time) []*play {
	plays, dealings := s.requestJobs(closes)
	began := time.Now()
	s.schedule(len(dealings), 0, s.sender(dealings))
	s.b.ReportMetric(time.Since(began).Seconds(), "s/1800-dealings-at-once")
	for _, p := range plays {
		p.fetchKey()
	}
	return plays
}

func (s *bench) sender(writes []*api.SubmitRequest) func(int) error {
	return func(i int) error {
		_, err := s.spread[i%len(s.spread)].Submit(s.ctx, writes[i])
		return err
	}
}

// schedule makes n calls evenly over a time, however slowly they return. Each
// wait runs from when the call was due. They are returned in rising order.
func (s *bench) schedule(n int, over time.Duration, call func(i int) error) []time.Duration {
	waits := make([]time.Duration, n)
	var calls sync.WaitGroup
	began := time.Now()
	for i := range n {
		due := began.Add(over * time.Duration(i) / time.Duration(n))
		time.Sleep(time.Until(due))
		calls.Go(func() {
			if err := call(i); err != nil {
				s.b.Error(err)
			}
			waits[i] = time.Since(due)
		})
	}
	calls.Wait()
	slices.Sort(waits)
	return waits
}

func (s *bench) reportWaits(name string, waits []time.Duration) {
	for label, rank := range map[string]int{"p50": len(waits) / 2, "p99": len(waits) * 99 / 100, "max": len(waits) - 1} {
		s.b.ReportMetric(waits[rank].Seconds()*1000, "ms/"+name+"-"+label)
	}
}

// procField reads a number that follows a label in one of a process's files.
func procField(node *devnet.Node, file, label string) (value float64) {
	_, rest, _ := strings.Cut(string(must(os.ReadFile(fmt.Sprintf("/proc/%d/%s", node.Pid(), file)))), label)
	fmt.Sscan(rest, &value)
	return value
}

// usage is what the replicas have used: processor time, which the kernel counts
// in hundredths, and memory touched for the first time, which is dear on a VM.
func (s *bench) usage() (seconds, freshMB float64) {
	for _, node := range s.nodes {
		fields := strings.Fields(string(must(os.ReadFile(fmt.Sprintf("/proc/%d/stat", node.Pid())))))
		var faults, user, system float64
		fmt.Sscan(fields[9]+" "+fields[13]+" "+fields[14], &faults, &user, &system)
		seconds += (user + system) / 100
		freshMB += faults * float64(os.Getpagesize()) / 1e6
	}
	return seconds, freshMB
}

// measure reports what the replicas used during f, and how often they held an election.
func (s *bench) measure(f func()) {
	term, written := s.status(s.settle()).Term, procField(s.nodes[0], "io", "\nwrite_bytes:")
	cpuBefore, freshBefore := s.usage()
	f()
	cpu, fresh := s.usage()
	s.b.ReportMetric(cpu-cpuBefore, "cpu-s/all-replicas")
	s.b.ReportMetric(fresh-freshBefore, "fresh-MB/all-replicas")
	s.b.ReportMetric((procField(s.nodes[0], "io", "\nwrite_bytes:")-written)/1e6, "MB-written/replica")
	s.b.ReportMetric(float64(s.status(s.settle()).Term-term), "elections")
	var peak float64
	for _, node := range s.nodes {
		peak = max(peak, procField(node, "status", "VmHWM:"))
	}
	s.b.ReportMetric(peak*1024/1e6, "peak-MB/replica")
	s.b.ReportMetric(0, "ns/op")
}

// BenchmarkBundlesAmongDealings sends 1,500 bundles a second into 300
// jobs for 20 s. In the middle 10 s, 1,800 dealings arrive for 300 others.
func BenchmarkBundlesAmongDealings(b *testing.B) {
	const rate, seconds, ballotsEach = 1500, 20, 4
	s := newBench(b)
	voting := s.keyedJobs(time.Now().Add(time.Hour))
	_, dealings := s.requestJobs(time.Now().Add(time.Hour))
	bundles := make([]*api.Bundle, rate*seconds)
	inParallel(b, len(bundles), runtime.GOMAXPROCS(0), func(i int) error {
		p, first := voting[i%benchJobs], uint32(i/benchJobs*ballotsEach)
		bundles[i] = p.bundleOf(first, first+1, first+2, first+3)
		return nil
	})

	s.measure(func() {
		dealt := make(chan []time.Duration)
		go func() {
			time.Sleep(5 * time.Second)
			dealt <- s.schedule(len(dealings), 10*time.Second, s.sender(dealings))
		}()
		s.reportWaits("bundle", s.schedule(len(bundles), seconds*time.Second, func(i int) error {
			_, err := s.asGateway.SendBundle(s.ctx, bundles[i], 0)
			return err
		}))
		s.reportWaits("dealing", <-dealt)
	})
	for _, p := range voting {
		if got := p.fetchKey().job.Turnout.Ballots; got != rate*seconds/benchJobs*ballotsEach {
			b.Fatalf("job %d counted %d ballots", p.job.Id, got)
		}
	}
}

// BenchmarkWriteGap has one client write to the leader without a break, and
// takes its longest wait each time that the leader is killed or paused.
func BenchmarkWriteGap(b *testing.B) {
	const rounds = 10
	network := devnettest.Start(b, devnet.Config{Ledgers: 3, Profile: "standard", Flags: adminFlags})
	s := &bench{world: worldOf(b, network), b: b, nodes: network.Ledgers}
	for name, signal := range map[string]syscall.Signal{"kill": syscall.SIGKILL, "pause": syscall.SIGSTOP} {
		var gaps []time.Duration
		for range rounds {
			leader := s.settle()
			gaps = append(gaps, s.longestWait(leader, signal))
			s.nodes[leader].Kill()
			if err := s.nodes[leader].Start(); err != nil {
				b.Fatal(err)
			}
		}
		slices.Sort(gaps)
		b.ReportMetric(gaps[rounds/2].Seconds()*1000, "ms/"+name+"-median")
		b.ReportMetric(gaps[rounds-1].Seconds()*1000, "ms/"+name+"-worst")
	}
	b.ReportMetric(0, "ns/op")
}

func (s *bench) longestWait(leader int, signal syscall.Signal) (longest time.Duration) {
	client := s.newClient(ledgerclient.Options{})
	var struck atomic.Bool
	time.AfterFunc(time.Second, func() {
		s.nodes[leader].Signal(signal)
		struck.Store(true)
	})
	for afterward := 0; afterward < 10; {
		if struck.Load() {
			afterward++
		}
		began := time.Now()
		must(client.Submit(hedge.Prefer(s.ctx, uint64(leader)), s.signed(s.treasury, transfer(s.treasury, 1), nil)))
		longest = max(longest, time.Since(began))
	}
	return longest
}
