package pollcmd

import (
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/cli/clitest"
	"github.com/quorumglass/quorumglass/internal/cli/command"
)

// With the defaults, a roll of up to ten has one spare number.
func TestOrganiserReplaceCannotBeFinishedAfterALostReply(t *testing.T) {
	t.Parallel()
	s := clitest.New(t)
	s.Run(clitest.CreatePoll)
	const replace = "poll issue 1 --replace ann@example.org"
	if first := s.LosingReplies(replace); !strings.Contains(first, "run this command again") {
		t.Fatal(first)
	}
	if again, err := s.Try(replace); err != nil {
		old, _ := s.Try("vote " + s.Pass("poll-1-credentials.csv") + " For")
		t.Errorf("Ann has no pass. Running the command again gives:\n%s\nand her old pass gets:\n%s", again, old)
	}
}

// Any poll with groups or weights will do.
func TestOrganiserAddCannotBeFinishedAfterALostReply(t *testing.T) {
	t.Parallel()
	s := clitest.New(t)
	s.Run(clitest.CreatePoll)
	s.Write("late.csv", "name,email,group\nDee,dee@example.org,South\n")
	const add = "poll issue 1 --roll late.csv"
	if first := s.LosingReplies(add); !strings.Contains(first, "try again, with --first 3") {
		t.Fatal(first)
	}
	if hinted, err := s.Try(add + " --first 3"); err != nil {
		plain, _ := s.Try(add)
		t.Errorf("Dee has no pass. Doing as the hint says gives:\n%s\nand the same command again gives:\n%s", hinted, plain)
	}
}

// A missing folder is found before paying. A poll that is paid for and has no files gets them from its roll.
func TestOrganiserPaidPollWithGroupsGetsNoPasses(t *testing.T) {
	t.Parallel()
	s := clitest.New(t)
	created, err := s.Try(clitest.CreatePoll + "--credentials no-such-folder/all.csv")
	if err == nil || !strings.Contains(created, "--credentials") || strings.Contains(s.Run("poll list"), "0/3") {
		t.Fatalf("a poll was paid for, whose passes could not be written: %s", created)
	}
	s.KilledOnceSent(clitest.CreatePoll)
	if hinted, err := s.Try("poll issue 1 --first 0 --roll members.csv"); err != nil {
		t.Errorf("the poll is paid for, and its roll gives no passes:\n%s", hinted)
	}
}

// "poll create --credentials passes/all.csv" puts the register in passes/, where "poll issue" does not look.
func TestOrganiserIssueWithoutTheRegisterGivesASecondPass(t *testing.T) {
	t.Parallel()
	s := clitest.New(t)
	os.Mkdir(filepath.Join(s.Dir, "passes"), 0o700)
	s.Run(clitest.CreatePoll + "--credentials passes/all.csv")
	s.Write("late.csv", "name,email,group\nAnn,ann@example.org,North\n")
	output, err := s.Try("poll issue 1 --roll late.csv")
	if err != nil {
		return // as it is when the register is found: "has voter number 0 already"
	}
	s.Run("vote " + s.Pass("passes/all.csv") + " For")
	s.Run("vote " + s.Pass("poll-1-credentials-from-3.csv") + " For")
	t.Errorf("Ann was given a second pass, and both were counted. The command said only:\n%s\nFrom then on \"poll voters\" knows only her:\n%s", output, s.Run("poll voters 1"))
}

func TestOrganiserTwoIssuesAtOnceGiveOnePass(t *testing.T) {
	t.Parallel()
	s := clitest.New(t)
	s.Run(clitest.CreatePoll + "--spare 5")
	slow := s.Proxy(time.Second/2, nil) // so that the two overlap
	var both sync.WaitGroup
	var errs [2]error
	for i, who := range []string{"ann", "bob"} {
		both.Go(func() {
			_, errs[i] = s.Try("poll issue 1 --replace " + who + "@example.org --credentials " + who + ".csv --gateway " + slow)
		})
	}
	both.Wait()
	if err := errors.Join(errs[:]...); err != nil {
		t.Fatal(err)
	}
	if s.Pass("ann.csv") == s.Pass("bob.csv") {
		t.Errorf("both commands succeeded, both old passes are revoked, and Ann and Bob now have the very same pass")
	}
}

