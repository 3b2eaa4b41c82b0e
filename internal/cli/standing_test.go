package cli

import (
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"github.com/quorumglass/quorumglass/internal/organiser/roll"
)

const createMotion = "poll create --title Adopt --kind motion --roll-id 1 --min-ballots 1 --earliest-close 0s "

// club has the members from one number to another, of whom the even weigh 1 and the odd 2.
func club(from, to int) string {
	text := "name,email,weight\n"
	for i := from; i < to; i++ {
		text += fmt.Sprintf("M%d,m%[1]d@example.org,%d\n", i, 1+i%2)
	}
	return text
}

func (s *shell) standingRegister() string {
	paths, _ := filepath.Glob(filepath.Join(s.dir, "roll-1-register-*.sqlite"))
	if len(paths) != 1 {
		s.Fatalf("roll 1's registers are %v", paths)
	}
	return filepath.Base(paths[0])
}

func TestAStandingRollOutlivesACrashAtEachStep(t *testing.T) {
	s := newThirdEditionShell(t)
	s.write("club.csv", club(0, 14))
	s.write("late.csv", club(14, 15))
	for _, line := range []string{
		"roll create club.csv", createMotion, "roll add 1 late.csv", "roll replace 1 m0@example.org --address new@example.org",
		"roll replace 1 m2@example.org --weight 2", "roll remove 1 m1@example.org",
	} {
		s.killedBeforeSending(line)
		s.killedOnceSent(line)
		s.run(line)
	}
	first := s.passesByName("roll-1-credentials.csv")
	changed := func(n int) string { return s.pass(fmt.Sprintf("roll-1-credentials-change-%d.csv", n)) }
	for _, ended := range []string{"M0", "M1", "M2"} {
		s.refused(exitRefused, "Revoked", "vote --poll 2 "+first[ended]+" For")
	}
	for _, pass := range []string{first["M3"], changed(1), changed(2), changed(3)} {
		s.run("vote --poll 2 " + pass + " For")
	}
	// One who leaves and comes back has the same number, and so one vote.
	s.run("roll remove 1 m3@example.org")
	s.write("back.csv", club(3, 4))
	s.run("roll add 1 back.csv --credentials again.csv")
	s.try("vote --poll 2 " + s.pass("again.csv") + " Against")
	s.refused(exitUsage, "roll replace 1", "poll issue 2 --replace m4@example.org")
	s.says("poll voters 2", "4 of ")
	s.run("poll close 2")
	s.says("results 2 --wait --json", `"option":"For","total":6}`, `"option":"Against","total":0}`)
	s.says("audit 2", "passes")

	s.killedOnceSent(createMotion + "--weight-column none")
	s.run("roll replace 1 m6@example.org")
	s.says(createMotion+"--weight-column none", "Poll 3 is open")
	s.run("vote --poll 3 " + first["M5"] + " For")
	s.says("poll show 3", "weighing 1;", "standing roll 1")
	s.says("roll invite 1", "14 members", "14 sent")
	s.run("roll replace 1 m4@example.org")
	s.run("roll invite 1")
	if sent := s.box.Messages(); len(sent) != 15 || !strings.HasSuffix(sent[14].Link(), changed(8)) {
		t.Errorf("%d messages were sent, or the last lacks the new link", len(sent))
	}
}

func TestAStaleCopyOfAStandingRollIsRefused(t *testing.T) {
	s := newThirdEditionShell(t)
	s.write("club.csv", club(0, 20))
	s.write("now.csv", club(1, 22))
	s.write("late.csv", club(21, 22))
	s.run("roll create club.csv")
	s.write("old.sqlite", s.read(s.standingRegister()))
	s.says("roll update 1 now.csv --credentials joined.csv", "2 joined, 1 left")
	s.run("roll replace 1 m5@example.org --credentials m5.csv")
	for _, line := range []string{createMotion, "roll add 1 late.csv", "roll replace 1 m0@example.org", "roll remove 1 m21@example.org"} {
		s.refused(exitUsage, "out of date", line+" --register old.sqlite")
	}

	os.Remove(filepath.Join(s.dir, s.standingRegister()))
	s.refused(exitUsage, "is not here", createMotion)
	s.refused(exitUsage, "began with", "roll create now.csv --restore 1")
	s.run("roll create club.csv --restore 1")
	s.refused(exitUsage, "out of date", createMotion)
	s.run("roll update 1 now.csv --credentials again.csv")
	s.run("roll voters 1 --links links.csv")
	if s.read("again.csv") != s.read("joined.csv") || !strings.Contains(s.read("links.csv"), s.pass("m5.csv")) {
		t.Error("a register that is made again has other passes")
	}
	s.run(createMotion)
}

