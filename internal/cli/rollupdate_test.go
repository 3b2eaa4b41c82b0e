package cli

import (
	"errors"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/internal/lab/bugtest"
)

func TestAnUpdateTakesANewNameAndEndsTheOldLink(t *testing.T) {
	s := newThirdEditionShell(t)
	s.write("club.csv", club(0, 10))
	s.write("now.csv", strings.Replace(club(0, 10), "M0,", "Successor,", 1))
	s.run("roll create club.csv")
	s.says("roll update 1 now.csv", "1 got a new link")
	s.says("roll voters 1 --csv", "Successor")
	s.says("roll update 1 now.csv", "0 got a new link")
}

func TestANewWeightLeavesNoRareOneBehind(t *testing.T) {
	s := newThirdEditionShell(t)
	s.write("club.csv", club(0, 10))
	s.run("roll create club.csv")
	s.refused(exitUsage, "--votes-may-show", "roll replace 1 m0@example.org --weight 2")
}

func TestACopyThatMissedANewNameIsOutOfDate(t *testing.T) {
	s := newThirdEditionShell(t)
	s.write("club.csv", club(0, 10))
	s.write("now.csv", strings.Replace(club(0, 10), "M0,", "Successor,", 1))
	s.run("roll create club.csv")
	s.write("old.sqlite", s.read(s.standingRegister()))
	s.run("roll update 1 now.csv")
	s.refused(exitUsage, "out of date", createMotion+"--register old.sqlite")
}

func TestALostRegisterIsRemadeAfterAnyHistory(t *testing.T) {
	s := newThirdEditionShell(t)
	s.write("club.csv", club(0, 14))
	s.write("late.csv", club(14, 17))
	s.write("now.csv", club(2, 14)+"M16,m16@example.org,1\nM0,moved@example.org,1\n")
	for _, line := range []string{
		"roll create club.csv", "roll add 1 late.csv --credentials late-passes.csv", "roll remove 1 m1@example.org m14@example.org m15@example.org",
		"roll replace 1 m0@example.org --address moved@example.org --credentials moved.csv", createMotion,
	} {
		s.run(line)
	}
	os.Remove(filepath.Join(s.dir, s.standingRegister()))
	s.run("roll create club.csv --restore 1")
	s.refused(exitUsage, "vote twice in poll 2", "roll update 1 now.csv --many")
	s.run("poll cancel 2")
	s.refused(exitUsage, "ends 5 links", "roll update 1 now.csv")
	s.says("roll update 1 now.csv --many --credentials again.csv", "Wrote 2 passes")
	s.run(createMotion)
	first, again := s.passesByName("roll-1-credentials.csv"), s.passesByName("again.csv")
	for _, ended := range []string{first["M0"], first["M1"], s.pass("moved.csv"), s.passesByName("late-passes.csv")["M16"]} {
		s.refused(exitRefused, "Revoked", "vote --poll 3 "+ended+" For")
	}
	for _, pass := range []string{first["M2"], again["M0"], again["M16"]} {
		s.run("vote --poll 3 " + pass + " For")
	}
	s.says("poll voters 3", "3 of 14")
}

func TestAReplacementThatIsStoppedAfterItsReportIsMadeOnce(t *testing.T) {
	s := newThirdEditionShell(t)
	s.run("roll create members.csv")
	const line = "roll replace 1 ann@example.org"
	cmd := s.command(t.Context(), line)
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
		if _, err := os.Stat(filepath.Join(s.dir, "roll-1-credentials-change-1.csv")); err == nil {
			break
		}
	}
	cmd.Process.Signal(os.Interrupt)
	io.Copy(io.Discard, report)
	cmd.Wait()
	s.says(line, "credentials-change-1.csv")
}

