package shortproof

import (
	"fmt"

	"github.com/quorumglass/quorumglass/internal/crypto/field"
	"github.com/quorumglass/quorumglass/internal/crypto/merkle"
	"github.com/quorumglass/quorumglass/internal/crypto/transcript"
)

// Prove returns a proof that is a function of its arguments alone. It does not
// look at the values: unless z is B·x + c and all trits, the proof will be refused.
//
// random must be secret, and must never serve two different proofs. Its masks
// hide one set of opened columns, and a second set would leak x.
func Prove(profile Profile, statement Statement, x, z []field.Element, random *transcript.Stream) ([]byte, error) {
	s, err := newShape(profile, statement.Committed, statement.Checked)
	if err != nil {
		return nil, err
	}
	if len(x) != s.committed || len(z) != s.checked {
		return nil, fmt.Errorf("%w: x and z have %d and %d entries, not %d and %d", ErrSize, len(x), len(z), s.committed, s.checked)
	}
	return prove(s, statement, x, z, random), nil
}

type prover struct {
	dialogue
	pads []field.Element
	// wide holds the rows, with zeros after their K coefficients up to a block's length.
	rows, wide field.Matrix
	tree       merkle.Tree
	proof      []byte
}

// blockLen is how many columns are worked out at a time, so that they stay in cache.
const blockLen = 128

func prove(s shape, statement Statement, x, z []field.Element, random *transcript.Stream) []byte {
	scratch := proving.Get()
	defer scratch.Release()
	p := &prover{dialogue: newDialogue(s, statement, scratch), proof: make([]byte, 0, s.maxSize())}
	p.fillRows(x, random)
	p.commit()

	p.drawGamma()
	p.send(p.folds())

	p.drawTau()
	p.sumcheck(z)

	p.drawLambda()
	p.send(p.tests())

	nonce := p.chain.Grind(p.grindBits)
	p.proof = append(p.proof, nonce[:]...)
	p.chain.Absorb(nonce[:])
	p.drawColumns()
	p.openColumns()
	return p.proof
}

func (p *prover) send(message []field.Element) {
	start := len(p.proof)
	p.proof = field.AppendPacked(p.proof, message)
	p.chain.Absorb(p.proof[start:])
}

// fillRows is steps 1 and 2.
func (p *prover) fillRows(x []field.Element, random *transcript.Stream) {
	data := p.scratch.Vector(p.dataRows * p.rowLen)
	copy(data, x)
	p.pads = data[len(x):][:p.padLen()]
	random.Elements(p.pads)

	p.wide = p.scratch.Matrix(p.allRows(), blockLen)
	p.rows = p.wide.ColRange(0, p.polyLen())
	for i := range p.rows.Rows {
		row := p.rows.Row(i)
		if i < p.dataRows {
			copy(row[:p.rowLen], data[i*p.rowLen:])
			row = row[p.rowLen:]
		}
		random.Elements(row)
	}
	// The masks must add nothing to coefficient L - 1 of F_c, which is y_c.
	for c := range extDegree {
		p.rows.Row(p.m0(c))[p.rowLen-1] = field.Neg(p.rows.Row(p.m1(c))[0])
	}
}

// commit is step 3.
func (p *prover) commit() {
	p.tree = merkle.NewTree(p.codeLen)
	values, hasher := p.scratch.Matrix(p.allRows(), blockLen), merkle.NewLeafHasher(p.allRows(), 0)
	defer hasher.Wipe()
	for b := range p.codeLen / blockLen {
		domain := field.Block(p.codeLen, blockLen, b)
		for i := range values.Rows {
			domain.Evaluate(values.Row(i), p.wide.Row(i))
		}
		hasher.HashColumns(p.tree.Leaves()[b*blockLen:][:blockLen], nil, values)
	}
	p.tree.Build()
	root := p.tree.Root()
	p.proof = append(p.proof, root[:]...)
	p.absorbRoot(root)
}

// folds is step 4.
func (p *prover) folds() []field.Element {
	all := p.scratch.Vector(p.foldCount * p.polyLen())
	for d := range p.foldCount {
		fold := field.AsMatrix(all, p.polyLen()).Row(d)
		field.Combine(fold, p.gamma.Row(d), p.rows.RowRange(0, p.foldedRows()))
		field.AddVec(fold, fold, p.rows.Row(p.foldedRows()+d))
	}
	return all
}

// tests is steps 7 and 8. Coefficient L - 1 of reverse(v)·w is the inner product
// of v with w's low coefficients, so the verifier knows that one already.
func (p *prover) tests() []field.Element {
	v, _ := p.linearClaim()
	middle := p.rowLen - 1
	byPlace, part := p.scratch.Matrix(p.rowLen, p.dataRows), p.scratch.Vector(p.polyLen())
	all := p.scratch.Vector(extDegree * (p.testLen() - 1))[:0]
	for c := range extDegree {
		test := p.scratch.Vector(p.testLen())
		addAt := func(power int, poly []field.Element) {
			to := test[power:][:len(poly)]
			field.AddVec(to, to, poly)
		}
		addAt(0, p.rows.Row(p.m0(c)))
		addAt(middle, p.rows.Row(p.m1(c)))
		field.Transpose(byPlace, field.AsMatrix(v.Row(c), p.rowLen))
		for h := range p.rowLen {
			field.Combine(part, byPlace.Row(h), p.rows.RowRange(0, p.dataRows))
			addAt(middle-h, part)
		}
		all = append(append(all, test[:middle]...), test[middle+1:]...)
	}
	return all
}

// openColumns is the end of step 9.
func (p *prover) openColumns() {
	entries := p.scratch.Vector(p.queries * p.openedRows())
	field.Dots(field.AsMatrix(entries, p.openedRows()), p.columnPowers(p.polyLen()), p.rows.RowRange(0, p.openedRows()))
	p.proof = p.tree.AppendPath(field.AppendPacked(p.proof, entries), p.columns)
}
