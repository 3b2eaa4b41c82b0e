package pieces

import (
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math/bits"
	"slices"
	"testing"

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
			held := map[int][]byte{}
			for i, seat := range signers {
				if lost>>i&1 == 0 {
					held[seat] = kept[i]
				}
			}
			got, err := Rebuild(held, members, threshold)
			losses := bits.OnesCount(lost)
			switch {
			case losses <= min(3, threshold-1) && err != nil:
				t.Fatalf("t=%d, lost %b: %v", threshold, lost, err)
			case err == nil && !slices.EqualFunc(got, f.ballots, bytes.Equal):
				t.Fatalf("t=%d, lost %b: other ballots came back", threshold, lost)
			case threshold-losses < Needed(threshold) && err == nil:
				t.Fatalf("t=%d, lost %b: too few pieces gave ballots", threshold, lost)
			}
		}
	}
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
				held := map[int][]byte{}
				for seat := members - parts + 1; seat <= members; seat++ {
					held[seat] = f.piece(seat)
				}
				got, err := Rebuild(held, members, threshold)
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
	if seat := SeatOf(root, 20, piece); seat != 13 {
		t.Errorf("the piece of seat 13 is taken for that of %d", seat)
	}
	end := len(piece) - pathSize(20)
	if SeatOf(root, 20, slices.Insert(slices.Clone(piece), end, 0)) != 0 {
		t.Error("a piece with one more zero passes")
	}
	for i := range piece {
		piece[i] ^= 1
		if SeatOf(root, 20, piece) != 0 || SeatOf(root, 20, piece[:i]) != 0 {
			t.Fatalf("a piece that is flipped or cut at %d passes", i)
		}
		piece[i] ^= 1
	}
}

// This follows audit/version-2.md, with nothing done in stripes or side by side.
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

func FuzzSeatOf(f *testing.F) {
	batch := newFixture(11, 6, 1, 50)
	f.Add(batch.piece(4))
	f.Fuzz(func(t *testing.T, piece []byte) {
		if seat := SeatOf(batch.certificate.PiecesRoot, 11, piece); seat != 0 && !bytes.Equal(piece, batch.piece(seat)) {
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
