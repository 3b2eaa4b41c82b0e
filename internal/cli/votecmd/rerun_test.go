package votecmd

import (
	"bufio"
	"io"
	"net/http"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
	"github.com/quorumglass/quorumglass/internal/sys/durable"
)

// noLists never answers a call for the replicas' list of polls.
type noLists struct{ http.RoundTripper }

func (n noLists) RoundTrip(request *http.Request) (*http.Response, error) {
	if strings.HasSuffix(request.URL.Path, "/ListJobs") {
		<-request.Context().Done()
		return nil, request.Context().Err()
	}
	return n.RoundTripper.RoundTrip(request)
}

// cutOff runs a command that reaches no gateway.
func (a assembly) cutOff(b booth, answer string) {
	a.t.Helper()
	a.Gateways[0].Kill()
	a.wantRefusal("Unavailable", b, answer)
	a.Gateways[0].Start()
}

// guessUnconfirmed leaves in a folder the ballot of a vote that was run again, and killed before its guess was confirmed.
func (a assembly) guessUnconfirmed(b booth, answer string) {
	a.t.Helper()
	reader := a.NewClient()
	reader.HTTP().Transport = noLists{reader.HTTP().Transport}
	b.client = voting.New(reader)
	a.wantRefusal("", b, answer)
	if ballots, _ := filepath.Glob(filepath.Join(b.dir, "*.ballot")); len(ballots) != 1 {
		a.t.Fatalf("the ballots are %q", ballots)
	}
}

func TestNoLaterRunSendsTheBallotOfAWrongGuess(t *testing.T) {
	for name, rerun := range map[string]func(a assembly, home booth, long uint64){
		"with no answers":       func(a assembly, home booth, _ uint64) { a.wantRefusal("2 open polls", home) },
		"with the same answers": func(a assembly, home booth, _ uint64) { a.wantRefusal("2 open polls", home, "red") },
		"to see the poll's options": func(a assembly, home booth, long uint64) {
			a.wantRefusal("2 open polls", booth{dir: home.dir, id: long})
		},
	} {
		t.Run(name, func(t *testing.T) {
			inAssembly(t, func(t *testing.T, a assembly) {
				home, long, motion := booth{dir: t.TempDir()}, a.open(3*time.Minute, 0), a.open(30*time.Second, 0)
				a.cutOff(home, "red")
				a.AwaitStage(motion.ID, api.Stage_STAGE_FAILED)
				a.guessUnconfirmed(home, "red")
				rerun(a, home, long.ID)

				home.terminal = bufio.NewReader(strings.NewReader("green\n"))
				_, err := a.vote(home)
				a.must(err)
				if totals := long.Result().Questions[0].Totals; totals[0] != 0 || totals[1] != 1 {
					t.Errorf("red was for the motion and green for the long poll, whose totals are %v", totals)
				}
			})
		})
	}
}

func TestALaterRunSendsTheBallotOfARightGuess(t *testing.T) {
	inAssembly(t, func(t *testing.T, a assembly) {
		home, poll := booth{dir: t.TempDir()}, a.open(time.Hour, 0)
		a.cutOff(home, "red")
		a.guessUnconfirmed(home, "red")
		a.wantTurn(0, home, "red")
		a.open(time.Hour, 0)
		if got, err := a.vote(booth{dir: home.dir, id: poll.ID}); err != nil || got.Poll != poll.ID {
			t.Errorf("got %+v, %v", got, err)
		}
	})
}

func TestNamingThePollSendsTheBallotOfAnyGuess(t *testing.T) {
	inAssembly(t, func(t *testing.T, a assembly) {
		home, long, motion := booth{dir: t.TempDir()}, a.open(time.Hour, 0), a.open(30*time.Second, 0)
		a.cutOff(home, "red")
		a.AwaitStage(motion.ID, api.Stage_STAGE_FAILED)
		a.guessUnconfirmed(home, "red")
		home.id = long.ID
		a.wantTurn(0, home, "red")
		if _, err := a.vote(home); err != nil {
			t.Errorf("with no answers: %v", err)
		}
	})
}

