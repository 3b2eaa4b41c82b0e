package cli

import (
	"bytes"
	"cmp"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	public "github.com/quorumglass/quorumglass/client"
	"github.com/quorumglass/quorumglass/internal/crypto/ballot"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/organiser/roll"
)

// afterAReset returns a gateway by which the ledger says that it has been reset.
func (s *shell) afterAReset() string {
	target, _ := url.Parse(s.network.GatewayURLs()[0])
	proxy := httputil.NewSingleHostReverseProxy(target)
	proxy.ErrorHandler = func(http.ResponseWriter, *http.Request, error) {}
	proxy.ModifyResponse = func(r *http.Response) error {
		if path.Base(r.Request.URL.Path) == "GetCheckpoint" && r.StatusCode == http.StatusOK {
			more, _ := proto.Marshal(&api.GetCheckpointResponse{WasReset: true}) // which is merged with what comes before it
			r.Body = struct {
				io.Reader
				io.Closer
			}{io.MultiReader(r.Body, bytes.NewReader(more)), r.Body}
			r.Header.Del("Content-Length")
		}
		return nil
	}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		r.Header.Set("Accept-Encoding", "identity")
		proxy.ServeHTTP(w, r)
	}))
	s.Cleanup(server.Close)
	return server.URL
}

// lostPass is the first that the shell's key gave out for a poll of this number, before the reset.
func (s *shell) lostPass(poll uint64) string {
	return ballot.DerivePass(s.network.Treasury, s.network.Genesis.ID(), ballot.Terms{Job: poll, Weight: 1}).Text()
}

func TestAfterAResetThePassesOfALostPollDoNotCountInTheNext(t *testing.T) {
	t.Parallel()
	s := newShell(t)
	lost := newRegister(s.network.Genesis, 1, s.dir)
	lost.Voters = append(lost.Voters, lost.voter(0))
	if err := lost.save(); err != nil {
		t.Fatal(err)
	}
	before, _ := os.ReadFile(lost.path)
	gateway := s.afterAReset()
	s.run(createPoll + "--gateway " + gateway)
	s.refused(exitRefused, "Ineligible", "vote "+s.lostPass(1)+" For")
	s.run("vote " + s.pass("poll-1-credentials.csv") + " For")
	if after, _ := os.ReadFile(lost.path); !bytes.Equal(before, after) {
		t.Error("the lost poll's register was replaced")
	}

	s.refused(exitUsage, "not the register", "poll invite 1 --register "+lost.path)
	s.run("poll invite 1")
	s.run("poll issue 1 --replace bob@example.org --credentials bob.csv")
	s.run("vote " + s.pass("bob.csv") + " For")

	s.run(createPoll + "--gateway " + gateway)
	registers, _ := filepath.Glob(filepath.Join(s.dir, "poll-2-register-*.json"))
	os.Remove(registers[0])
	s.write("sorted.csv", "name,email,group\nCy,cy@example.org,South\nBob,bob@example.org,North\nAnn,ann@example.org,North\n")
	s.refused(exitUsage, "not the roll", "poll issue 2 --first 0 --roll sorted.csv --credentials again.csv")
	s.run("poll issue 2 --first 0 --roll members.csv --credentials again.csv")
	if s.pass("again.csv") != s.pass("poll-2-credentials.csv") {
		t.Error("a register that is made again gives other passes")
	}
}

