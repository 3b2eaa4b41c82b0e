package shortproof

import (
	"errors"
	"math"
	"math/big"
	"testing"

	"github.com/quorumglass/quorumglass/internal/crypto/field"
	"github.com/quorumglass/quorumglass/internal/crypto/transcript"
)

func binomial(n, k int) *big.Int { return new(big.Int).Binomial(int64(n), int64(k)) }

func qToThe(n int) *big.Int { return new(big.Int).Exp(big.NewInt(field.Q), big.NewInt(int64(n)), nil) }

// meetsBounds checks the three inequalities of the specification, in integers.
func meetsBounds(p parameters, securityBits int) bool {
	within := func(bad, all *big.Int, bits int) bool { return new(big.Int).Lsh(bad, uint(bits)).Cmp(all) <= 0 }
	rounds := p.shape(1, MaxChecked).rounds
	return within(binomial(p.codeLen, p.polyLen()+1), qToThe(p.foldCount), securityBits) &&
		within(big.NewInt(int64(4*rounds+4)), qToThe(extDegree), securityBits) &&
		within(binomial(p.testLen()-1, p.queries), binomial(p.codeLen, p.queries), securityBits-p.grindBits)
}

func TestSoundnessBounds(t *testing.T) {
	for profile, bits := range map[Profile]int{Standard: 128, Toy: 32, StandardV2: 128, ToyV2: 32} {
		for _, p := range table[profile] {
			if !meetsBounds(p, bits) || p.polyLen() > blockLen {
				t.Errorf("%+v falls short", p)
			}
			fewerFolds, fewerQueries := p, p
			fewerFolds.foldCount--
			fewerQueries.queries--
			if meetsBounds(fewerFolds, bits) || meetsBounds(fewerQueries, bits) {
				t.Errorf("%+v is larger than it need be, or the check cannot fail", p)
			}
		}
	}
}

// yesOrNo is a choice of one of two: z = b0, b1, b0 - 1, b1 - 1, b0 + b1, b0 + b1 - 2.
var yesOrNo = system{committed: 2, rows: []row{
	{[2]int{0, 1}, [2]field.Element{1, 0}, 0},
	{[2]int{0, 1}, [2]field.Element{0, 1}, 0},
	{[2]int{0, 1}, [2]field.Element{1, 0}, field.Q - 1},
	{[2]int{0, 1}, [2]field.Element{0, 1}, field.Q - 1},
	{[2]int{0, 1}, [2]field.Element{1, 1}, 0},
	{[2]int{0, 1}, [2]field.Element{1, 1}, field.Q - 2},
}}

// attempt forges a proof for x, and gives it to a verifier that has the cheat's flaw, if any.
func attempt(p parameters, x vector, c cheat) error {
	s := p.shape(2, 6)
	proof := forge(s, yesOrNo, x, c, transcript.Secret())
	v := &verifier{dialogue: newDialogue(s, yesOrNo.statement(), verifying.Get())}
	defer v.scratch.Release()
	if err := v.replay(proof); err != nil {
		return err
	}
	if c.flaw != nil {
		c.flaw(&v.dialogue)
	}
	return v.checkColumns()
}

// lessOne is what a vote for both options gives, with 1 taken off every entry up to the next power of two.
var lessOne = vector{0, 0, field.Q - 1, field.Q - 1, 1, field.Q - 1, field.Q - 1, field.Q - 1}

var forgeries = []struct {
	name string
	x    vector
	cheat
	// letIn is a mistake that would make a verifier accept the forgery.
	letIn func(*dialogue)
}{
	{"both options, by a shifted m0", vector{1, 1}, cheat{z: lessOne, shiftM0: -1}, func(d *dialogue) { d.lambda[0] = ext{1} }},
	{"five votes, summed honestly", vector{5, 0}, cheat{}, func(d *dialogue) { d.lambda[1] = ext{} }},
	{"five votes, with the e of one", vector{5, 0}, cheat{z: yesOrNo.apply(vector{1, 0})}, func(d *dialogue) { d.lambda[0] = ext{} }},
	{"five votes, by a patched F", vector{5, 0}, cheat{patchF: true}, nil},
	{"a row that is not a polynomial", vector{1, 0}, cheat{tallRow: true}, nil},
}

func TestForgersAreRefused(t *testing.T) {
	standard, _ := newShape(Standard, 2, 6)
	for _, f := range forgeries {
		proof := forge(standard, yesOrNo, f.x, f.cheat, transcript.Secret())
		if err := Verify(Standard, yesOrNo.statement(), proof); !errors.Is(err, errColumns) {
			t.Errorf("%s: %v", f.name, err)
		}
		for _, p := range table[Standard] {
			if err := attempt(p, f.x, f.cheat); !errors.Is(err, errColumns) {
				t.Errorf("%s, at %+v: %v", f.name, p, err)
			}
		}
	}
	proof := forge(standard, yesOrNo, vector{1, 0}, cheat{lazy: true}, transcript.Secret())
	if err := Verify(Standard, yesOrNo.statement(), proof); !errors.Is(err, errNonce) {
		t.Errorf("no proof of work: %v", err)
	}
}

// The forgers are real: each passes a verifier in which one mistake is planted.
func TestPlantedFaultsLetForgersIn(t *testing.T) {
	for _, f := range forgeries {
		if f.letIn == nil {
			continue
		}
		f.flaw = f.letIn
		if err := attempt(table[Standard][0], f.x, f.cheat); err != nil {
			t.Errorf("%s: %v", f.name, err)
		}
	}
}

// With a code so short that luck can be seen, the other two forgers succeed as often as the bounds say.
func TestForgersAreAsLuckyAsPredicted(t *testing.T) {
	const tries = 3000
	p := parameters{rowLen: 8, codeLen: 32, queries: 2, foldCount: 2, grindBits: 1}
	for agreement, f := range map[int]int{p.testLen() - 1: 3, p.polyLen(): 4} {
		passed := 0.0
		for range tries {
			if attempt(p, forgeries[f].x, forgeries[f].cheat) == nil {
				passed++
			}
		}
		odds, _ := new(big.Rat).SetFrac(binomial(agreement, p.queries), binomial(p.codeLen, p.queries)).Float64()
		// Six deviations: an honest run fails once in 500 million.
		if math.Abs(passed-odds*tries) > 6*math.Sqrt(tries*odds*(1-odds)) {
			t.Errorf("%s passed %v times of %d, and should about %.0f", forgeries[f].name, passed, tries, odds*tries)
		}
	}
}
