package pollcmd

import (
	"errors"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/internal/cli/clitest"
	"github.com/quorumglass/quorumglass/internal/cli/command"
	"github.com/quorumglass/quorumglass/internal/lab/bugtest"
)

func TestAnUpdateTakesANewNameAndEndsTheOldLink(t *testing.T) {
	s := newClubShell(t)
	s.Write("club.csv", club(0, 10))
	s.Write("now.csv", strings.Replace(club(0, 10), "M0,", "Successor,", 1))
	s.Run("roll create club.csv")
	s.Says("roll update 1 now.csv", "1 got a new link")
	s.Says("roll voters 1 --csv", "Successor")
	s.Says("roll update 1 now.csv", "0 got a new link")
}

func TestEachNewWeightAmongUnequalOnesTakesConsent(t *testing.T) {
	s := clitest.NewThirdEdition(t)
	s.Write("club.csv", club(0, 10))
	s.Run("roll create club.csv --votes-may-show")
	s.Refused(command.ExitUsage, "--votes-may-show", "roll replace 1 m0@example.org --weight 2")
}

func TestACopyThatMissedANewNameIsOutOfDate(t *testing.T) {
	s := newClubShell(t)
	s.Write("club.csv", club(0, 10))
	s.Write("now.csv", strings.Replace(club(0, 10), "M0,", "Successor,", 1))
	s.Run("roll create club.csv")
	s.Write("old.sqlite", s.Read(rollsRegister(s)))
	s.Run("roll update 1 now.csv")
	s.Refused(command.ExitUsage, "out of date", createMotion+"--register old.sqlite")
}

func TestALostRegisterIsRemadeAfterAnyHistory(t *testing.T) {
	s := newClubShell(t)
	s.Write("club.csv", club(0, 14))
	s.Write("late.csv", club(14, 17))
	s.Write("now.csv", club(2, 14)+"M16,m16@example.org,1\nM0,moved@example.org,1\n")
	for _, line := range []string{
		"roll create club.csv", "roll add 1 late.csv --credentials late-passes.csv", "roll remove 1 m1@example.org m14@example.org m15@example.org",
		"roll replace 1 m0@example.org --address moved@example.org --credentials moved.csv", createMotion,
	} {
		s.Run(line)
	}
	os.Remove(filepath.Join(s.Dir, rollsRegister(s)))
	s.Run("roll create club.csv --restore 1")
	s.Refused(command.ExitUsage, "vote twice in poll 2", "roll update 1 now.csv --many")
	s.Run("poll cancel 2")
	s.Refused(command.ExitUsage, "ends 5 links", "roll update 1 now.csv")
	s.Says("roll update 1 now.csv --many --credentials again.csv", "Wrote 2 passes")
	s.Run(createMotion)
	first, again := passesByName(s, "roll-1-credentials.csv"), passesByName(s, "again.csv")
	for _, ended := range []string{first["M0"], first["M1"], s.Pass("moved.csv"), passesByName(s, "late-passes.csv")["M16"]} {
		s.Refused(command.ExitRefused, "Revoked", "vote --poll 3 "+ended+" For")
	}
	for _, pass := range []string{first["M2"], again["M0"], again["M16"]} {
		s.Run("vote --poll 3 " + pass + " For")
	}
	s.Says("poll voters 3", "3 of 14")
}

func TestAReplacementThatIsStoppedAfterItsReportIsMadeOnce(t *testing.T) {
	s := clitest.NewThirdEdition(t)
	s.Run("roll create members.csv")
	const line = "roll replace 1 ann@example.org"
	cmd := s.Command(t.Context(), line)
	report, out, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer report.Close()
	// A full pipe holds the command at its report.
	out.SetWriteDeadline(time.Now().Add(time.Second))
	out.Write(make([]byte, 1<<22))
	cmd.Stdout = out
	if err := errors.Join(cmd.Start(), out.Close()); err != nil {
		t.Fatal(err)
	}
	for end := time.Now().Add(2 * time.Minute); time.Now().Before(end); time.Sleep(20 * time.Millisecond) {
		if _, err := os.Stat(filepath.Join(s.Dir, "roll-1-credentials-change-1.csv")); err == nil {
			break
		}
	}
	cmd.Process.Signal(os.Interrupt)
	io.Copy(io.Discard, report)
	cmd.Wait()
	s.Says(line, "credentials-change-1.csv")
}

