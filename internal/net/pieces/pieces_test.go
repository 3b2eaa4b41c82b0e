package pieces

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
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

// A fixture is a batch of random ballots of a job whose operators are named by their seats.
type fixture struct {
	job         *api.Job
	ballots     [][]byte
	certificate *api.Certificate
}

func newFixture(members, threshold, count, size int, signers ...int) fixture {
	f := fixture{certificate: new(api.Certificate)}
	f.job = &api.Job{Drawn: new(api.Drawn), Requested: &api.Requested{Spec: &api.JobSpec{Threshold: uint32(threshold)}}}
	for i := range members {
		f.job.Drawn.Committee = append(f.job.Drawn.Committee, &api.Member{Operator: []byte{byte(i + 1)}})
	}
	for i := range count {
		data := make([]byte, size+i)
		rand.Read(data)
		digest := ballot.Digest(data)
		f.ballots = append(f.ballots, data)
		f.certificate.Entries = append(f.certificate.Entries, &api.Certificate_Entry{BallotDigest: digest[:]})
	}
	for _, member := range signers {
		f.certificate.Signatures = append(f.certificate.Signatures, &api.Certificate_Signature{Member: uint32(member)})
	}
	root := Root(f.ballots, members, threshold)
	f.certificate.PiecesRoot = root[:]
	return f
}

func (f fixture) piece(seat int) []byte {
	piece, _ := Append(nil, f.ballots, len(f.job.Drawn.Committee), int(f.job.Spec().Threshold), seat)
	return piece
}

func (f fixture) gather(r *Gatherer, fetch func(ctx context.Context, seat int) ([]byte, error)) ([][]byte, error) {
	return r.Gather(context.Background(), f.job, nil, f.certificate, func(ctx context.Context, operator []byte) ([]byte, error) {
		return fetch(ctx, int(operator[0]))
	})
}

var errNone = api.Refuse(api.Reason_REASON_NOT_FOUND, "no piece")

