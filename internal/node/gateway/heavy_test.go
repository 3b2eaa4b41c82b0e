package gateway_test

import (
	"context"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/cli/devnet"
	"github.com/quorumglass/quorumglass/internal/cli/devnet/devnettest"
	"github.com/quorumglass/quorumglass/internal/crypto/ballot"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

// startWithoutPoll starts five operators and the rest of config, with no poll.
func startWithoutPoll(t *testing.T, config devnet.Config) *fixture {
	config.Stakes = devnet.EqualStakes(5)
	f := &fixture{T: t, network: devnettest.Start(t, config)}
	var err error
	f.client, err = client.New(client.Config{Genesis: f.network.Genesis, Gateways: f.network.GatewayURLs()})
	f.must(err)
	t.Cleanup(f.client.Close)
	return f
}

// addPoll opens a poll of 3 of 5, which is the default threshold. It holds a weight of 1,000.
func addPoll(f *fixture, duration, decryptWindow time.Duration) *fixture {
	return addPollOf(f, 3, duration, decryptWindow)
}

func addPollOf(f *fixture, threshold uint32, duration, decryptWindow time.Duration) *fixture {
	id, err := f.client.Request(f.Context(), f.network.Treasury, &api.JobSpec{
		Title:     "Lunch",
		Questions: []*api.Question{{Text: "Soup?", Options: []string{"no", "yes"}, Min: 1, Max: 1}},
		Committee: 5, Threshold: threshold, Registrar: keyfile.Public(f.network.Treasury),
		MaxVoters: 1000, MaxWeight: 1000, MinBallots: 1, Fee: 100,
		ClosesMs: time.Now().Add(duration).UnixMilli(), KeygenWindowMs: 60_000, DecryptWindowMs: decryptWindow.Milliseconds(),
	})
	f.must(err)
	with := *f
	with.poll, err = f.client.Open(f.Context(), id)
	f.must(err)
	return &with
}

// unproved has a true pass and signature, and no proof.
func unproved(f *fixture, serial uint32) []byte {
	pass := f.client.Issue(f.network.Treasury, f.poll.Job.Id, serial, 1)
	return ballot.Seal(pass, make([]byte, f.poll.Crypto().Job.Params().CiphertextSize()), []byte{0})
}

// heavyAndLight has gateway 0 put a ballot that no longer fits in one batch with one that does.
// It returns the answer to the light one.
func heavyAndLight(f *fixture, ctx context.Context, firstGateway, otherGateway int) <-chan error {
	junk, heavy, light := unproved(f, 1), f.weighted(2, 600, 0), f.ballot(3, 1)
	_, err := f.cast(otherGateway, f.weighted(0, 600, 0))
	f.must(err)
	f.cast(firstGateway, junk) // it leaves at once, so the next two leave together
	refused := f.queue(f.Context(), firstGateway, heavy)
	answer := f.queue(ctx, firstGateway, light)
	if err := <-refused; api.ReasonOf(err) != api.Reason_REASON_OVER_WEIGHT {
		f.Fatalf("the heavy ballot got %v", err)
	}
	return answer
}

// No node is under any fault.
func TestBugAnOverWeightBallotTakesItsBatchWithIt(t *testing.T) {
	t.Parallel()
	f := addPoll(startWithoutPoll(t, devnet.Config{Gateways: 2}), 20*time.Second, 30*time.Second)
	began := time.Now()
	if err := <-heavyAndLight(f, t.Context(), 0, 1); err != nil {
		t.Errorf("a good ballot of weight 1 waited %v, and got %v", time.Since(began).Round(time.Second), err)
	}
	observer := f.client.NewObserver()
	defer observer.Close()
	result, err := observer.Await(t.Context(), f.poll.Job.Id)
	f.must(err)
	if result.ShutOut.CutShort {
		t.Errorf("with no fault, the poll was cut short, and the counts are %v", result.Counts)
	}
}
