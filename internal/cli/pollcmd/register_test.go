package pollcmd

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/quorumglass/quorumglass/internal/cli/clitest"
	"github.com/quorumglass/quorumglass/internal/cli/command"
	"github.com/quorumglass/quorumglass/internal/cli/mailbox"
	"github.com/quorumglass/quorumglass/internal/organiser"
	"github.com/quorumglass/quorumglass/internal/organiser/rollchange"
)

// longRoll is one whose numbers come out in order once in 20! polls.
func longRoll(s *clitest.Shell) (voters int) {
	text := "email\n"
	for ; voters < 20; voters++ {
		text += fmt.Sprintf("v%d@example.org\n", voters)
	}
	s.Write("members.csv", text)
	return voters
}

func TestEachPollHasItsOwnRegistrarAndItsOwnOrder(t *testing.T) {
	t.Parallel()
	s := clitest.New(t)
	var inOrder []string
	for i := range longRoll(s) {
		inOrder = append(inOrder, fmt.Sprint(i))
	}
	orders := map[string]bool{fmt.Sprint(inOrder): true}
	for i, flags := range []string{"", "", s.OwnKey(), s.OwnKey()} {
		poll := i + 1
		s.Run(clitest.CreatePoll + flags + "--no-wait")
		passes := s.Read(fmt.Sprintf("poll-%d-credentials.csv", poll))
		order := regexp.MustCompile(`(?m)^\d+`).FindAllString(passes, -1)
		if orders[fmt.Sprint(order)] || !slices.Equal(slices.Sorted(slices.Values(order)), slices.Sorted(slices.Values(inOrder))) {
			t.Errorf("poll %d has the voter numbers %v", poll, order)
		}
		orders[fmt.Sprint(order)] = true
		if isPayers := strings.Contains(passes, lostPass(s, uint64(poll))); isPayers != (flags != "") {
			t.Errorf("with %q, the paying key signs the passes: %t", flags, isPayers)
		}

		s.LoseRegister(poll)
		s.Run(fmt.Sprintf("poll issue %d --first 0 --roll members.csv", poll))
		if s.Read(fmt.Sprintf("poll-%d-credentials-from-0.csv", poll)) != passes {
			t.Errorf("poll %d's passes are others when they are made again", poll)
		}
	}
}

// elsewhere returns a shell on another machine, which has only poll 1's register file.
func elsewhere(s *clitest.Shell) *clitest.Shell {
	other := *s
	other.Dir = s.TempDir()
	other.Write(s.Register(1), s.Read(s.Register(1)))
	return &other
}

func TestARegisterFileIsTakenToAnotherMachineAndBack(t *testing.T) {
	t.Parallel()
	s := clitest.New(t)
	s.Run(clitest.CreatePoll + "--spare 5")
	s.Run("poll invite 1")
	s.Write("dee.csv", "email,group\ndee@example.org,South\n")
	laptop, file := elsewhere(s), s.Register(1)
	laptop.Run("poll issue 1 --roll " + filepath.Join(s.Dir, "dee.csv"))
	s.Write(file, laptop.Read(file))
	if said := s.Run("poll invite 1"); len(s.Box.Messages()) != 4 || strings.Contains(said, "warning") {
		t.Errorf("only Dee was still to be invited, and %d messages have gone:\n%s", len(s.Box.Messages()), said)
	}
	s.Refused(command.ExitUsage, "has voter number 3 already", "poll issue 1 --roll dee.csv")

	// Now both are used, and the laptop's file is copied over the only one that has Ann's new address.
	s.Run("poll issue 1 --replace ann@example.org --address anna@example.org")
	laptop.Run("poll issue 1 --replace bob@example.org")
	s.Write(file, laptop.Read(file))
	kept := regexp.MustCompile(`\S+\.replaced-\w+`).FindString(s.Run("poll voters 1"))
	if listed := s.Run("poll voters 1 --only all --register=" + kept); !strings.Contains(listed, "anna@") {
		t.Errorf("the register that was set aside, %q, lists:\n%s", kept, listed)
	}
}

// The steps are those for a lost register, taken by somebody who does not know that its store is still there.
func TestTheStoreOutlivesItsRegisterFile(t *testing.T) {
	t.Parallel()
	s := clitest.New(t)
	s.Run(clitest.CreatePoll + "--spare 5")
	file := s.Register(1)
	old := s.Read(file)
	s.Write("dee.csv", "email,group\ndee@example.org,South\n")
	s.Run("poll issue 1 --roll dee.csv")
	s.Run("poll issue 1 --replace bob@example.org --address right@example.org")
	s.Write(file, old)
	s.Refused(command.ExitUsage, "has voter number 3 already", "poll issue 1 --roll dee.csv")

	os.Remove(filepath.Join(s.Dir, file))
	s.Run("poll issue 1 --first 0 --roll members.csv")
	if passes := s.Read("poll-1-credentials-from-0.csv"); strings.Contains(passes, "bob@") {
		t.Errorf("a pass is written for the address that it was taken from:\n%s", passes)
	}
	s.Run("poll issue 1 --recall --roll dee.csv")
	elsewhere(s).Run("poll issue 1 --replace right@example.org")
}

func TestAPassIsReplacedWhileInvitationsAreGoingOut(t *testing.T) {
	t.Parallel()
	s := clitest.New(t)
	s.Run(clitest.CreatePoll)
	replace := sync.OnceValues(func() (string, error) {
		return s.Try("poll issue 1 --replace cy@example.org --address right@example.org")
	})
	box, err := mailbox.Start(func(mailbox.Message) error {
		_, err := replace()
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	defer box.Close()
	s.Run(fmt.Sprint("poll invite 1 --smtp-port ", box.Port))
	var to []string
	for _, m := range box.Messages() {
		to = append(to, m.To)
	}
	if slices.Sort(to); fmt.Sprint(to) != "[ann@example.org bob@example.org right@example.org]" {
		t.Errorf("mail went to %v", to)
	}
}

func TestTheCommandHasWordsForEveryObstacle(t *testing.T) {
	for obstacle := rollchange.NoRoll; (rollchange.Error{Obstacle: obstacle}).Error() != ""; obstacle++ {
		l := lateIssue{register: new(organiser.Register)}
		explain := l.explainObstacle
		if obstacle >= rollchange.StaleRoll { // which only a standing roll meets
			explain = standingRegister{Register: l.register}.explain
		}
		if v := command.Judge(explain(rollchange.Error{Obstacle: obstacle})); v.Code != command.ExitUsage || strings.Contains(v.Error+v.Hint, "{") {
			t.Errorf("obstacle %d gives %+v", obstacle, v)
		}
	}
}