// The honest gateway is slow only to take luck out of the test: the first to be asked is drawn at random.
func TestOneGatewayFalsifiesTheSignedTurnout(t *testing.T) {
	t.Parallel()
	s := clitest.New(t)
	s.Run(clitest.CreatePoll + "--spare 20 --closes " + clitest.Closes)
	liar := s.Proxy(0, func(job *api.Job) { job.Roll = &api.Roll{Size: job.Spec().MaxVoters - 1} })
	s.Try("poll issue 1 --voters 1 --group North --gateway " + liar + "," + s.Proxy(2*time.Second, nil)) // it may as well refuse
	replaced, _ := s.Try("poll issue 1 --replace ann@example.org")
	text, _ := os.ReadFile(filepath.Join(s.Dir, "poll-1-credentials.csv"))
	rows, _ := csv.NewReader(bytes.NewReader(text)).ReadAll()
	for _, row := range rows[2:] {
		s.Run("vote " + row[3] + " For")
	}
	for line := range strings.Lines(s.Run("results 1 --wait")) {
		if strings.Contains(line, " voted (") && !strings.HasPrefix(line, "2 of 4 ") && !strings.HasPrefix(line, "2 of 3 ") {
			t.Errorf("four have passes, and the checked result says %q. Replacing a pass got: %s", strings.TrimSpace(line), replaced)
		}
	}
}

func TestReplaceGivesAPassToAnotherVotersAddress(t *testing.T) {
	t.Parallel()
	s := clitest.New(t)
	s.Run(clitest.CreatePoll + "--spare 20")
	if _, err := s.Try("poll issue 1 --replace cy@example.org --address cy@@example,org"); err == nil {
		t.Error(`the old pass is revoked, and the new one is for "cy@@example,org"`)
	}
	if _, err := s.Try("poll issue 1 --replace ann@example.org --address bob@example.org"); err != nil {
		return
	}
	s.Try("poll invite 1")
	counted := 0
	for _, m := range s.Box.Messages() {
		if m.To == "bob@example.org" {
			if _, err := s.Try("vote " + m.Link() + " For"); err == nil {
				counted++
			}
		}
	}
	if counted > 1 {
		t.Errorf("bob@example.org was sent %d links, and all were counted", counted)
	}
}

func TestAnOldRegisterAddsNobodyUntilItIsToldWhoWasAdded(t *testing.T) {
	t.Parallel()
	s := clitest.New(t)
	s.Run(clitest.CreatePoll + "--spare 5")
	s.Write("dee.csv", "email,group\ndee@example.org,South\n")
	s.Write("eve.csv", "email,group\neve@example.org,South\n")
	restore := s.BackUpRegister()
	s.Run("poll issue 1 --roll dee.csv --credentials dees.csv")
	restore()
	s.Refused(command.ExitUsage, "--recall", "poll issue 1 --roll dee.csv")
	s.Refused(command.ExitUsage, "does not say to whom", "poll issue 1 --roll eve.csv --first 3")
	s.Refused(command.ExitUsage, "--recall", "poll issue 1 --replace ann@example.org --address dee@example.org")
	s.Run("poll issue 1 --recall --roll dee.csv")
	s.Refused(command.ExitUsage, "has a pass already", "poll issue 1 --roll dee.csv")
	s.Run("poll issue 1 --roll eve.csv --credentials eves.csv")
	s.Run("vote " + s.Pass("dees.csv") + " For")
	s.Run("vote " + s.Pass("eves.csv") + " For")
}

func TestAnotherIssueFinishesOneThatWasKilled(t *testing.T) {
	t.Parallel()
	s := clitest.New(t)
	s.Run(clitest.CreatePoll + "--spare 2")
	s.KilledOnceSent("poll issue 1 --replace ann@example.org --credentials ann.csv")
	s.Run("poll issue 1 --voters 1 --group South --credentials late.csv")
	s.Run("vote " + s.Pass("ann.csv") + " For")
	s.Run("vote " + s.Pass("late.csv") + " For")
}

// One copy of the register is killed with its write unsent, and another then takes its number, or the first of its two.
func TestTwoRegistersDoNotShareANumber(t *testing.T) {
	t.Parallel()
	s := clitest.New(t)
	s.Run(clitest.CreatePoll + "--spare 5")
	for _, voters := range []string{"1", "2"} {
		add := "poll issue 1 --group South --credentials unsent.csv --voters " + voters
		before := s.BackUpRegister()
		s.KilledBeforeSending(add)
		killed := s.BackUpRegister()
		before()
		s.Run("poll issue 1 --voters 1 --group North")
		after := s.BackUpRegister()
		killed()
		s.Refused(command.ExitUsage, "is out of date", add)
		after()
	}
}

