package votecmd

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/ed25519"
	"encoding/json"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/cli/command"
	"github.com/quorumglass/quorumglass/internal/crypto/ballot"
	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/net/client/observing"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

// An assembly is a standing roll on simulated time.
type assembly struct {
	*bubble.Network
	t    *testing.T
	roll *organising.VoterRoll
	// login is the folder of the voter's.
	login string
}

func inAssembly(t *testing.T, test func(*testing.T, assembly)) {
	bubble.Run(t, bubble.Config{}, func(t *testing.T, n *bubble.Network) {
		a := assembly{Network: n, t: t, login: t.TempDir()}
		id, err := organising.New(n.Client).MakeRoll(n.Context(), n.Treasury, &api.MakeRoll{Registrar: keyfile.Public(n.Treasury), Size: 10})
		a.must(err)
		a.roll, err = organising.New(n.Client).GetRoll(n.Context(), id)
		a.must(err)
		test(t, a)
	})
}

func (a assembly) must(err error) {
	a.t.Helper()
	if err != nil {
		a.t.Fatal(err)
	}
}

func (a assembly) open(closesIn time.Duration, changes uint32) *bubble.Poll {
	spec := a.Spec(closesIn)
	spec.Changes, spec.MinBallots = changes, 1
	id, err := organising.New(a.Client).RequestOnRoll(a.Context(), a.Treasury, a.Treasury, a.roll, spec)
	a.must(err)
	return a.Open(id)
}

type printedReceipt struct {
	Poll       uint64
	Turn       uint32
	Standing   voting.Standing
	ChangeCode string `json:"change_code"`
}

// vote runs the command for the roll's first member. It is killed after 20 s.
func (a assembly) vote(b booth, answers ...string) (printedReceipt, error) {
	return a.voteFor(20*time.Second, b, answers...)
}

func (a assembly) voteFor(life time.Duration, b booth, answers ...string) (printed printedReceipt, err error) {
	var out bytes.Buffer
	b.Session, b.client, b.args = &command.Session{JSON: true, Timeout: time.Minute}, cmp.Or(b.client, voting.New(a.NewClient())), answers
	b.Out, b.Notes, b.loginDir = &out, io.Discard, a.login
	b.pass = ballot.DerivePass(a.Treasury, a.Genesis.ID(), ballot.Terms{Roll: a.roll.Id, Weight: 1})
	ctx, kill := context.WithTimeout(a.Context(), life)
	defer kill()
	if err = b.cast(ctx); err == nil {
		err = json.Unmarshal(out.Bytes(), &printed)
	}
	return printed, err
}

func (a assembly) wantRefusal(text string, b booth, answers ...string) {
	a.t.Helper()
	if got, err := a.vote(b, answers...); err == nil || !strings.Contains(err.Error(), text) {
		a.t.Fatalf("want %q, and got %+v, %v", text, got, err)
	}
}

func TestOneLinkVotesInEachPollOfAStandingRoll(t *testing.T) {
	inAssembly(t, func(t *testing.T, a assembly) {
		home := booth{dir: t.TempDir()}
		a.wantRefusal("has no open poll", home, "red")
		first := a.open(time.Hour, 0).Job.Id
		for _, gateway := range a.Gateways {
			gateway.Restart()
		}
		if got, err := a.vote(home, "red"); err != nil || got.Poll != first {
			t.Fatalf("got %+v, %v", got, err)
		}
		second := a.open(time.Hour, 0).Job.Id
		a.wantRefusal("has 2 open polls", home, "red")
		if got, err := a.vote(booth{dir: home.dir, id: second}, "2"); err != nil || got.Poll != second {
			t.Fatalf("got %+v, %v", got, err)
		}
		a.wantRefusal("Ineligible", booth{dir: home.dir, id: a.Request(a.Spec(time.Hour)).Job.Id}, "red")
	})
}

