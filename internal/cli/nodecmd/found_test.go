package nodecmd

import (
	"encoding/json"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/cli/command"
	"github.com/quorumglass/quorumglass/internal/cli/devnet"
	"github.com/quorumglass/quorumglass/internal/cli/devnet/devnettest"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

func somePublicKey(t *testing.T) string {
	key, err := keyfile.Generate(filepath.Join(t.TempDir(), "key"))
	if err != nil {
		t.Fatal(err)
	}
	return fmt.Sprintf("%x", keyfile.Public(key))
}

// founded runs "found plan" or "found alone", and returns what it wrote.
func founded(t *testing.T, how string, replicas int, flags ...string) (g genesis.Genesis, err error) {
	folder := filepath.Join(t.TempDir(), "founding")
	args := []string{"found", how, folder, "--fund", somePublicKey(t) + "=1"}
	for i := range replicas {
		args = append(args, fmt.Sprintf("--replica=l%d.example.org:7400", i))
	}
	root := command.Group("quorumglass", "", FoundCommand())
	root.SetOut(io.Discard)
	root.SetArgs(append(args, flags...))
	if err := root.Execute(); err != nil {
		return g, err
	}
	data, err := os.ReadFile(filepath.Join(folder, map[string]string{"plan": "plan.json", "alone": "genesis.json"}[how]))
	if err == nil {
		err = json.Unmarshal(data, &g)
	}
	return g, err
}

func TestNoOneKeeperCanForkByDefault(t *testing.T) {
	for keepers, want := range map[int]int{1: 1, 2: 2, 4: 3, 5: 4, 6: 5, 7: 5} {
		if g, err := founded(t, "plan", keepers); err != nil || g.Signers != want {
			t.Errorf("%d keepers got %d signers, and %v", keepers, g.Signers, err)
		}
		if g, err := founded(t, "alone", keepers); err != nil || g.Signers != want {
			t.Errorf("%d replicas of one party got %d signers, and %v", keepers, g.Signers, err)
		}
	}
	if _, err := founded(t, "plan", 3); !strings.Contains(fmt.Sprint(err), "--signers 2") {
		t.Errorf("three keepers who did not choose got %v", err)
	}
	if g, err := founded(t, "plan", 3, "--signers=2"); err != nil || g.Signers != 2 {
		t.Errorf("three who did got %d signers, and %v", g.Signers, err)
	}
	if g, err := founded(t, "alone", 3); err != nil || g.Signers != 2 {
		t.Errorf("one party got %d signers, and %v", g.Signers, err)
	}
}

func TestAPublicGatewayNeedsHTTPS(t *testing.T) {
	at := func(scheme string) string {
		return somePublicKey(t) + "," + scheme + "://vote.example.org,vote.example.org:7402"
	}
	for _, test := range []struct {
		scheme               string
		isPrivate, isRefused bool
	}{{"http", false, true}, {"http", true, false}, {"https", false, false}} {
		flags := []string{"--gateway", at(test.scheme), fmt.Sprint("--allow-private=", test.isPrivate)}
		_, planning := founded(t, "plan", 1, flags...)
		_, founding := founded(t, "alone", 1, flags...)
		_, adding := changeGateways(nil, []string{at(test.scheme)}, nil, test.isPrivate)
		for _, err := range []error{planning, founding, adding} {
			if (err != nil) != test.isRefused || (err != nil && !strings.Contains(err.Error(), "must begin with https://")) {
				t.Errorf("%+v: got %v", test, err)
			}
		}
	}
}

func TestTheDefaultCapacitySellsADayOfLargePollsAndOnlyWhatAShardServesAtOnce(t *testing.T) {
	g, err := founded(t, "plan", 1)
	if err != nil {
		t.Fatal(err)
	}
	t.Parallel()
	// Loads add up, so a tenth of the capacity must sell a tenth of the polls.
	network := devnettest.Start(t, devnet.Config{Ledgers: 1, Gateways: 1, Stakes: devnet.EqualStakes(3), Profile: "toy",
		FoundFlags: []string{fmt.Sprint("--capacity=", g.Capacity/10)}})
	c, err := client.New(client.Config{Genesis: network.Genesis, Gateways: network.GatewayURLs()})
	if err != nil {
		t.Fatal(err)
	}
	request := func(closes time.Time) error {
		_, err := organising.New(c).Request(t.Context(), network.Treasury, &api.JobSpec{
			Questions: []*api.Question{{Options: []string{"a", "b"}, Min: 1, Max: 1}},
			Committee: 3, Threshold: 2, Registrar: keyfile.Public(network.Treasury),
			MaxVoters: 55_000, MaxWeight: 55_000, MinBallots: 100,
			ClosesMs: closes.UnixMilli(), KeygenWindowMs: (10 * time.Minute).Milliseconds(),
		})
		return err
	}
	first := time.Now().Add(24 * time.Hour)
	for i := range 30 {
		if err := request(first.Add(time.Duration(i/2) * 6 * time.Minute)); err != nil {
			t.Fatalf("poll %d: %v", i+1, err)
		}
	}
	if err := request(first); api.ReasonOf(err) != api.Reason_REASON_NETWORK_FULL {
		t.Errorf("a third poll at one close, which stands for 5,500 ballots a second, got %v", err)
	}
}

func TestNoOneMachineOfSeveralCanExposeAWidePollByDefault(t *testing.T) {
	for flags, want := range map[string]bool{
		"--replica=a:1,b:1,c:1":                         false,
		"--replica=a:1,b:1,c:1 --allow-wide-polls":      true,
		"--replica=a:1,b:1,c:1,d:1":                     true,
		"--replica=a:1,a:2,a:3":                         true,
		"--replica=127.0.0.1:1,127.0.0.2:2,localhost:3": true,
	} {
		if g, err := founded(t, "alone", 0, strings.Fields(flags)...); err != nil || g.AllowsWide(g.Settings) != want {
			t.Errorf("%s: want %t: %v", flags, want, err)
		}
	}
}
