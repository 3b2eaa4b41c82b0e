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
	"github.com/quorumglass/quorumglass/internal/net/ledgerclient"
)

var leaderCores = flag.String("leader-cores", "", "confine BenchmarkBatches' leader to these `cores`, as taskset names them")

func cpuOf(node *devnet.Node) time.Duration {
	fields := strings.Fields(string(must(os.ReadFile(fmt.Sprintf("/proc/%d/stat", node.Pid())))))
	var user, system time.Duration
	fmt.Sscan(fields[13]+" "+fields[14], &user, &system)
	return (user + system) * 10 * time.Millisecond
}

type submitter func(c *ledgerclient.Client, i int, batch *api.SubmitBatchRequest) (*api.SubmitBatchResponse, error)

// BenchmarkBatches finds how many batches a second three replicas take, from gateways
// that keep 256 under way. Each has four ballots and six signatures, for one of 100 jobs.
func BenchmarkBatches(b *testing.B) {
	const jobs, perRound, rounds, ballotsEach, underWay = 100, 10_000, 3, 4, 256
	network := devnettest.Start(b, devnet.Config{Ledgers: 3, Profile: "standard", Flags: adminFlags, FoundFlags: []string{"--away-after", "1h"}})
	w := newWorld(b, network.Genesis, network.Treasury)
	w.register(benchCommittee)
	spec := w.spec(time.Now().Add(time.Hour))
	spec.Committee, spec.Threshold, spec.MaxVoters, spec.MaxWeight = benchCommittee, benchThreshold, 50_000, 50_000
	plays, sums := make([]*play, jobs), make([][]byte, jobs)
	inParallel(b, jobs, runtime.GOMAXPROCS(0), func(i int) error {
		plays[i] = w.request(spec).makeKey()
		sums[i] = plays[i].encrypt(1, 1, 1, 1).Bytes()
		return nil
	})
	leader := w.settle()
	if *leaderCores != "" {
		must(exec.Command("taskset", "-a", "-p", "-c", *leaderCores, fmt.Sprint(network.Ledgers[leader].Pid())).Output())
	}
	gateways := make([]*ledgerclient.Client, 4)
	for i := range gateways {
		gateways[i] = w.newClient(ledgerclient.Options{FollowLeader: true})
		must(gateways[i].Status(w.ctx))
	}

	sent := 0
	send := func(submit submitter) (perSecond, leaderMicros, allMicros float64) {
		batches := make([]*api.SubmitBatchRequest, perRound)
		inParallel(b, perRound, runtime.GOMAXPROCS(0), func(i int) error {
			first := uint32((sent + i) / jobs * ballotsEach)
			batches[i] = plays[i%jobs].batch(sums[i%jobs], first, first+1, first+2, first+3)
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
			_, err := submit(gateways[i%len(gateways)], i, batches[i])
			return err
		})
		return perRound / time.Since(began).Seconds(), micros(network.Ledgers[leader]) - leaderBefore, micros(network.Ledgers...) - allBefore
	}
	ways := map[string]submitter{
		"to-leader": func(c *ledgerclient.Client, _ int, batch *api.SubmitBatchRequest) (*api.SubmitBatchResponse, error) {
			return c.SubmitBatch(w.at(leader), batch)
		},
		"to-followers": func(c *ledgerclient.Client, i int, batch *api.SubmitBatchRequest) (*api.SubmitBatchResponse, error) {
			return c.SubmitBatch(w.at(leader+1+i%2), batch)
		},
		"as-gateways": func(c *ledgerclient.Client, _ int, batch *api.SubmitBatchRequest) (*api.SubmitBatchResponse, error) {
			return c.SendBatch(w.ctx, batch, 0)
		},
	}
	figures := map[string][]float64{}
	for range rounds {
		for name, submit := range ways {
			perSecond, leaderMicros, allMicros := send(submit)
			for unit, value := range map[string]float64{"batches/s": perSecond, "leader-us/batch": leaderMicros, "all-us/batch": allMicros} {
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