func TestAMemberWhoseAddressChangesGetsNoSecondVote(t *testing.T) {
	s := newThirdEditionShell(t)
	const bob = "Old Bob,,1\n"
	for name, text := range map[string]string{"club": club(0, 12) + bob, "moved": club(1, 12) + bob + "M0,moved@example.org,1\n", "crowd": club(20, 50),
		"bob": club(0, 0) + "Old Bob,bob@example.org,1\n", "namesake": club(0, 0) + "M2,other@example.org,1\n"} {
		s.write(name+".csv", text)
	}
	s.run("roll create club.csv")
	s.write("copy.sqlite", s.read(s.standingRegister()))
	s.run(createMotion)
	s.refused(exitUsage, "vote twice", "roll update 1 moved.csv --register copy.sqlite")
	s.refused(exitUsage, "no room", "roll add 1 crowd.csv --register copy.sqlite")

	s.run("roll replace 1 m0@example.org --address moved@example.org")
	s.refused(exitUsage, "second link", "roll add 1 club.csv")
	s.refused(exitUsage, "second link", "roll add 1 bob.csv")
	s.write("bare.csv", "email,weight\nm0@example.org,1\nm1@example.org,2\n")
	s.refused(exitUsage, "second link", "roll add 1 bare.csv")
	s.refused(exitUsage, "second link", "roll add 1 namesake.csv")
	s.says("roll add 1 namesake.csv --different-people", "1 joined")
}

func TestAStandingRollKeepsTheSafeDefaults(t *testing.T) {
	s := newThirdEditionShell(t)
	for name, text := range map[string]string{"nine": club(0, 9), "ten": club(0, 10), "two": club(0, 2), "crowd": club(10, 40), "moved": club(0, 9) + "M9,moved@example.org,2\n",
		"heavy": "email,weight\nbig@example.org,7\n", "bare": "email\nbare@example.org\n"} {
		s.write(name+".csv", text)
	}
	s.refused(exitUsage, "--votes-may-show", "roll create nine.csv")
	s.run("roll create ten.csv")
	s.refused(exitUsage, "--votes-may-show", "roll add 1 heavy.csv")
	s.refused(exitUsage, "--votes-may-show", "roll replace 1 m0@example.org --weight 3")
	s.refused(exitUsage, "--weight-column", "roll add 1 bare.csv")
	s.refused(exitUsage, "--many", "roll update 1 two.csv")
	s.refused(exitUsage, "--weight-column none", "poll create --kind stv --option A --option B --roll-id 1")
	s.run("poll create --kind motion --title Adopt --roll-id 1 --quorum 2/3")
	s.says("poll show 2 --json", `"min_ballots":5`, `"quorum":10`)
	s.refused(exitUsage, "no room", "roll add 1 crowd.csv")
	s.refused(exitUsage, "vote twice", "roll update 1 moved.csv")
	s.run("roll remove 1 m0@example.org")
	s.refused(exitUsage, "--votes-may-show", createMotion)
	s.run("poll cancel 2")
	s.run("roll add 1 crowd.csv")
	s.run(createMotion)
}

func TestAChangeOfMoreLinksThanOneWriteHoldsIsFinished(t *testing.T) {
	s := newThirdEditionShell(t)
	s.write("club.csv", club(0, 1100))
	s.write("now.csv", club(1050, 1110))
	s.run("roll create club.csv")
	s.killedOnceSent("roll update 1 now.csv --many")
	s.refused(exitUsage, "cut short", createMotion)
	s.says("roll update 1 now.csv --many", "10 joined, 1050 left")
	s.says("roll update 1 now.csv", "0 joined, 0 left")
	s.run(createMotion)
	passes := s.passesByName("roll-1-credentials.csv")
	s.refused(exitRefused, "Revoked", "vote --poll 2 "+passes["M1049"]+" For")
	s.run("vote --poll 2 " + passes["M1050"] + " For")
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
