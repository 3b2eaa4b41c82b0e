package gateway_test

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/api/apiconnect"
	"github.com/quorumglass/quorumglass/internal/cli/devnet"
	"github.com/quorumglass/quorumglass/internal/cli/devnet/devnettest"
	"github.com/quorumglass/quorumglass/internal/lab/bugtest"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

// Two replicas of three have moved, as the runbook allows, and their old addresses are silent. A voter is in line at both gateways,
// and the committee is back 20 s after the close, which is in time. The stranger sends each gateway four small requests a second.
func TestBugAStrangerEndsAGatewaysHoldsOnceReplicasHaveMoved(t *testing.T) {
	bugtest.Heavy(t)
	for _, stranger := range []bool{false, true} {
		t.Run(fmt.Sprint("stranger=", stranger), func(t *testing.T) { holdAfterAMove(t, stranger) })
	}
}

func holdAfterAMove(t *testing.T, stranger bool) {
	f := &fixture{T: t, network: devnettest.Start(t, devnet.Config{Ledgers: 3, Gateways: 2, Stakes: devnet.EqualStakes(3)})}
	for _, replica := range f.network.Ledgers[:2] {
		replica.Kill()
		host, port, _ := net.SplitHostPort(replica.Address)
		number, _ := strconv.Atoi(port)
		gone, err := net.Listen("tcp", replica.Address) // a machine that is gone answers nothing
		f.must(err)
		defer gone.Close()
		replica.Address = net.JoinHostPort(host, strconv.Itoa(number+500))
		f.must(f.network.Start(t.Context()))
		time.Sleep(12 * time.Second)
	}
	var err error
	f.client, err = client.New(client.Config{Genesis: f.network.Genesis, Gateways: f.network.GatewayURLs()})
	f.must(err)
	id, err := f.client.Request(t.Context(), f.network.Treasury, &api.JobSpec{
		Questions: []*api.Question{{Text: "Soup?", Options: []string{"no", "yes"}, Min: 1, Max: 1}},
		Committee: 3, Threshold: 2, Registrar: keyfile.Public(f.network.Treasury), MaxVoters: 100, MaxWeight: 100, MinBallots: 1, Fee: 100,
		ClosesMs: time.Now().Add(12 * time.Second).UnixMilli(), KeygenWindowMs: 60_000, DecryptWindowMs: 120_000,
	})
	f.must(err)
	f.poll, err = f.client.Open(t.Context(), id)
	f.must(err)
	_, err = f.cast(0, f.ballot(0, 0))
	f.must(err)

	signalAll(f.network.Operators, syscall.SIGSTOP)
	defer signalAll(f.network.Operators, syscall.SIGCONT)
	waiting := f.ballot(1, 1)
	f.queue(t.Context(), 0, waiting)
	f.queue(t.Context(), 1, waiting)
	closes := time.UnixMilli(f.poll.Job.Spec().ClosesMs)
	ctx, stop := context.WithDeadline(t.Context(), closes.Add(20*time.Second))
	defer stop()
	var requests sync.WaitGroup
	var once sync.Once
	for time.Sleep(time.Until(closes)); stranger && ctx.Err() == nil; time.Sleep(time.Second / 4) {
		for _, url := range f.network.GatewayURLs() {
			requests.Go(func() {
				// These are 11 KB as HTTP/1.1 counts them, and 37 KB as HTTP/2 does, which no replica takes.
				r, _ := http.NewRequestWithContext(ctx, http.MethodPost, url+apiconnect.LedgerServiceGetAccountProcedure, strings.NewReader("{}"))
				r.Header = http.Header{"Content-Type": {"application/json"}, "Grpc-A": slices.Repeat([]string{"a"}, 950)}
				if response, err := http.DefaultClient.Do(r); err == nil {
					once.Do(func() { body, _ := io.ReadAll(response.Body); t.Logf("the stranger is told: %.200s", body) })
					response.Body.Close()
				}
			})
		}
	}
	<-ctx.Done()
	requests.Wait()
	signalAll(f.network.Operators, syscall.SIGCONT)
	if _, err := f.client.Cast(t.Context(), waiting); err != nil {
		job, _ := f.client.Job(t.Context(), id)
		t.Errorf("the poll could be held for 60 s, and was sealed %v after its close. The voter in line gets: %v",
			time.UnixMilli(job.GetSealed().GetTimeMs()).Sub(closes), err)
	}
}
