package cli

import (
	"bytes"
	"context"
	"encoding/csv"
	"errors"
	"fmt"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/api/apiconnect"
	"github.com/quorumglass/quorumglass/internal/cli/devnet"
	"github.com/quorumglass/quorumglass/internal/cli/devnet/devnettest"
	"github.com/quorumglass/quorumglass/internal/net/client"
)

func (s *shell) must(err error) {
	s.Helper()
	if err != nil {
		s.Fatal(err)
	}
}

// losing follows the runbook's reset, from a copy of the first replica's data that lacks some work.
func (s *shell) losing(work func()) {
	source, old := s.network.Ledgers[0], s.TempDir()
	source.Stop()
	s.must(errors.Join(os.CopyFS(old, os.DirFS(source.DataDir)), source.Start()))
	work()

	folders := func(n *devnet.Node) string { return fmt.Sprintf(" --keys %s --data %s", n.KeysDir, n.DataDir) }
	plan := "ledger reset plan plan.json"
	for _, n := range s.network.Ledgers {
		n.Kill()
		s.must(os.RemoveAll(n.DataDir))
		if n == source {
			s.must(os.CopyFS(source.DataDir, os.DirFS(old)))
		}
		s.run("ledger reset floor " + n.Name + ".json" + folders(n))
		plan += " " + n.Name + ".json"
	}
	s.says(plan+folders(source), "MAY BE LOST", "Every open poll fails", "with the same keys")
	for _, n := range s.network.Ledgers {
		s.run("ledger reset sign plan.json --key " + filepath.Join(n.KeysDir, "..", "keeper.key"))
	}
	for _, n := range s.network.Ledgers {
		s.run("ledger reset apply plan.json --accept-loss" + folders(n))
		s.must(n.Start())
	}
}

func (s *shell) passes(name string) (passes []string) {
	text, err := os.ReadFile(filepath.Join(s.dir, name))
	s.must(err)
	rows, err := csv.NewReader(bytes.NewReader(text)).ReadAll()
	s.must(err)
	for _, row := range rows[1:] {
		passes = append(passes, row[3])
	}
	return passes
}

func (s *shell) gatewayWithEras(eras [][]byte) string {
	offer := *s.network.Genesis
	offer.Eras = eras
	server := httptest.NewServer(connect.NewUnaryHandlerSimple(apiconnect.GatewayServiceGetGenesisProcedure,
		func(context.Context, *api.GetGenesisRequest) (*api.GetGenesisResponse, error) {
			return &api.GetGenesisResponse{Genesis: string(offer.Marshal())}, nil
		}))
	s.Cleanup(server.Close)
	return server.URL
}

// Version 2.1 counted both of Ann's passes, and the lost poll's three turned the next one's 5-0 into 2-3.
func TestNoPassOutlivesAResetWithLoss(t *testing.T) {
	t.Parallel()
	binary := devnettest.Binary(t)
	s := shellOn(t, binary, devnettest.Start(t, devnet.Config{Binary: binary, Ledgers: 3, Gateways: 2, Stakes: devnet.EqualStakes(4)}))
	s.run("poll create --title Kept --option Yes --option No --roll members.csv --closes 3h")
	s.losing(func() {
		s.run("poll issue 1 --replace ann@example.org --credentials ann.csv")
		s.run("vote " + s.passes("poll-1-credentials.csv")[1] + " No")
		s.run("poll create --title Lost --option Yes --option No --voters 5 --closes 3h")
	})

	// Requests are refused until the operators have new keys.
	const create = "poll create --title Next --option Yes --option No --voters 5 --credentials next.csv --closes " + closes
	for deadline := time.Now().Add(2 * time.Minute); ; time.Sleep(time.Second) {
		output, err := s.try(create)
		if err == nil {
			break
		}
		if time.Now().After(deadline) {
			t.Fatalf("no poll can be made after the reset: %v\n%s", err, output)
		}
	}
	// The first genesis file knows of no reset, but the gateways do.
	s.refused(exitCheckFailed, "does not count", "receipt check poll-1-serial-"+s.serial(1)+receiptExtension)
	for _, pass := range s.passes("poll-2-credentials.csv")[:3] {
		s.refused(exitRefused, "lost when the ledger was reset", "vote "+pass+" No")
	}
	for _, pass := range s.passes("next.csv") {
		s.says("vote "+pass+" Yes", "was counted")
	}
	for _, pass := range slices.Concat(s.passes("ann.csv"), s.passes("poll-1-credentials.csv")[:1]) {
		s.refused(exitPollFailed, "LedgerReset", "vote "+pass+" No")
	}
	pass, err := client.ParsePass(s.pass("next.csv"))
	s.must(err)
	next := fmt.Sprint(pass.RollID())
	if said := s.says("results --wait "+next, "5 of 5 voted"); !regexp.MustCompile(`Yes\s+5\b`).MatchString(said) {
		t.Errorf("five voted Yes:\n%s", said)
	}
	s.run("audit " + next)

	receipt := fmt.Sprintf("poll-1-serial-%s.receipt.json", s.serial(1))
	const fresh = " --genesis fresh.json"
	s.write("fresh.json", string(s.network.Genesis.Marshal()))
	s.run("genesis update " + filepath.Join(s.network.Ledgers[0].KeysDir, "eras.json") + fresh)
	s.refused(exitCheckFailed, "lost when the ledger was reset", "receipt check "+receipt+fresh)
	s.says("genesis fetch"+fresh, "no era was added")
	for _, eras := range [][][]byte{nil, {[]byte("no record")}} {
		s.write("stale.json", string(s.network.Genesis.Marshal()))
		for _, file := range []string{"stale.json", fmt.Sprint("new", len(eras), ".json")} {
			s.run("genesis fetch --genesis " + file + " --gateway " + s.gatewayWithEras(eras) + "," + strings.Join(s.network.GatewayURLs(), ","))
			if !strings.Contains(s.read(file), `"eras"`) {
				t.Errorf("a gateway that offers the eras %q hid the true one from %s", eras, file)
			}
		}
	}
	s.says("poll show 1", "LedgerReset")
	s.says("audit log", "reset the ledger")
	for _, line := range []string{"results 1", "results 2", "vote " + s.passes("poll-1-credentials.csv")[1] + " No", "audit 1 --receipt " + receipt} {
		if said, err := s.try(line); err == nil || !strings.Contains(strings.ToLower(said), "reset") {
			t.Errorf("%s ends with %v, and does not tell of the reset:\n%s", line, err, said)
		}
	}
}
