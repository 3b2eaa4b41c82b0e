package proof

import (
	"encoding/binary"
	"errors"
	"fmt"
	"testing"

	"github.com/quorumglass/quorumglass/internal/crypto/field"
)

// An honest prover with a false witness gets no further than step 3 or 4, so
// it says nothing about the later steps. The forgers here get past every step
// but one. Each must also pass a verifier that lacks just that step: otherwise
// it might be refused for some slip of its own, and prove nothing.

// A flaw is a check that a verifier leaves out, or a message it does not absorb.
type flaw int

const (
	noFlaw flaw = iota
	noStep3
	noStep4
	noStep5
	noStep6
	noStep7
	sumsUnbound
	testsUnbound
	claimsUnbound
	foldsUnbound
)

// verifyWithFlaw puts a verifier together from the real one's steps.
func verifyWithFlaw(f flaw, s shape, statement Statement, proof []byte) error {
	scratch := proving.Get()
	defer scratch.Release()
	v := &verifier{dialogue: newDialogue(s, statement, scratch)}
	if err := v.parse(proof); err != nil {
		return err
	}
	absorb := func(unless flaw, message []byte) {
		if f != unless {
			v.chain.Absorb(message)
		}
	}
	v.absorbCommitment()
	v.drawAlpha()
	absorb(sumsUnbound, v.wire.sums)
	v.drawR()
	absorb(testsUnbound, v.wire.tests)
	v.drawZeta()
	absorb(claimsUnbound, v.wire.claims)
	v.drawGamma()
	absorb(foldsUnbound, v.wire.folds)
	v.chain.Absorb(v.wire.nonce)
	v.afterNonce = v.chain
	v.drawColumns()
	v.foldEquations()

	checks := map[flaw]func() error{
		noStep3: v.checkSums, noStep4: v.checkTests, noStep5: v.checkFolds, noStep6: v.checkNonce, noStep7: v.checkColumns,
	}
	delete(checks, f)
	var err error
	for _, check := range checks {
		err = errors.Join(err, check())
	}
	return err
}

// A forgery says how a forger strays from the honest prover. Each function may
// alter one message before it is sent. If the flaw is that this message is
// unbound, the function runs only after the next draw.
type forgery struct {
	flaw                       flaw
	sums, tests, claims, folds func(*forger)
}

type forger struct {
	*prover
	right []field.Element // each ⟨r_c, y⟩
	// shifts holds what shiftTests added to each F_c.
	shifts [repetitions]field.Element
}

func (plan forgery) forge(secrets *committed, statement Statement) []byte {
	scratch := proving.Get()
	defer scratch.Release()
	f := new(forger)
	transpose := statement.Transpose
	statement.Transpose = func(dst, r []field.Element) field.Element {
		f.right = append(f.right, transpose(dst, r))
		return f.right[len(f.right)-1]
	}
	f.prover = newProver(secrets, statement, scratch)

	round := func(message []field.Element, alter func(*forger), unbound flaw, next func()) {
		if plan.flaw == unbound {
			next()
			alter(f)
			f.proof = field.AppendPacked(f.proof, message)
			return
		}
		if alter != nil {
			alter(f)
		}
		f.send(message)
		next()
	}
	var nonce [nonceSize]byte
	f.absorbCommitment()
	f.drawAlpha()
	f.startTests()
	round(f.sums, plan.sums, sumsUnbound, func() { f.drawR(); f.finishTests() })
	round(f.tests, plan.tests, testsUnbound, func() { f.drawZeta(); f.evaluateAtZeta() })
	round(f.claims, plan.claims, claimsUnbound, func() { f.drawGamma(); f.foldRows() })
	round(f.folds, plan.folds, foldsUnbound, func() {
		nonce = f.pickNonce(plan.flaw == noStep6)
		f.chain.Absorb(nonce[:])
		f.drawColumns()
	})
	f.proof = append(f.proof, nonce[:]...)
	f.openColumns()
	return f.proof
}

// pickNonce returns a good nonce, or one that is a single zero bit short.
func (f *forger) pickNonce(bad bool) (nonce [nonceSize]byte) {
	if !bad {
		return f.chain.Grind(f.grindBits)
	}
	for n := uint32(0); ; n++ {
		binary.LittleEndian.PutUint32(nonce[:], n)
		trial := f.chain
		trial.Absorb(nonce[:])
		if h := trial.Digest(); binary.BigEndian.Uint32(h[:])>>(32-f.grindBits) == 1 {
			return nonce
		}
	}
}

// gap returns what the sum of F_c over H lacks to pass step 3.
func (f *forger) gap(c int) field.Element {
	return field.Sub(field.Add(f.sums[c], f.right[c]), f.sumOverH(f.test(c)))
}

func (f *forger) fitSums() {
	for c := range repetitions {
		f.sums[c] = field.Sub(f.sums[c], f.gap(c))
	}
}

func (f *forger) shiftTests() {
	for c := range repetitions {
		f.shifts[c] = field.Mul(f.gap(c), field.Inv(field.Element(f.rowLen)))
		f.test(c)[0] = field.Add(f.test(c)[0], f.shifts[c])
	}
}

// fitTests closes each gap with a polynomial that is zero at ζ.
func (f *forger) fitTests() {
	minimal := minimalPolynomial(f.zeta)
	for c := range repetitions {
		scale := field.Mul(f.gap(c), field.Inv(f.sumOverH(minimal)))
		field.ScaleAddVec(f.test(c)[:len(minimal)], minimal, scale)
	}
}

func (f *forger) addToClaim(row int, x field.Element) {
	f.claims[row*extDegree] = field.Add(f.claims[row*extDegree], x)
}