// The network keeps no count of the numbers of a poll that began with no voters, so no register can show that it is the latest.
func TestAnOldRegisterOfAPollWithNoRollGivesAPassTwice(t *testing.T) {
	t.Parallel()
	s := clitest.New(t)
	s.Run("poll create --option For --option Against --spare 5 --closes 3h")
	s.Run("poll issue 1 --first 0")
	restore := s.BackUpRegister()
	s.Run("poll issue 1 --first 1 --credentials one.csv")
	restore()
	s.Refused(command.ExitUsage, "give --first", "poll issue 1 --voters 1 --credentials two.csv")
	s.Refused(command.ExitUsage, "out of date", "poll issue 1 --first 1 --credentials two.csv")
	s.Run("poll issue 1 --recall --voters 1")
	s.Run("poll issue 1 --first 2 --credentials two.csv")
	s.Run("poll issue 1 --replace 0 --first 3 --credentials three.csv")
	for _, file := range []string{"one.csv", "two.csv", "three.csv"} {
		s.Run("vote " + s.Pass(file) + " For")
	}
}

// Version 2.0 revoked a pass, lost the reply, and had one spare number.
func TestAReplacementOfVersion2IsFinished(t *testing.T) {
	t.Parallel()
	s := clitest.New(t)
	s.Run(clitest.CreatePoll)
	restore := s.BackUpRegister()
	s.KilledOnceSent("poll issue 1 --replace ann@example.org")
	restore()
	s.EditRegister(`"revoking": [` + s.Serial(0) + `]`)
	s.Run("poll issue 1 --replace ann@example.org --credentials ann.csv")
	s.Run("vote " + s.Pass("ann.csv") + " For")
}

func TestSeveralVotersAreAddedAfterALostReply(t *testing.T) {
	t.Parallel()
	s := clitest.New(t)
	s.Run(clitest.CreatePoll + "--spare 3")
	const add = "poll issue 1 --voters 3 --group South --credentials late.csv"
	s.KilledOnceSent(add)
	s.Run(add)
	s.Run("vote " + s.Pass("late.csv") + " For")
}

// A spreadsheet is soon sorted. Ann would be given Bob's pass, and replacing hers would revoke his.
func TestALostRegisterIsMadeAgainOnlyFromTheFirstRoll(t *testing.T) {
	t.Parallel()
	s := clitest.New(t)
	s.Run(clitest.CreatePoll)
	s.LoseRegister(1)
	s.Write("sorted.csv", "name,email,group\nBob,bob@example.org,North\nAnn,ann@example.org,North\nCy,cy@example.org,South\n")
	s.Refused(command.ExitUsage, "not the roll that poll 1 began with", "poll issue 1 --first 0 --roll sorted.csv")
	s.Refused(command.ExitUsage, "not the roll that poll 1 began with", "poll issue 1 --first 0 --voters 3 --group North")
	s.Run("poll issue 1 --first 0 --roll poll-1-credentials.csv --credentials again.csv")
	if s.Pass("again.csv") != s.Pass("poll-1-credentials.csv") {
		t.Error("Ann's pass has changed")
	}
}

// The first command is killed when it has written its file, and has yet to note that in the register.
func TestAPassThatWasWrittenIsNotWrittenForTheNextVoter(t *testing.T) {
	t.Parallel()
	s := clitest.New(t)
	s.Run(clitest.CreatePoll + "--spare 2")
	const add = "poll issue 1 --voters 1 --group South --credentials "
	s.KilledOnceSent(add + "dee.csv")
	unfinished := s.BackUpRegister()
	s.Run(add + "dee.csv")
	unfinished()
	s.Run(add + "eve.csv")
	if s.Pass("dee.csv") == s.Pass("eve.csv") {
		t.Error("Dee and Eve have the same pass")
	}
}

func TestAReplacementThatWasOvertakenUnsentTakesTheNextNumber(t *testing.T) {
	t.Parallel()
	s := clitest.New(t)
	s.Run(clitest.CreatePoll + "--spare 2")
	const replace = "poll issue 1 --replace ann@example.org --credentials ann.csv"
	before := s.BackUpRegister()
	s.KilledBeforeSending(replace)
	killed := s.BackUpRegister()
	before()
	s.Run("poll issue 1 --replace bob@example.org --credentials bob.csv")
	killed()
	s.Run(replace)
	s.Run("vote " + s.Pass("ann.csv") + " For")
	s.Run("vote " + s.Pass("bob.csv") + " For")
}

