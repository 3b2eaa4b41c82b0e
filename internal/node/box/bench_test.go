package box_test

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/cli/devnet"
	"github.com/quorumglass/quorumglass/internal/cli/devnet/devnettest"
	"github.com/quorumglass/quorumglass/internal/lab/usage"
	"github.com/quorumglass/quorumglass/internal/net/transport"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

// BenchmarkShard measures what three box processes use between them for each real ballot, at 2 of 3, from
// the store to the running sums. Their idling is included. One run is enough: give it -benchtime 1x.
func BenchmarkShard(b *testing.B) {
	for _, load := range []struct{ polls, inStore, perSecond, ballots int }{{50, 1, 100, 1000}, {50, 5, 175, 1750}, {1, 50, 1000, 6000}} {
		b.Run(fmt.Sprintf("polls=%d,store=%d,rate=%d", load.polls, load.inStore, load.perSecond), func(b *testing.B) {
			network := devnettest.Start(b, devnet.Config{Profile: "standard", Ledgers: 3, Shards: 1, Gateways: 1, Stakes: devnet.EqualStakes(3)})
			network.Gateways[0].Stop()
			g := newGateway(b, network.Genesis, transport.Dialer{Identity: must(keyfile.Read(network.Gateways[0].KeysDir + "/identity.key"))})
			polls, ballots, closes := make([]*poll, load.polls), make([][]byte, load.ballots), time.Now().Add(35*time.Second)
			inParallel(len(polls), func(i int) {
				polls[i] = g.open(network.Treasury, &api.JobSpec{
					Questions: []*api.Question{{Options: []string{"a", "b", "c"}, Min: 1, Max: 1}}, Committee: 3, Threshold: 2,
					Registrar: keyfile.Public(network.Treasury), MaxVoters: 50_000, MaxWeight: 50_000, MinBallots: 1, Fee: 900,
					ClosesMs: closes.UnixMilli(), KeygenWindowMs: 30_000, DecryptWindowMs: 60_000,
				})
			})
			inParallel(len(ballots), func(i int) { ballots[i] = polls[i%len(polls)].ballot(uint32(i), i%3) })
			began := time.Now()
			for i := range 500 {
				must(polls[i%len(polls)].Verify(ballots[i]))
			}
			b.ReportMetric(float64(time.Since(began).Microseconds())/500, "warm-check-µs")

			var meter usage.Meter
			for _, node := range network.Boxes {
				meter.Add(&usage.Process{Name: node.Name, Kind: "box", DataDir: node.DataDir, Pid: node.Pid})
			}
			meter.Start()
			var casting sync.WaitGroup
			for i, tick := 0, time.Tick(time.Duration(load.inStore)*time.Second/time.Duration(load.perSecond)); i < len(ballots); i += load.inStore {
				<-tick
				casting.Go(func() { g.cast(1, 2, ballots[i:i+load.inStore]...) })
			}
			casting.Wait()
			time.Sleep(500 * time.Millisecond) // for the third box
			var cpu, written float64
			for _, used := range meter.Total().Processes {
				if used.Kind == "box" {
					cpu, written = cpu+used.CPU, written+float64(used.Disk)
					b.ReportMetric(used.CPU*1e6/float64(len(ballots)), used.Name+"-µs")
				}
			}
			b.ReportMetric(cpu*1e6/float64(len(ballots)), "cpu-µs/ballot")
			b.ReportMetric(written/1000/float64(len(ballots)), "written-KB/ballot")
			b.ReportMetric(float64(len(ballots[0]))/1000, "ballot-KB")

			for ctx := g.soon(); len(polls) == 1; time.Sleep(time.Second) {
				if job := must(g.ledger.GetJob(ctx, &api.GetJobRequest{Id: polls[0].Number})).Job; job.Closed != nil {
					b.ReportMetric(float64(job.Closed.TimeMs-job.Sealed.TimeMs), "seal-to-total-ms")
					break
				}
			}
		})
	}
}

func inParallel(count int, do func(int)) {
	var all errgroup.Group
	all.SetLimit(8)
	for i := range count {
		all.Go(func() error {
			do(i)
			return nil
		})
	}
	all.Wait()
}
