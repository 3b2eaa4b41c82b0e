package cli

import (
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/cli/devnet"
	"github.com/quorumglass/quorumglass/internal/cli/devnet/devnettest"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

func TestAResultOutlastsItsProofs(t *testing.T) {
	t.Parallel()
	s := &shell{T: t, binary: devnettest.Binary(t), dir: t.TempDir()}
	s.network = devnettest.Start(t, devnet.Config{Binary: s.binary, Gateways: 2, Stakes: devnet.EqualStakes(3), Retention: 5 * time.Second})
	s.env = envOf(s.network, s.binary)
	s.run("poll create " + s.ownKey() + "--option For --option Against --voters 3 --min-ballots 1 --committee 3 --closes " + closes)
	s.run("vote " + s.pass("poll-1-credentials.csv") + " Against")
	c, err := client.New(client.Config{Genesis: s.network.Genesis, Gateways: s.network.GatewayURLs()})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	unused, err := strconv.ParseUint(s.serial(2), 10, 32)
	if err != nil {
		t.Fatal(err)
	}
	revocation, err := c.Sign(t.Context(), s.network.Treasury, &api.Write{Action: &api.Write_ChangeRoll{ChangeRoll: &api.ChangeRoll{
		Roll: 1, Registrar: keyfile.Public(s.network.Treasury), Generations: []*api.Generation{{Serial: uint32(unused), Generation: client.Withdrawn}},
	}}})
	if err != nil {
		t.Fatal(err)
	}
	if _, err := c.Settle(t.Context(), revocation); err != nil {
		t.Fatal(err)
	}

	var shown string
	for giveUp := time.Now().Add(5 * time.Minute); !strings.Contains(shown, "only that the signed log has"); time.Sleep(time.Second) {
		shown, _ = s.try("results 1 --wait")
		if time.Now().After(giveUp) {
			t.Fatalf("there is no result without proofs:\n%s", shown)
		}
	}
	if report := s.run("results 1 --html"); !strings.Contains(report, "Against: 1 vote</dd>") || strings.Contains(report, "proofs show") || strings.Contains(shown, "proofs show") {
		t.Errorf("the result is wrong, or claims proofs that are gone:\n%s\n%s", shown, report)
	}
	if table := s.run("results 1 --csv"); !strings.Contains(table, "retention") {
		t.Errorf("the CSV comes with no warning:\n%s", table)
	}
	for range 2 { // the second goes on from the first
		if voters := s.run("poll voters 1"); !strings.Contains(voters, "1 of 3") {
			t.Errorf("who has voted is kept for good, but it says:\n%s", voters)
		}
	}
	s.refused(exitUnavailable, "retention", "audit 1")
	s.refused(exitUnavailable, "retention", "export 1")
	if _, err := c.Settle(t.Context(), revocation); err != nil {
		t.Errorf("a revocation that was made is now %v", err)
	}
}
