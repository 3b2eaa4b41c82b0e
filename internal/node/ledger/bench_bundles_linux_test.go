package ledger

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/cli/devnet"
	"github.com/quorumglass/quorumglass/internal/cli/devnet/devnettest"
)

var leaderCores = flag.String("leader-cores", "", "confine BenchmarkBundles' leader to these `cores`, as taskset names them")

func cpuOf(node *devnet.Node) time.Duration {
	fields := strings.Fields(string(must(os.ReadFile(fmt.Sprintf("/proc/%d/stat", node.Pid())))))
	var user, system time.Duration
	fmt.Sscan(fields[13]+" "+fields[14], &user, &system)
	return (user + system) * 10 * time.Millisecond
}

type submitter func(i int, bundle *api.Bundle) error

// BenchmarkBundles finds how many bundles a second three replicas take, from a gateway
// that keeps 256 under way. Each has four ballots, for one of 100 jobs.
func BenchmarkBundles(b *testing.B) {
	const jobs, perRound, rounds, ballotsEach, underWay = 100, 10_000, 3, 4, 256
	network := devnettest.Start(b, devnet.Config{Ledgers: 3, Profile: "standard", Flags: adminFlags, FoundFlags: []string{"--away-after", "1h"}})
	w := worldOf(b, network)
	w.register(benchCommittee)
	spec := w.spec(time.Now().Add(time.Hour))
	spec.Committee, spec.Threshold, spec.MaxVoters, spec.MaxWeight = benchCommittee, benchThreshold, 50_000, 50_000
	plays := make([]*play, jobs)
	inParallel(b, jobs, runtime.GOMAXPROCS(0), func(i int) error {
		plays[i] = w.request(spec).makeKey()
		return nil
	})
	leader := w.settle()
	if *leaderCores != "" {
		must(exec.Command("taskset", "-a", "-p", "-c", *leaderCores, fmt.Sprint(network.Ledgers[leader].Pid())).Output())
	}

	sent := 0
	send := func(submit submitter) (perSecond, leaderMicros, allMicros float64) {
		bundles := make([]*api.Bundle, perRound)
		inParallel(b, perRound, runtime.GOMAXPROCS(0), func(i int) error {
			first := uint32((sent + i) / jobs * ballotsEach)
			bundles[i] = plays[i%jobs].bundleOf(first, first+1, first+2, first+3)
			return nil
		})
		sent += perRound
		micros := func(nodes ...*devnet.Node) (sum float64) {
			for _, node := range nodes {
				sum += float64(cpuOf(node).Microseconds()) / perRound
			}
			return sum
		}
		began, leaderBefore, allBefore := time.Now(), micros(network.Ledgers[leader]), micros(network.Ledgers...)
		inParallel(b, perRound, underWay, func(i int) error {
			return submit(i, bundles[i])
		})
		return perRound / time.Since(began).Seconds(), micros(network.Ledgers[leader]) - leaderBefore, micros(network.Ledgers...) - allBefore
	}
	sendTo := func(replica int, bundle *api.Bundle) error {
		_, err := w.intake.SubmitBundle(w.at(replica), &api.SubmitBundleRequest{Bundle: bundle})
		return err
	}
	ways := map[string]submitter{
		"to-leader":    func(_ int, bundle *api.Bundle) error { return sendTo(leader, bundle) },
		"to-followers": func(i int, bundle *api.Bundle) error { return sendTo(leader+1+i%2, bundle) },
	}
	figures := map[string][]float64{}
	for range rounds {
		for name, submit := range ways {
			perSecond, leaderMicros, allMicros := send(submit)
			for unit, value := range map[string]float64{"bundles/s": perSecond, "leader-us/bundle": leaderMicros, "all-us/bundle": allMicros} {
				figures[unit+"-"+name] = append(figures[unit+"-"+name], value)
			}
		}
	}
	if w.settle() != leader {
		b.Error("the leader changed, so the figures are of nobody's")
	}
	for unit, values := range figures {
		b.ReportMetric(slices.Sorted(slices.Values(values))[rounds/2], unit)
	}
	b.ReportMetric(0, "ns/op")
}