func TestReplacingAPassThatHasVotedIsRefusedAndHoldsNothingUp(t *testing.T) {
	t.Parallel()
	s := clitest.New(t)
	s.Run(clitest.CreatePoll)
	s.Run("vote " + s.Pass("poll-1-credentials.csv") + " For")
	s.Refused(command.ExitRefused, "no new pass was issued", "poll issue 1 --replace ann@example.org")
	s.Run("poll issue 1 --voters 1 --group South")
}

// The network has made the first copy's write, and then another's, before the first hears of it.
func TestARegisterThatIsOvertakenGivesOutTheNumberThatItPaidFor(t *testing.T) {
	t.Parallel()
	s := clitest.New(t)
	s.Run(clitest.CreatePoll + "--spare 5")
	for i, first := range []string{"--replace " + s.Serial(0), "--voters 1 --group South"} {
		mine, theirs := fmt.Sprintf("mine-%d.csv", i), fmt.Sprintf("theirs-%d.csv", i)
		issue := fmt.Sprintf("poll issue 1 %s --credentials %s", first, mine)
		before := s.BackUpRegister()
		s.KilledOnceSent(issue)
		killed := s.BackUpRegister()
		before()
		s.Run(fmt.Sprintf("poll issue 1 --replace %s --credentials %s", s.Serial(i+1), theirs))
		killed()
		s.Run(issue)
		s.Run("vote " + s.Pass(mine) + " For")
		s.Run("vote " + s.Pass(theirs) + " For")
		s.Run("poll issue 1 --recall --replace " + s.Serial(i+1)) // or this copy would add nobody
	}
}

func TestIssueDoesNotGuess(t *testing.T) {
	t.Parallel()
	s := clitest.New(t)
	s.Write("members.csv", "name,Shares\n1,10\n2,20\n3,30\n")
	s.Run(clitest.CreatePoll + "--weight-column Shares --votes-may-show --no-totals --spare 4")

	// Member 3 has one of the voter numbers 0 to 2.
	s.Refused(command.ExitUsage, `"#`+s.Serial(2)+`"`, "poll issue 1 --replace 3")
	s.Run("poll issue 1 --replace #" + s.Serial(2))
	if shown := s.Run("poll show 1"); !strings.Contains(shown, "4 voter numbers") {
		t.Errorf("a replacement takes none of the four spare numbers:\n%s", shown)
	}

	s.EditRegister(`"columns":null`) // as version 3.0 wrote it
	s.Write("late.csv", "name,Shares\n4,40\n")
	s.Refused(command.ExitUsage, "--weight-column", "poll issue 1 --roll late.csv")
	s.Run("poll issue 1 --roll late.csv --weight-column Shares")
	s.Refused(command.ExitUsage, "--address", "poll issue 1 --voters 1 --address dee@example.org")
}

func TestALatecomerToAPollOfEqualVotesGetsNoWeightUnasked(t *testing.T) {
	t.Parallel()
	s := clitest.New(t)
	s.Write("members.csv", "name,weight\nAnn,4\nBob,5\nCy,6\n")
	s.Run(clitest.CreatePoll + "--weight-column none --spare 20")
	s.Write("late.csv", "name,weight\nFay,9\n")
	s.Says("poll issue 1 --roll late.csv", "each of weight 1")
	s.EditRegister(`"columns":null`) // as version 3.0 wrote it
	s.Write("late.csv", "name,weight\nDee,9\n")
	s.Refused(command.ExitUsage, "--weight-column none", "poll issue 1 --roll late.csv")
	if said := s.Run("poll issue 1 --roll late.csv --weight-column none"); !strings.Contains(said, "each of weight 1") {
		t.Error(said)
	}
	s.Write("late.csv", "name,weight\nEve,9\n")
	if said := s.Run("poll issue 1 --roll late.csv --weight-column 2 --votes-may-show"); !strings.Contains(said, "weighing 9") {
		t.Error(said)
	}
}

func TestAFileOfPassesMakesTheRegisterAgainThoughItsCellsAreEscaped(t *testing.T) {
	t.Parallel()
	s := clitest.New(t)
	s.Write("members.csv", "name,group\n+6591230001,-30\n+6591230002,-30\n+6591230003,+65\n")
	s.Run(clitest.CreatePoll)
	s.LoseRegister(1)
	s.Run("poll issue 1 --first 0 --roll poll-1-credentials.csv --credentials again.csv")
	s.Run("poll issue 1 --replace +6591230003")
}
