package bfv

import (
	"bytes"
	"slices"
	"testing"

	"github.com/quorumglass/quorumglass/internal/crypto/field"
	"github.com/quorumglass/quorumglass/internal/crypto/proof"
)

// seatOf opens a member's slice, and returns the digits that its share proves.
func (c panel) seatOf(t *testing.T, member int) (openSeat, []int8) {
	seat := must(c.openSeat(testRing(t, c.params.Profile), c.key.Digest(), member, c.secrets[member-1], c.slices[member-1]))
	l := c.params.layout()
	witness := make([]int8, l.shareWitness().WitnessLen)
	l.openingDigits().split(witness, centered(seat.opening[:l.provedLen()]))
	return seat, witness
}

func (c panel) proveShare(statement proof.Statement, witness []int8) []byte {
	return must(must(proof.Prepare(c.params.Profile.shareProofs(), statement, witness)).Prove(statement))
}

func TestEachFaultInAShareIsRefused(t *testing.T) {
	c := newPanel(panelSpec(Toy, 5, 5, 100, 2), false)
	total, _ := c.fullTotal()
	s, r := c.sealer(), testRing(t, Toy)
	// A cheat changes the member's opening, and the slice that it is checked against. It claims the d_j that these give, plus some error.
	try := func(name string, cheat func(o sliceOpening, lines sliceLines, d vector), reseal bool, flaws ...string) {
		t.Run(name, func(t *testing.T) {
			opening, slice, d := r.Vector(s.openingLen()), r.Vector(s.sliceLen()), make(ref, total.slots)
			copy(s.cutLines(slice).a2, randomRef(s.a2Len()))
			cheat(s.cutOpening(opening), s.cutLines(slice), d)
			if reseal {
				field.AddVec(slice, slice, s.sealed(r, nil, opening))
			}
			data, proved := field.AppendPacked(nil, slice), opening[:s.provedLen()]
			value := field.AppendPacked(nil, d.plus(c.refShare(data, total, make([]byte, total.ValueSize()))(proved)[3].residual))

			verifier, witness := must(c.NewShareVerifier(Digest{}, 1, nil, data)), make([]int8, s.shareWitness().WitnessLen)
			copy(witness, tritsOf(proved))
			share := Share{value, c.proveShare(must(verifier.statementOf(r, total, value)), witness)}
			checkCheat(t, c.refShare(data, total, value), witness, verifier.VerifyAnswer(total, share), flaws...)
		})
	}
	try("honest", func(o sliceOpening, _ sliceLines, _ vector) { fill(o.r, 1); fill(o.e2, 1) }, true)
	try("a wrong tail of A1, which is not proved", func(_ sliceOpening, l sliceLines, _ vector) { bump(l.a1, s.headLen(), 1) }, true)
	for _, at := range []int{0, -1} {
		try("a wrong d_j", func(_ sliceOpening, _ sliceLines, d vector) { bump(d, at, 1) }, true, "d_j")
		try("a wrong A1", func(_ sliceOpening, l sliceLines, _ vector) { bump(l.a1[:s.headLen()], at, 1) }, true, "A1")
		try("another r", func(o sliceOpening, _ sliceLines, _ vector) { bump(o.r, at, 1) }, false, "A1", "A4", "A3")
		try("another x_s", func(o sliceOpening, _ sliceLines, _ vector) { bump(o.e2[:s.degree], at, 1) }, false, "A4")
		try("another x_E", func(o sliceOpening, _ sliceLines, _ vector) { bump(o.e2[s.degree:], at, 1) }, false, "A3")
		for i, name := range []string{"r", "e2", "e3", "e5", "e1"} {
			try("a digit of 2 in "+name, func(o sliceOpening, _ sliceLines, _ vector) {
				bump([]vector{o.r, o.e2, o.e3, o.e5, o.e1[:s.headLen()]}[i], at, 2)
			}, true, "trits")
		}
	}
}

// The forger proves the true d_j, notes its weights in the three repetitions, and then moves it by a vector that they all miss.
func TestAValueThatIsBoundTooLateCanBeForged(t *testing.T) {
	c := newPanel(panelSpec(Toy, 3, 2, 16, 0), false)
	total, _ := c.fullTotal()
	for _, planted := range []bool{true, false} {
		seat, witness := c.seatOf(t, 1)
		statementOf := func(value []byte) proof.Statement {
			statement := must(seat.verifier.statementOf(testRing(t, Toy), total, value))
			statement.Late = statement.Late[:2-flag(planted)]
			return statement
		}
		value := (&keyShare{c.params, seat.x}).valueOf(&rings, total)
		var weights []ref
		spy := statementOf(value)
		spy.Transpose = func(dst, r vector) field.Element {
			weights = append(weights, slices.Clone(r[len(r)-total.slots:]))
			return statementOf(value).Transpose(dst, r)
		}
		proved := c.proveShare(spy, witness)
		forged := field.AppendPacked(nil, refOfBytes(value).plus(orthogonalTo(weights)))
		if bytes.Equal(forged, value) {
			t.Fatal("the forger changed nothing")
		}
		if planted {
			wantError(t, "the planted fault", proof.Verify(Toy.shareProofs(), statementOf(forged), proved), nil)
		}
		wantError(t, "the real verifier", seat.verifier.VerifyAnswer(total, Share{forged, proved}), ErrBadProof)
	}
}

