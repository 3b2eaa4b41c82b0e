package cli

import (
	"bufio"
	"encoding/json"
	"strings"
	"sync"
	"testing"
	"time"
)

func (s *shell) shown(poll string) (v movedView) {
	s.Helper()
	if err := json.Unmarshal([]byte(s.run("poll show --json "+poll)), &v); err != nil {
		s.Fatal(err)
	}
	return v
}

func (s *shell) wantMoves(poll string, want int) {
	s.Helper()
	if got := s.shown(poll).Moves; len(got) != want {
		s.Fatalf("poll %s has the moves %v, want %d", poll, got, want)
	}
}

// passesByName returns those in a file of them.
func (s *shell) passesByName(name string) map[string]string {
	passes := map[string]string{}
	for _, line := range strings.Fields(s.read(name))[1:] {
		cells := strings.Split(line, ",")
		passes[cells[1]] = cells[3]
	}
	return passes
}

func TestACloseIsMovedOnceWhateverIsLost(t *testing.T) {
	s := newThirdEditionShell(t)
	s.says(createPoll+"--earliest-close 0s", "can be extended until")
	s.refused(exitRefused, "no later than", "poll extend 1 --closes 7h")
	s.refused(exitRefused, "no later than poll 1's close", "poll extend 1 --closes 1h")
	s.losingReplies("poll extend 1 --closes 4h")
	s.killedOnceSent("poll extend 1 --closes 4h")
	s.run("poll extend 1 --closes 4h")
	s.wantMoves("1", 1)
	dated := "poll extend 1 --closes " + time.Now().Add(5*time.Hour).Format(time.RFC3339)
	s.killedBeforeSending(dated)
	s.run(dated)
	s.run(dated)
	s.wantMoves("1", 2)

	s.refused(exitRefused, "0 of the 1 ballots", "poll close 1")
	s.run("vote " + s.pass("poll-1-credentials.csv") + " For")
	s.killedBeforeSending("poll close 1")
	s.wantMoves("1", 2)
	s.killedOnceSent("poll close 1")
	s.run("poll close 1")
	for _, form := range []string{"--wait", "--csv", "--html"} {
		if said := s.says("results 1 "+form, "brought the close forward"); !strings.Contains(said, "extended the poll") {
			t.Errorf("results %s lacks the extensions:\n%s", form, said)
		}
	}
	s.says("poll close 1", "closed at")
	s.refused(exitRefused, "", "poll extend 1 --closes 5h30m")
	s.says("audit 1", "passes")
}

func TestByDefaultAPollClosesEarlyOnlyOnceAllHaveVoted(t *testing.T) {
	s := newThirdEditionShell(t)
	s.run(createPoll)
	s.run(createPoll + "--changes 3")
	for name, pass := range s.passesByName("poll-1-credentials.csv") {
		s.refused(exitRefused, "unless everybody has voted", "poll close 1")
		s.run("vote " + pass + " For")
		s.run("vote " + s.passesByName("poll-2-credentials.csv")[name] + " For")
	}
	s.run("poll close 1")
	s.says("results 1 --wait", "3 of 3 voted")
	s.says("poll show 2", "3 changes")
	s.refused(exitRefused, "stays open until", "poll close 2")
}

func TestAPollOpensLater(t *testing.T) {
	s := newThirdEditionShell(t)
	s.write("later.yaml", "voters: 30\nopens: 24h\ncloses: 48h\nquestions: [{text: Adopt, options: [For, Against]}]\n")
	s.refused(exitUsage, "must open before", "poll create later.yaml --closes 1h")
	s.says("poll create later.yaml --quote --json --latest-close 48h", `"for_extension":0}`)
	s.says("poll create later.yaml", "will be open from")
	if said, err := s.try("vote " + s.pass("poll-1-credentials.csv") + " For --timeout 10s"); err == nil || !strings.Contains(said, "open") {
		t.Errorf("a vote before the opening: %v\n%s", err, said)
	}
	var v struct {
		Closes time.Time
		Latest time.Time `json:"latest_close"`
	}
	json.Unmarshal([]byte(s.run("poll show 1 --json")), &v)
	if v.Latest.Sub(v.Closes) != 24*time.Hour {
		t.Errorf("it closes at %v, and at the latest %v", v.Closes, v.Latest)
	}
	s.run("poll create later.yaml --closes 89d")
}

// Each extension is told whether it was made, and the poll has just those that were.
func TestExtensionsThatRaceTheCloseHaveOneOutcome(t *testing.T) {
	s := newThirdEditionShell(t)
	s.run(createPoll + "--earliest-close 0s")
	s.run("vote " + s.pass("poll-1-credentials.csv") + " For")
	s.run("poll close 1")
	closing := s.shown("1")
	var racing sync.WaitGroup
	made := make([]bool, 6)
	target := func(i int) time.Time {
		return closing.Closes.Add(time.Duration(i+1) * time.Minute * 10).Truncate(time.Second)
	}
	for i := range made {
		racing.Go(func() {
			time.Sleep(time.Until(closing.Closes) + time.Duration(i/2-2)*40*time.Millisecond)
			_, err := s.try("poll extend 1 --closes " + target(i).Format(time.RFC3339))
			made[i] = err == nil
		})
	}
	racing.Wait()
	logged := map[int64]bool{}
	for _, move := range s.shown("1").Moves {
		logged[move.To.Unix()] = true
	}
	for i, told := range made {
		if told != logged[target(i).Unix()] {
			t.Errorf("extension %d was told %v, and the log has %v", i, told, logged)
		}
	}
}

func TestAWaitingReminderIsPutOffWithTheClose(t *testing.T) {
	s := newThirdEditionShell(t)
	s.run(createPoll)
	remind := s.command(s.Context(), "poll remind 1 --at 15s")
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
	s.run("poll extend 1 --closes 4h")
	if !waits() || len(s.box.Messages()) > 0 {
		t.Errorf("it did not wait again, and sent %d messages", len(s.box.Messages()))
	}
}

func TestAVoteBeforeTheOpeningBindsNobody(t *testing.T) {
	s := newThirdEditionShell(t)
	s.run(createPoll + "--opens 1h")
	for _, answer := range []string{" 1", " 2"} {
		s.refused(exitRefused, "nothing was sent", "vote "+s.pass("poll-1-credentials.csv")+answer)
	}
}