func TestMembersWhoGainNamesKeepTheirLinks(t *testing.T) {
	s := newThirdEditionShell(t)
	s.write("bare.csv", "email,group\nann@example.org,North\nbob@example.org,North\ncy@example.org,South\n")
	s.run("roll create bare.csv")
	s.says("roll update 1 members.csv", "0 got a new link")
	s.says("roll voters 1 --csv", "Ann,ann@")
	s.run(createMotion)
	s.run("vote --poll 2 " + s.pass("roll-1-credentials.csv") + " For")
}

func TestNewcomersAreReadAsTheLatestWholeRollWas(t *testing.T) {
	s := newThirdEditionShell(t)
	s.write("club.csv", "email,shares,votes\nann@example.org,100,2\n")
	s.write("late.csv", "email,shares,votes\nbob@example.org,100,2\n")
	s.run("roll create club.csv --weight-column shares")
	s.run("roll update 1 club.csv --weight-column votes")
	s.run("roll add 1 late.csv --votes-may-show")
	s.says("roll voters 1 --csv", "bob@example.org,2,")
}

func TestAPollsLatecomersAreReadAsItsRollWas(t *testing.T) {
	s := newThirdEditionShell(t)
	s.write("members.csv", "name,branch\nAnn,North\nBob,South\nCy,\n")
	s.write("late.csv", "name,branch\nDi,North\n")
	s.write("bare.csv", "name\nEd\n")
	s.run(createPoll + "--group-column branch --spare 2")
	s.backUpRegister()()
	s.refused(exitUsage, "--group-column", "poll issue 1 --roll bare.csv")
	s.run("poll issue 1 --roll late.csv")
	s.says("poll voters 1 --csv", "Di,,1,North")
}

func TestPublicTurnoutIsOfThoseWhoWereMembers(t *testing.T) {
	s := newThirdEditionShell(t)
	s.write("bob.csv", "name,email,group\nBob,bob@example.org,North\n")
	s.run("roll create members.csv")
	s.run("roll remove 1 bob@example.org cy@example.org")
	s.run(createMotion + "--spare 1")
	s.run("vote --poll 2 " + s.passesByName("roll-1-credentials.csv")["Ann"] + " For")
	s.says("poll show 2", "1 of 1")
	s.run("roll add 1 bob.csv --credentials back.csv")
	s.run("vote --poll 2 " + s.pass("back.csv") + " For")
	s.run("roll remove 1 ann@example.org")
	s.run("poll close 2")
	if said := s.says("results 2 --wait", "2 of 2 voted"); strings.Contains(said, "was full") {
		t.Error(said)
	}
	s.auditTwice()
}

func TestBothAuditsCountOneWhoReturnsAfterAnotherHasLeft(t *testing.T) {
	s := newThirdEditionShell(t)
	s.write("club.csv", club(0, 0)+"M0,m0@example.org,1\nM1,m1@example.org,1\nM2,m2@example.org,1\nM3,m3@example.org,1\n")
	s.write("back.csv", "email\nm3@example.org\n")
	s.run("roll create club.csv")
	s.run("roll remove 1 m2@example.org m3@example.org")
	s.run(createMotion)
	s.run("vote --poll 2 " + s.passesByName("roll-1-credentials.csv")["M0"] + " For")
	s.run("roll remove 1 m1@example.org")
	s.run("roll add 1 back.csv")
	s.run("poll close 2")
	s.says("results 2 --wait", "1 of 3 voted")
	s.auditTwice()
}

// auditTwice has both verifiers check poll 2.
func (s *shell) auditTwice() {
	s.says("audit 2", "passes")
	s.run("export 2")
	second := exec.CommandContext(s.Context(), bugtest.Tool(s.T, "node"), "../../web/verifier/audit.mjs", filepath.Join(s.dir, "poll-2.zip"), "--genesis", s.network.GenesisPath)
	if said, err := second.CombinedOutput(); err != nil {
		s.Errorf("the second verifier: %v\n%s", err, said)
	}
}

