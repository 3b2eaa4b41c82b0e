package cli

import (
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/cli/clitest"
	"github.com/quorumglass/quorumglass/internal/cli/command"
	"github.com/quorumglass/quorumglass/internal/cli/devnet"
	"github.com/quorumglass/quorumglass/internal/cli/devnet/devnettest"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

func TestAResultOutlastsItsProofs(t *testing.T) {
	t.Parallel()
	s := &clitest.Shell{T: t, Binary: devnettest.Binary(t), Dir: t.TempDir()}
	s.Network = devnettest.Start(t, devnet.Config{Binary: s.Binary, Gateways: 2, Stakes: devnet.EqualStakes(3), Retention: 5 * time.Second})
	s.Env = clitest.EnvOf(s.Network, s.Binary)
	s.Run("poll create " + s.OwnKey() + "--option For --option Against --voters 3 --min-ballots 1 --committee 3 --closes " + clitest.Closes)
	s.Run("vote " + s.Pass("poll-1-credentials.csv") + " Against")
	c, err := client.New(client.Config{Genesis: s.Network.Genesis, Gateways: s.Network.GatewayURLs()})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	unused, err := strconv.ParseUint(s.Serial(2), 10, 32)
	if err != nil {
		t.Fatal(err)
	}
	revocation, err := c.Sign(t.Context(), s.Network.Treasury, &api.Write{Action: &api.Write_ChangeRoll{ChangeRoll: &api.ChangeRoll{
		Roll: 1, Registrar: keyfile.Public(s.Network.Treasury), Generations: []*api.Generation{{Serial: uint32(unused), Generation: organising.Withdrawn}},
	}}})
	if err != nil {
		t.Fatal(err)
	}
	if _, err := c.Settle(t.Context(), revocation); err != nil {
		t.Fatal(err)
	}

	var shown string
	for giveUp := time.Now().Add(5 * time.Minute); !strings.Contains(shown, "only that the signed log has"); time.Sleep(time.Second) {
		shown, _ = s.Try("results 1 --wait")
		if time.Now().After(giveUp) {
			t.Fatalf("there is no result without proofs:\n%s", shown)
		}
	}
	if report := s.Run("results 1 --html"); !strings.Contains(report, "Against: 1 vote</dd>") || strings.Contains(report, "proofs show") || strings.Contains(shown, "proofs show") {
		t.Errorf("the result is wrong, or claims proofs that are gone:\n%s\n%s", shown, report)
	}
	if table := s.Run("results 1 --csv"); !strings.Contains(table, "retention") {
		t.Errorf("the CSV comes with no warning:\n%s", table)
	}
	for range 2 { // the second goes on from the first
		if voters := s.Run("poll voters 1"); !strings.Contains(voters, "1 of 3") {
			t.Errorf("who has voted is kept for good, but it says:\n%s", voters)
		}
	}
	s.Refused(command.ExitUnavailable, "retention", "audit 1")
	s.Refused(command.ExitUnavailable, "retention", "export 1")
	if _, err := c.Settle(t.Context(), revocation); err != nil {
		t.Errorf("a revocation that was made is now %v", err)
	}
}
