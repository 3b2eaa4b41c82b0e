package votecmd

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
	"github.com/quorumglass/quorumglass/internal/cli/clitest"
	"github.com/quorumglass/quorumglass/internal/cli/command"
	"github.com/quorumglass/quorumglass/internal/cli/devnet"
	"github.com/quorumglass/quorumglass/internal/cli/devnet/devnettest"
	"github.com/quorumglass/quorumglass/internal/net/client"
)

func must(s *clitest.Shell, err error) {
	s.Helper()
	if err != nil {
		s.Fatal(err)
	}
}

// losing follows the runbook's reset, from a copy of the first replica's data that lacks some work.
func losing(s *clitest.Shell, work func()) {
	source, old := s.Network.Ledgers[0], s.TempDir()
	source.Stop()
	must(s, errors.Join(os.CopyFS(old, os.DirFS(source.DataDir)), source.Start()))
	work()

	folders := func(n *devnet.Node) string { return fmt.Sprintf(" --keys %s --data %s", n.KeysDir, n.DataDir) }
	plan := "ledger reset plan plan.json"
	for _, n := range s.Network.Ledgers {
		n.Kill()
		must(s, os.RemoveAll(n.DataDir))
		if n == source {
			must(s, os.CopyFS(source.DataDir, os.DirFS(old)))
		}
		s.Run("ledger reset floor " + n.Name + ".json" + folders(n))
		plan += " " + n.Name + ".json"
	}
	s.Says(plan+folders(source), "MAY BE LOST", "Every open poll fails", "with the same keys")
	for _, n := range s.Network.Ledgers {
		s.Run("ledger reset sign plan.json --key " + filepath.Join(n.KeysDir, "..", "keeper.key"))
	}
	for _, n := range s.Network.Ledgers {
		s.Run("ledger reset apply plan.json --accept-loss" + folders(n))
		must(s, n.Start())
	}
}

func passes(s *clitest.Shell, name string) (passes []string) {
	text, err := os.ReadFile(filepath.Join(s.Dir, name))
	must(s, err)
	rows, err := csv.NewReader(bytes.NewReader(text)).ReadAll()
	must(s, err)
	for _, row := range rows[1:] {
		passes = append(passes, row[3])
	}
	return passes
}

func gatewayWithEras(s *clitest.Shell, eras [][]byte) string {
	offer := *s.Network.Genesis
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
	s := clitest.On(t, binary, devnettest.Start(t, devnet.Config{Binary: binary, Ledgers: 3, Gateways: 2, Stakes: devnet.EqualStakes(4)}))
	s.Run("poll create --title Kept --option Yes --option No --roll members.csv --closes 3h")
	losing(s, func() {
		s.Run("poll issue 1 --replace ann@example.org --credentials ann.csv")
		s.Run("vote " + passes(s, "poll-1-credentials.csv")[1] + " No")
		s.Run("poll create --title Lost --option Yes --option No --voters 5 --closes 3h")
	})

	// Requests are refused until the operators have new keys.
	const create = "poll create --title Next --option Yes --option No --voters 5 --credentials next.csv --closes " + clitest.Closes
	for deadline := time.Now().Add(2 * time.Minute); ; time.Sleep(time.Second) {
		output, err := s.Try(create)
		if err == nil {
			break
		}
		if time.Now().After(deadline) {
			t.Fatalf("no poll can be made after the reset: %v\n%s", err, output)
		}
	}
	// The first genesis file knows of no reset, but the gateways do.
	s.Refused(command.ExitCheckFailed, "does not count", "receipt check poll-1-serial-"+s.Serial(1)+receiptExtension)
	for _, pass := range passes(s, "poll-2-credentials.csv")[:3] {
		s.Refused(command.ExitRefused, "lost when the ledger was reset", "vote "+pass+" No")
	}
	for _, pass := range passes(s, "next.csv") {
		s.Says("vote "+pass+" Yes", "was counted")
	}
	for _, pass := range slices.Concat(passes(s, "ann.csv"), passes(s, "poll-1-credentials.csv")[:1]) {
		s.Refused(command.ExitPollFailed, "LedgerReset", "vote "+pass+" No")
	}
	pass, err := client.ParsePass(s.Pass("next.csv"))
	must(s, err)
	next := fmt.Sprint(pass.RollID())
	if said := s.Says("results --wait "+next, "5 of 5 voted"); !regexp.MustCompile(`Yes\s+5\b`).MatchString(said) {
		t.Errorf("five voted Yes:\n%s", said)
	}
	s.Run("audit " + next)

	receipt := fmt.Sprintf("poll-1-serial-%s.receipt.json", s.Serial(1))
	const fresh = " --genesis fresh.json"
	s.Write("fresh.json", string(s.Network.Genesis.Marshal()))
	s.Run("genesis update " + filepath.Join(s.Network.Ledgers[0].KeysDir, "eras.json") + fresh)
	s.Refused(command.ExitCheckFailed, "lost when the ledger was reset", "receipt check "+receipt+fresh)
	s.Says("genesis fetch"+fresh, "no era was added")
	for _, eras := range [][][]byte{nil, {[]byte("no record")}} {
		s.Write("stale.json", string(s.Network.Genesis.Marshal()))
		for _, file := range []string{"stale.json", fmt.Sprint("new", len(eras), ".json")} {
			s.Run("genesis fetch --genesis " + file + " --gateway " + gatewayWithEras(s, eras) + "," + strings.Join(s.Network.GatewayURLs(), ","))
			if !strings.Contains(s.Read(file), `"eras"`) {
				t.Errorf("a gateway that offers the eras %q hid the true one from %s", eras, file)
			}
		}
	}
	s.Says("poll show 1", "LedgerReset")
	s.Says("audit log", "reset the ledger")
	for _, line := range []string{"results 1", "results 2", "vote " + passes(s, "poll-1-credentials.csv")[1] + " No", "audit 1 --receipt " + receipt} {
		if said, err := s.Try(line); err == nil || !strings.Contains(strings.ToLower(said), "reset") {
			t.Errorf("%s ends with %v, and does not tell of the reset:\n%s", line, err, said)
		}
	}
}
