package proof

import (
	"bytes"
	"errors"
	"slices"
	"testing"
	"testing/cryptotest"

	"github.com/quorumglass/quorumglass/internal/crypto/field"
	"github.com/quorumglass/quorumglass/internal/crypto/transcript"
)

// planesOf is an example whose equations see three planes of digits, and are bound late.
func planesOf(planeLen int) (Statement, []int8) {
	e, witness := newExample(planeLen), make([]int8, 3*planeLen)
	transcript.Secret().Trits(witness)
	witness[0], witness[planeLen] = 0, 0
	for i := range e.witness {
		e.witness[i] = witness[i] + 3*witness[planeLen+i] + 7*witness[2*planeLen+i]
	}
	e.solve()
	s := e.statement()
	s.WitnessLen, s.Places = len(witness), []field.Element{1, 3, 7}
	s.Chain, s.Late = transcript.New("early"), [][]byte{field.AppendPacked(nil, e.y), {1}}
	return s, witness
}

// mustPrepare withholds all that Prepare is said not to need.
func mustPrepare(t *testing.T, profile Profile, s Statement, witness []int8) *Commitment {
	t.Helper()
	c, err := Prepare(profile, Statement{WitnessLen: s.WitnessLen, Places: s.Places, Chain: s.Chain}, witness)
	if err != nil {
		t.Fatal(err)
	}
	return c
}

func TestPreparedProofs(t *testing.T) {
	forEachTableRow(t, func(t *testing.T, profile Profile, row shape) {
		s, witness := planesOf(row.witnessLen/3 + 1)
		proof, err := mustPrepare(t, profile, s, witness).Prove(s)
		if err := errors.Join(err, Verify(profile, s, proof)); err != nil || len(proof) > s.MaxProofSize(profile) {
			t.Fatalf("an honest proof of %d bytes: %v", len(proof), err)
		}
		for name, change := range map[string]func(*Statement){
			"chain":        func(s *Statement) { s.Chain.AbsorbUint(0) },
			"late field":   func(s *Statement) { s.Late = [][]byte{s.Late[0], {2}} },
			"place values": func(s *Statement) { s.Places = []field.Element{1, 3, 9} },
		} {
			other := s
			change(&other)
			if err := Verify(profile, other, proof); !refused(err) {
				t.Errorf("another %s: %v", name, err)
			}
		}

		witness[0], witness[len(witness)/3] = 3, -1 // The planes add up as before.
		proof, _ = mustPrepare(t, profile, s, witness).Prove(s)
		if err := Verify(profile, s, proof); !errors.Is(err, errTrits) {
			t.Errorf("a digit of 3: %v", err)
		}
	})
}

func TestPreparingChangesNoByte(t *testing.T) {
	e := newExample(700)
	cryptotest.SetGlobalRandom(t, 1)
	whole := mustProve(t, Toy, e.statement(), e.witness)
	cryptotest.SetGlobalRandom(t, 1)
	if prepared, _ := mustPrepare(t, Toy, e.statement(), e.witness).Prove(e.statement()); !bytes.Equal(prepared, whole) {
		t.Error("a prepared proof differs from one that was made in one go")
	}
}

func TestTheRowIsChosenBeforePadding(t *testing.T) {
	s, err := shapeOf(StandardShare, Statement{WitnessLen: 32766, Places: []field.Element{1, 3, 7}})
	if err != nil || s.rowLen != 256 || s.witnessRows != 129 {
		t.Errorf("got %+v and %v, want 129 rows of 256", s, err)
	}
}

func TestAPreparedCommitmentGivesOneProofAndIsWiped(t *testing.T) {
	s, witness := planesOf(100)
	c := mustPrepare(t, Toy, s, witness)
	state := c.secrets.Load().started
	done, err := c.Rehearse(s)
	if err != nil {
		t.Fatal(err)
	}
	defer done()
	proof, err := c.Prove(s)
	if err := errors.Join(err, Verify(Toy, s, proof)); err != nil {
		t.Errorf("after a rehearsal: %v", err)
	}
	if !allZero(slices.Concat(state.tests, slices.Concat(state.joined[:]...))) {
		t.Error("secrets remain in memory")
	}
	if _, err := c.Prove(s); !errors.Is(err, ErrSpent) {
		t.Errorf("a second proof: %v", err)
	}
}

func TestPlanesMustFitTheWitness(t *testing.T) {
	s, witness := planesOf(100)
	uneven := s
	uneven.WitnessLen--
	_, short := Prepare(Toy, s, witness[3:])
	_, ragged := Prepare(Toy, uneven, witness[1:])
	_, unprepared := Prove(Toy, s, witness)
	for _, err := range []error{short, ragged, unprepared} {
		if !errors.Is(err, ErrWitnessSize) {
			t.Errorf("got %v", err)
		}
	}
}
