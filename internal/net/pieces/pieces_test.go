package pieces

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"math/bits"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/ballot"
)

// makeBatch returns random ballots, and their certificate signed by the given members.
func makeBatch(count, size int, signers ...int) ([][]byte, *api.Certificate) {
	ballots, certificate := make([][]byte, count), new(api.Certificate)
	for i := range ballots {
		ballots[i] = make([]byte, size+i)
		rand.Read(ballots[i])
		digest := ballot.Digest(ballots[i])
		certificate.Entries = append(certificate.Entries, &api.Certificate_Entry{BallotDigest: digest[:]})
	}
	for _, member := range signers {
		certificate.Signatures = append(certificate.Signatures, &api.Certificate_Signature{Member: uint32(member)})
	}
	return ballots, certificate
}

var errNone = api.Refuse(api.Reason_REASON_NOT_FOUND, "no piece")

func TestSignersSurviveThreeLosses(t *testing.T) {
	for threshold := 2; threshold <= 8; threshold++ {
		members := 2*threshold - 1
		var signers []int
		for i := range threshold {
			signers = append(signers, members-2*i)
		}
		ballots, certificate := makeBatch(3, 500, signers...)
		for lost := range uint(1) << threshold {
			got, err := NewGatherer(members, threshold).Gather(t.Context(), certificate, func(_ context.Context, member int) ([]byte, error) {
				if i := slices.Index(signers, member); i < 0 || lost>>i&1 == 1 {
					return nil, errNone
				}
				return Append(nil, ballots, threshold, member)
			})
			losses := bits.OnesCount(lost)
			switch {
			case losses <= min(3, threshold-1) && err != nil:
				t.Fatalf("t=%d, lost %b: %v", threshold, lost, err)
			case err == nil && !slices.EqualFunc(got, ballots, bytes.Equal):
				t.Fatalf("t=%d, lost %b: other ballots came back", threshold, lost)
			case threshold-losses < Needed(threshold) && api.ReasonOf(err) != api.Reason_REASON_GONE:
				t.Fatalf("t=%d, lost %b: got %v, want Gone", threshold, lost, err)
			}
		}
	}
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
		{"fhchehnnnn", 0, 0},
		{"fffffhnhnh", 0, 10},
		{"sssssshhhn", 0, 9},
		{"hhdnnnnnnn", api.Reason_REASON_UNAVAILABLE, 10},
		{"hhfsnnnnnn", api.Reason_REASON_UNAVAILABLE, 10},
		{"hdnnnnnnnn", api.Reason_REASON_GONE, 10},
		{"hhffffnnnn", api.Reason_REASON_GONE, 10},
	}
	ballots, certificate := makeBatch(4, 700, 1, 2, 3, 4, 5, 6)
	for _, test := range tests {
		t.Run(test.members, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var asked atomic.Int32
				got, err := NewGatherer(10, 6).Gather(t.Context(), certificate, func(ctx context.Context, member int) ([]byte, error) {
					asked.Add(1)
					return behave(ctx, test.members[member-1], ballots, member)
				})
				if api.ReasonOf(err) != test.want || err == nil && !slices.EqualFunc(got, ballots, bytes.Equal) {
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
		ballots, certificate := makeBatch(4, 700, 1, 2, 3, 4, 5, 6)
		gatherer, start := NewGatherer(10, 6), time.Now()
		for range 20 {
			_, err := gatherer.Gather(t.Context(), certificate, func(ctx context.Context, member int) ([]byte, error) {
				return behave(ctx, "shhhhhnnnn"[member-1], ballots, member)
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

func behave(ctx context.Context, letter byte, ballots [][]byte, member int) ([]byte, error) {
	data, err := Append(nil, ballots, 6, member)
	switch letter {
	case 'n':
		return nil, errNone
	case 'd':
		return nil, errors.New("connection refused")
	case 's':
		<-ctx.Done()
		return nil, ctx.Err()
	case 'f':
		data[100+member] ^= 1
	case 'c':
		data = data[1:]
	case 'e':
		data = nil
	}
	return data, err
}

func TestAppendKeepsWhatCameBefore(t *testing.T) {
	ballots, _ := makeBatch(2, 300)
	for member := 1; member <= 32; member++ {
		alone, _ := Append(nil, ballots, 6, member)
		dirty := bytes.Repeat([]byte{7}, 1000)
		got, err := Append(dirty[:5], ballots, 6, member)
		if err != nil || len(alone) != Size(ballots, 6) || !bytes.Equal(got, append([]byte{7, 7, 7, 7, 7}, alone...)) {
			t.Fatalf("member %d: another piece in a used buffer (%v)", member, err)
		}
	}
}

func FuzzSplit(f *testing.F) {
	f.Add(append(bytes.Join(layOut([][]byte{[]byte("one"), nil}), nil), 0, 0, 0, 0, 0))
	f.Fuzz(func(t *testing.T, data []byte) {
		ballots, err := split(data)
		if err == nil && !bytes.HasPrefix(data, bytes.Join(layOut(ballots), nil)) {
			t.Fatal("the ballots do not encode to what they came from")
		}
	})
}

func BenchmarkAppend(b *testing.B) {
	ballots, _ := makeBatch(ballot.MaxBatch, 53_000)
	for _, member := range []int{1, 7} {
		b.Run(fmt.Sprint("member ", member), func(b *testing.B) {
			b.ReportAllocs()
			var data []byte
			for b.Loop() {
				data, _ = Append(data[:0], ballots, 6, member)
			}
		})
	}
}
