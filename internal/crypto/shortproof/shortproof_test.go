package shortproof

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/quorumglass/quorumglass/internal/crypto/field"
	"github.com/quorumglass/quorumglass/internal/crypto/transcript"
)

// A system is z = B·x + c with two terms to a row of B.
type system struct {
	committed int
	rows      []row
	defects   []row // y, for the entries that are cubed
}

type row struct {
	at       [2]int
	weights  [2]field.Element
	constant field.Element
}

func (s system) apply(x vector) (z vector) {
	for _, r := range s.rows {
		z = append(z, field.Add(r.constant, field.Dot(r.weights[:], vector{x[r.at[0]], x[r.at[1]]})))
	}
	return z
}

func transposeOf(rows []row) func(dst, weights vector) field.Element {
	return func(dst, weights vector) (sum field.Element) {
		for i, r := range rows {
			for k, at := range r.at {
				dst[at] = field.Add(dst[at], field.Mul(weights[i], r.weights[k]))
			}
			sum = field.Add(sum, field.Mul(weights[i], r.constant))
		}
		return sum
	}
}

func (s system) statement() Statement {
	return Statement{
		Committed: s.committed, Checked: len(s.rows), Chain: transcript.New("test"), Transpose: transposeOf(s.rows),
		Cubes: len(s.defects), TransposeCubes: transposeOf(s.defects),
	}
}

func uniform(n int) vector {
	v := make(vector, n)
	transcript.Secret().Elements(v)
	return v
}

// randomSystem returns a system, and a uniform x that satisfies it.
func randomSystem(committed, checked int) (system, vector) {
	s, x := system{committed: committed}, uniform(committed)
	weights := uniform(2 * checked)
	for i := range checked {
		s.rows = append(s.rows, row{at: [2]int{i % committed, rand.N(committed)}, weights: [2]field.Element(weights[2*i:])})
	}
	for i, value := range s.apply(x) {
		s.rows[i].constant = field.Sub(field.FromInt(rand.Int64N(3)-1), value)
	}
	return s, x
}

func (s system) prove(t testing.TB, profile Profile, x vector) []byte {
	t.Helper()
	proof, err := Prove(profile, s.statement(), x, s.apply(x), transcript.Secret())
	if err != nil {
		t.Fatal(err)
	}
	return proof
}

func TestTrueStatementsOfEverySizeHold(t *testing.T) {
	sizes := [][2]int{{1, 2}, {2, 3}, {5, 4}, {40, 255}, {300, 256}, {300, 257}, {2176, 4258}, {2304, 4096},
		{2305, 4097}, {3072, 8191}, {3073, 8193}, {6145, 16385}, {14337, 32769}, {MaxChecked, MaxChecked}}
	for _, profile := range []Profile{Standard, Toy} {
		for _, size := range sizes {
			s, x := randomSystem(size[0], size[1])
			proof := s.prove(t, profile, x)
			if err := Verify(profile, s.statement(), proof); err != nil {
				t.Errorf("profile %d, %v: %v", profile, size, err)
			}
			if len(proof) > MaxSize(profile, size[0], size[1]) {
				t.Errorf("profile %d, %v: %d bytes are beyond the bound", profile, size, len(proof))
			}
		}
	}
}

func TestStatementsThatDoNotFitAreRefused(t *testing.T) {
	for _, size := range [][2]int{{0, 2}, {1, 1}, {1, MaxChecked + 1}, {MaxChecked + 1, 2}} {
		if err := Verify(Standard, Statement{Committed: size[0], Checked: size[1]}, nil); !errors.Is(err, ErrSize) {
			t.Errorf("%v: %v", size, err)
		}
	}
	s, x := randomSystem(4, 8)
	if _, err := Prove(Standard, s.statement(), x[1:], s.apply(x), transcript.Secret()); !errors.Is(err, ErrSize) {
		t.Errorf("a short x: %v", err)
	}
	if MaxSize(StandardV2, 1, MaxCheckedV2) == 0 || MaxSize(StandardV2, 1, MaxCheckedV2+1) != 0 {
		t.Error("version 2's limit has moved")
	}
	if err := Verify(0, s.statement(), nil); !errors.Is(err, ErrProfile) {
		t.Errorf("no profile: %v", err)
	}
}

// A prover that forgot a mask would still verify, so it is held to the schoolbook one.
func TestTheProverMatchesTheSchoolbook(t *testing.T) {
	for profile, rows := range table {
		for i, p := range rows {
			s, x := cubedSystem(150, 301, i%2*50)
			shape, seed := p.shape(150, 301), [32]byte{byte(profile)}
			got := prove(shape, s.statement(), x, s.apply(x), transcript.Expand(seed))
			if !bytes.Equal(got, forge(shape, s, x, cheat{}, transcript.Expand(seed))) {
				t.Errorf("%+v: the two provers differ", p)
			}
		}
	}
}

