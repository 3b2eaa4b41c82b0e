package gateway_test

import (
	"context"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/audit"
	"github.com/quorumglass/quorumglass/internal/cli/devnet"
	"github.com/quorumglass/quorumglass/internal/cli/devnet/devnettest"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
	"github.com/quorumglass/quorumglass/internal/sys/sleep"
)

// With four new gateways a member has its homes at only two, so the others must relay.
func TestReplacingEveryGateway(t *testing.T) {
	t.Parallel()
	binary := devnettest.Binary(t)
	config := devnet.Config{Binary: binary, Gateways: 1, Stakes: devnet.EqualStakes(3), FoundFlags: []string{"--away-after=15s"}}
	f := &fixture{T: t, network: devnettest.Start(t, config)}
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	old := f.connect(f.network.GatewayURLs()[0])
	before := f.wholePoll(ctx, old)

	settings := f.network.Genesis.Settings
	settings.Gateways = nil
	for range 4 {
		settings.Gateways = append(settings.Gateways, f.startGateway(binary))
	}
	f.must(old.Amend(ctx, devnettest.FirstAmendment(t, f.network, settings)))
	f.network.Gateways[0].Kill()

	// No open poll brings the members to the new gateways: they must have followed the settings.
	for _, gateway := range settings.Gateways {
		for {
			report, err := audit.Live(ctx, f.connect(gateway.URL), before, audit.Options{Depth: audit.Full})
			if err == nil && report.Verdict == audit.OK {
				break
			}
			if sleep.For(ctx, time.Second) != nil {
				t.Fatalf("auditing the earlier poll through %s: %+v, %v", gateway.URL, report, err)
			}
		}
	}
	next := f.connect(settings.Gateways[0].URL)
	f.wholePoll(ctx, next)
	report, err := audit.Log(ctx, next, nil)
	f.must(err)
	if len(report.Findings) > 0 {
		t.Errorf("the audit of the log found %v", report.Findings)
	}
}

func (f *fixture) connect(url string) *client.Client {
	c, err := client.New(client.Config{Genesis: f.network.Genesis, Gateways: []string{url}})
	f.must(err)
	f.Cleanup(c.Close)
	return c
}

func (f *fixture) startGateway(binary string) genesis.Gateway {
	keys, port := f.TempDir(), devnet.PrivatePorts()
	key, err := keyfile.Generate(filepath.Join(keys, "identity.key"))
	f.must(err)
	public, err := port(nil)
	f.must(err)
	members, err := port(nil)
	f.must(err)
	process := exec.CommandContext(f.Context(), binary, "gateway", "--genesis", f.network.GenesisPath, "--keys", keys,
		"--listen", public, "--listen-members", members, "--advertise", members)
	f.must(process.Start())
	f.Cleanup(func() { process.Wait() })
	return genesis.Gateway{Key: genesis.Hex(keyfile.Public(key)), URL: "http://" + public, Address: members}
}

// wholePoll takes a poll of one voter to its result. All three members must store the ballot.
func (f *fixture) wholePoll(ctx context.Context, c *client.Client) uint64 {
	id, err := c.Request(ctx, f.network.Treasury, &api.JobSpec{
		Questions: []*api.Question{{Options: []string{"no", "yes"}, Min: 1, Max: 1}},
		Committee: 3, Threshold: 3, Registrar: keyfile.Public(f.network.Treasury),
		MaxVoters: 1, MinBallots: 1, ClosesMs: time.Now().Add(15 * time.Second).UnixMilli(),
	})
	f.must(err)
	f.client = c
	f.poll, err = c.Open(ctx, id)
	f.must(err)
	_, err = c.Cast(ctx, f.ballot(0, 1))
	f.must(err)
	observer := c.NewObserver()
	defer observer.Close()
	_, err = observer.Await(ctx, id)
	f.must(err)
	return id
}
