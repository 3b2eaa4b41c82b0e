package pollcmd

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/cli/clitest"
	"github.com/quorumglass/quorumglass/internal/cli/command"
	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/resultview"
)

func TestAPollOfVersion3FromCreateToResults(t *testing.T) {
	s := clitest.NewThirdEdition(t)
	s.Run("poll create --option For --option Against --roll members.csv --min-ballots 2 --closes 25s")
	ann, name := s.Pass("poll-1-credentials.csv"), "poll-1-serial-"+s.Serial(0)
	s.Run("vote --challenge " + ann + " Against")
	challenges, _ := filepath.Glob(filepath.Join(s.Dir, "*challenge*"))
	s.Says("ballot check "+filepath.Base(challenges[0]), "poll 1", "Against")
	if said := s.Says("vote "+ann+" For", "was counted in poll 1"); strings.Contains(strings.ToLower(said), "in line") || !strings.HasPrefix(ann, "qg3") {
		t.Errorf("with %.3s…, vote says:\n%s", ann, said)
	}
	s.Run("poll issue 1 --replace bob@example.org --credentials bob.csv")
	s.Run("vote " + s.Pass("bob.csv") + " For")
	s.Run("receipt get 1 " + s.Serial(0))
	s.Run(fmt.Sprintf("receipt check %[1]s.receipt.json %[1]s.ballot", name))
	s.Says("poll show 1", "2 of 3", "1 voter number", "North, South")

	dead, live := s.Network.GatewayURLs()[0], " --gateway "+s.Network.GatewayURLs()[1]
	s.Network.Gateways[0].Kill()
	const warning = "One gateway was out near the close while the others served"
	s.Says("results 1 --wait"+live, "2 of 3 voted", warning, "Group North")
	s.Says("results 1 --csv"+live, "keepers' boxes", warning)
	s.Says("results 1 --html"+live, warning)
	s.Says("results 1 --json"+live, dead)
	s.Says("audit 1"+live, warning, dead)
}

func TestARollOfTenNeverRunsOutOfPasses(t *testing.T) {
	s := clitest.NewThirdEdition(t)
	s.Run("poll create --option For --option Against --voters 10 --closes 3h")
	first, serial := s.Pass("poll-1-credentials.csv"), s.Serial(0)
	replace := "poll issue 1 --replace " + serial
	pass := func(generation int) string {
		return s.Pass(fmt.Sprintf("poll-1-credentials-from-%s-replacement-%d.csv", serial, generation))
	}
	restore := s.BackUpRegister()
	s.Run(replace)
	s.KilledOnceSent(replace)
	s.Run(replace)
	restore()
	s.Run(replace)

	s.LoseRegister(1)
	s.Run("poll issue 1 --first 0 --voters 10 --credentials again.csv")
	if s.Pass("again.csv") != pass(3) {
		t.Error("a register that is made again lacks the latest pass")
	}
	s.Refused(command.ExitRefused, "revoked", "vote "+first+" For")
	s.Refused(command.ExitRefused, "revoked", "vote "+pass(2)+" For")
	s.Says("vote "+pass(3)+" For", "voter "+serial+" was counted")
	s.Refused(command.ExitRefused, "cannot be taken back", replace)
	s.Run("poll issue 1 --voters 1 --credentials late.csv")
	s.Says("vote "+s.Pass("late.csv")+" For", "voter 10 was counted")
}

func TestAnOldRegisterOfAPollWithNoRollIsRefused(t *testing.T) {
	s := clitest.NewThirdEdition(t)
	s.Run("poll create --option For --option Against --spare 9 --closes 3h")
	for _, name := range []string{"wrong", "right", "late"} {
		s.Write(name+".csv", "email\n"+name+"@example.org\n")
	}
	s.Run("poll issue 1 --first 0 --roll wrong.csv")
	restore := s.BackUpRegister()
	s.Run("poll issue 1 --first 1 --replace wrong@example.org --address right@example.org")
	restore()
	s.Refused(command.ExitUsage, "out of date", "poll issue 1 --first 2 --roll right.csv")
	s.Run("poll issue 1 --recall --replace 0 --address right@example.org")
	s.Refused(command.ExitUsage, "has voter number 0", "poll issue 1 --first 2 --roll right.csv")

	restore = s.BackUpRegister()
	s.Run("poll issue 1 --first 2 --roll late.csv")
	restore()
	s.Refused(command.ExitUsage, "out of date", "poll issue 1 --first 3 --roll late.csv")
	s.Run("poll issue 1 --recall --roll late.csv")
	s.Refused(command.ExitUsage, "has a pass already", "poll issue 1 --first 3 --roll late.csv")
	s.Run("poll issue 1 --first 3")
	s.Run("poll issue 1 --first 4")
}

