package proof

import (
	"fmt"

	"github.com/quorumglass/quorumglass/internal/crypto/field"
	"github.com/quorumglass/quorumglass/internal/crypto/transcript"
)

// Prepare is like [Commit], but goes on through step 4, the test of the trits.
// Of the statement it reads WitnessLen, Places and Chain, which must be the same
// in the one that is proved. The equations need not be known yet.
func Prepare(profile Profile, statement Statement, witness []int8) (*Commitment, error) {
	s, err := shapeOf(profile, statement)
	if err != nil {
		return nil, err
	}
	if len(witness) != s.witnessLen {
		return nil, fmt.Errorf("%w: %d trits, and the statement has %d", ErrWitnessSize, len(witness), s.witnessLen)
	}
	secrets := commit(s, witness)
	scratch := proving.Get()
	defer scratch.Release()
	p := newProver(secrets, statement, scratch)
	p.start()
	secrets.started = p.suspend()

	c := new(Commitment)
	c.secrets.Store(secrets)
	return c, nil
}

// started is a prover's state between steps 4 and 5.
type started struct {
	chain transcript.Chain
	sums  []field.Element
	tests []field.Element // each Q_c + M_c
	// joined holds the values of the planes' sum on each of the product runs.
	joined [3][]field.Element
}

func newStarted(s shape) *started {
	state := &started{sums: make([]field.Element, repetitions), tests: make([]field.Element, repetitions*s.testLen())}
	for b, run := range s.productRuns() {
		state.joined[b] = make([]field.Element, s.planeRows()*run.points)
	}
	return state
}

func (p *prover) suspend() *started {
	state := newStarted(p.shape)
	state.chain = p.chain
	copy(state.sums, p.sums)
	copy(state.tests, p.tests)
	rows := p.joinPlanes(p.secrets.coefficients, p.polyLen())
	for b, run := range p.productRuns() {
		evaluateRows(field.AsMatrix(state.joined[b], run.points), rows, run.Domain)
	}
	return state
}

func (p *prover) resume(state *started) {
	p.chain = state.chain
	p.proof = field.AppendPacked(p.proof, state.sums)
	copy(p.tests, state.tests)
	p.onH = field.AsMatrix(state.joined[0], p.rowLen)
	for b, run := range p.productRuns()[1:] {
		p.onCode[b] = field.AsMatrix(state.joined[1+b], run.points)
	}
}

func (s *started) wipe() {
	clear(s.tests)
	for _, values := range s.joined {
		clear(values)
	}
}
