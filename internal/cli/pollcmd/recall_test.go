package pollcmd

import (
	"strings"
	"testing"

	"github.com/quorumglass/quorumglass/internal/cli/clitest"
	"github.com/quorumglass/quorumglass/internal/cli/command"
)

func TestARegisterThatMissedAReplacementAddsNobodyUntilItIsToldWhereThePassWent(t *testing.T) {
	t.Parallel()
	s := clitest.New(t)
	s.Run(clitest.CreatePoll + "--spare 5")
	s.Run("poll issue 1 --replace bob@example.org --address right@example.org --credentials bobs.csv")
	s.Run("vote " + s.Pass("bobs.csv") + " For")
	s.Run("vote " + s.Pass("poll-1-credentials.csv") + " For")
	s.LoseRegister(1)
	remade := s.Run("poll issue 1 --first 0 --roll members.csv --credentials again.csv")

	recall := `--recall --replace "#` + s.Serial(1) + `"`
	s.Write("bob.csv", "email,group\nright@example.org,North\n")
	s.Refused(command.ExitUsage, recall, "poll issue 1 --roll bob.csv")
	s.Refused(command.ExitUsage, recall, "poll issue 1 --recall --roll bob.csv")
	s.Refused(command.ExitUsage, recall, "poll issue 1 --replace cy@example.org --address right@example.org")
	if !strings.Contains(remade, "1 replacement") {
		t.Errorf("the register was made again with no word of the replacement:\n%s", remade)
	}
	if said := s.Run("poll voters 1 --only not-voted"); strings.Contains(said, "bob@") || !strings.Contains(said, "has been revoked") {
		t.Errorf("Bob has voted, with a pass that the register lacks:\n%s", said)
	}
	s.Run("poll remind 1")
	if sent := s.Box.Messages(); len(sent) != 1 || sent[0].To != "cy@example.org" {
		t.Errorf("only Cy has yet to vote, and these were sent: %v", sent)
	}

	s.Refused(command.ExitUsage, "none to recall", "poll issue 1 --recall --replace cy@example.org")
	s.Run("poll issue 1 --recall --replace #" + s.Serial(1) + " --address right@example.org")
	s.Refused(command.ExitUsage, "has voter number "+s.Serial(1)+" already", "poll issue 1 --roll bob.csv")
	s.Run("poll issue 1 --voters 1 --group South --credentials late.csv")
	s.Run("vote " + s.Pass("late.csv") + " For")
}

// Dee was added at a wrong address, which is the one that the organiser's file of latecomers still has.
func TestARegisterAsksAboutANumberThatWasGivenOutAndRevokedWithoutIt(t *testing.T) {
	t.Parallel()
	s := clitest.New(t)
	s.Run(clitest.CreatePoll + "--spare 5")
	s.Write("wrong.csv", "email,group\nwrong@example.org,South\n")
	s.Write("dee.csv", "email,group\ndee@example.org,South\n")
	restore := s.BackUpRegister()
	s.Run("poll issue 1 --roll wrong.csv")
	s.Run("poll issue 1 --replace wrong@example.org --address dee@example.org")
	restore()
	s.Refused(command.ExitUsage, `--recall --replace "#3"`, "poll issue 1 --recall --roll wrong.csv")
	s.Run("poll issue 1 --recall --replace #3 --address dee@example.org")
	s.Run("poll issue 1 --recall --roll wrong.csv")
	s.Refused(command.ExitUsage, "has a pass already", "poll issue 1 --roll dee.csv")
	s.Refused(command.ExitUsage, "another voter's address", "poll issue 1 --replace ann@example.org --address dee@example.org")
	s.Run("poll issue 1 --voters 1 --group South --credentials late.csv")
	s.Run("vote " + s.Pass("late.csv") + " For")
}

// The register is as a reset leaves it that has lost a revocation of Cy's pass.
func TestARegisterSeesARevocationThatHasTakenALostOnesPlace(t *testing.T) {
	t.Parallel()
	s := clitest.New(t)
	s.Run(clitest.CreatePoll + "--spare 5")
	restore := s.BackUpRegister()
	s.Run("poll issue 1 --replace bob@example.org --address right@example.org")
	restore()
	s.EditRegister(`"revoked": [` + s.Serial(2) + `], "recalled": [{"email": "cy@example.org", "weight": 1}]`)
	s.Write("bob.csv", "email,group\nright@example.org,North\n")
	s.Refused(command.ExitUsage, `--recall --replace "#`+s.Serial(1)+`"`, "poll issue 1 --roll bob.csv")
}

func TestAnOldRegisterOfAPollWithNoRollGivesAVoterASecondPass(t *testing.T) {
	t.Parallel()
	s := clitest.New(t)
	s.Run("poll create --option For --option Against --spare 5 --closes 3h")
	s.Write("wrong.csv", "email\nwrong@example.org\n")
	s.Write("right.csv", "email\nright@example.org\n")
	s.Run("poll issue 1 --first 0 --roll wrong.csv")
	restore := s.BackUpRegister()
	s.Run("poll issue 1 --first 1 --replace wrong@example.org --address right@example.org")
	restore()
	if said, err := s.Try("poll issue 1 --first 2 --roll right.csv"); err == nil {
		t.Errorf("one address has two passes:\n%s", said)
	}
}