func TestSignersSurviveThreeLosses(t *testing.T) {
	for threshold := 1; threshold <= 11; threshold++ {
		members := 2*threshold - 1
		var signers []int
		for i := range threshold {
			signers = append(signers, members-2*i)
		}
		f := newFixture(members, threshold, 3, 500, signers...)
		var kept [][]byte
		for _, seat := range signers {
			kept = append(kept, f.piece(seat))
		}
		for lost := range uint(1) << threshold {
			got, err := f.gather(new(Gatherer), func(_ context.Context, member int) ([]byte, error) {
				i := slices.Index(signers, member)
				if i < 0 || lost>>i&1 == 1 {
					return nil, errNone
				}
				return kept[i], nil
			})
			losses := bits.OnesCount(lost)
			switch {
			case losses <= min(3, threshold-1) && err != nil:
				t.Fatalf("t=%d, lost %b: %v", threshold, lost, err)
			case err == nil && !slices.EqualFunc(got, f.ballots, bytes.Equal):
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

func TestAppendKeepsWhatCameBefore(t *testing.T) {
	f := newFixture(32, 6, 2, 300)
	for seat := 1; seat <= 32; seat++ {
		dirty := bytes.Repeat([]byte{7}, 1000)
		got, root := Append(dirty[:5], f.ballots, 32, 6, seat)
		if !bytes.Equal(root[:], f.certificate.PiecesRoot) || !bytes.Equal(got, append([]byte{7, 7, 7, 7, 7}, f.piece(seat)...)) {
			t.Fatalf("seat %d: another piece in a used buffer", seat)
		}
	}
}

// The sizes put the batch's end on each side of a stripe's, and of a segment's.
func TestAnySizeRebuildsFromTheLastSeats(t *testing.T) {
	for _, shape := range [][2]int{{1, 1}, {2, 2}, {11, 6}, {20, 11}, {32, 32}} {
		members, threshold := shape[0], shape[1]
		parts := Needed(threshold)
		for _, whole := range []int{parts * segment, parts * stripe, 3 * parts * stripe} {
			for size := whole - 2*lengthSize - 1; size <= whole-2*lengthSize+1; size++ {
				f := newFixture(members, threshold, 1, size)
				got, err := f.gather(new(Gatherer), func(_ context.Context, seat int) ([]byte, error) {
					if seat <= members-parts {
						return nil, errNone
					}
					return f.piece(seat), nil
				})
				if err != nil || !bytes.Equal(got[0], f.ballots[0]) {
					t.Fatalf("%d of %d, %d bytes: %v", threshold, members, size, err)
				}
			}
		}
	}
}

func TestAFalsePieceIsKnownAlone(t *testing.T) {
	f := newFixture(20, 11, 1, 900)
	root, piece := f.certificate.PiecesRoot, f.piece(13)
	for seat := -1; seat <= 45; seat++ {
		if Check(root, 20, seat, piece) != (seat == 13) {
			t.Errorf("the piece of seat 13 is misjudged for seat %d", seat)
		}
	}
	end := len(piece) - pathSize(20)
	if Check(root, 20, 13, slices.Insert(slices.Clone(piece), end, 0)) {
		t.Error("a piece with one more zero passes")
	}
	for i := range piece {
		piece[i] ^= 1
		if Check(root, 20, 13, piece) || Check(root, 20, 13, piece[:i]) {
			t.Fatalf("a piece that is flipped or cut at %d passes", i)
		}
		piece[i] ^= 1
	}
}

// This follows docs/formats.md, with nothing done in stripes or side by side.
func TestRootIsAsDocumented(t *testing.T) {
	f := newFixture(3, 2, 2, 5000)
	var level [][]byte
	for seat := 1; seat <= 3; seat++ {
		piece := f.piece(seat)
		data, content := piece[:len(piece)-2*sha256.Size], []byte{0}
		for chunk := range slices.Chunk(data, 2048) {
			hash := sha256.Sum256(append(chunk, make([]byte, 2048-len(chunk))...))
			content = append(content, hash[:]...)
		}
		leaf := sha256.Sum256(binary.LittleEndian.AppendUint32(content, uint32(len(data))))
		level = append(level, leaf[:])
	}
	node := func(left, right []byte) []byte { return new(sha256.Sum256(slices.Concat([]byte{1}, left, right)))[:] }
	if !bytes.Equal(node(node(level[0], level[1]), node(level[2], make([]byte, 32))), f.certificate.PiecesRoot) {
		t.Error("the root is another")
	}
}

func TestElevenSignersKeepUnder60KB(t *testing.T) {
	if kept := 11 * len(newFixture(20, 11, 1, 33_000).piece(20)); kept > 60_000 {
		t.Errorf("they keep %d bytes of a lone ballot", kept)
	}
}

func FuzzCheck(f *testing.F) {
	batch := newFixture(11, 6, 1, 50)
	f.Add(batch.piece(4), 4)
	f.Fuzz(func(t *testing.T, piece []byte, seat int) {
		if Check(batch.certificate.PiecesRoot, 11, seat, piece) && !bytes.Equal(piece, batch.piece(seat)) {
			t.Fatal("a false piece passes")
		}
	})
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
	for _, c := range [][3]int{{11, 6, 1}, {11, 6, 64}, {20, 11, 1}, {20, 11, 64}} {
		f := newFixture(c[0], c[1], c[2], 33_000)
		b.Run(fmt.Sprintf("%d of %d, %d ballots", c[1], c[0], c[2]), func(b *testing.B) {
			var data []byte
			for b.Loop() {
				data, _ = Append(data[:0], f.ballots, c[0], c[1], c[0])
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*c[2]), "ns/ballot")
			b.ReportMetric(float64(c[1]*len(data))/float64(c[2]), "kept-B/ballot")
		})
	}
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
