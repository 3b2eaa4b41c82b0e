package cli

import (
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/cli/devnet"
	"github.com/quorumglass/quorumglass/internal/cli/devnet/devnettest"
	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
)

func newThirdEditionShell(t *testing.T) *shell {
	t.Parallel()
	binary := devnettest.Binary(t)
	return shellOn(t, binary, devnettest.Start(t, devnet.Config{Binary: binary, Gateways: 2, Stakes: devnet.EqualStakes(4)}))
}

func (s *shell) says(line string, words ...string) string {
	s.Helper()
	output := s.run(line)
	for _, want := range words {
		if !strings.Contains(output, want) {
			s.Errorf("%s does not say %q:\n%s", line, want, output)
		}
	}
	return output
}

func TestAPollOfVersion3FromCreateToResults(t *testing.T) {
	s := newThirdEditionShell(t)
	s.run("poll create --option For --option Against --roll members.csv --min-ballots 2 --closes 25s")
	ann, name := s.pass("poll-1-credentials.csv"), "poll-1-serial-"+s.serial(0)
	s.run("vote --challenge " + ann + " Against")
	challenges, _ := filepath.Glob(filepath.Join(s.dir, "*challenge*"))
	s.says("ballot check "+filepath.Base(challenges[0]), "poll 1", "Against")
	if said := s.says("vote "+ann+" For", "was counted in poll 1"); strings.Contains(strings.ToLower(said), "in line") || !strings.HasPrefix(ann, "qg3") {
		t.Errorf("with %.3s…, vote says:\n%s", ann, said)
	}
	s.run("poll issue 1 --replace bob@example.org --credentials bob.csv")
	s.run("vote " + s.pass("bob.csv") + " For")
	s.run("receipt get 1 " + s.serial(0))
	s.run(fmt.Sprintf("receipt check %[1]s.receipt.json %[1]s.ballot", name))
	s.says("poll show 1", "2 of 3", "1 voter number", "North, South")

	dead, live := s.network.GatewayURLs()[0], " --gateway "+s.network.GatewayURLs()[1]
	s.network.Gateways[0].Kill()
	s.says("results 1 --wait"+live, "2 of 3 voted", dead, "Group North")
	s.says("results 1 --csv"+live, "keepers' boxes", dead)
	s.says("results 1 --html"+live, dead)
}

func TestARollOfTenNeverRunsOutOfPasses(t *testing.T) {
	s := newThirdEditionShell(t)
	s.run("poll create --option For --option Against --voters 10 --closes 3h")
	first, serial := s.pass("poll-1-credentials.csv"), s.serial(0)
	replace := "poll issue 1 --replace " + serial
	pass := func(generation int) string {
		return s.pass(fmt.Sprintf("poll-1-credentials-from-%s-replacement-%d.csv", serial, generation))
	}
	restore := s.backUpRegister()
	s.run(replace)
	s.killedOnceSent(replace)
	s.run(replace)
	restore()
	s.run(replace)

	s.loseRegister(1)
	s.run("poll issue 1 --first 0 --voters 10 --credentials again.csv")
	if s.pass("again.csv") != pass(3) {
		t.Error("a register that is made again lacks the latest pass")
	}
	s.refused(exitRefused, "revoked", "vote "+first+" For")
	s.refused(exitRefused, "revoked", "vote "+pass(2)+" For")
	s.says("vote "+pass(3)+" For", "voter "+serial+" was counted")
	s.refused(exitRefused, "cannot be taken back", replace)
	s.run("poll issue 1 --voters 1 --credentials late.csv")
	s.says("vote "+s.pass("late.csv")+" For", "voter 10 was counted")
}

func TestAnOldRegisterOfAPollWithNoRollIsRefused(t *testing.T) {
	s := newThirdEditionShell(t)
	s.run("poll create --option For --option Against --spare 9 --closes 3h")
	for _, name := range []string{"wrong", "right", "late"} {
		s.write(name+".csv", "email\n"+name+"@example.org\n")
	}
	s.run("poll issue 1 --first 0 --roll wrong.csv")
	restore := s.backUpRegister()
	s.run("poll issue 1 --first 1 --replace wrong@example.org --address right@example.org")
	restore()
	s.refused(exitUsage, "out of date", "poll issue 1 --first 2 --roll right.csv")
	s.run("poll issue 1 --recall --replace 0 --address right@example.org")
	s.refused(exitUsage, "has voter number 0", "poll issue 1 --first 2 --roll right.csv")

	restore = s.backUpRegister()
	s.run("poll issue 1 --first 2 --roll late.csv")
	restore()
	s.refused(exitUsage, "out of date", "poll issue 1 --first 3 --roll late.csv")
	s.run("poll issue 1 --recall --roll late.csv")
	s.refused(exitUsage, "has a pass already", "poll issue 1 --first 3 --roll late.csv")
	s.run("poll issue 1 --first 3")
	s.run("poll issue 1 --first 4")
}