func TestAMemberCountsOnceThoughTheLedgerLosesTheirReplacement(t *testing.T) {
	s := clitest.NewThirdEdition(t)
	s.Run("poll create --option For --option Against --voters 10 --spare 2 --closes 3h")
	copyDisks := func(from, to string) {
		replica := s.Network.Ledgers[0]
		s.Network.Stop()
		var err error
		dirs := []string{replica.KeysDir, replica.DataDir, replica.BoxDir}
		// A gateway that witnessed the loss would keep the ledger closed, and an operator would exit.
		for _, node := range slices.Concat(s.Network.Gateways, s.Network.Operators) {
			dirs = append(dirs, node.KeysDir)
		}
		for _, dir := range dirs {
			err = errors.Join(err, clitest.CopyFolder(dir+from, dir+to))
		}
		if err := errors.Join(err, s.Network.Start(t.Context())); err != nil {
			t.Fatal(err)
		}
	}
	s.Write("other.json", s.Read(s.Register(1)))
	copyDisks("", ".copy")
	s.Run("poll issue 1 --credentials new.csv --replace " + s.Serial(0))
	s.Run("poll issue 1 --credentials lost.csv --replace " + s.Serial(1))
	copyDisks(".copy", "")
	s.Run("vote " + s.Pass("new.csv") + " For")
	s.Refused(command.ExitRefused, "another ballot", "vote "+s.Pass("poll-1-credentials.csv")+" For")
	s.Run("poll issue 1 --voters 1")
	s.Says("poll show 1", "1 of 11")
	s.Run("poll issue 1 --register other.json --recall --voters 1")

	// Each copy has now raised this number to generation 1.
	s.Run("poll issue 1 --register other.json --address right@example.org --replace " + s.Serial(1))
	s.Write("right.csv", "email\nright@example.org\n")
	s.Refused(command.ExitUsage, "out of date", "poll issue 1 --roll right.csv")
}

func TestAResultSaysThatItsPollWasFull(t *testing.T) {
	t.Parallel()
	bubble.Run(t, bubble.Config{Genesis: func(g *genesis.Genesis) { g.Edition = genesis.BoxEdition }}, func(t *testing.T, n *bubble.Network) {
		spec := n.Spec(5 * time.Second)
		spec.MaxVoters, spec.MaxWeight = 3, 3
		full, whole := n.Request(spec), n.Request(spec)
		for serial := range uint32(3) {
			_, err := whole.Vote(serial, voting.Answer{0})
			_, heavy := full.VoteWith(organising.New(n.Client).Issue(n.Treasury, full.ID, serial, uint64(1+serial)), voting.Answer{0})
			if err != nil || (api.ReasonOf(heavy) == api.Reason_REASON_OVER_WEIGHT) != (serial == 2) {
				t.Fatalf("voter %d gets %v, and %v", serial, err, heavy)
			}
		}
		for _, p := range []*bubble.Poll{full, whole} {
			var text strings.Builder
			if resultview.New(p.Result()).WriteText(&text); strings.Contains(text.String(), "was full") != (p == full) {
				t.Errorf("the result says:\n%s", &text)
			}
		}
	})
}

func TestAReplacementThatWasOvertakenUnsentIsPlannedAgain(t *testing.T) {
	s := clitest.NewThirdEdition(t)
	s.Run(clitest.CreatePoll)
	s.Write("other.json", s.Read(s.Register(1)))
	const replace = "poll issue 1 --replace ann@example.org --address right@example.org --credentials ann.csv"
	s.KilledBeforeSending(replace)
	s.Run("poll issue 1 --register other.json --replace bob@example.org")
	s.Run(replace)
	s.Run("poll issue 1 --first 0 --roll members.csv --credentials again.csv")
	if again := s.Read("again.csv"); s.Pass("again.csv") != s.Pass("ann.csv") || strings.Contains(again, "ann@") {
		t.Errorf("the first roll now gives:\n%s", again)
	}
	s.Run("vote " + s.Pass("ann.csv") + " For")
}

func TestARequestOfVersion3HasItsListsDigestAndTheOrganisersConsent(t *testing.T) {
	s := clitest.NewThirdEdition(t)
	s.Run(clitest.CreatePoll + " --votes-may-show")
	s.LoseRegister(1)
	s.Write("sorted.csv", "name,email,group\nBob,bob@example.org,North\nAnn,ann@example.org,North\nCy,cy@example.org,South\n")
	s.Refused(command.ExitUsage, "not the roll that poll 1 began with", "poll issue 1 --first 0 --roll sorted.csv")
	s.Run("poll issue 1 --first 0 --roll members.csv --credentials again.csv")
	if s.Read("again.csv") != s.Read("poll-1-credentials.csv") {
		t.Error("the first roll gets other passes the second time")
	}
	c, err := client.New(client.Config{Genesis: s.Network.Genesis, Gateways: s.Network.GatewayURLs()})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	if job, err := c.AnyRecord(t.Context(), 1); len(job.Spec().GetListDigest()) == 0 || !job.Spec().GetVotesMayShow() {
		t.Errorf("the request is %v: %v", job.Spec(), err)
	}
}
