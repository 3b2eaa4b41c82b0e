package shortproof

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/quorumglass/quorumglass/internal/crypto/field"
	"github.com/quorumglass/quorumglass/internal/crypto/merkle"
	"github.com/quorumglass/quorumglass/internal/crypto/transcript"
)

// This file is a second prover, in schoolbook arithmetic, with ways to cheat.

type (
	vector = []field.Element
	ext    = field.Ext
)

// A cheat is what a forger does differently. The zero value is honest.
type cheat struct {
	z       vector // run the sumcheck on this in place of B·x + c, which gives a false e
	shiftM0 int64  // add this to m0_0[L-1], and so to y_0
	patchF  bool   // bend each F_c to the claimed y_c, keeping it right on as many columns as can be
	tallRow bool   // give a row degree K, keeping the folds right on as many columns as can be
	lazy    bool   // send a nonce that lacks its proof of work

	// flaw changes the challenges after they are drawn, as it does in the verifier under test.
	flaw func(*dialogue)
}

type forger struct {
	dialogue
	cheat
	pads  vector
	rows  []vector // K + 1 coefficients, of which the last should be zero
	proof []byte
}

func forge(s shape, sys system, x vector, c cheat, random *transcript.Stream) []byte {
	scratch := proving.Get()
	defer scratch.Release()
	f := &forger{dialogue: newDialogue(s, sys.statement(), scratch), cheat: c}
	if f.z == nil {
		f.z = sys.apply(x)
	}
	tree := f.commit(x, random)
	f.drawGamma()
	f.sendFolds()
	f.drawTau()
	f.sumcheck()
	f.drawLambda()
	if f.flaw != nil {
		f.flaw(&f.dialogue)
	}
	f.sendTests()
	f.sendNonce()
	f.drawColumns()
	var entries vector
	for _, j := range f.columns {
		for _, row := range f.rows[:f.dataRows+3] {
			entries = append(entries, valueAt(row, field.Point(f.codeLen, j)))
		}
	}
	return tree.AppendPath(field.AppendPacked(f.proof, entries), f.columns)
}

func (f *forger) send(v vector) {
	f.proof = field.AppendPacked(f.proof, v)
	f.chain.AbsorbVector(v)
}

func valueAt(poly vector, x field.Element) (y field.Element) {
	for _, c := range slices.Backward(poly) {
		y = field.Add(field.Mul(y, x), c)
	}
	return y
}

// vanishing returns the monic polynomial that is zero at n of the code's points.
func (f *forger) vanishing(n int) vector {
	poly := vector{1}
	for j := range n {
		next := append(vector{0}, poly...)
		field.ScaleAddVec(next[:len(poly)], poly, field.Neg(field.Point(f.codeLen, j*37%f.codeLen)))
		poly = next
	}
	return poly
}

func (f *forger) commit(x vector, random *transcript.Stream) merkle.Tree {
	L, K := f.rowLen, f.polyLen()
	f.pads = make(vector, 9*f.rounds+12)
	random.Elements(f.pads)
	data := slices.Concat(x, f.pads, make(vector, L))
	for i := range f.dataRows + 6 + f.foldCount {
		row, fixed := make(vector, K+1), 0
		if i < f.dataRows {
			fixed = copy(row, data[i*L:][:L])
		}
		random.Elements(row[fixed:K])
		f.rows = append(f.rows, row)
	}
	m1, m0 := f.rows[f.dataRows:], f.rows[f.dataRows+3:]
	for c := range 3 {
		m0[c][L-1] = field.Neg(m1[c][0])
	}
	m0[0][L-1] = field.Add(m0[0][L-1], field.FromInt(f.shiftM0))
	if f.tallRow {
		m0[0][K] = 1
	}

	tree := merkle.NewTree(f.codeLen)
	for j := range f.codeLen {
		leaf, point := []byte{0}, field.Point(f.codeLen, j)
		for _, row := range f.rows {
			leaf = binary.LittleEndian.AppendUint64(leaf, valueAt(row, point))[:len(leaf)+7]
		}
		tree.Leaves()[j] = sha256.Sum256(leaf)
	}
	tree.Build()
	root := tree.Root()
	f.proof = root[:]
	f.absorbRoot(root)
	return tree
}

func (f *forger) sendFolds() {
	K := f.polyLen()
	var folds vector
	for d := range f.foldCount {
		fold := slices.Clone(f.rows[f.dataRows+6+d])
		for i, gamma := range f.gamma.Row(d) {
			field.ScaleAddVec(fold, f.rows[i], gamma)
		}
		field.ScaleAddVec(fold, f.vanishing(K), field.Neg(fold[K]))
		folds = append(folds, fold[:K]...)
	}
	f.send(folds)
}

func plainEq(point []ext, i int) ext {
	product := ext{1}
	for j, a := range point {
		if (i>>j)&1 == 0 {
			a = ext{1}.Sub(a)
		}
		product = product.Mul(a)
	}
	return product
}

func (f *forger) sumcheck() {
	table := make([]ext, 1<<f.rounds)
	for i, x := range f.z {
		table[i] = ext{x}
	}
	var sent vector
	for j := range f.rounds {
		sum, curves := make([]ext, 7), [][]ext(nil)
		for i := range len(table) / 2 {
			curve := []ext{table[2*i], table[2*i+1].Sub(table[2*i]), {}}
			if j == f.rounds-1 {
				r := ext(f.pads[len(f.pads)-3:])
				curve[1], curve[2] = curve[1].Add(r), curve[2].Sub(r)
			}
			curves = append(curves, curve)
			weight := plainEq(f.tau[j+1:], i)
			for d, c := range multiply(multiply(curve, curve), curve) {
				if d < len(curve) {
					c = c.Sub(curve[d])
				}
				sum[d] = sum[d].Add(weight.Mul(c))
			}
		}
		from := len(sent)
		for _, c := range sum[1 : 1+f.degree(j)] {
			c = c.Add(ext(f.pads[len(sent):]))
			sent = append(sent, c[:]...)
		}
		f.send(sent[from:])
		f.drawRho()
		table = nil
		for _, c := range curves {
			table = append(table, c[2].Mul(f.rho[j]).Add(c[1]).Mul(f.rho[j]).Add(c[0]))
		}
	}
	f.send(table[0][:])
	copy(f.masked, append(sent, table[0][:]...))
}

func (f *forger) sendTests() {
	L, K := f.rowLen, f.polyLen()
	v, y := f.linearClaim()
	var tests vector
	for c := range 3 {
		test := make(vector, K+L-1)
		copy(test, f.rows[f.dataRows+3+c])
		field.ScaleAddVec(test[L-1:], f.rows[f.dataRows+c][:K], 1)
		for at, weight := range v.Row(c) {
			field.ScaleAddVec(test[L-1-at%L:][:K], f.rows[at/L][:K], weight)
		}
		if f.patchF {
			patch := f.vanishing(K + L - 2)
			field.ScaleAddVec(test, patch, field.Mul(field.Sub(y[c], test[L-1]), field.Inv(patch[L-1])))
		}
		tests = slices.Concat(tests, test[:L-1], test[L:])
	}
	f.send(tests)
}

func (f *forger) sendNonce() {
	for n := uint32(0); ; n++ {
		nonce, chain := binary.LittleEndian.AppendUint32(nil, n), f.chain
		chain.Absorb(nonce)
		if chain.HasZeroBits(f.grindBits) != f.lazy {
			f.proof, f.chain = append(f.proof, nonce...), chain
			return
		}
	}
}
