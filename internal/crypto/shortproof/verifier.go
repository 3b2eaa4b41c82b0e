package shortproof

import (
	"fmt"
	"slices"

	"github.com/quorumglass/quorumglass/internal/crypto/field"
	"github.com/quorumglass/quorumglass/internal/crypto/merkle"
	"github.com/quorumglass/quorumglass/internal/crypto/transcript"
)

// The checks that a well-formed proof can fail.
var (
	errNonce   = fmt.Errorf("%w: the nonce lacks its proof of work", ErrInvalid)
	errColumns = fmt.Errorf("%w: the opened columns do not match the commitment", ErrInvalid)
)

// Verify returns nil if proof shows that its maker knew an x for the statement.
// Its time and memory depend on the statement, not on the proof.
func Verify(profile Profile, statement Statement, proof []byte) error {
	s, err := newShape(profile, statement.Committed, statement.Checked)
	if err != nil {
		return err
	}
	scratch := verifying.Get()
	defer scratch.Release()
	v := &verifier{dialogue: newDialogue(s, statement, scratch)}
	if err := v.replay(proof); err != nil {
		return err
	}
	if !v.worked {
		return errNonce
	}
	return v.checkColumns()
}

// A verifier holds one proof while its methods take the specification's steps.
type verifier struct {
	dialogue
	unread []byte // in the end, the Merkle path
	err    error  // the first part that did not parse

	root   merkle.Hash
	folds  field.Matrix
	tests  field.Matrix // each F_c without its coefficient L - 1
	worked bool         // whether the nonce holds
	opened field.Matrix // a row for each opened column
}

// replay parses the proof, and draws every challenge as the prover did. The
// Merkle path's length depends on the columns drawn, so checkColumns checks it.
func (v *verifier) replay(proof []byte) error {
	if len(proof) < v.fixedSize() || len(proof) > v.maxSize() {
		return fmt.Errorf("%w: %d bytes, not %d to %d", ErrMalformed, len(proof), v.fixedSize(), v.maxSize())
	}
	v.unread = proof
	v.root = merkle.Hash(v.next(merkle.Size))
	v.absorbRoot(v.root)

	v.drawGamma()
	v.folds = v.receiveMatrix(v.foldCount, v.polyLen())

	v.drawTau()
	for round := range v.rounds {
		v.receive(v.message(v.masked, round))
		v.drawRho()
	}
	v.receive(last(v.masked))

	v.drawLambda()
	v.tests = v.receiveMatrix(extDegree, v.testLen()-1)

	v.chain.Absorb(v.next(transcript.NonceSize))
	v.worked = v.chain.HasZeroBits(v.grindBits)
	v.drawColumns()

	entries := v.scratch.Vector(v.queries * v.openedRows())
	v.read(entries)
	v.opened = field.AsMatrix(entries, v.openedRows())
	return v.err
}

func (v *verifier) next(n int) (part []byte) {
	part, v.unread = v.unread[:n], v.unread[n:]
	return part
}

// read fills dst with the next vector, and returns its bytes.
func (v *verifier) read(dst []field.Element) []byte {
	part := v.next(field.PackedLen(len(dst)))
	if err := field.Unpack(dst, part); err != nil && v.err == nil {
		v.err = fmt.Errorf("%w: %w", ErrMalformed, err)
	}
	return part
}

func (v *verifier) receive(dst []field.Element) { v.chain.Absorb(v.read(dst)) }

func (v *verifier) receiveMatrix(rows, cols int) field.Matrix {
	all := v.scratch.Vector(rows * cols)
	v.receive(all)
	return field.AsMatrix(all, cols)
}

// checkColumns makes every check of the algebra at once. The entries of m0 and
// of the fold masks are not sent, but worked out from the tests and the folds.
// So anything false in those, or in the claim y, shows as a wrong root.
func (v *verifier) checkColumns() error {
	whole, powers := v.scratch.Matrix(v.queries, v.allRows()), v.columnPowers(v.testLen())
	for i := range v.queries {
		copy(whole.Row(i), v.opened.Row(i))
	}
	v.recoverM0(whole.ColRange(v.m0(0), v.foldedRows()), powers)

	masks, combined := whole.ColRange(v.foldedRows(), v.allRows()), v.scratch.Matrix(v.queries, v.foldCount)
	field.Dots(masks, powers.ColRange(0, v.polyLen()), v.folds)
	field.Dots(combined, whole.ColRange(0, v.foldedRows()), v.gamma)
	for i := range v.queries {
		field.SubVec(masks.Row(i), masks.Row(i), combined.Row(i))
	}

	columns := v.scratch.Matrix(v.allRows(), v.queries)
	field.Transpose(columns, whole)
	leaves, hasher := make([]merkle.Hash, v.queries), merkle.NewLeafHasher(columns.Rows, 0)
	hasher.HashColumns(leaves, nil, columns)
	root, err := merkle.RootFromPath(v.codeLen, v.columns, leaves, v.unread)
	if err != nil {
		return fmt.Errorf("%w: %w", ErrMalformed, err)
	}
	if root != v.root {
		return errColumns
	}
	return nil
}

// recoverM0 sets entry (i, c) of dst to F_c - Σ reverse(V_cj)·w_j - X^(L-1)·m1_c at opened column i.
func (v *verifier) recoverM0(dst, powers field.Matrix) {
	weights, y := v.linearClaim()
	middle := v.rowLen - 1
	tests := v.scratch.Matrix(extDegree, v.testLen())
	for c := range extDegree {
		test, sent := tests.Row(c), v.tests.Row(c)
		copy(test, sent[:middle])
		test[middle] = y[c]
		copy(test[middle+1:], sent[middle:])
	}
	field.Dots(dst, powers, tests)

	falling, part := v.scratch.Vector(v.rowLen), v.scratch.Vector(v.rowLen)
	for i := range v.queries {
		copy(falling, powers.Row(i))
		slices.Reverse(falling)
		column, m0 := v.opened.Row(i), dst.Row(i)
		for c := range extDegree {
			field.Combine(part, column[:v.dataRows], field.AsMatrix(weights.Row(c), v.rowLen))
			known := field.Add(field.Dot(part, falling), field.Mul(falling[0], column[v.m1(c)]))
			m0[c] = field.Sub(m0[c], known)
		}
	}
}
