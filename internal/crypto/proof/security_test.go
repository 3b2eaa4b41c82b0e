package proof

import (
	"math/big"
	"slices"
	"testing"

	"github.com/quorumglass/quorumglass/internal/crypto/field"
	"github.com/quorumglass/quorumglass/internal/crypto/transcript"
)

// product multiplies factors given as base, exponent, base, exponent, ….
func product(powers ...int64) *big.Int {
	result := big.NewInt(1)
	for pair := range slices.Chunk(powers, 2) {
		result.Mul(result, new(big.Int).Exp(big.NewInt(pair[0]), big.NewInt(pair[1]), nil))
	}
	return result
}

// TestSoundnessBounds confirms the three inequalities that the soundness
// argument needs of each row of the table.
func TestSoundnessBounds(t *testing.T) {
	securityBits := map[Profile]int64{Standard: 128, Toy: 32, StandardShare: 128, StandardDealing: 128, ToyUncapped: 32}
	agreement := map[Profile][]int64{
		Standard: {762, 2183, 4261}, Toy: {209, 390},
		StandardShare: {2229, 3057, 4248}, StandardDealing: {3026, 5944}, ToyUncapped: {209, 390},
	}
	for profile, rows := range table {
		for i, p := range rows {
			kappa, Y := securityBits[profile], agreement[profile][i]
			S, T, G, K := int64(p.codeLen), int64(p.queries), int64(p.grindBits), int64(p.polyLen())
			atMost := func(what string, left, right *big.Int) {
				if left.Cmp(right) > 0 {
					t.Errorf("%+v: %s: %v exceeds %v", p, what, left, right)
				}
			}

			rho := int64(0)
			for rho*rho < (K-3)*S {
				rho++
			}
			eta := min(Y-rho, (rho-1)/20)
			if Y*Y <= S*(K-1) || eta <= 0 {
				t.Fatalf("%+v: agreement %d is outside the Johnson bound", p, Y)
			}
			listSize := S * (Y - K + 1) / (Y*Y - S*(K-1))

			atMost("the out-of-domain check", product(3*K*listSize, 1, 2, kappa),
				new(big.Int).Sub(product(field.Q, 3), product(field.Q, 1)))
			atMost("the proximity gap", product(K-3, 2, S, 7, 2, kappa), product(2*eta, 7, field.Q, 4))
			atMost("the queries", new(big.Int).Lsh(new(big.Int).Binomial(Y-1, T), uint(kappa-G)),
				new(big.Int).Binomial(S, T))
		}
	}
}

// shownValues returns a function that lists what a proof shows of a row: its
// value at ζ and in each opened column, for freshly drawn challenges.
func shownValues(t *testing.T, s shape) func(row []field.Element) []field.Element {
	scratch := proving.Get()
	t.Cleanup(scratch.Release)
	tr := newDialogue(s, Statement{Chain: transcript.New(t.Name())}, scratch)
	tr.drawZeta()
	tr.drawColumns()
	points := []field.Matrix{tr.zetaPowers(s.polyLen()), tr.scratch.Matrix(s.queries, s.polyLen())}
	for from, powers := range tr.columnPowers() {
		for i := range powers.Rows {
			copy(points[1].Row(from+i), powers.Row(i))
		}
	}
	return func(row []field.Element) (shown []field.Element) {
		for _, powers := range points {
			for i := range powers.Rows {
				shown = append(shown, field.Dot(row, powers.Row(i)))
			}
		}
		return shown
	}
}

func TestBlindingHidesAllThatIsShownOfARow(t *testing.T) {
	forEachTableRow(t, func(t *testing.T, _ Profile, s shape) {
		show := shownValues(t, s)
		var images [][]field.Element
		for i := s.rowLen; i < s.polyLen(); i++ {
			row := make([]field.Element, s.polyLen())
			row[i] = 1
			s.encodeRow(row, make([]int8, s.rowLen))
			images = append(images, show(row))
		}
		if shown, rank := len(images[0]), rowReduce(images); shown != s.queries+3 || rank != shown {
			t.Errorf("%d values are shown and the rank is %d, want T + 3 = %d", shown, rank, s.queries+3)
		}
	})
}

// The T + 3 shown values of M_c follow from those of its three masks, so full
// rank means that M_c is otherwise uniform.
func TestMasksHideTheTestPolynomial(t *testing.T) {
	forEachTableRow(t, func(t *testing.T, _ Profile, s shape) {
		if testing.Short() && s.rowLen > 128 {
			t.Skip("slow")
		}
		show, shown := shownValues(t, s), s.queries+3
		var images [][]field.Element
		for m, shift := range s.maskShifts() {
			for i := range s.polyLen() {
				mask, image := make([]field.Element, s.polyLen()), make([]field.Element, s.testLen()+3*shown)
				mask[i] = 1
				copy(image[shift:], mask)
				copy(image[s.testLen()+m*shown:], show(mask))
				images = append(images, image)
			}
		}
		if rank, want := rowReduce(images), s.testLen()+2*shown; rank != want {
			t.Errorf("the rank is %d, want U + 2(T + 3) = %d", rank, want)
		}
	})
}

// The ranks above hide nothing unless the randomness is really drawn.
func TestEveryCommitmentHasFreshRandomness(t *testing.T) {
	e := newExample(300)
	s := mustShape(t, Toy, len(e.witness))
	first, second := commit(s, e.witness), commit(s, e.witness)
	for i := range s.allRows() {
		from := 0
		if i < s.witnessRows {
			from = s.rowLen
		}
		for k := from; k < s.polyLen(); k++ {
			if first.rows().Row(i)[k] == second.rows().Row(i)[k] {
				t.Fatalf("coefficient %d of row %d is the same twice", k, i)
			}
		}
	}
	salts := make(map[string]bool)
	for salt := range slices.Chunk(slices.Concat(first.salts, second.salts), saltSize) {
		salts[string(salt)] = true
	}
	if len(salts) != 2*s.codeLen {
		t.Errorf("%d distinct salts for %d columns", len(salts), 2*s.codeLen)
	}
}
