package pieces

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/ballot"
)

var errNone = api.Refuse(api.Reason_REASON_NOT_FOUND, "no piece")

func (f fixture) gather(r *Gatherer, fetch func(ctx context.Context, seat int) ([]byte, error)) ([][]byte, error) {
	return r.Gather(context.Background(), f.job, nil, f.certificate, func(ctx context.Context, operator []byte) ([]byte, error) {
		return fetch(ctx, int(operator[0]))
	})
}

func TestGather(t *testing.T) {
	// One letter for each of ten members, of whom the first six signed: honest,
	// none, down, silent, or lying with a flipped bit, a short or an empty piece.
	tests := []struct {
		members string
		want    api.Reason
		asked   int32
	}{
		{"hhhhhhnnnn", 0, 3},
		{"shhhhhnnnn", 0, 4},
		{"fhchehnnnn", 0, 6},
		{"fffffhnhnh", 0, 10},
		{"sssssshhhn", 0, 9},
		{"hhdnnnnnnn", api.Reason_REASON_UNAVAILABLE, 10},
		{"hhfsnnnnnn", api.Reason_REASON_UNAVAILABLE, 10},
		{"hdnnnnnnnn", api.Reason_REASON_GONE, 10},
		{"hhffffnnnn", api.Reason_REASON_GONE, 10},
	}
	f := newFixture(10, 6, 4, 700, 1, 2, 3, 4, 5, 6)
	for _, test := range tests {
		t.Run(test.members, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var asked atomic.Int32
				got, err := f.gather(new(Gatherer), func(ctx context.Context, member int) ([]byte, error) {
					asked.Add(1)
					return behave(ctx, test.members[member-1], f.piece(member))
				})
				if api.ReasonOf(err) != test.want || err == nil && !slices.EqualFunc(got, f.ballots, bytes.Equal) {
					t.Errorf("got %d ballots and %v, want reason %v", len(got), err, test.want)
				}
				if synctest.Wait(); test.asked != 0 && asked.Load() != test.asked {
					t.Errorf("asked %d members, want %d", asked.Load(), test.asked)
				}
			})
		})
	}
}

func TestSilentMemberIsAskedLastNextTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(10, 6, 4, 700, 1, 2, 3, 4, 5, 6)
		gatherer, start := new(Gatherer), time.Now()
		for range 20 {
			_, err := f.gather(gatherer, func(ctx context.Context, member int) ([]byte, error) {
				return behave(ctx, "shhhhhnnnn"[member-1], f.piece(member))
			})
			if err != nil {
				t.Fatal(err)
			}
		}
		if waited := time.Since(start); waited != hedgeDelay {
			t.Errorf("waited %v on the simulated clock, want one hedge", waited)
		}
	})
}

func behave(ctx context.Context, letter byte, data []byte) ([]byte, error) {
	switch letter {
	case 'n':
		return nil, errNone
	case 'd':
		return nil, errors.New("connection refused")
	case 's':
		<-ctx.Done()
		return nil, ctx.Err()
	case 'f':
		data[100] ^= 1
	case 'c':
		data = data[1:]
	case 'e':
		data = nil
	}
	return data, nil
}

// Each piece is a whole batch, and has three others ahead of it on a link of half a megabit.
func TestBugAPieceOnASlowLinkIsNeverRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(5, 3, ballot.MaxBatch, 33_000, 1, 2, 3)
		_, err := f.gather(new(Gatherer), func(ctx context.Context, member int) ([]byte, error) {
			piece := f.piece(member)
			select {
			case <-time.After(4 * time.Duration(len(piece)) * time.Second / 62_500):
				return piece, nil
			case <-ctx.Done():
				return nil, ctx.Err()
			}
		})
		if err != nil {
			t.Error(err)
		}
	})
}