// orthogonalTo is the last step of Gram and Schmidt, on the rows and one random vector.
func orthogonalTo(rows []ref) ref {
	rows = append(rows, randomRef(len(rows[0])))
	for i, row := range rows {
		for j := i + 1; j < len(rows); j++ {
			rows[j] = rows[j].minus(row.scaled(mulMod(rows[j].dot(row), field.Inv(row.dot(row)))))
		}
	}
	return rows[len(rows)-1]
}

func TestAnAnswerIsBound(t *testing.T) {
	c := newPanel(panelSpec(Toy, 3, 2, 16, 2), false)
	total, _ := c.totalOf(SlotRange{0, 8}, SlotRange{0, 8})
	share, key, slice := must(c.prover(1).Answer(total)), c.key.Digest(), c.slices[0]
	verify := func(job *Job, keyDigest Digest, member int, slice, encoded []byte) error {
		return must(job.NewShareVerifier(keyDigest, member, nil, slice)).VerifyAnswer(must(c.params.ParseTotal(encoded)), share)
	}
	data := total.Bytes()
	wantError(t, "unchanged", verify(c.Job, key, 1, slice, data), nil)
	for name, err := range map[string]error{
		"job digest":              verify(c.otherJob(), key, 1, slice, data),
		"key digest":              verify(c.Job, Digest{}, 1, slice, data),
		"member number":           verify(c.Job, key, 2, slice, data),
		"C, which is not proved":  verify(c.Job, key, 1, flipped(slice, Toy.KeySize()), data),
		"context":                 verify(c.Job, key, 1, slice, flipped(data, 0)),
		"range":                   verify(c.Job, key, 1, slice, flipped(flipped(data, 36), 38)),
		"c1":                      verify(c.Job, key, 1, slice, flipped(data, 44+Toy.KeySize())),
		"c0, which is not proved": verify(c.Job, key, 1, slice, flipped(data, len(data)-len(total.C0()))),
	} {
		wantError(t, name, err, ErrBadProof)
	}
}

func TestAProverAnswersOneTotal(t *testing.T) {
	c := newPanel(panelSpec(Toy, 3, 2, 16, 0), false)
	first, _ := c.fullTotal()
	second, _ := c.fullTotal()
	tooLong, _ := newPanel(panelSpec(Toy, 3, 2, 16, 2), false).fullTotal()
	prover := c.prover(1)
	for _, step := range []struct {
		total *Total
		want  error
	}{{tooLong, ErrMalformed}, {first, nil}, {second, ErrShareSpent}, {first, ErrShareSpent}} {
		_, err := prover.Answer(step.total)
		wantError(t, "answering", err, step.want)
	}
	if slices.Max(prover.keyShare.x) != 0 {
		t.Error("the key share was not erased")
	}
}

func TestNeitherVersionTakesTheOthersCalls(t *testing.T) {
	c, old := newPanel(panelSpec(Toy, 3, 2, 10, 0), false), newCommittee(testSpec(Toy, 3, 2))
	total, _ := c.fullTotal()
	errorOf := func(_ any, err error) error { return err }
	for name, err := range map[string]error{
		"Finish":       errorOf(c.prover(1).Finish(old.vote(testVote), nil)),
		"Verify":       c.verifier(1).Verify(old.vote(testVote), nil, Share{}),
		"Anchor":       errorOf(c.Anchor(c.key.Digest(), 1, c.secrets[0], c.slices[0])),
		"VerifyAnchor": errorOf(c.verifier(1).VerifyAnchor(make([]byte, 1<<16))),
		"TrustAnchor":  errorOf(c.verifier(1).TrustAnchor(make([]byte, 1<<16))),
		"CheckOpening": c.CheckOpening(must(c.Open(c.key.Digest(), 1, c.secrets[0], c.slices[0])), nil),
		"Answer":       errorOf(old.prover(1).Answer(total)),
		"VerifyAnswer": old.verifier(1).VerifyAnswer(total, Share{}),
		"ParseTotal":   errorOf(old.params.ParseTotal(total.Bytes())),
	} {
		wantError(t, name, err, ErrInvalidJob)
	}
}
