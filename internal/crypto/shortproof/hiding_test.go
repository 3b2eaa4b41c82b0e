package shortproof

import (
	"slices"
	"testing"

	"github.com/quorumglass/quorumglass/internal/crypto/field"
	"github.com/quorumglass/quorumglass/internal/crypto/transcript"
)

func rank(m []vector) (rank int) {
	for col := 0; col < len(m[0]) && rank < len(m); col++ {
		i := slices.IndexFunc(m[rank:], func(r vector) bool { return r[col] != 0 })
		if i < 0 {
			continue
		}
		m[rank], m[rank+i] = m[rank+i], m[rank]
		inverse := field.Inv(m[rank][col])
		for _, r := range m[rank+1:] {
			if r[col] != 0 {
				field.ScaleAddVec(r[col:], m[rank][col:], field.Neg(field.Mul(r[col], inverse)))
			}
		}
		rank++
	}
	return rank
}

// viewRank returns how many elements the folds, the tests and some columns hold,
// and the rank of the prover's own map from the rows' randomness to them.
func viewRank(params parameters, columns int) (shown, got int) {
	sys, _ := randomSystem(60, 100)
	s := params.shape(60, 100)
	public := newDialogue(s, sys.statement(), proving.Get())
	defer public.scratch.Release()
	public.gamma = field.AsMatrix(uniform(s.foldCount*s.foldedRows()), s.foldedRows())
	public.tau, public.rho, public.lambda = public.drawExts(s.rounds), public.drawExts(s.rounds), public.drawExts(2)
	points := public.chain.Draw().Distinct(columns, s.codeLen)

	view := func(row, power int) vector {
		p := &prover{dialogue: public}
		p.scratch = proving.Get()
		defer p.scratch.Release()
		p.rows = p.scratch.Matrix(s.allRows(), s.polyLen())
		p.rows.Row(row)[power] = 1
		for c := range extDegree {
			p.rows.Row(s.m0(c))[s.rowLen-1] = field.Neg(p.rows.Row(s.m1(c))[0])
		}
		all := slices.Concat(p.folds(), p.tests())
		for i := range s.openedRows() {
			for _, j := range points {
				all = append(all, valueAt(p.rows.Row(i), field.Point(s.codeLen, j)))
			}
		}
		return all
	}
	var m []vector
	for row := s.allRows() - 1; row >= 0; row-- {
		for power := range s.polyLen() {
			if row >= s.dataRows || power >= s.rowLen {
				m = append(m, view(row, power))
			}
		}
	}
	return len(m[0]), rank(m)
}

// The folds, the tests, the opened columns and any one more are jointly uniform
// whatever x is. With two more they are not, which is why a commitment is opened once.
func TestMasksHaveFullRank(t *testing.T) {
	for _, p := range slices.Concat(table[Standard], table[Toy]) {
		if shown, got := viewRank(p, p.queries+1); got != shown {
			t.Errorf("%+v: %d elements are shown, and the masks have rank %d", p, shown, got)
		}
		if shown, got := viewRank(p, p.queries+2); got == shown {
			t.Errorf("%+v: there is randomness to spare, or the check cannot fail", p)
		}
	}
}

// With the challenges fixed, the sumcheck's messages and e are a bijection of
// the pads and R: each message has a pad of its own, and e moves with R.
func TestPadsHideTheSumcheck(t *testing.T) {
	sys, _ := randomSystem(4, 20)
	s, _ := newShape(Toy, 4, 20)
	p := &prover{dialogue: newDialogue(s, sys.statement(), proving.Get()), pads: uniform(s.padLen())}
	defer p.scratch.Release()
	p.drawTau()
	p.sumcheck(make(vector, 20))
	// With z = 0 every coefficient before the last round is zero, so its pad shows.
	bare := 3 * extDegree * (s.rounds - 1)
	if !slices.Equal(p.masked[:bare], p.pads[:bare]) {
		t.Error("a message does not have its own pad")
	}
	rho := p.rho[s.rounds-1]
	if ext(last(p.masked)) != rho.Mul(one.Sub(rho)).Mul(ext(last(p.pads))) {
		t.Error("e is not masked by R")
	}
}

func TestProofsOfOneWitnessShareNothing(t *testing.T) {
	sys, x := randomSystem(40, 70)
	seen := map[[8]byte]bool{}
	for seed := range byte(4) {
		proof, _ := Prove(Standard, sys.statement(), x, sys.apply(x), transcript.Expand([32]byte{seed}))
		for at := 0; at+8 <= len(proof); at += 8 {
			word := [8]byte(proof[at:])
			if seen[word] {
				t.Fatalf("the bytes at %d were seen before", at)
			}
			seen[word] = true
		}
	}
}