func TestEqTableMatchesTheSchoolbook(t *testing.T) {
	d := dialogue{scratch: verifying.Get()}
	defer d.scratch.Release()
	for bits, n := range map[int]int{1: 2, 3: 5, 8: 256, 9: 257, 13: 4258} {
		point, scale := d.drawExts(bits), d.drawExts(1)[0]
		table := d.eqTable(scale, point, n)
		for i := range n {
			if (ext{table.Row(0)[i], table.Row(1)[i], table.Row(2)[i]}) != scale.Mul(plainEq(point, i)) {
				t.Fatalf("%d bits: entry %d is wrong", bits, i)
			}
		}
	}
}

func TestEveryEntryIsChecked(t *testing.T) {
	s, x := randomSystem(20, 67)
	for i := range s.rows {
		bad := system{committed: s.committed, rows: slices.Clone(s.rows)}
		bad.rows[i].constant = field.Add(s.rows[i].constant, field.Sub(2, s.apply(x)[i]))
		if Verify(Toy, bad.statement(), bad.prove(t, Toy, x)) == nil {
			t.Errorf("entry %d may be 2", i)
		}
	}
}

func TestEveryByteCounts(t *testing.T) {
	s, x := randomSystem(40, 70)
	proof := s.prove(t, Toy, x)
	for at := range proof {
		changed := slices.Clone(proof)
		changed[at] ^= 1 << rand.N(8)
		if Verify(Toy, s.statement(), changed) == nil || Verify(Toy, s.statement(), proof[:at]) == nil {
			t.Fatalf("byte %d may be changed, or cut off", at)
		}
	}
	for _, extra := range []int{1, 32, 1 << 20} {
		if err := Verify(Toy, s.statement(), slices.Concat(proof, make([]byte, extra))); !errors.Is(err, ErrMalformed) {
			t.Errorf("%d more bytes: %v", extra, err)
		}
	}
}

// challenges lists what a verifier draws, in order.
func challenges(t *testing.T, s shape, statement Statement, proof []byte) (drawn []uint64) {
	v := &verifier{dialogue: newDialogue(s, statement, verifying.Get())}
	defer v.scratch.Release()
	if err := v.replay(proof); err != nil {
		t.Fatal(err)
	}
	drawn = append(drawn, v.gamma.Row(0)[0], v.tau[0][0])
	for _, rho := range v.rho {
		drawn = append(drawn, rho[0])
	}
	var columns uint64
	for _, j := range v.columns {
		columns = columns*1_000_003 + uint64(j)
	}
	return append(drawn, v.lambda[0][0]^v.lambda[1][0], columns)
}

func TestEveryMessageChangesTheNextChallenge(t *testing.T) {
	sys, x := randomSystem(40, 70)
	s, _ := newShape(Standard, 40, 70)
	proof := sys.prove(t, Standard, x)
	before := challenges(t, s, sys.statement(), proof)
	expect := func(what string, after []uint64, next int) {
		t.Helper()
		for i := range before {
			if (before[i] == after[i]) != (i < next) {
				t.Errorf("%s should change challenge %d and all after it, and challenge %d says otherwise", what, next, i)
			}
		}
	}
	at := 0
	message := func(what string, size, next int) {
		t.Helper()
		for _, offset := range []int{0, size - 2} {
			changed := slices.Clone(proof)
			changed[at+offset] ^= 1
			expect(what, challenges(t, s, sys.statement(), changed), next)
		}
		at += size
	}
	message("the root", 32, 0)
	message("the folds", field.PackedLen(s.foldCount*s.polyLen()), 1)
	for round := range s.rounds {
		message("a round", field.PackedLen(3*s.degree(round)), 2+round)
	}
	message("e", field.PackedLen(3), 2+s.rounds)
	message("the tests", field.PackedLen(3*(s.testLen()-1)), 3+s.rounds)
	message("the nonce", 4, 3+s.rounds)

	other := sys.statement()
	other.Chain.AbsorbUint(1)
	expect("the statement", challenges(t, s, other, proof), 0)
	for _, size := range [][2]int{{41, 70}, {40, 71}} {
		expect("a length", challenges(t, s.parameters.shape(size[0], size[1]), sys.statement(), proof), 0)
	}
}

func FuzzVerify(f *testing.F) {
	s, x := randomSystem(40, 70)
	valid := s.prove(f, Toy, x)
	f.Add(uint(0), uint(0), []byte{})
	f.Add(uint(40), uint(14), bytes.Repeat([]byte{0xff}, 14))
	f.Fuzz(func(t *testing.T, from, length uint, patch []byte) {
		from %= uint(len(valid)) + 1
		data := slices.Concat(valid[:from], patch, valid[from+min(length, uint(len(valid))-from):])
		err := Verify(Toy, s.statement(), data)
		if (err == nil) != bytes.Equal(data, valid) {
			t.Errorf("wrong verdict: %v", err)
		}
		if err != nil && !errors.Is(err, ErrMalformed) && !errors.Is(err, ErrInvalid) {
			t.Errorf("unnamed error: %v", err)
		}
	})
}
