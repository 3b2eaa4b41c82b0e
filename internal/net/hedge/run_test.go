package hedge

import (
	"context"
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

// gather keeps answers until it has enough, from peers that each take so many
// milliseconds. One that takes less than none fails.
func gather(ctx context.Context, health *Health, want, enough int, takes ...time.Duration) (kept []int, err error) {
	err = Run(ctx, Call[struct{}]{
		Peers: health.From(0), Health: health, Want: want, Patience: 100 * time.Millisecond,
		Ask: func(ctx context.Context, peer int) (none struct{}, err error) {
			if takes[peer] < 0 {
				return none, errors.New("it has none")
			}
			select {
			case <-time.After(takes[peer] * time.Millisecond):
			case <-ctx.Done():
			}
			return none, ctx.Err()
		},
		Weigh: func(peer int, _ struct{}, err error) Verdict {
			if err != nil {
				return Drop
			}
			kept = append(kept, peer)
			if len(kept) == enough {
				return Done
			}
			return Keep
		},
	})
	return kept, err
}

func TestGatheringSeveralAnswers(t *testing.T) {
	for _, test := range []struct {
		name         string
		want, enough int
		takes        []time.Duration
		kept         []int
		took         time.Duration
		err          error
	}{
		{"no more than it needs", 2, 2, []time.Duration{20, 30, 1}, []int{0, 1}, 30, nil},
		{"past one that fails", 2, 2, []time.Duration{-1, 30, 1}, []int{2, 1}, 30, nil},
		{"past one that hangs", 2, 2, []time.Duration{1e6, 30, 1}, []int{1, 2}, 101, nil},
		{"one more, if those were not enough", 2, 3, []time.Duration{20, 30, 1, 1}, []int{0, 1, 2}, 31, nil},
		{"too few have any", 2, 2, []time.Duration{-1, 30, -1}, []int{1}, 30, ErrNobodyLeft},
		{"nobody at all", 1, 1, nil, nil, 0, ErrNobodyLeft},
	} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			kept, err := gather(t.Context(), NewHealth(len(test.takes), nil), test.want, test.enough, test.takes...)
			if took := time.Since(began); !slices.Equal(kept, test.kept) || err != test.err || took != test.took*time.Millisecond {
				t.Errorf("%s: kept %v after %v (%v)", test.name, kept, took, err)
			}
		})
	}
}

func TestAPeerThatWasOutrunIsAskedLastForAWhile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		health := NewHealth(2, nil)
		gather(t.Context(), health, 1, 1, 1e6, 1)
		if kept, _ := gather(t.Context(), health, 1, 1, 1, 1); kept[0] != 1 {
			t.Error("it was asked first again")
		}
		time.Sleep(Memory)
		if kept, _ := gather(t.Context(), health, 1, 1, 1, 1); kept[0] != 0 {
			t.Error("it got no second chance")
		}
	})
}