func TestAChangeThatIsRepeatedInALaterLoginUndoesNoOther(t *testing.T) {
	inAssembly(t, func(t *testing.T, a assembly) {
		home := a.votedAtHome(a.open(time.Hour, 5).ID)
		a.wantTurn(1, home, "2")
		a.wantTurn(2, booth{dir: t.TempDir(), id: home.id, code: home.code}, "3")
		a.login = t.TempDir()
		cutOff := home
		cutOff.client = a.unheard()
		a.wantRefusal("Unavailable", cutOff, "2")
		for range 2 {
			a.wantRefusal("AlreadyVoted", home, "2")
			a.login = t.TempDir()
		}
		a.wantTurn(3, booth{dir: t.TempDir(), id: home.id, code: home.code}, "2")
	})
}

func TestAChangeThatIsTypedInALaterLoginIsNoRepeat(t *testing.T) {
	inAssembly(t, func(t *testing.T, a assembly) {
		home := a.votedAtHome(a.open(time.Hour, 5).ID)
		a.wantTurn(1, home, "2")
		a.wantTurn(2, booth{dir: t.TempDir(), id: home.id, code: home.code}, "3")
		a.login, home.terminal = t.TempDir(), bufio.NewReader(strings.NewReader("2\n"))
		if got, err := a.vote(home); err != nil || got.Turn != 3 {
			t.Errorf("got %+v, %v", got, err)
		}
	})
}

func TestAChangeWhoseFirstTryReachedNobodyReplacesNoLaterOne(t *testing.T) {
	for _, isAtHome := range []bool{false, true} {
		inAssembly(t, func(t *testing.T, a assembly) {
			earlier := a.votedAtHome(a.open(time.Hour, 5).ID)
			if !isAtHome {
				earlier.dir = t.TempDir()
			}
			a.cutOff(earlier, "2")
			a.wantTurn(1, booth{dir: t.TempDir(), id: earlier.id, code: earlier.code}, "3")
			a.wantRefusal("counted after this change began", earlier, "2")
			a.wantTurn(2, earlier, "2")

			a.cutOff(earlier, "1")
			a.wantTurn(3, earlier, "1")
			a.wantTurn(4, booth{dir: t.TempDir(), id: earlier.id, code: earlier.code}, "3")
			a.wantTurn(5, earlier, "2")
		})
	}
}

func TestAChangeThatCanNoLongerBeMadeLeavesNoNotice(t *testing.T) {
	inAssembly(t, func(t *testing.T, a assembly) {
		away := a.votedAtHome(a.open(time.Hour, 1).ID)
		a.wantTurn(1, away, "2")
		away.dir = t.TempDir()
		a.Replicas[0].Cut()
		time.AfterFunc(3*time.Second, a.Replicas[0].Heal)
		a.wantRefusal("as often as", away, "3")
		if left, _ := filepath.Glob(filepath.Join(away.dir, "*.notice")); left != nil {
			t.Errorf("%v is left, which with the code shows the answers", left)
		}
	})
}

func TestAVerdictClearsWhatAKillLeftHalfSaved(t *testing.T) {
	inAssembly(t, func(t *testing.T, a assembly) {
		home := a.votedAtHome(a.open(time.Hour, 1).ID)
		for _, path := range []string{home.pathOf(1, ".ballot"), home.noticePath()} {
			var killed sync.WaitGroup
			killed.Go(func() {
				_ = durable.CreateFileWith(path, func(io.Writer) error { runtime.Goexit(); return nil }, 0o600)
			})
			killed.Wait()
		}
		a.wantTurn(1, home, "2")
		if left, _ := filepath.Glob(filepath.Join(home.dir, ".*")); left != nil {
			t.Errorf("%v are left, which could show the answers", left)
		}
	})
}
