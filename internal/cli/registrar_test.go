package cli

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	public "github.com/quorumglass/quorumglass/client"
	"github.com/quorumglass/quorumglass/internal/crypto/ballot"
)

// lostPass is the first that the shell's key gave out for a poll of this number, before the reset.
func (s *shell) lostPass(poll uint64) string {
	return ballot.DerivePass(s.network.Treasury, s.network.Genesis.ID(), ballot.Terms{Roll: poll, Weight: 1}).Text()
}

// ownKey makes the paying key a poll's registrar, as version 2 did.
func (s *shell) ownKey() string { return "--registrar " + s.network.TreasuryPath + " " }

// lostRegister writes that of a lost poll which had the paying key as its registrar. The test fails if anything changes the file.
func (s *shell) lostRegister(poll int, fields string) (name string) {
	network := s.network.Genesis.ID()
	name = fmt.Sprintf("poll-%d-register-%.4x.json", poll, network)
	text := fmt.Sprintf(`{"network": "%x", "poll": %d, %s}`, network, poll, fields)
	s.write(name, text)
	s.Cleanup(func() {
		if s.read(name) != text {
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
	s := newShell(t)
	lost := s.lostRegister(1, `"voters": [{"weight": 1}]`)
	s.run(createPoll) // though no gateway tells of the reset
	s.refused(exitRefused, "Ineligible", "vote "+s.lostPass(1)+" For")
	s.run("vote " + s.pass("poll-1-credentials.csv") + " For")

	s.refused(exitUsage, "not the register", "poll invite 1 --register "+lost)
	s.run("poll invite 1")
	s.run("poll issue 1 --replace bob@example.org --credentials bob.csv")
	s.run("vote " + s.pass("bob.csv") + " For")

	s.run(createPoll)
	s.loseRegister(2)
	s.write("sorted.csv", "name,email,group\nCy,cy@example.org,South\nBob,bob@example.org,North\nAnn,ann@example.org,North\n")
	s.refused(exitUsage, "not the roll", "poll issue 2 --first 0 --roll sorted.csv --credentials again.csv")
	s.run("poll issue 2 --first 0 --roll members.csv --credentials again.csv")
	if s.pass("again.csv") != s.pass("poll-2-credentials.csv") {
		t.Error("a register that is made again gives other passes")
	}
}

func TestTheGoClientsPollsHaveRegistrarsOfTheirOwn(t *testing.T) {
	t.Parallel()
	s := newShell(t)
	network, err := public.Connect(s.network.GenesisPath, s.network.GatewayURLs()...)
	if err != nil {
		t.Fatal(err)
	}
	_, links, err := network.Create(t.Context(), s.network.Treasury, public.Poll{
		Title: "Board", Questions: []public.Question{{Options: []string{"For", "Against"}}},
		Voters: make([]public.Voter, 3), Committee: 3, Closes: time.Now().Add(time.Hour),
	})
	if err != nil {
		t.Fatal(err)
	}
	s.refused(exitRefused, "Ineligible", "vote "+s.lostPass(1)+" For")
	s.run("vote " + links[0] + " For")
}

func TestACreateWritesNoPassesThatALostPollMayShare(t *testing.T) {
	t.Parallel()
	s := newShell(t)
	s.lostRegister(1, `"voters": [{"name": "W", "weight": 1}, {"name": "X", "weight": 1}]`)
	create := createPoll + s.ownKey()
	for range 2 { // nobody tells of the reset, and the second run takes up the first one's request
		s.refused(exitError, "poll cancel 1", create)
	}
	s.run("poll cancel 1")
	s.refused(exitRefused, "poll 1, which is over", create)
	if passes, _ := filepath.Glob(filepath.Join(s.dir, "*credentials*")); len(passes) > 0 {
		t.Errorf("it wrote %v", passes)
	}
}

func TestAReceiptReplacesNoOtherBallots(t *testing.T) {
	t.Parallel()
	s := newShell(t)
	s.run(createPoll)
	lost := `{"job": "1", "ballotDigest": "` + strings.Repeat("ab", 32) + `"}`
	name := "poll-1-serial-" + s.serial(0) + ".receipt.json"
	s.write(name, lost)
	s.run("vote " + s.pass("poll-1-credentials.csv") + " For")
	s.run("receipt get 1 " + s.serial(0))
	there, _ := os.ReadFile(filepath.Join(s.dir, name))
	if all, _ := filepath.Glob(filepath.Join(s.dir, "*.receipt.json")); string(there) != lost || len(all) != 2 {
		t.Errorf("the receipts are %v, and the first is now %.40q", all, there)
	}
}

func TestALostPollsRegisterIsNotTakenForThatOfTheSameRoll(t *testing.T) {
	t.Parallel()
	s := newShell(t)
	s.lostRegister(1, sameRoll)
	s.killedBeforeSending(createPoll + s.ownKey())
	s.refused(exitError, "poll cancel 1", createPoll+s.ownKey())
}

// The new poll has the lost one's number and registrar, as it does if a program of version 2.0 asks for it.
func TestNoCommandUsesALostPollsRegister(t *testing.T) {
	t.Parallel()
	s := newShell(t)
	s.run(createPoll + s.ownKey())
	own := regexp.MustCompile(`"request": "\w+"`).FindString(s.read(s.register(1)))
	s.editRegister(sameRoll)
	before := s.read(s.register(1))
	for _, command := range []string{"voters 1", "invite 1", "remind 1", "issue 1 --replace bob@example.org", "issue 1 --voters 1", "issue 1 --first 0 --roll members.csv"} {
		s.refused(exitError, "poll cancel 1", "poll "+command)
	}
	if s.read(s.register(1)) != before {
		t.Error("the lost poll's register was changed")
	}

	// One that is made again knows its request too.
	s.loseRegister(1)
	s.run("poll issue 1 --first 0 --roll members.csv --credentials again.csv")
	if text := s.read(s.register(1)); own == "" || !strings.Contains(text, own) {
		t.Errorf("it lacks %q:\n%s", own, text)
	}

	// Version 2.0's names none, and is taken as it is.
	s.editRegister(`"request": ""`)
	s.run("poll voters 1")
}