func TestAVoteRunAgainStaysOutOfAStandingRollsNextPoll(t *testing.T) {
	inAssembly(t, func(t *testing.T, a assembly) {
		home, first := booth{dir: t.TempDir()}, a.open(10*time.Second, 0)
		for _, gateway := range a.Gateways {
			gateway.Kill()
		}
		a.wantRefusal("Unavailable", booth{dir: home.dir, id: first.Job.Id, poll: first.Poll}, "red")
		for _, gateway := range a.Gateways {
			gateway.Start()
		}
		a.AwaitStage(first.Job.Id, api.Stage_STAGE_FAILED)
		next := a.open(time.Hour, 0).Job.Id
		a.wantRefusal("TooLate", home, "red")
		if got, err := a.vote(home, "2"); err != nil || got.Poll != next {
			t.Fatalf("once the first ballot has its verdict, got %+v, %v", got, err)
		}
	})
}

func TestOnlyTheCodeChangesAVoteAndNoRepeatUndoesIt(t *testing.T) {
	inAssembly(t, func(t *testing.T, a assembly) {
		poll, home := a.open(time.Minute, 3), booth{dir: t.TempDir()}
		a.wantRefusal("NotFound", booth{dir: home.dir, code: ballot.NewChangeCode()}, "1")
		first, err := a.vote(home, "1")
		a.must(err)
		if again, err := a.vote(home); err != nil || again != first || first.Standing != voting.Latest {
			t.Fatalf("got %+v, and then %+v, %v", first, again, err)
		}
		code, err := ballot.ParseChangeCode(first.ChangeCode)
		a.must(err)
		a.wantRefusal("AlreadyVoted", home, "2")
		a.wantRefusal("AlreadyVoted", booth{dir: t.TempDir()}, "2")
		a.wantRefusal("not the code", booth{dir: t.TempDir(), code: ballot.NewChangeCode()}, "2")

		phone, work := booth{dir: t.TempDir(), code: code}, booth{dir: t.TempDir(), code: code}
		change := func(b booth, answer string, turn uint32) {
			t.Helper()
			if got, err := a.vote(b, answer); err != nil || got.Turn != turn {
				t.Fatalf("want turn %d, and got %+v, %v", turn, got, err)
			}
		}
		change(phone, "2", 1)
		change(phone, "2", 1) // as after a lost reply
		change(work, "1", 2)
		a.wantRefusal("a later ballot has replaced them", phone, "2")
		a.wantRefusal("a later ballot has replaced them", home, "1")
		change(phone, "3", 3)
		a.wantRefusal("as often as", work, "2")

		if totals := poll.Result().Questions[0].Totals; !slices.Equal(totals[:3], []int64{0, 0, 1}) {
			t.Errorf("the totals are %v", totals)
		}
		for turn, want := range []voting.Standing{voting.Replaced, voting.Replaced, voting.Replaced, voting.Last} {
			if got, err := voting.New(a.Client).StandingOf(a.Context(), poll.Job.Id, 0, uint32(turn)); got != want {
				t.Errorf("turn %d is %s: %v", turn, got, err)
			}
		}
	})
}

func TestAVoteThatNeverFoundItsPollStaysOutOfTheNext(t *testing.T) {
	inAssembly(t, func(t *testing.T, a assembly) {
		prompt, late, first := booth{dir: t.TempDir()}, booth{dir: t.TempDir()}, a.open(90*time.Second, 0).Job.Id
		a.Gateways[0].Kill()
		a.wantRefusal("Unavailable", prompt, "red")
		a.wantRefusal("Unavailable", late, "red")
		a.Start()
		if got, err := a.vote(prompt, "red"); err != nil || got.Poll != first {
			t.Fatalf("while its poll is open, the rerun gets %+v, %v", got, err)
		}
		a.AwaitStage(first, api.Stage_STAGE_COMPLETE)
		next := a.open(time.Hour, 0).Job.Id
		a.wantRefusal("has opened since", late, "red")
		if got, err := a.vote(booth{dir: late.dir, id: next}, "2"); err != nil || got.Poll != next {
			t.Fatalf("with --poll, got %+v, %v", got, err)
		}
	})
}

func TestAVoteInTheNextMotionIsNotGivenTheLastOnesReceipt(t *testing.T) {
	inAssembly(t, func(t *testing.T, a assembly) {
		home, first := booth{dir: t.TempDir()}, a.open(10*time.Second, 0).Job.Id
		killed := booth{dir: home.dir, id: first}
		killed.pass.Roll = a.roll.Id
		for range 2 {
			if got, err := a.vote(home, "red"); err != nil || got.Poll != first {
				t.Fatalf("got %+v, %v", got, err)
			}
			a.must(killed.notePending()) // as if that run had been killed once its ballot was sent
		}
		a.AwaitStage(first, api.Stage_STAGE_COMPLETE)
		next := a.open(time.Hour, 0).Job.Id
		a.wantRefusal("has opened since", home, "red")
		if got, err := a.vote(booth{dir: home.dir, id: next}, "red"); err != nil || got.Poll != next {
			t.Fatalf("with --poll, got %+v, %v", got, err)
		}
	})
}