// shiftMaskClaims blames the shifts on each m0.
func (f *forger) shiftMaskClaims() {
	for c, shift := range f.shifts {
		f.addToClaim(f.maskRow(c, 0), shift)
	}
}

// foldedShift returns what shiftMaskClaims adds to the value expected of f_d at ζ.
func (f *forger) foldedShift(d int) (sum field.Element) {
	for c, shift := range f.shifts {
		sum = field.Add(sum, field.Mul(f.gamma.Row(d)[f.maskRow(c, 0)], shift))
	}
	return sum
}

func (f *forger) shiftFolds() {
	for d := range foldCount {
		f.fold(d)[0] = field.Add(f.fold(d)[0], f.foldedShift(d))
	}
}

// fitClaims lies about the fold masks too, so that the lies cancel in step 5.
func (f *forger) fitClaims() {
	f.shiftMaskClaims()
	for d := range foldCount {
		f.addToClaim(f.foldedRows()+d, field.Neg(f.foldedShift(d)))
	}
}

// fitFolds shifts each f_d at ζ, and not in any opened column.
func (f *forger) fitFolds() {
	vanishing := make([]field.Element, f.queries+1)
	vanishing[0] = 1
	atZeta := field.Ext{1}
	for _, j := range f.columns {
		multiplyByLinear(vanishing, f.codePoint(j))
		atZeta = atZeta.Mul(f.zeta.Sub(field.Ext{f.codePoint(j)}))
	}
	// vanishing times this quadratic is 1 at ζ.
	quadratic := coordinates(field.Ext{1}, atZeta, atZeta.Mul(f.zeta), atZeta.Mul(f.zeta).Mul(f.zeta))
	for d := range foldCount {
		for k, coefficient := range quadratic {
			field.ScaleAddVec(f.fold(d)[k:][:len(vanishing)], vanishing, field.Mul(coefficient, f.foldedShift(d)))
		}
	}
}

// CheckForgers runs every forger, with a witness for truth, against lie. verify
// must be the product's verifier for whichever of the two it is told.
func CheckForgers(t *testing.T, profile Profile, truth, lie Statement, witness []int8, verify func(isTrue bool, proof []byte) error) {
	s := mustShape(t, profile, len(witness))
	honest := forgery{}.forge(commit(s, witness), truth)
	if err := errors.Join(verify(true, honest), verifyWithFlaw(noFlaw, s, truth, honest)); err != nil {
		t.Fatalf("a forger who follows the rules is refused: %v", err)
	}

	shiftTests, shiftMaskClaims := (*forger).shiftTests, (*forger).shiftMaskClaims
	for _, c := range []struct {
		name string
		plan forgery
		want error // nil if the chain goes astray, and any check may be the first to fail
	}{
		{"changes nothing", forgery{flaw: noStep3}, errSum},
		{"shifts F", forgery{flaw: noStep4, tests: shiftTests}, errTrits},
		{"shifts F and m0", forgery{flaw: noStep5, tests: shiftTests, claims: shiftMaskClaims}, errFold},
		{"shifts F, m0 and f", forgery{flaw: noStep7, tests: shiftTests, claims: shiftMaskClaims, folds: (*forger).shiftFolds}, errColumns},
		{"skimps on the nonce", forgery{flaw: noStep6}, errNonce},
		{"picks σ late", forgery{flaw: sumsUnbound, sums: (*forger).fitSums}, nil},
		{"picks F late", forgery{flaw: testsUnbound, tests: (*forger).fitTests}, nil},
		{"picks the values at ζ late", forgery{flaw: claimsUnbound, tests: shiftTests, claims: (*forger).fitClaims}, nil},
		{"picks f late", forgery{flaw: foldsUnbound, tests: shiftTests, claims: shiftMaskClaims, folds: (*forger).fitFolds}, nil},
	} {
		t.Run(c.name, func(t *testing.T) {
			statement, isTrue := lie, c.plan.flaw == noStep6
			if isTrue {
				statement = truth
			}
			proof := c.plan.forge(commit(s, witness), statement)
			if err := verifyWithFlaw(c.plan.flaw, s, statement, proof); err != nil {
				t.Errorf("the forgery does not fool the flawed verifier: %v", err)
			}
			if err := verify(isTrue, proof); !refused(err) || c.want != nil && !errors.Is(err, c.want) {
				t.Errorf("the real verifier answers %v, want a refusal (%v)", err, c.want)
			}
		})
	}
}

// TestForgersAtEveryRowOfTheTable covers the proof sizes that no ballot reaches.
func TestForgersAtEveryRowOfTheTable(t *testing.T) {
	forEachTableRow(t, func(t *testing.T, profile Profile, s shape) {
		if testing.Short() && s.witnessLen > 100000 {
			t.Skip("slow")
		}
		e := newExample(s.witnessLen)
		truth := e.statement()
		wrong := *e
		wrong.y = append([]field.Element{field.Add(e.y[0], 1)}, e.y[1:]...)
		lie := wrong.statement()
		CheckForgers(t, profile, truth, lie, e.witness, func(isTrue bool, proof []byte) error {
			if isTrue {
				return Verify(profile, truth, proof)
			}
			return Verify(profile, lie, proof)
		})
	})
}

// forEachTableRow runs test on a small witness for each row of the table.
func forEachTableRow(t *testing.T, test func(*testing.T, Profile, shape)) {
	for profile, rows := range table {
		witnessLen := 100
		for _, p := range rows {
			s := mustShape(t, profile, witnessLen)
			t.Run(fmt.Sprintf("profile %d, L=%d", profile, p.rowLen), func(t *testing.T) { test(t, profile, s) })
			witnessLen = p.maxWitness + 1
		}
	}
}