func TestAMemberCountsOnceThoughTheLedgerLosesTheirReplacement(t *testing.T) {
	s := newThirdEditionShell(t)
	s.run("poll create --option For --option Against --voters 10 --spare 2 --closes 3h")
	copyDisks := func(from, to string) {
		replica := s.network.Ledgers[0]
		s.network.Stop()
		var err error
		for _, dir := range []string{replica.KeysDir, replica.DataDir, replica.BoxDir} {
			err = errors.Join(err, copyFolder(dir+from, dir+to))
		}
		if err := errors.Join(err, s.network.Start(t.Context())); err != nil {
			t.Fatal(err)
		}
	}
	s.write("other.json", s.read(s.register(1)))
	copyDisks("", ".copy")
	s.run("poll issue 1 --credentials new.csv --replace " + s.serial(0))
	s.run("poll issue 1 --credentials lost.csv --replace " + s.serial(1))
	copyDisks(".copy", "")
	s.run("vote " + s.pass("new.csv") + " For")
	s.refused(exitRefused, "another ballot", "vote "+s.pass("poll-1-credentials.csv")+" For")
	s.run("poll issue 1 --voters 1")
	s.says("poll show 1", "1 of 11")
	s.run("poll issue 1 --register other.json --recall --voters 1")

	// Each copy has now raised this number to generation 1.
	s.run("poll issue 1 --register other.json --address right@example.org --replace " + s.serial(1))
	s.write("right.csv", "email\nright@example.org\n")
	s.refused(exitUsage, "out of date", "poll issue 1 --roll right.csv")
}

func TestAResultSaysThatItsPollWasFull(t *testing.T) {
	t.Parallel()
	bubble.Run(t, bubble.Config{Genesis: func(g *genesis.Genesis) { g.Edition = genesis.BoxEdition }}, func(t *testing.T, n *bubble.Network) {
		spec := n.Spec(5 * time.Second)
		spec.MaxVoters, spec.MaxWeight = 3, 3
		full, whole := n.Request(spec), n.Request(spec)
		for serial := range uint32(3) {
			_, err := whole.Vote(serial, client.Answer{0})
			_, heavy := full.VoteWith(n.Client.Issue(n.Treasury, full.ID, serial, uint64(1+serial)), client.Answer{0})
			if err != nil || (api.ReasonOf(heavy) == api.Reason_REASON_OVER_WEIGHT) != (serial == 2) {
				t.Fatalf("voter %d gets %v, and %v", serial, err, heavy)
			}
		}
		for _, p := range []*bubble.Poll{full, whole} {
			var text strings.Builder
			if newResultView(p.Result()).writeText(&text); strings.Contains(text.String(), "was full") != (p == full) {
				t.Errorf("the result says:\n%s", &text)
			}
		}
	})
}

func TestAReplacementThatWasOvertakenUnsentIsPlannedAgain(t *testing.T) {
	s := newThirdEditionShell(t)
	s.run(createPoll)
	s.write("other.json", s.read(s.register(1)))
	const replace = "poll issue 1 --replace ann@example.org --address right@example.org --credentials ann.csv"
	s.killedBeforeSending(replace)
	s.run("poll issue 1 --register other.json --replace bob@example.org")
	s.run(replace)
	s.run("poll issue 1 --first 0 --roll members.csv --credentials again.csv")
	if again := s.read("again.csv"); s.pass("again.csv") != s.pass("ann.csv") || strings.Contains(again, "ann@") {
		t.Errorf("the first roll now gives:\n%s", again)
	}
	s.run("vote " + s.pass("ann.csv") + " For")
}

func TestARequestOfVersion3HasItsListsDigestAndTheOrganisersConsent(t *testing.T) {
	s := newThirdEditionShell(t)
	s.run(createPoll + " --votes-may-show")
	s.loseRegister(1)
	s.write("sorted.csv", "name,email,group\nBob,bob@example.org,North\nAnn,ann@example.org,North\nCy,cy@example.org,South\n")
	s.refused(exitUsage, "not the roll that poll 1 began with", "poll issue 1 --first 0 --roll sorted.csv")
	s.run("poll issue 1 --first 0 --roll members.csv --credentials again.csv")
	if s.read("again.csv") != s.read("poll-1-credentials.csv") {
		t.Error("the first roll gets other passes the second time")
	}
	c, err := client.New(client.Config{Genesis: s.network.Genesis, Gateways: s.network.GatewayURLs()})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	if job, err := c.AnyRecord(t.Context(), 1); len(job.Spec().GetListDigest()) == 0 || !job.Spec().GetVotesMayShow() {
		t.Errorf("the request is %v: %v", job.Spec(), err)
	}
}