func TestALinkIsReadWithoutWhatFollowsIt(t *testing.T) {
	want := ballot.DerivePass(ed25519.NewKeyFromSeed(make([]byte, 32)), [32]byte{}, ballot.Terms{Roll: 1, Weight: 1})
	for _, more := range []string{"", ".", "?utm_source=mail", ",North"} {
		b := booth{Session: new(command.Session)}
		if err := b.readPass("https://vote.example/vote#" + want.Text() + more); err != nil || b.pass != want {
			t.Errorf("with %q: %v", more, err)
		}
	}
}

func TestAVotersFolderAndPassShowNoVoteAfterTheirLogin(t *testing.T) {
	inAssembly(t, func(t *testing.T, a assembly) {
		for _, logins := range [][2]string{{a.login, t.TempDir()}, {"", ""}} {
			home := booth{dir: t.TempDir(), id: a.open(time.Hour, 2).Job.Id}
			a.login = logins[0]
			first, err := a.vote(home, "red")
			a.must(err)
			if a.login != "" {
				a.wantTurn(0, home, "red")
			}
			a.login = logins[1]
			_, right := a.vote(home, "red")
			if _, wrong := a.vote(home, "green"); fmt.Sprint(right) != fmt.Sprint(wrong) {
				t.Errorf("a right guess gets %v, and a wrong one %v", right, wrong)
			}
			if again, err := a.vote(home); err != nil || again != first {
				t.Errorf("with no answers, got %+v, %v", again, err)
			}
			home.code, _ = ballot.ParseChangeCode(first.ChangeCode)
			a.wantTurn(1, home, "green")
			a.login = t.TempDir()
			a.wantTurn(2, home, "blue")
		}
	})
}

func TestAVoterAtATerminalIsAskedUntilTheAnswerWillDo(t *testing.T) {
	inAssembly(t, func(t *testing.T, a assembly) {
		poll, home := a.open(time.Minute, 1), booth{dir: t.TempDir()}
		typing := func(keys string) booth {
			home.terminal = bufio.NewReader(strings.NewReader(keys))
			return home
		}
		a.wantRefusal("no answer was given", typing("\npurple\nred,green\n"))
		first, err := a.vote(typing("purple\nred\n"))
		a.must(err)
		if again, err := a.vote(typing("")); err != nil || again != first {
			t.Errorf("run again, it gives %+v, %v", again, err)
		}
		home.code, _ = ballot.ParseChangeCode(first.ChangeCode)
		if changed, err := a.vote(typing(" green \n")); err != nil || changed.Turn != 1 {
			t.Fatalf("the change gives %+v, %v", changed, err)
		}
		a.AwaitStage(poll.ID, api.Stage_STAGE_COMPLETE)
		result, err := observing.New(a.Client).Result(a.Context(), poll.ID)
		a.must(err)
		if counts := result.Counts; counts[0] != 0 || counts[1] != 1 {
			t.Errorf("the counts are %v", counts)
		}
	})
}

func TestAVoteRunAgainAfterItsMotionHasEndedGoesToNoOther(t *testing.T) {
	inAssembly(t, func(t *testing.T, a assembly) {
		home, long, motion := booth{dir: t.TempDir()}, a.open(time.Hour, 0), a.open(30*time.Second, 0)
		for _, gateway := range a.Gateways {
			gateway.Kill()
		}
		a.wantRefusal("Unavailable", home, "red")
		for _, gateway := range a.Gateways {
			gateway.Start()
		}
		a.AwaitStage(motion.ID, api.Stage_STAGE_FAILED)
		a.wantRefusal("2 open polls", home, "red")
		if got, err := a.vote(booth{dir: home.dir, id: long.ID}, "green"); err != nil || got.Poll != long.ID {
			t.Errorf("with the poll named, got %+v, %v", got, err)
		}
	})
}