func TestMembersWhoGainNamesKeepTheirLinks(t *testing.T) {
	s := clitest.NewThirdEdition(t)
	s.Write("bare.csv", "email,group\nann@example.org,North\nbob@example.org,North\ncy@example.org,South\n")
	s.Run("roll create bare.csv")
	s.Says("roll update 1 members.csv", "0 got a new link")
	s.Says("roll voters 1 --csv", "Ann,ann@")
	s.Run(createMotion)
	s.Run("vote --poll 2 " + s.Pass("roll-1-credentials.csv") + " For")
}

func TestNewcomersAreReadAsTheLatestWholeRollWas(t *testing.T) {
	s := clitest.NewThirdEdition(t)
	s.Write("club.csv", "email,shares,votes\nann@example.org,100,2\n")
	s.Write("late.csv", "email,shares,votes\nbob@example.org,100,2\n")
	s.Run("roll create club.csv --weight-column shares")
	s.Run("roll update 1 club.csv --weight-column votes")
	s.Run("roll add 1 late.csv --votes-may-show")
	s.Says("roll voters 1 --csv", "bob@example.org,2,")
}

func TestAPollsLatecomersAreReadAsItsRollWas(t *testing.T) {
	s := clitest.NewThirdEdition(t)
	s.Write("members.csv", "name,branch\nAnn,North\nBob,South\nCy,\n")
	s.Write("late.csv", "name,branch\nDi,North\n")
	s.Write("bare.csv", "name\nEd\n")
	s.Run(clitest.CreatePoll + "--group-column branch --spare 2")
	s.BackUpRegister()()
	s.Refused(command.ExitUsage, "--group-column", "poll issue 1 --roll bare.csv")
	s.Run("poll issue 1 --roll late.csv")
	s.Says("poll voters 1 --csv", "Di,,1,North")
}

func TestPublicTurnoutIsOfThoseWhoWereMembers(t *testing.T) {
	s := clitest.NewThirdEdition(t)
	s.Write("bob.csv", "name,email,group\nBob,bob@example.org,North\n")
	s.Run("roll create members.csv")
	s.Run("roll remove 1 bob@example.org cy@example.org")
	s.Run(createMotion + "--spare 1")
	s.Run("vote --poll 2 " + passesByName(s, "roll-1-credentials.csv")["Ann"] + " For")
	s.Says("poll show 2", "1 of 1")
	s.Run("roll add 1 bob.csv --credentials back.csv")
	s.Run("vote --poll 2 " + s.Pass("back.csv") + " For")
	s.Run("roll remove 1 ann@example.org")
	s.Run("poll close 2")
	if said := s.Says("results 2 --wait", "2 of 2 voted"); strings.Contains(said, "was full") {
		t.Error(said)
	}
	auditTwice(s)
}

func TestBothAuditsCountOneWhoReturnsAfterAnotherHasLeft(t *testing.T) {
	s := clitest.NewThirdEdition(t)
	s.Write("club.csv", club(0, 0)+"M0,m0@example.org,1\nM1,m1@example.org,1\nM2,m2@example.org,1\nM3,m3@example.org,1\n")
	s.Write("back.csv", "email\nm3@example.org\n")
	s.Run("roll create club.csv")
	s.Run("roll remove 1 m2@example.org m3@example.org")
	s.Run(createMotion)
	s.Run("vote --poll 2 " + passesByName(s, "roll-1-credentials.csv")["M0"] + " For")
	s.Run("roll remove 1 m1@example.org")
	s.Run("roll add 1 back.csv")
	s.Run("poll close 2")
	s.Says("results 2 --wait", "1 of 3 voted")
	auditTwice(s)
}

// auditTwice has both verifiers check poll 2.
func auditTwice(s *clitest.Shell) {
	s.Says("audit 2", "passes")
	s.Run("export 2")
	second := exec.CommandContext(s.Context(), bugtest.Tool(s.T, "node"), "../../../web/verifier/audit.mjs", filepath.Join(s.Dir, "poll-2.zip"), "--genesis", s.Network.GenesisPath)
	if said, err := second.CombinedOutput(); err != nil {
		s.Errorf("the second verifier: %v\n%s", err, said)
	}
}

