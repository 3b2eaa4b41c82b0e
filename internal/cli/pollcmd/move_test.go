package pollcmd

import (
	"bufio"
	"encoding/json"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/internal/cli/clitest"
	"github.com/quorumglass/quorumglass/internal/cli/command"
)

func shown(s *clitest.Shell, poll string) (v movedView) {
	s.Helper()
	if err := json.Unmarshal([]byte(s.Run("poll show --json "+poll)), &v); err != nil {
		s.Fatal(err)
	}
	return v
}

func wantMoves(s *clitest.Shell, poll string, want int) {
	s.Helper()
	if got := shown(s, poll).Moves; len(got) != want {
		s.Fatalf("poll %s has the moves %v, want %d", poll, got, want)
	}
}

// passesByName returns those in a file of them.
func passesByName(s *clitest.Shell, name string) map[string]string {
	passes := map[string]string{}
	for _, line := range strings.Fields(s.Read(name))[1:] {
		cells := strings.Split(line, ",")
		passes[cells[1]] = cells[3]
	}
	return passes
}

func TestACloseIsMovedOnceWhateverIsLost(t *testing.T) {
	s := clitest.NewThirdEdition(t)
	s.Says(clitest.CreatePoll+"--earliest-close 0s", "can be extended until")
	s.Refused(command.ExitRefused, "no later than", "poll extend 1 --closes 7h")
	s.Refused(command.ExitRefused, "no later than poll 1's close", "poll extend 1 --closes 1h")
	s.LosingReplies("poll extend 1 --closes 4h")
	s.KilledOnceSent("poll extend 1 --closes 4h")
	s.Run("poll extend 1 --closes 4h")
	wantMoves(s, "1", 1)
	dated := "poll extend 1 --closes " + time.Now().Add(5*time.Hour).Format(time.RFC3339)
	s.KilledBeforeSending(dated)
	s.Run(dated)
	s.Run(dated)
	wantMoves(s, "1", 2)

	s.Refused(command.ExitRefused, "0 of the 1 ballots", "poll close 1")
	s.Run("vote " + s.Pass("poll-1-credentials.csv") + " For")
	s.KilledBeforeSending("poll close 1")
	wantMoves(s, "1", 2)
	s.KilledOnceSent("poll close 1")
	s.Run("poll close 1")
	for _, form := range []string{"--wait", "--csv", "--html"} {
		if said := s.Says("results 1 "+form, "brought the close forward"); !strings.Contains(said, "extended the poll") {
			t.Errorf("results %s lacks the extensions:\n%s", form, said)
		}
	}
	s.Says("poll close 1", "closed at")
	s.Refused(command.ExitRefused, "", "poll extend 1 --closes 5h30m")
	s.Says("audit 1", "passes")
}

func TestByDefaultAPollClosesEarlyOnlyOnceAllHaveVoted(t *testing.T) {
	s := clitest.NewThirdEdition(t)
	s.Run(clitest.CreatePoll)
	s.Run(clitest.CreatePoll + "--changes 3")
	for name, pass := range passesByName(s, "poll-1-credentials.csv") {
		s.Refused(command.ExitRefused, "unless everybody has voted", "poll close 1")
		s.Run("vote " + pass + " For")
		s.Run("vote " + passesByName(s, "poll-2-credentials.csv")[name] + " For")
	}
	s.Run("poll close 1")
	s.Says("results 1 --wait", "3 of 3 voted")
	s.Says("poll show 2", "3 changes")
	s.Refused(command.ExitRefused, "stays open until", "poll close 2")
}

func TestAPollOpensLater(t *testing.T) {
	s := clitest.NewThirdEdition(t)
	s.Write("later.yaml", "voters: 30\nopens: 24h\ncloses: 48h\nquestions: [{text: Adopt, options: [For, Against]}]\n")
	s.Refused(command.ExitUsage, "must open before", "poll create later.yaml --closes 1h")
	s.Says("poll create later.yaml --quote --json --latest-close 48h", `"for_extension":0,"keepers"`)
	s.Says("poll create later.yaml", "will be open from")
	if said, err := s.Try("vote " + s.Pass("poll-1-credentials.csv") + " For --timeout 10s"); err == nil || !strings.Contains(said, "open") {
		t.Errorf("a vote before the opening: %v\n%s", err, said)
	}
	var v struct {
		Closes time.Time
		Latest time.Time `json:"latest_close"`
	}
	json.Unmarshal([]byte(s.Run("poll show 1 --json")), &v)
	if v.Latest.Sub(v.Closes) != 24*time.Hour {
		t.Errorf("it closes at %v, and at the latest %v", v.Closes, v.Latest)
	}
	s.Run("poll create later.yaml --closes 89d")
}

// Each extension is told whether it was made, and the poll has just those that were.
func TestExtensionsThatRaceTheCloseHaveOneOutcome(t *testing.T) {
	s := clitest.NewThirdEdition(t)
	s.Run(clitest.CreatePoll + "--earliest-close 0s")
	s.Run("vote " + s.Pass("poll-1-credentials.csv") + " For")
	s.Run("poll close 1")
	closing := shown(s, "1")
	var racing sync.WaitGroup
	made := make([]bool, 6)
	target := func(i int) time.Time {
		return closing.Closes.Add(time.Duration(i+1) * time.Minute * 10).Truncate(time.Second)
	}
	for i := range made {
		racing.Go(func() {
			time.Sleep(time.Until(closing.Closes) + time.Duration(i/2-2)*40*time.Millisecond)
			_, err := s.Try("poll extend 1 --closes " + target(i).Format(time.RFC3339))
			made[i] = err == nil
		})
	}
	racing.Wait()
	logged := map[int64]bool{}
	for _, move := range shown(s, "1").Moves {
		logged[move.To.Unix()] = true
	}
	for i, told := range made {
		if told != logged[target(i).Unix()] {
			t.Errorf("extension %d was told %v, and the log has %v", i, told, logged)
		}
	}
}

func TestAWaitingReminderIsPutOffWithTheClose(t *testing.T) {
	s := clitest.NewThirdEdition(t)
	s.Run(clitest.CreatePoll)
	remind := s.Command(s.Context(), "poll remind 1 --at 15s")
	notes, _ := remind.StderrPipe()
	if err := remind.Start(); err != nil {
		t.Fatal(err)
	}
	defer remind.Wait()
	defer remind.Process.Kill()
	lines := bufio.NewScanner(notes)
	waits := func() bool {
		for lines.Scan() && !strings.HasPrefix(lines.Text(), "Waiting until") {
		}
		return lines.Text() != ""
	}
	waits()
	s.Run("poll extend 1 --closes 4h")
	if !waits() || len(s.Box.Messages()) > 0 {
		t.Errorf("it did not wait again, and sent %d messages", len(s.Box.Messages()))
	}
}

func TestAVoteBeforeTheOpeningBindsNobody(t *testing.T) {
	s := clitest.NewThirdEdition(t)
	s.Run(clitest.CreatePoll + "--opens 1h")
	for _, answer := range []string{" 1", " 2"} {
		s.Refused(command.ExitRefused, "nothing was sent", "vote "+s.Pass("poll-1-credentials.csv")+answer)
	}
}
