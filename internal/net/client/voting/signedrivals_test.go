package voting_test

import (
	"errors"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func TestASlowClockMakesNoRivalOfAMotionThatHadEnded(t *testing.T) {
	bubble.Run(t, bubble.Config{Gateways: 1}, func(t *testing.T, n *bubble.Network) {
		ctx, chair, voter := n.Context(), organising.New(n.Client), voting.New(n.Client)
		roll := must(chair.GetRoll(ctx, must(chair.MakeRoll(ctx, n.Treasury, &api.MakeRoll{Registrar: keyfile.Public(n.Treasury), Size: 10}))))
		move := func(open time.Duration) *bubble.Poll {
			return n.Open(must(chair.RequestOnRoll(ctx, n.Treasury, n.Treasury, roll, n.Spec(open))))
		}
		move(30 * time.Second)
		time.Sleep(time.Minute)
		pass := chair.PassFor(n.Treasury, move(30*time.Second).Job, organising.Voter{Weight: 1})
		time.Sleep(time.Second)

		guessed := must(voter.OpenFor(ctx, pass))
		guessed.SlowClock(45 * time.Second)
		if err := voter.Confirmation(guessed)(ctx); err != nil {
			t.Errorf("the only open motion is not confirmed: %v", err)
		}
		move(time.Minute)
		if err := voter.Confirmation(guessed)(ctx); err != nil {
			t.Errorf("a motion that opened later is taken for a rival: %v", err)
		}
	})
}

func TestASlowClockHidesNoMotionThatHadJustOpened(t *testing.T) {
	bubble.Run(t, bubble.Config{Gateways: 1}, func(t *testing.T, n *bubble.Network) {
		ctx, chair := n.Context(), organising.New(n.Client)
		roll := must(chair.GetRoll(ctx, must(chair.MakeRoll(ctx, n.Treasury, &api.MakeRoll{Registrar: keyfile.Public(n.Treasury), Size: 10}))))
		move := func() *bubble.Poll {
			return n.Open(must(chair.RequestOnRoll(ctx, n.Treasury, n.Treasury, roll, n.Spec(time.Hour))))
		}
		pass := chair.PassFor(n.Treasury, move().Job, organising.Voter{Weight: 1})
		time.Sleep(time.Second)
		voter := voting.New(n.Client)
		guessed := must(voter.OpenFor(ctx, pass))

		// The guess is as if made once a second motion has opened, from a list that left it out and was called old.
		move()
		time.Sleep(5 * time.Second)
		guessed.GuessAgainFromAnOldList()
		guessed.SlowClock(45 * time.Second)
		if err := voter.Confirmation(guessed)(ctx); !errors.As(err, new(*voting.ChoiceError)) {
			t.Errorf("got %v; want a choice of two polls", err)
		}
	})
}

func TestALiarHidesNoMotionByWaitingForItsEnd(t *testing.T) {
	for name, guess := range map[string]func(p *voting.Poll, since time.Time){
		"it holds the question of a voter whose clock is fast": func(p *voting.Poll, _ time.Time) { p.GuessAgain(time.Now()); p.SlowClock(-2 * time.Minute) },
		"it holds its list": func(p *voting.Poll, since time.Time) { time.Sleep(time.Minute); p.GuessAgain(since) },
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Run(t, bubble.Config{Gateways: 1}, func(t *testing.T, n *bubble.Network) {
				ctx, chair, voter := t.Context(), organising.New(n.Client), voting.New(n.Client)
				roll := must(chair.GetRoll(ctx, must(chair.MakeRoll(ctx, n.Treasury, &api.MakeRoll{Registrar: keyfile.Public(n.Treasury), Size: 10}))))
				move := func(open time.Duration) *bubble.Poll {
					return n.Open(must(chair.RequestOnRoll(ctx, n.Treasury, n.Treasury, roll, n.Spec(open))))
				}
				pass := chair.PassFor(n.Treasury, move(time.Hour).Job, organising.Voter{Weight: 1})
				time.Sleep(time.Second)
				guessed := must(voter.OpenFor(ctx, pass))

				move(30 * time.Second)
				guess(guessed, time.Now())
				time.Sleep(time.Minute)
				if err := voter.Confirmation(guessed)(ctx); !errors.As(err, new(*voting.ChoiceError)) {
					t.Errorf("got %v; want a choice of two polls", err)
				}

				guessed.GuessAgain(time.Now())
				guessed.SlowClock(-2 * time.Minute)
				if err := voter.Confirmation(guessed)(ctx); err != nil {
					t.Errorf("on a fast clock, the only open motion is not confirmed: %v", err)
				}
			})
		})
	}
}
