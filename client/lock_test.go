package client_test

import (
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"github.com/quorumglass/quorumglass/client"
	"github.com/quorumglass/quorumglass/internal/cli/devnet"
	"github.com/quorumglass/quorumglass/internal/cli/devnet/devnettest"
)

func TestALockedResultIsPrivateUntilItIsReleased(t *testing.T) {
	t.Parallel()
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	running := devnettest.Start(t, devnet.Config{Gateways: 2, Stakes: devnet.EqualStakes(3)})
	ctx, key := t.Context(), running.Treasury
	network, err := client.Connect(running.GenesisPath, running.GatewayURLs()...)
	must(err)
	number, links, err := network.Create(ctx, key, client.Poll{
		Questions: []client.Question{{Kind: client.Motion}}, Voters: make([]client.Voter, 3),
		Closes: time.Now().Add(time.Hour), Committee: 3, Locked: true,
	})
	must(err)
	for _, link := range links {
		_, err := network.Vote(ctx, link, []int{0})
		must(err)
	}
	must(network.CloseEarly(ctx, key, number))

	private, err := network.PrivateResult(ctx, key, number)
	must(err)
	if diff := cmp.Diff([]client.Decision{{Carried: new(true)}}, private.Decisions); diff != "" {
		t.Error(diff)
	}
	if _, err := network.Result(ctx, number); client.Reason(err) != "Locked" {
		t.Errorf("before the release, a reader gets %v", err)
	}
	must(network.Release(ctx, key, number))
	public, err := network.Result(ctx, number)
	must(err)
	if diff := cmp.Diff(private, public); diff != "" {
		t.Error(diff)
	}
}
