package votecmd

import (
	"cmp"
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/cli/clitest"
	"github.com/quorumglass/quorumglass/internal/cli/command"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
)

// Only two are sent, so one that came back as several would crowd the honest one out.
func TestALiarsTicketIsSavedAsOne(t *testing.T) {
	b, tickets := &booth{dir: t.TempDir(), disk: new(disk)}, []string{"0:junk 1:more\u00a0junk", "1:honest"}
	b.keepTickets(tickets)
	b.disk.mark().wait()
	if kept, err := b.keptTickets(); err != nil || !slices.Equal(kept, tickets) {
		t.Errorf("got %q", kept)
	}
}

// NotCounted is also the answer if a gateway's line was full, with every node up.
func TestAVoterWhoIsNotCountedIsToldOfNoOutage(t *testing.T) {
	if hint := command.RefusalHints[api.Reason_REASON_NOT_COUNTED]; strings.Contains(hint, "down") {
		t.Errorf("the hint is %q", hint)
	}
	for language, down := range map[string]string{"en": "down", "fr": "panne", "pt": "em baixo", "de": "ausgefallen", "es": "caída", "ar": "معطل"} {
		var words map[string]any
		text, err := os.ReadFile("../../../web/pages/words/" + language + ".json")
		if err := cmp.Or(err, json.Unmarshal(text, &words)); err != nil {
			t.Fatal(err)
		}
		if said := words["refused.NotCounted.text"].(string); strings.Contains(said, down) {
			t.Errorf("the page says %q", said)
		}
	}
}

func TestAVoterIsToldWhyAKeptBallotIsRefused(t *testing.T) {
	t.Parallel()
	s := clitest.New(t)
	s.Run(clitest.CreatePoll)
	c, err := client.New(client.Config{Genesis: s.Network.Genesis, Gateways: s.Network.GatewayURLs()})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	text := s.Pass("poll-1-credentials.csv")
	pass, _ := client.ParsePass(text)
	poll, err := voting.New(c).Open(t.Context(), 1)
	if err != nil {
		t.Fatal(err)
	}
	ballot, err := poll.Make(pass, []voting.Answer{{0}})
	if err != nil {
		t.Fatal(err)
	}
	spoilt := slices.Clone(ballot.Data)
	spoilt[len(spoilt)/2] ^= 1
	s.Write("poll-1-serial-"+s.Serial(0)+".ballot", string(spoilt))
	s.Refused(command.ExitRefused, "move it away", "vote "+text+" For")

	s.Write("poll-1-serial-"+s.Serial(0)+".ballot", string(ballot.Data))
	s.Run("poll cancel 1")
	s.Refused(command.ExitRefused, "cancelled the poll", "vote "+text+" For")
}

func TestASecondAnswerIsRefusedAndTheFirstStillGetsItsReceipt(t *testing.T) {
	t.Parallel()
	s := clitest.New(t)
	s.Run(clitest.CreatePoll + "--option Abstain --max 2")
	vote := "vote " + s.Pass("poll-1-credentials.csv")
	s.Run(vote + " For,Abstain")
	for _, flags := range []string{"", " --json"} {
		if said := s.Refused(command.ExitRefused, "first answer stands", vote+" Against"+flags); strings.Contains(said, "counted") {
			t.Errorf("the second answer is told: %s", said)
		}
	}
	for _, same := range []string{" For,Abstain", " 3,for", ""} {
		if said := s.Run(vote + same); !strings.Contains(said, "was counted") {
			t.Errorf("%q gets no receipt: %s", same, said)
		}
	}

	// Version 2 kept no marks, and a voter may delete them.
	marks, _ := filepath.Glob(filepath.Join(s.Dir, "*.marks"))
	if len(marks) != 1 || os.Remove(marks[0]) != nil {
		t.Fatalf("the marks are %q", marks)
	}
	s.Refused(command.ExitRefused, "first answer stands", vote+" Against")
	s.Run(vote)
}

func TestASecondAnswerDoesNotCastAFirstThatWasNeverSent(t *testing.T) {
	t.Parallel()
	s := clitest.New(t)
	s.Run(clitest.CreatePoll)
	pass := s.Pass("poll-1-credentials.csv")
	first := &booth{id: 1, disk: new(disk), dir: s.Dir, args: []string{"For"}, Session: &command.Session{GenesisPath: s.Network.GenesisPath, Gateways: s.Network.GatewayURLs(), Timeout: time.Minute, JSON: true}}
	reader, err := first.Connect()
	first.client = voting.New(reader)
	if err := cmp.Or(err, first.readPass(pass)); err != nil {
		t.Fatal(err)
	}
	defer first.client.Close()
	if _, err := first.keptBallot(t.Context()); cmp.Or(err, first.disk.mark().wait()) != nil {
		t.Fatal(err)
	}
	s.Refused(command.ExitUsage, "no receipt yet", "vote "+pass+" Against")
	if shown := s.Run("poll show 1 --json"); !strings.Contains(shown, `"ballots":0`) {
		t.Errorf("a ballot was cast: %s", shown)
	}
	s.Run("vote " + pass + " For")
}
