package ledger

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/cli/devnet"
	"github.com/quorumglass/quorumglass/internal/cli/devnet/devnettest"
	"github.com/quorumglass/quorumglass/internal/lab/bugtest"
	"github.com/quorumglass/quorumglass/internal/net/ledgerclient"
	"github.com/quorumglass/quorumglass/internal/net/transport"
)

// manyPolls returns three real replicas with so many polls that have their keys.
func manyPolls(t *testing.T, count int, closes time.Time) (*world, []*devnet.Node, []*play) {
	bugtest.Heavy(t)
	network := devnettest.Start(t, devnet.Config{Ledgers: 3, Profile: "toy", Flags: adminFlags, FoundFlags: []string{"--away-after", "1h"}})
	w, plays := worldOf(t, network), make([]*play, count)
	w.register(200)
	w.client = w.newClient(ledgerclient.Options{Dialer: transport.Dialer{Identity: w.boxes[0]}}) // no stranger's rate would do for all the members
	inParallel(t, count, 256, func(i int) error {
		plays[i] = w.request(w.spec(closes)).makeKey()
		return nil
	})
	return w, network.Ledgers, plays
}

// coresUsed returns how many each node kept busy while f ran.
func coresUsed(nodes []*devnet.Node, f func()) []float64 {
	began, cores := time.Now(), make([]float64, len(nodes))
	for i, node := range nodes {
		cores[i] = cpuOf(node).Seconds()
	}
	f()
	for i, node := range nodes {
		cores[i] = (cpuOf(node).Seconds() - cores[i]) / time.Since(began).Seconds()
	}
	return cores
}

func TestTwentyThousandIdlePollsCostLittle(t *testing.T) {
	w, replicas, plays := manyPolls(t, 20_000, time.Now().Add(24*time.Hour))
	shown := map[uint64]bool{}
	err := w.client.Watch(w.ctx, new(api.WatchJobsRequest), func(response *api.WatchJobsResponse) error {
		for _, update := range response.Updates {
			shown[update.Job.Id] = true
		}
		if response.Synced {
			return io.EOF
		}
		return nil
	})
	if err != io.EOF || len(shown) != len(plays) {
		t.Errorf("a new watch showed %d polls, and ended with %v", len(shown), err)
	}
	t.Log("all are open")
	cores := coresUsed(replicas, func() { time.Sleep(time.Minute) })
	if t.Logf("the replicas used %.3f cores", cores); slices.Max(cores) >= 0.1 {
		t.Error("each should use under a tenth")
	}
}

func TestThreeThousandPollsCloseAtOnce(t *testing.T) {
	closes := time.Now().Add(75 * time.Second)
	w, replicas, plays := manyPolls(t, 3000, closes)
	step := func(what string, each func(p *play) error) {
		began := time.Now()
		cores := coresUsed(replicas, func() { inParallel(t, len(plays), 1000, func(i int) error { return each(plays[i]) }) })
		t.Logf("%s took %.2f s, with the replicas on %.2f cores", what, time.Since(began).Seconds(), cores)
	}
	step("a bundle each", func(p *play) error {
		p.vote([]uint64{1, 0, 0, 0}, 0)
		return nil
	})
	beating, stop := context.WithCancel(w.ctx)
	defer stop()
	go every(beating, beatsEvery, func() { w.asGateway.SendBeat(beating, plays[0].beat(time.Now()), true) })
	time.Sleep(time.Until(closes))
	eventually(t, "the polls are sealed", func() bool { return must(w.client.GetJob(w.ctx, &api.GetJobRequest{Id: 1})).Job.Sealed != nil })
	t.Logf("sealed after %.2f s", time.Since(closes).Seconds())
	step("totals", func(p *play) error {
		p.reread()
		for keeper := range uint32(w.genesis.Signers) {
			request := p.summed(p, keeper+1, p.sealedTotal())
			if _, err := p.intake.SubmitTotal(w.at(int(p.job.Id)), request); err != nil {
				return err
			}
		}
		p.reread()
		return nil
	})
	step("shares", func(p *play) error {
		_, first := p.submit(p.shareBy(1))
		_, second := p.submit(p.shareBy(2))
		return errors.Join(first, second)
	})
	step("results", func(p *play) error {
		outcome, err := p.submit(p.publish(1, 0, 0, 0))
		if final := outcome.GetFinal(); err == nil && final.Failure != api.Failure_FAILURE_UNSPECIFIED {
			return fmt.Errorf("job %d ended as %v", p.job.Id, final)
		}
		return err
	})
}