func TestAfterAResetTheGoClientsPollsHaveRegistrarsOfTheirOwn(t *testing.T) {
	t.Parallel()
	s := newShell(t)
	network, err := public.Connect(s.network.GenesisPath, s.afterAReset())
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

func TestAfterAResetANamedRegistrarIsDerivedToo(t *testing.T) {
	t.Parallel()
	s := newShell(t)
	named := "--registrar " + s.network.TreasuryPath
	s.run(createPoll + named + " --gateway " + s.afterAReset())
	s.refused(exitRefused, "Ineligible", "vote "+s.lostPass(1)+" For")
	s.run("poll issue 1 --replace bob@example.org --credentials bob.csv " + named)
	s.run("vote " + s.pass("bob.csv") + " For")
}

func TestOneGatewayOfTwoHidesNoReset(t *testing.T) {
	t.Parallel()
	s := newShell(t)
	telling, denying := s.afterAReset(), s.network.GatewayURLs()[0]
	for _, gateways := range slices.Repeat([][]string{{telling, denying}, {denying, telling}}, 5) {
		c, err := client.New(client.Config{Genesis: s.network.Genesis, Gateways: gateways})
		if err != nil {
			t.Fatal(err)
		}
		defer c.Close()
		if wasReset, err := c.WasReset(t.Context()); err != nil || !wasReset {
			t.Errorf("got %t, %v", wasReset, err)
		}
	}
}

func TestACreateWritesNoPassesThatALostPollMayShare(t *testing.T) {
	t.Parallel()
	s := newShell(t)
	lost := newRegister(s.network.Genesis, 1, s.dir)
	lost.Voters = roll.Roll{{Name: "W", Weight: 1}, {Name: "X", Weight: 1}, {Name: "Y", Weight: 1}, {Name: "Z", Weight: 1}}
	if err := lost.save(); err != nil {
		t.Fatal(err)
	}
	before, _ := os.ReadFile(lost.path)
	for range 2 { // nobody tells of the reset, and the second run takes up the first one's request
		s.refused(exitError, "poll cancel 1", createPoll)
	}
	if after, _ := os.ReadFile(lost.path); !bytes.Equal(before, after) {
		t.Error("the lost poll's register was replaced")
	}
	s.run("poll cancel 1")
	s.refused(exitRefused, "poll 1, which is over", createPoll)

	// This request is signed before the reset and made after it, and the lost poll's register is elsewhere.
	s.killedBeforeSending(createPoll)
	s.refused(exitError, "poll cancel 2", createPoll+"--gateway "+s.afterAReset())
	if passes, _ := filepath.Glob(filepath.Join(s.dir, "*credentials*")); len(passes) > 0 {
		t.Errorf("it wrote %v", passes)
	}
}

func TestAReceiptReplacesNoOtherBallots(t *testing.T) {
	t.Parallel()
	s := newShell(t)
	s.run(createPoll)
	lost := `{"job": "1", "ballotDigest": "` + strings.Repeat("ab", 32) + `"}`
	s.write("poll-1-serial-0.receipt.json", lost)
	s.run("vote " + s.pass("poll-1-credentials.csv") + " For")
	s.run("receipt get 1 0")
	there, _ := os.ReadFile(filepath.Join(s.dir, "poll-1-serial-0.receipt.json"))
	if all, _ := filepath.Glob(filepath.Join(s.dir, "*.receipt.json")); string(there) != lost || len(all) != 2 {
		t.Errorf("the receipts are %v, and the first is now %.40q", all, there)
	}
}

func TestALostPollsRegisterIsNotTakenForThatOfTheSameRoll(t *testing.T) {
	t.Parallel()
	s := newShell(t)
	s.run(createPoll)
	lost := newRegister(s.network.Genesis, 1, s.dir)
	if err := lost.load(""); err != nil {
		t.Fatal(err)
	}
	lost.Poll, lost.path = 2, newRegister(s.network.Genesis, 2, s.dir).path
	if err := lost.save(); err != nil {
		t.Fatal(err)
	}
	s.killedBeforeSending(createPoll)
	s.refused(exitError, "poll cancel 2", createPoll)
}

// The new poll has the lost one's number and registrar, as it does if a program of version 2.0 asks for it.
func TestNoCommandUsesALostPollsRegister(t *testing.T) {
	t.Parallel()
	s := newShell(t)
	s.run(createPoll)
	s.run(createPoll)
	lost, next := newRegister(s.network.Genesis, 1, s.dir), newRegister(s.network.Genesis, 2, s.dir)
	if err := cmp.Or(lost.load(""), next.load("")); err != nil {
		t.Fatal(err)
	}
	own := lost.Request
	lost.Request = next.Request
	if err := lost.save(); err != nil {
		t.Fatal(err)
	}
	before, _ := os.ReadFile(lost.path)
	for _, command := range []string{"voters 1", "invite 1", "remind 1", "issue 1 --replace bob@example.org", "issue 1 --voters 1", "issue 1 --first 0 --roll members.csv"} {
		s.refused(exitError, "poll cancel 1", "poll "+command)
	}
	if after, _ := os.ReadFile(lost.path); !bytes.Equal(before, after) {
		t.Error("the lost poll's register was changed")
	}

	// One that is made again knows its request too.
	os.Remove(lost.path)
	s.run("poll issue 1 --first 0 --roll members.csv --credentials again.csv")
	if err := lost.load(""); err != nil || lost.Request != own {
		t.Errorf("it is of request %q, want %s: %v", lost.Request, own, err)
	}

	// Version 2.0's names none, and is taken as it is.
	lost.Request = ""
	if err := lost.save(); err != nil {
		t.Fatal(err)
	}
	s.run("poll voters 1")
}
