package cli

import (
	"strings"
	"testing"
)

func TestARegisterThatMissedAReplacementAddsNobodyUntilItIsToldWhereThePassWent(t *testing.T) {
	t.Parallel()
	s := newShell(t)
	s.run(createPoll + "--spare 5")
	s.run("poll issue 1 --replace bob@example.org --address right@example.org --credentials bobs.csv")
	s.run("vote " + s.pass("bobs.csv") + " For")
	s.run("vote " + s.pass("poll-1-credentials.csv") + " For")
	s.loseRegister(1)
	remade := s.run("poll issue 1 --first 0 --roll members.csv --credentials again.csv")

	recall := `--recall --replace "#` + s.serial(1) + `"`
	s.write("bob.csv", "email,group\nright@example.org,North\n")
	s.refused(exitUsage, recall, "poll issue 1 --roll bob.csv")
	s.refused(exitUsage, recall, "poll issue 1 --recall --roll bob.csv")
	s.refused(exitUsage, recall, "poll issue 1 --replace cy@example.org --address right@example.org")
	if !strings.Contains(remade, "1 replacement") {
		t.Errorf("the register was made again with no word of the replacement:\n%s", remade)
	}
	if said := s.run("poll voters 1 --only not-voted"); strings.Contains(said, "bob@") || !strings.Contains(said, "has been revoked") {
		t.Errorf("Bob has voted, with a pass that the register lacks:\n%s", said)
	}
	s.run("poll remind 1")
	if sent := s.box.Messages(); len(sent) != 1 || sent[0].To != "cy@example.org" {
		t.Errorf("only Cy has yet to vote, and these were sent: %v", sent)
	}

	s.refused(exitUsage, "none to recall", "poll issue 1 --recall --replace cy@example.org")
	s.run("poll issue 1 --recall --replace #" + s.serial(1) + " --address right@example.org")
	s.refused(exitUsage, "has voter number "+s.serial(1)+" already", "poll issue 1 --roll bob.csv")
	s.run("poll issue 1 --voters 1 --group South --credentials late.csv")
	s.run("vote " + s.pass("late.csv") + " For")
}

// Dee was added at a wrong address, which is the one that the organiser's file of latecomers still has.
func TestARegisterAsksAboutANumberThatWasGivenOutAndRevokedWithoutIt(t *testing.T) {
	t.Parallel()
	s := newShell(t)
	s.run(createPoll + "--spare 5")
	s.write("wrong.csv", "email,group\nwrong@example.org,South\n")
	s.write("dee.csv", "email,group\ndee@example.org,South\n")
	restore := s.backUpRegister()
	s.run("poll issue 1 --roll wrong.csv")
	s.run("poll issue 1 --replace wrong@example.org --address dee@example.org")
	restore()
	s.refused(exitUsage, `--recall --replace "#3"`, "poll issue 1 --recall --roll wrong.csv")
	s.run("poll issue 1 --recall --replace #3 --address dee@example.org")
	s.run("poll issue 1 --recall --roll wrong.csv")
	s.refused(exitUsage, "has a pass already", "poll issue 1 --roll dee.csv")
	s.refused(exitUsage, "another voter's address", "poll issue 1 --replace ann@example.org --address dee@example.org")
	s.run("poll issue 1 --voters 1 --group South --credentials late.csv")
	s.run("vote " + s.pass("late.csv") + " For")
}

// The register is as a reset leaves it that has lost a revocation of Cy's pass.
func TestARegisterSeesARevocationThatHasTakenALostOnesPlace(t *testing.T) {
	t.Parallel()
	s := newShell(t)
	s.run(createPoll + "--spare 5")
	restore := s.backUpRegister()
	s.run("poll issue 1 --replace bob@example.org --address right@example.org")
	restore()
	s.editRegister(`"revoked": [` + s.serial(2) + `], "recalled": [{"email": "cy@example.org", "weight": 1}]`)
	s.write("bob.csv", "email,group\nright@example.org,North\n")
	s.refused(exitUsage, `--recall --replace "#`+s.serial(1)+`"`, "poll issue 1 --roll bob.csv")
}

func TestAnOldRegisterOfAPollWithNoRollGivesAVoterASecondPass(t *testing.T) {
	t.Parallel()
	s := newShell(t)
	s.run("poll create --option For --option Against --spare 5 --closes 3h")
	s.write("wrong.csv", "email\nwrong@example.org\n")
	s.write("right.csv", "email\nright@example.org\n")
	s.run("poll issue 1 --first 0 --roll wrong.csv")
	restore := s.backUpRegister()
	s.run("poll issue 1 --first 1 --replace wrong@example.org --address right@example.org")
	restore()
	if said, err := s.try("poll issue 1 --first 2 --roll right.csv"); err == nil {
		t.Errorf("one address has two passes:\n%s", said)
	}
}
