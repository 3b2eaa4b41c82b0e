package pollcmd

import (
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"github.com/quorumglass/quorumglass/internal/cli/clitest"
	"github.com/quorumglass/quorumglass/internal/cli/command"
	"github.com/quorumglass/quorumglass/internal/organiser/roll"
)

const createMotion = "poll create --title Adopt --kind motion --roll-id 1 --min-ballots 1 --earliest-close 0s "

// newClubShell accepts a club's unequal weights in every command.
func newClubShell(t *testing.T) *clitest.Shell {
	s := clitest.NewThirdEdition(t)
	s.Env = append(s.Env, "QUORUMGLASS_VOTES_MAY_SHOW=true")
	return s
}

// club has the members from one number to another, of whom the even weigh 1 and the odd 2.
func club(from, to int) string {
	text := "name,email,weight\n"
	for i := from; i < to; i++ {
		text += fmt.Sprintf("M%d,m%[1]d@example.org,%d\n", i, 1+i%2)
	}
	return text
}

func rollsRegister(s *clitest.Shell) string {
	paths, _ := filepath.Glob(filepath.Join(s.Dir, "roll-1-register-*.sqlite"))
	if len(paths) != 1 {
		s.Fatalf("roll 1's registers are %v", paths)
	}
	return filepath.Base(paths[0])
}

func TestAStandingRollOutlivesACrashAtEachStep(t *testing.T) {
	s := newClubShell(t)
	s.Write("club.csv", club(0, 14))
	s.Write("late.csv", club(14, 15))
	for _, line := range []string{
		"roll create club.csv", createMotion, "roll add 1 late.csv", "roll replace 1 m0@example.org --address new@example.org",
		"roll replace 1 m2@example.org --weight 2", "roll remove 1 m1@example.org",
	} {
		s.KilledBeforeSending(line)
		s.KilledOnceSent(line)
		s.Run(line)
	}
	first := passesByName(s, "roll-1-credentials.csv")
	changed := func(n int) string { return s.Pass(fmt.Sprintf("roll-1-credentials-change-%d.csv", n)) }
	for _, ended := range []string{"M0", "M1", "M2"} {
		s.Refused(command.ExitRefused, "Revoked", "vote --poll 2 "+first[ended]+" For")
	}
	for _, pass := range []string{first["M3"], changed(1), changed(2), changed(3)} {
		s.Run("vote --poll 2 " + pass + " For")
	}
	s.Refused(command.ExitUsage, "could vote twice", "roll remove 1 m3@example.org") // since others have gained weight
	s.Run("roll replace 1 m3@example.org --credentials renewed.csv")
	s.Try("vote --poll 2 " + s.Pass("renewed.csv") + " Against")
	s.Refused(command.ExitUsage, "roll replace 1", "poll issue 2 --replace m4@example.org")
	s.Says("poll voters 2", "4 of ")
	s.Run("poll close 2")
	s.Says("results 2 --wait --json", `"option":"For","total":6}`, `"option":"Against","total":0}`)
	s.Says("audit 2", "passes")

	s.KilledOnceSent(createMotion + "--weight-column none")
	s.Run("roll replace 1 m6@example.org")
	s.Says(createMotion+"--weight-column none", "Poll 3 is open")
	s.Run("vote --poll 3 " + first["M5"] + " For")
	// One who leaves and comes back has the same number, and so one vote.
	s.Run("roll remove 1 m5@example.org")
	s.Write("back.csv", club(5, 6))
	s.Run("roll add 1 back.csv --credentials again.csv")
	s.Try("vote --poll 3 " + s.Pass("again.csv") + " Against")
	s.Says("poll show 3", "weighing 1;", "standing roll 1")
	s.Says("roll invite 1", "14 members", "14 sent")
	s.Run("roll replace 1 m4@example.org")
	s.Run("roll invite 1")
	if sent := s.Box.Messages(); len(sent) != 15 || !strings.HasSuffix(sent[14].Link(), changed(9)) {
		t.Errorf("%d messages were sent, or the last lacks the new link", len(sent))
	}
}

func TestAStaleCopyOfAStandingRollIsRefused(t *testing.T) {
	s := newClubShell(t)
	s.Write("club.csv", club(0, 20))
	s.Write("now.csv", club(1, 22))
	s.Write("late.csv", club(21, 22))
	s.Run("roll create club.csv")
	s.Write("old.sqlite", s.Read(rollsRegister(s)))
	s.Says("roll update 1 now.csv --credentials joined.csv", "2 joined, 1 left")
	s.Run("roll replace 1 m5@example.org --credentials m5.csv")
	for _, line := range []string{createMotion, "roll add 1 late.csv", "roll replace 1 m0@example.org", "roll remove 1 m21@example.org"} {
		s.Refused(command.ExitUsage, "out of date", line+" --register old.sqlite")
	}

	os.Remove(filepath.Join(s.Dir, rollsRegister(s)))
	s.Refused(command.ExitUsage, "is not here", createMotion)
	s.Refused(command.ExitUsage, "began with", "roll create now.csv --restore 1")
	s.Run("roll create club.csv --restore 1")
	s.Refused(command.ExitUsage, "out of date", createMotion)
	s.Run("roll update 1 now.csv --credentials again.csv")
	s.Run("roll voters 1 --links links.csv")
	if s.Read("again.csv") != s.Read("joined.csv") || !strings.Contains(s.Read("links.csv"), s.Pass("m5.csv")) {
		t.Error("a register that is made again has other passes")
	}
	s.Run(createMotion)
}

