package proof

import (
	"bytes"
	"errors"
	"slices"
	"testing"
	"testing/cryptotest"

	"github.com/quorumglass/quorumglass/internal/crypto/field"
)

// A verifier that checked only some repetitions or folds would stop every forger
// in forgery_test.go, since they lie in all of them.
func TestErrorInOneRepetitionOrFoldIsRefused(t *testing.T) {
	e := newExample(300)
	s := mustShape(t, Toy, len(e.witness))
	add := func(dst []field.Element, poly ...field.Element) { field.AddVec(dst[:len(poly)], dst[:len(poly)], poly) }
	check := func(index int, plan forgery, want error) {
		t.Helper()
		proof := plan.forge(commit(s, e.witness), e.statement())
		if err := Verify(Toy, e.statement(), proof); !errors.Is(err, want) {
			t.Errorf("at index %d: got %v, want %v", index, err, want)
		}
	}
	for c := range repetitions {
		check(c, forgery{sums: func(f *forger) { add(f.sums[c:], 1) }}, errSum)
		check(c, forgery{tests: func(f *forger) { add(f.test(c), 1) }}, errSum)
		check(c, forgery{tests: func(f *forger) { add(f.test(c), 0, 1) }}, errTrits)
		check(c, forgery{tests: func(f *forger) { add(f.test(c)[s.testLen()-1:], 1) }}, errTrits)
	}
	for d := range foldCount {
		check(d, forgery{folds: func(f *forger) { add(f.fold(d), 1) }}, errFold)
		check(d, forgery{folds: func(f *forger) { add(f.fold(d), minimalPolynomial(f.zeta)...) }}, errColumns)
	}
}

func TestValueThatIsNoTritIsRefused(t *testing.T) {
	forEachTableRow(t, func(t *testing.T, profile Profile, s shape) {
		if testing.Short() && s.witnessLen > 100000 {
			t.Skip("slow")
		}
		padded := s.witnessRows * s.rowLen
		for i, at := range []int{0, s.witnessLen / 2, s.witnessLen - 1, s.witnessLen, padded - 1} {
			e := newExample(s.witnessLen)
			e.witness = append(e.witness, make([]int8, padded-s.witnessLen)...)
			e.witness[at] = []int8{2, -2}[i%2]
			e.solve() // The equations hold; only the range is wrong.
			proof := forgery{}.forge(commit(s, e.witness), e.statement())
			if err := Verify(profile, e.statement(), proof); !errors.Is(err, errTrits) {
				t.Errorf("%d at position %d of %d: %v", e.witness[at], at, s.witnessLen, err)
			}
		}
	})
}

func TestDamagedProofIsRefused(t *testing.T) {
	e := newExample(100)
	statement := e.statement()
	proof := mustProve(t, Toy, statement, e.witness)
	step := 1
	if testing.Short() {
		step = 13
	}
	for i := 0; i < len(proof); i += step {
		flipped := slices.Clone(proof)
		flipped[i] ^= 1 << (i % 8)
		if err := Verify(Toy, statement, flipped); !refused(err) {
			t.Fatalf("a flipped bit in byte %d: %v", i, err)
		}
		if err := Verify(Toy, statement, proof[:i]); !errors.Is(err, ErrMalformed) {
			t.Fatalf("cut to %d bytes: %v", i, err)
		}
	}
	for _, extra := range []int{1, hashSize, 1 << 20} {
		if err := Verify(Toy, statement, slices.Concat(proof, make([]byte, extra))); !errors.Is(err, ErrMalformed) {
			t.Errorf("%d trailing bytes: %v", extra, err)
		}
	}
}

func TestEveryVectorHasOneEncoding(t *testing.T) {
	e := newExample(300)
	s := mustShape(t, Toy, len(e.witness))
	proof := mustProve(t, Toy, e.statement(), e.witness)
	start := hashSize
	for i, n := range []int{repetitions, repetitions * s.testLen(), s.allRows() * extDegree, foldCount * s.polyLen(), s.queries * s.foldedRows()} {
		if i == 4 {
			start += nonceSize
		}
		end := start + field.PackedLen(n)
		tooLarge := slices.Clone(proof)
		copy(tooLarge[start:], bytes.Repeat([]byte{0xff}, 7))
		if err := Verify(Toy, e.statement(), tooLarge); !errors.Is(err, field.ErrRange) || !errors.Is(err, ErrMalformed) {
			t.Errorf("vector %d with an element over the modulus: %v", i, err)
		}
		if n*field.Bits%8 != 0 {
			padded := slices.Clone(proof)
			padded[end-1] |= 0x80
			if err := Verify(Toy, e.statement(), padded); !errors.Is(err, field.ErrPadding) {
				t.Errorf("vector %d with a padding bit set: %v", i, err)
			}
		}
		start = end
	}
}

func TestProofIsBoundToItsStatement(t *testing.T) {
	e := newExample(100)
	proof := mustProve(t, Toy, e.statement(), e.witness)

	otherContext := e.statement()
	otherContext.Chain.AbsorbString("one more field")
	// The same equations, over one more trit that none of them uses.
	longer := e.statement()
	longer.WitnessLen++
	longer.Transpose = func(dst, r []field.Element) field.Element { return e.statement().Transpose(dst[:100], r) }
	otherY := newExample(100)
	otherY.y[3] = field.Add(otherY.y[3], 1)
	sameChain := otherY.statement()
	sameChain.Chain = e.statement().Chain

	for name, statement := range map[string]Statement{"chain": otherContext, "length": longer, "y": sameChain} {
		if err := Verify(Toy, statement, proof); !refused(err) {
			t.Errorf("with another %s: %v", name, err)
		}
	}
	if err := Verify(Standard, e.statement(), proof); !refused(err) {
		t.Errorf("a toy proof in the standard profile: %v", err)
	}
}

// FuzzVerify alters a valid proof. Nothing but the original may pass.
func FuzzVerify(f *testing.F) {
	e := newExample(100)
	statement := e.statement()
	f.Add(uint16(0), uint16(0), []byte{})
	f.Add(uint16(40), uint16(1), []byte{0xff})
	f.Add(uint16(9000), uint16(9000), make([]byte, hashSize))
	f.Fuzz(func(t *testing.T, at, remove uint16, insert []byte) {
		cryptotest.SetGlobalRandom(t, 1) // so that a finding can be replayed
		proof := mustProve(t, Toy, statement, e.witness)
		from := min(int(at), len(proof))
		altered := slices.Concat(proof[:from], insert, proof[min(from+int(remove), len(proof)):])
		err := Verify(Toy, statement, altered)
		if same := bytes.Equal(altered, proof); same && err != nil || !same && !refused(err) {
			t.Errorf("unchanged: %t, verdict: %v", same, err)
		}
	})
}