func TestAnUpdateAsksAboutOneWhoHasHadALink(t *testing.T) {
	s := newClubShell(t)
	const again = "M0,own@example.org,1\n"
	succeeded := strings.Replace(club(0, 10), "M0,", "Successor,", 1)
	s.Write("club.csv", club(0, 10))
	s.Write("twice.csv", club(0, 10)+again)
	s.Write("both.csv", succeeded+again)
	s.Write("former.csv", strings.Replace(club(0, 10), "M1,", "Other,", 1)+"M1,moved@example.org,1\n")
	s.Run("roll create club.csv")
	s.Refused(command.ExitUsage, "second link", "roll update 1 twice.csv")
	s.Run(createMotion)
	s.Run("vote --poll 2 " + passesByName(s, "roll-1-credentials.csv")["M0"] + " For")
	s.Refused(command.ExitUsage, "second link", "roll update 1 twice.csv")
	s.Refused(command.ExitUsage, "second link", "roll update 1 both.csv")
	s.Run("roll replace 1 m1@example.org --address moved@example.org")
	s.Refused(command.ExitUsage, "second link", "roll update 1 former.csv")
	s.Says("roll update 1 former.csv --different-people", "1 joined")
}

func TestAnAddressPassesToASuccessorUnaskedBetweenPolls(t *testing.T) {
	s := newClubShell(t)
	s.Write("club.csv", club(0, 10))
	s.Write("now.csv", strings.Replace(club(0, 10), "M0,", "Successor,", 1)+"M0,own@example.org,1\n")
	s.Run("roll create club.csv")
	s.Says("roll update 1 now.csv", "1 joined")
}

func TestOneWhoseAddressHasPassedOnIsAskedAbout(t *testing.T) {
	s := newClubShell(t)
	s.Write("club.csv", club(0, 10))
	s.Write("now.csv", strings.Replace(club(0, 10), "M0,", "Successor,", 1))
	s.Write("again.csv", club(0, 0)+"M0,own@example.org,1\n")
	s.Run("roll create club.csv")
	s.Run(createMotion)
	s.Run("vote --poll 2 " + passesByName(s, "roll-1-credentials.csv")["M0"] + " For")
	s.Run("roll update 1 now.csv")
	s.Refused(command.ExitUsage, "--different-people", "roll add 1 again.csv")
}

// copyRegister keeps the roll's register as it is now, in old.sqlite.
func copyRegister(s *clitest.Shell) {
	files, _ := filepath.Glob(filepath.Join(s.Dir, "roll-1-register-*.sqlite"))
	s.Write("old.sqlite", s.Read(filepath.Base(files[0])))
}

func TestARemakeAsksAboutOneWhoIsListedTwice(t *testing.T) {
	s := newClubShell(t)
	s.Write("club.csv", club(0, 10))
	s.Write("more.csv", club(0, 11))
	s.Run("roll create club.csv")
	copyRegister(s)
	s.Run("roll update 1 more.csv")
	const remake = "roll update 1 twice.csv --register old.sqlite --many"
	for _, name := range []string{"M0", "M10"} {
		s.Write("twice.csv", club(0, 11)+name+",own@example.org,1\n")
		s.Refused(command.ExitUsage, "second link", remake)
	}
	s.Says(remake+" --different-people", "2 joined")
}

func TestACopyThatHasCaughtUpAsksAboutAPredecessorWhomItNeverKnew(t *testing.T) {
	s := newClubShell(t)
	s.Write("club.csv", club(0, 10))
	s.Write("more.csv", club(0, 11))
	s.Write("now.csv", strings.Replace(club(0, 11), "M10,", "Successor,", 1))
	s.Write("again.csv", club(0, 0)+"M10,own@example.org,1\n")
	s.Run("roll create club.csv")
	s.Run(createMotion)
	copyRegister(s)
	s.Run("roll update 1 more.csv --credentials late.csv")
	s.Run("vote --poll 2 " + s.Pass("late.csv") + " For")
	s.Run("roll update 1 now.csv")
	s.Run("roll update 1 now.csv --register old.sqlite --credentials same.csv")
	s.Refused(command.ExitUsage, "whoever had m10@example.org", "roll add 1 again.csv --register old.sqlite")
}