func TestAMemberWhoseAddressChangesGetsNoSecondVote(t *testing.T) {
	s := newClubShell(t)
	const bob = "Old Bob,,1\n"
	for name, text := range map[string]string{"club": club(0, 12) + bob, "moved": club(1, 12) + bob + "M0,moved@example.org,1\n", "crowd": club(20, 50),
		"bob": club(0, 0) + "Old Bob,bob@example.org,1\n", "namesake": club(0, 0) + "M2,other@example.org,1\n"} {
		s.Write(name+".csv", text)
	}
	s.Run("roll create club.csv")
	s.Write("copy.sqlite", s.Read(rollsRegister(s)))
	s.Run(createMotion)
	s.Refused(command.ExitUsage, "vote twice", "roll update 1 moved.csv --register copy.sqlite")
	s.Refused(command.ExitUsage, "no room", "roll add 1 crowd.csv --register copy.sqlite")

	s.Run("roll replace 1 m0@example.org --address moved@example.org")
	s.Refused(command.ExitUsage, "second link", "roll add 1 club.csv")
	s.Refused(command.ExitUsage, "second link", "roll add 1 bob.csv")
	s.Write("bare.csv", "email,weight\nm0@example.org,1\nm1@example.org,2\n")
	s.Refused(command.ExitUsage, "second link", "roll add 1 bare.csv")
	s.Refused(command.ExitUsage, "second link", "roll add 1 namesake.csv")
	s.Says("roll add 1 namesake.csv --different-people", "1 joined")
}

func TestAStandingRollKeepsTheSafeDefaults(t *testing.T) {
	s := clitest.NewThirdEdition(t)
	for name, text := range map[string]string{"nine": club(0, 9), "ten": club(0, 10), "two": club(0, 2), "crowd": club(10, 40), "moved": club(0, 9) + "M9,moved@example.org,2\n",
		"heavy": "email,weight\nbig@example.org,7\n", "bare": "email\nbare@example.org\n"} {
		s.Write(name+".csv", text)
	}
	s.Refused(command.ExitUsage, "--votes-may-show", "roll create nine.csv")
	s.Refused(command.ExitUsage, "--votes-may-show", "roll create ten.csv")
	s.Run("roll create ten.csv --votes-may-show")
	s.Refused(command.ExitUsage, "--votes-may-show", "roll add 1 heavy.csv")
	s.Refused(command.ExitUsage, "--votes-may-show", "roll replace 1 m0@example.org --weight 3")
	s.Refused(command.ExitUsage, "--weight-column", "roll add 1 bare.csv")
	s.Refused(command.ExitUsage, "--many", "roll update 1 two.csv")
	s.Refused(command.ExitUsage, "--weight-column none", "poll create --kind stv --option A --option B --roll-id 1")
	s.Run("poll create --kind motion --title Adopt --roll-id 1 --quorum 2/3 --votes-may-show")
	s.Says("poll show 2 --json", `"min_ballots":5`, `"quorum":10`)
	s.Refused(command.ExitUsage, "no room", "roll add 1 crowd.csv --votes-may-show")
	s.Refused(command.ExitUsage, "vote twice", "roll update 1 moved.csv --votes-may-show")
	s.Run("roll remove 1 m0@example.org")
	s.Refused(command.ExitUsage, "--votes-may-show", createMotion)
	s.Run("poll cancel 2")
	s.Run("roll add 1 crowd.csv --votes-may-show")
	s.Run(createMotion + "--votes-may-show")
}

func TestAChangeOfMoreLinksThanOneWriteHoldsIsFinished(t *testing.T) {
	s := newClubShell(t)
	s.Write("club.csv", club(0, 1100))
	s.Write("now.csv", club(1050, 1110))
	s.Run("roll create club.csv")
	s.KilledOnceSent("roll update 1 now.csv --many")
	s.Refused(command.ExitUsage, "cut short", createMotion)
	s.Says("roll update 1 now.csv --many", "10 joined, 1050 left")
	s.Says("roll update 1 now.csv", "0 joined, 0 left")
	s.Run(createMotion)
	passes := passesByName(s, "roll-1-credentials.csv")
	s.Refused(command.ExitRefused, "Revoked", "vote --poll 2 "+passes["M1049"]+" For")
	s.Run("vote --poll 2 " + passes["M1050"] + " For")
}

// FuzzALongRollReadsAsAShortOne holds the reading in parts to that of the whole.
func FuzzALongRollReadsAsAShortOne(f *testing.F) {
	f.Add(club(0, 30)[len("name,email,weight\n"):])
	f.Add("\"A,\n\"\"b\",a@example.org,1\r\nB,b@example.org,2\r\nC,c@example.org,3\r\nD,d@example.org,0.25\r\nE,e@example.org,1")
	f.Add("A,a@example.org,1\nB,b@example.org,2\nC,c@example.org,3\nD,d@example.org,1\nE,A@example.org,1\n")
	f.Fuzz(func(t *testing.T, rows string) {
		source := rollSource{Roll: filepath.Join(t.TempDir(), "roll.csv")}
		os.WriteFile(source.Roll, []byte(club(90, 96)+rows), 0o600)
		whole, wholeErr := source.read()
		list, _, err := source.readList(128)
		if err != nil {
			if wholeErr == nil && strings.HasPrefix(club(0, 30), "name,email,weight\n"+rows) {
				t.Fatal(err)
			}
			return
		}
		var got roll.Roll
		err = list.Each(func(_ uint32, v roll.Voter) error {
			got = append(got, v)
			return nil
		})
		if isRepeat := wholeErr != nil && strings.Contains(wholeErr.Error(), "also in row"); err == nil && (isRepeat || (wholeErr == nil && !reflect.DeepEqual(got, whole.Roll))) {
			t.Errorf("in parts it is %v, and whole %v, %v", got, whole.Roll, wholeErr)
		}
	})
}