func TestAnUpdateAsksAboutOneWhoHasHadALink(t *testing.T) {
	s := newThirdEditionShell(t)
	const again = "M0,own@example.org,1\n"
	succeeded := strings.Replace(club(0, 10), "M0,", "Successor,", 1)
	s.write("club.csv", club(0, 10))
	s.write("twice.csv", club(0, 10)+again)
	s.write("both.csv", succeeded+again)
	s.write("former.csv", strings.Replace(club(0, 10), "M1,", "Other,", 1)+"M1,moved@example.org,1\n")
	s.run("roll create club.csv")
	s.refused(exitUsage, "second link", "roll update 1 twice.csv")
	s.run(createMotion)
	s.run("vote --poll 2 " + s.passesByName("roll-1-credentials.csv")["M0"] + " For")
	s.refused(exitUsage, "second link", "roll update 1 twice.csv")
	s.refused(exitUsage, "second link", "roll update 1 both.csv")
	s.run("roll replace 1 m1@example.org --address moved@example.org")
	s.refused(exitUsage, "second link", "roll update 1 former.csv")
	s.says("roll update 1 former.csv --different-people", "1 joined")
}

func TestAnAddressPassesToASuccessorUnaskedBetweenPolls(t *testing.T) {
	s := newThirdEditionShell(t)
	s.write("club.csv", club(0, 10))
	s.write("now.csv", strings.Replace(club(0, 10), "M0,", "Successor,", 1)+"M0,own@example.org,1\n")
	s.run("roll create club.csv")
	s.says("roll update 1 now.csv", "1 joined")
}

func TestOneWhoseAddressHasPassedOnIsAskedAbout(t *testing.T) {
	s := newThirdEditionShell(t)
	s.write("club.csv", club(0, 10))
	s.write("now.csv", strings.Replace(club(0, 10), "M0,", "Successor,", 1))
	s.write("again.csv", club(0, 0)+"M0,own@example.org,1\n")
	s.run("roll create club.csv")
	s.run(createMotion)
	s.run("vote --poll 2 " + s.passesByName("roll-1-credentials.csv")["M0"] + " For")
	s.run("roll update 1 now.csv")
	s.refused(exitUsage, "--different-people", "roll add 1 again.csv")
}

// copyRegister keeps the roll's register as it is now, in old.sqlite.
func (s *shell) copyRegister() {
	files, _ := filepath.Glob(filepath.Join(s.dir, "roll-1-register-*.sqlite"))
	s.write("old.sqlite", s.read(filepath.Base(files[0])))
}

func TestARemakeAsksAboutOneWhoIsListedTwice(t *testing.T) {
	s := newThirdEditionShell(t)
	s.write("club.csv", club(0, 10))
	s.write("more.csv", club(0, 11))
	s.run("roll create club.csv")
	s.copyRegister()
	s.run("roll update 1 more.csv")
	const remake = "roll update 1 twice.csv --register old.sqlite --many"
	for _, name := range []string{"M0", "M10"} {
		s.write("twice.csv", club(0, 11)+name+",own@example.org,1\n")
		s.refused(exitUsage, "second link", remake)
	}
	s.says(remake+" --different-people", "2 joined")
}

func TestACopyThatHasCaughtUpAsksAboutAPredecessorWhomItNeverKnew(t *testing.T) {
	s := newThirdEditionShell(t)
	s.write("club.csv", club(0, 10))
	s.write("more.csv", club(0, 11))
	s.write("now.csv", strings.Replace(club(0, 11), "M10,", "Successor,", 1))
	s.write("again.csv", club(0, 0)+"M10,own@example.org,1\n")
	s.run("roll create club.csv")
	s.run(createMotion)
	s.copyRegister()
	s.run("roll update 1 more.csv --credentials late.csv")
	s.run("vote --poll 2 " + s.pass("late.csv") + " For")
	s.run("roll update 1 now.csv")
	s.run("roll update 1 now.csv --register old.sqlite --credentials same.csv")
	s.refused(exitUsage, "whoever had m10@example.org", "roll add 1 again.csv --register old.sqlite")
}
