package cli

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/spf13/cobra"

	"github.com/quorumglass/quorumglass/internal/cli/clitest"
	"github.com/quorumglass/quorumglass/internal/cli/devnet"
	"github.com/quorumglass/quorumglass/internal/cli/devnet/devnettest"
)

// Two replicas of three still order the log and answer, but nothing new can be proved.
func TestEveryCommandKeepsItsTimeoutWithTooFewSigners(t *testing.T) {
	t.Parallel()
	binary := devnettest.Binary(t)
	s := clitest.On(t, binary, devnettest.Start(t, devnet.Config{Binary: binary, Ledgers: 3, Gateways: 2, Stakes: devnet.EqualStakes(4), FoundFlags: []string{"--signers=3"}}))
	s.Write("members.csv", "email\nann@example.org\nbob@example.org\ncy@example.org\n")
	s.Run(clitest.CreatePoll + "--closes " + clitest.Closes)
	ended := s.Pass("poll-1-credentials.csv")
	s.Run("vote " + ended + " For")
	s.Run(clitest.CreatePoll + "--spare 5")
	s.Run(clitest.CreatePoll + "--spare 6")
	s.Run(clitest.CreatePoll + "--spare 7")
	s.Run(clitest.CreatePoll + "--spare 8")
	for range 4 { // each command waits for its turn at a roll
		s.Run("roll create members.csv")
	}
	s.Write("election.yaml", "title: Officers\nroll: members.csv\ncloses: 1h\nearliest-close: 0s\ncontests:\n  - {title: Chair, options: [A, B]}\n  - {title: Clerk, options: [C, D]}\n")
	s.Run("election create election.yaml") // roll 10, and polls 11 and 12
	open := s.Pass("poll-2-credentials.csv")
	challenge := strings.Fields(s.Run("vote " + open + " For --challenge"))
	s.Write("early.json", s.Run("checkpoint get --json"))
	s.Run("settings propose next.json --draw-charge 2")
	for _, replica := range []string{"1", "2", "3"} {
		s.Run("settings sign next.json --key " + s.Network.Dir + "/replica-" + replica + "/keeper.key")
	}
	account := s.Run("key new other.key")
	seat := " --seat 3=" + s.Network.Ledgers[2].Address
	s.Run("handover plan roster" + seat)
	for range 3 {
		for _, n := range s.Network.Ledgers[:2] {
			s.Try(fmt.Sprintf("handover join roster --number %d --keys %s --data %s", n.Index+1, n.KeysDir, n.DataDir))
		}
		s.Try("handover join roster --number 3 --keys new-keys --data new-data --keeper " + account[:64]) // whoever has finished is refused
	}
	for _, replica := range []string{"1", "2", "3"} {
		s.Run("handover sign roster/charter.json --key " + s.Network.Dir + "/replica-" + replica + "/keeper.key")
	}
	s.Run("results 1 --wait")
	s.Run("export 1 --output first.zip")
	s.Write("late.json", s.Run("checkpoint get --json"))
	s.Network.Ledgers[2].Stop()

	site := httptest.NewServer(http.NotFoundHandler())
	defer site.Close()
	lines := []string{
		"poll notify 99 --callback " + site.URL + " --callback-secret " + strings.Repeat("A", 44),
		"signin --poll 99 --oidc-client-id polls --url " + site.URL + " --oidc-issuer " + site.URL,
		"results 1", "results 2", "audit 1", "audit 1 --quick", "audit log", "export 1", "odds", "balance", "transfer " + account[:64] + " 1",
		clitest.CreatePoll, clitest.CreatePoll + "--quote", "poll draft copy.yaml --copy 1", "poll show 2", "poll list", "poll cancel 3", "poll watch 99",
		"poll issue 2 --voters 1", "poll invite 3", "poll remind 4", "poll voters 5", "poll extend 2 --closes 4h", "poll close 2", "poll release 99",
		"roll create members.csv", "roll add 6 members.csv", "roll remove 7 ann@example.org", "roll replace 8 ann@example.org", "roll update 9 members.csv", "roll invite 6", "roll voters 7", "roll proxy 9 ann@example.org bob@example.org",
		"election quote election.yaml", "election create election.yaml --credentials again.csv", "election show 11", "election extend 11 --closes 2h", "election close 11", "election cancel 11",
		"election results 11", "election release 11", "election export 11", "election audit 11", "election certificate first.zip",
		"election strike 11 members.csv", "election paper 11 election.yaml",
		"vote " + ended + " For", "vote " + ended + " Against", "vote " + open + " For --challenge --save-in again", "ballot check " + challenge[len(challenge)-1], "receipt get 1 " + s.Serial(0),
		"checkpoint get", "checkpoint compare early.json late.json", "genesis fetch --genesis fetched.json",
		"settings show", "settings propose other.json", "settings submit next.json",
		"handover plan later" + seat, "handover submit roster/charter.json",
		"operator status --keys " + s.Network.Operators[0].KeysDir, "operator leave --keys " + s.Network.Operators[1].KeysDir,
		"operator name Shed --keys " + s.Network.Operators[2].KeysDir, "pages export site", "pages check " + site.URL,
	}
	var running sync.WaitGroup
	for _, line := range lines {
		running.Go(func() {
			// A command that takes its retries for progress runs for forty timeouts, and one that has none for ever.
			ctx, cancel := context.WithTimeout(t.Context(), 45*time.Second)
			defer cancel()
			began := time.Now()
			cmd := s.Command(ctx, line+" --timeout 2s")
			output, _ := cmd.CombinedOutput()
			t.Logf("%.1f s, exit %d: %.30s", time.Since(began).Seconds(), cmd.ProcessState.ExitCode(), line)
			if ctx.Err() != nil || strings.Contains(string(output), "--help") {
				t.Errorf("%s was mistyped, or did not end:\n%s", line, output)
			}
		})
	}
	running.Wait()

	// These ask no gateway, or make one short attempt.
	lines = append(lines, "count", "roll check", "receipt check", "key ", "genesis show", "genesis update", "settings sign", "handover join", "handover sign", "handover finish", "ledger ", "doctor")
	var visit func(*cobra.Command)
	visit = func(cmd *cobra.Command) {
		name := strings.TrimPrefix(cmd.CommandPath(), "quorumglass ")
		isRun := func(line string) bool { return strings.HasPrefix(line, name) || strings.HasPrefix(name, line) }
		if cmd.Flags().Lookup("timeout") != nil && !slices.ContainsFunc(lines, isRun) {
			t.Errorf("%q takes --timeout, and this test does not run it", name)
		}
		for _, child := range cmd.Commands() {
			visit(child)
		}
	}
	visit(newRoot())
}
