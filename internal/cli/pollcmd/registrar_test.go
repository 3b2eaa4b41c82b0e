package pollcmd

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	public "github.com/quorumglass/quorumglass/client"
	"github.com/quorumglass/quorumglass/internal/cli/clitest"
	"github.com/quorumglass/quorumglass/internal/cli/command"
	"github.com/quorumglass/quorumglass/internal/crypto/ballot"
)

// lostPass is the first that the shell's key gave out for a poll of this number, before the reset.
func lostPass(s *clitest.Shell, poll uint64) string {
	return ballot.DerivePass(s.Network.Treasury, s.Network.Genesis.ID(), ballot.Terms{Roll: poll, Weight: 1}).Text()
}

// lostRegister writes that of a lost poll which had the paying key as its registrar. The test fails if anything changes the file.
func lostRegister(s *clitest.Shell, poll int, fields string) (name string) {
	network := s.Network.Genesis.ID()
	name = fmt.Sprintf("poll-%d-register-%.4x.json", poll, network)
	text := fmt.Sprintf(`{"network": "%x", "poll": %d, %s}`, network, poll, fields)
	s.Write(name, text)
	s.Cleanup(func() {
		if s.Read(name) != text {
			s.Error("the lost poll's register was replaced")
		}
	})
	return name
}

// sameRoll is for lostRegister.
const sameRoll = `"request": "00112233445566778899aabbccddeeff", "voters": [{"name": "Ann", "email": "ann@example.org", "weight": 1, "group": "North"},
	{"name": "Bob", "email": "bob@example.org", "weight": 1, "group": "North"}, {"name": "Cy", "email": "cy@example.org", "weight": 1, "group": "South"}]`

func TestAfterAResetThePassesOfALostPollDoNotCountInTheNext(t *testing.T) {
	t.Parallel()
	s := clitest.New(t)
	lost := lostRegister(s, 1, `"voters": [{"weight": 1}]`)
	s.Run(clitest.CreatePoll) // though no gateway tells of the reset
	s.Refused(command.ExitRefused, "Ineligible", "vote "+lostPass(s, 1)+" For")
	s.Run("vote " + s.Pass("poll-1-credentials.csv") + " For")

	s.Refused(command.ExitUsage, "not the register", "poll invite 1 --register "+lost)
	s.Run("poll invite 1")
	s.Run("poll issue 1 --replace bob@example.org --credentials bob.csv")
	s.Run("vote " + s.Pass("bob.csv") + " For")

	s.Run(clitest.CreatePoll)
	s.LoseRegister(2)
	s.Write("sorted.csv", "name,email,group\nCy,cy@example.org,South\nBob,bob@example.org,North\nAnn,ann@example.org,North\n")
	s.Refused(command.ExitUsage, "not the roll", "poll issue 2 --first 0 --roll sorted.csv --credentials again.csv")
	s.Run("poll issue 2 --first 0 --roll members.csv --credentials again.csv")
	if s.Pass("again.csv") != s.Pass("poll-2-credentials.csv") {
		t.Error("a register that is made again gives other passes")
	}
}

func TestTheGoClientsPollsHaveRegistrarsOfTheirOwn(t *testing.T) {
	t.Parallel()
	s := clitest.New(t)
	network, err := public.Connect(s.Network.GenesisPath, s.Network.GatewayURLs()...)
	if err != nil {
		t.Fatal(err)
	}
	_, links, err := network.Create(t.Context(), s.Network.Treasury, public.Poll{
		Title: "Board", Questions: []public.Question{{Options: []string{"For", "Against"}}},
		Voters: make([]public.Voter, 3), Committee: 3, Closes: time.Now().Add(time.Hour),
	})
	if err != nil {
		t.Fatal(err)
	}
	s.Refused(command.ExitRefused, "Ineligible", "vote "+lostPass(s, 1)+" For")
	s.Run("vote " + links[0] + " For")
}

func TestACreateWritesNoPassesThatALostPollMayShare(t *testing.T) {
	t.Parallel()
	s := clitest.New(t)
	lostRegister(s, 1, `"voters": [{"name": "W", "weight": 1}, {"name": "X", "weight": 1}]`)
	create := clitest.CreatePoll + s.OwnKey()
	for range 2 { // nobody tells of the reset, and the second run takes up the first one's request
		s.Refused(command.ExitError, "poll cancel 1", create)
	}
	s.Run("poll cancel 1")
	s.Refused(command.ExitRefused, "poll 1, which is over", create)
	if passes, _ := filepath.Glob(filepath.Join(s.Dir, "*credentials*")); len(passes) > 0 {
		t.Errorf("it wrote %v", passes)
	}
}

func TestAReceiptReplacesNoOtherBallots(t *testing.T) {
	t.Parallel()
	s := clitest.New(t)
	s.Run(clitest.CreatePoll)
	lost := `{"job": "1", "ballotDigest": "` + strings.Repeat("ab", 32) + `"}`
	name := "poll-1-serial-" + s.Serial(0) + ".receipt.json"
	s.Write(name, lost)
	s.Run("vote " + s.Pass("poll-1-credentials.csv") + " For")
	s.Run("receipt get 1 " + s.Serial(0))
	there, _ := os.ReadFile(filepath.Join(s.Dir, name))
	if all, _ := filepath.Glob(filepath.Join(s.Dir, "*.receipt.json")); string(there) != lost || len(all) != 2 {
		t.Errorf("the receipts are %v, and the first is now %.40q", all, there)
	}
}

func TestALostPollsRegisterIsNotTakenForThatOfTheSameRoll(t *testing.T) {
	t.Parallel()
	s := clitest.New(t)
	lostRegister(s, 1, sameRoll)
	s.KilledBeforeSending(clitest.CreatePoll + s.OwnKey())
	s.Refused(command.ExitError, "poll cancel 1", clitest.CreatePoll+s.OwnKey())
}

// The new poll has the lost one's number and registrar, as it does if a program of version 2.0 asks for it.
func TestNoCommandUsesALostPollsRegister(t *testing.T) {
	t.Parallel()
	s := clitest.New(t)
	s.Run(clitest.CreatePoll + s.OwnKey())
	own := regexp.MustCompile(`"request": "\w+"`).FindString(s.Read(s.Register(1)))
	s.EditRegister(sameRoll)
	before := s.Read(s.Register(1))
	for _, line := range []string{"voters 1", "invite 1", "remind 1", "issue 1 --replace bob@example.org", "issue 1 --voters 1", "issue 1 --first 0 --roll members.csv"} {
		s.Refused(command.ExitError, "poll cancel 1", "poll "+line)
	}
	if s.Read(s.Register(1)) != before {
		t.Error("the lost poll's register was changed")
	}

	// One that is made again knows its request too.
	s.LoseRegister(1)
	s.Run("poll issue 1 --first 0 --roll members.csv --credentials again.csv")
	if text := s.Read(s.Register(1)); own == "" || !strings.Contains(text, own) {
		t.Errorf("it lacks %q:\n%s", own, text)
	}

	// Version 2.0's names none, and is taken as it is.
	s.EditRegister(`"request": ""`)
	s.Run("poll voters 1")
}
