package client_test

import (
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/client"
	"github.com/quorumglass/quorumglass/internal/cli/devnet"
	"github.com/quorumglass/quorumglass/internal/cli/devnet/devnettest"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
)

func TestAnOlderCopyOfALaunchsFilePaysForNothingTwice(t *testing.T) {
	t.Parallel()
	running := devnettest.Start(t, devnet.Config{Gateways: 1, Stakes: devnet.EqualStakes(3)})
	ctx, file := t.Context(), filepath.Join(t.TempDir(), "launch")
	if err := running.AwaitEdition(ctx, genesis.SixthEdition); err != nil {
		t.Fatal(err)
	}
	network, list := must(client.Connect(running.GenesisPath, running.GatewayURLs()...)), make([]client.Voter, 6)
	roll := must(network.StandingRoll(ctx, running.Treasury, must(network.CreateRoll(ctx, running.Treasury, client.Members{Voters: list}))))
	e := client.Election{Title: "Elections", Voters: list, Closes: time.Now().Add(time.Hour)}
	for _, title := range []string{"President", "Treasurer"} {
		e.Contests = append(e.Contests, client.Contest{Poll: client.Poll{Title: title, Questions: []client.Question{{Options: []string{"a", "b"}}}, Committee: 3}})
	}
	first := must(roll.CreateElection(ctx, e, file))

	var kept map[string]any
	err := json.Unmarshal(must(os.ReadFile(file)), &kept)
	delete(kept["writes"].(map[string]any), "1")
	if err != nil || os.WriteFile(file, must(json.Marshal(kept)), 0o600) != nil {
		t.Fatal("cannot put the file back as it was after the first contest", err)
	}
	if again := must(roll.CreateElection(ctx, e, file)); !slices.Equal(again, first) {
		t.Errorf("the polls were %v, and then %v", first, again)
	}
}
