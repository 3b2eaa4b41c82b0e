package bfv

import (
	"fmt"

	"github.com/quorumglass/quorumglass/internal/crypto/field"
	"github.com/quorumglass/quorumglass/internal/crypto/proof"
)

// A Vote has one entry for each counter, over all questions in order: 1 if picked, else 0.
type Vote []uint64

func (p *Params) checkVoteLen(vote Vote) error {
	if len(vote) != p.Counters {
		return fmt.Errorf("%w: %d entries for %d counters", ErrIllegalVote, len(vote), p.Counters)
	}
	return nil
}

// CheckVote refuses with [ErrIllegalVote] a vote that the questions do not
// allow. It takes the same path through every legal vote.
func (p *Params) CheckVote(vote Vote) error {
	if err := p.checkVoteLen(vote); err != nil {
		return err
	}
	rest := []uint64(vote)
	for i, q := range p.Questions {
		picks := 0
		for _, picked := range take(&rest, q.Options) {
			if picked > 1 {
				return fmt.Errorf("%w: question %d has a counter above 1", ErrIllegalVote, i+1)
			}
			picks += int(picked)
		}
		if picks < q.Min || picks > q.Max {
			return fmt.Errorf("%w: question %d takes %d to %d picks", ErrIllegalVote, i+1, q.Min, q.Max)
		}
	}
	return nil
}

// Encrypt encrypts any k values, taken modulo q, and proves nothing. Its
// randomness is derived from seed, which must be secret and used for one vote.
func (j *Job) Encrypt(key *Key, vote Vote, seed [SeedSize]byte) (*Ciphertext, error) {
	if err := j.params.checkKey(key); err != nil {
		return nil, err
	}
	if err := j.params.checkVoteLen(vote); err != nil {
		return nil, err
	}
	witness := j.deriveVoteWitness(key, seed)
	defer clear(witness)
	return j.encrypt(key, vote, witness), nil
}

// EncryptVote is [Job.Encrypt] with a proof that the vote is legal. The proof
// is bound to the credential, so that nobody can cast a copy as their own.
func (j *Job) EncryptVote(key *Key, credential []byte, vote Vote, seed [SeedSize]byte) (ciphertext, proved []byte, err error) {
	p := j.params
	if err := p.checkKey(key); err != nil {
		return nil, nil, err
	}
	if err := p.CheckVote(vote); err != nil {
		return nil, nil, err
	}
	witness := j.deriveVoteWitness(key, seed)
	defer clear(witness)
	p.writeVoteBits(witness, vote)

	c := j.encrypt(key, vote, witness)
	ciphertext = c.Bytes()
	proved, err = proof.Prove(p.Profile.proofs(), j.voteStatement(key, credential, c, ciphertext), witness)
	return ciphertext, proved, err
}

// VerifyVote checks what [Job.EncryptVote] made, and returns the decoded ciphertext.
func (j *Job) VerifyVote(key *Key, credential, ciphertext, proved []byte) (*Ciphertext, error) {
	p := j.params
	if err := p.checkKey(key); err != nil {
		return nil, err
	}
	c, err := ParseCiphertext(p.Profile, p.Counters, ciphertext)
	if err != nil {
		return nil, err
	}
	if err := p.Profile.verify("vote", j.voteStatement(key, credential, c, ciphertext), proved); err != nil {
		return nil, err
	}
	return c, nil
}

// deriveVoteWitness returns a witness with the encryption's randomness in place, but not yet the vote.
func (j *Job) deriveVoteWitness(key *Key, seed [SeedSize]byte) []int8 {
	random := secretStream(labelEncryption, j.digest[:], key.digest[:], seed[:])
	defer random.Wipe()
	witness := make([]int8, j.params.voteWitnessLen())
	w := cutVoteWitness(j.params, witness)
	random.Trits(w.u)
	random.Trits(w.e1)
	random.Trits(w.e0)
	return witness
}

// writeVoteBits writes a legal vote, and the slack that tops each question up to its Max.
func (p *Params) writeVoteBits(witness []int8, vote []uint64) {
	w := cutVoteWitness(p, witness)
	counter, slack := 0, 0
	for _, q := range p.Questions {
		missing := int64(q.Max)
		for _, picked := range take(&vote, q.Options) {
			setBit(w.vote, counter, int64(picked))
			missing -= int64(picked)
			counter++
		}
		for i := range int64(q.Max - q.Min) {
			setBit(w.slack, slack, below(i, missing))
			slack++
		}
	}
}

func setBit(b bits[int8], i int, bit int64) { b.x[i], b.xPrime[i] = int8(bit), int8(bit-1) }

// encrypt returns c1 = a·u + e1 and c0 = [b·u] + e0 + Δ·m.
func (j *Job) encrypt(key *Key, vote Vote, witness []int8) *Ciphertext {
	p := j.params
	r := newRing(p.Profile)
	defer r.Release()
	w := cutVoteWitness(p, witness)
	m := r.Vector(p.Counters)
	for i, value := range vote {
		m[i] = value % field.Q
	}
	u := r.ntt(r.fromTrits(w.u))

	c := &Ciphertext{profile: p.Profile, elements: make(vector, p.width())}
	field.AddVec(c.c1(), r.product(j.a().forward, u), r.fromTrits(w.e1))
	field.AddVec(c.c0(), r.product(key.b().forward, u)[:p.Counters], voteNoiseDigits.join(r, w.e0))
	field.ScaleAddVec(c.c0(), m, p.Delta)
	return c
}
