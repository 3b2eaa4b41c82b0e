package bfv

import (
	"crypto/rand"
	"crypto/subtle"
	"fmt"
	"slices"

	"github.com/quorumglass/quorumglass/internal/crypto/proof"
)

// An Opening is what a member stores for one job. It gives that
// member's key share of the job, and says nothing of the operator's secret or of
// any other job. So whoever keeps it can erase the operator's secret and still
// give a share. It is for one goroutine at a time.
type Opening struct {
	seed [SeedSize]byte
	// bound is the digest of the job, its key, the member's number and its slice.
	bound Digest
	// In version 2 rest is the anchor, whose randomness is the seed's stream. In version 3
	// it is the key digest, the member's number, r and the slice. There r lies under the
	// seed's stream, so that in both versions erasing the seed erases all.
	rest []byte
}

func randomOpening(bound Digest) *Opening {
	o := &Opening{bound: bound}
	rand.Read(o.seed[:])
	return o
}

// ParseOpening decodes what [Opening.Bytes] made, and keeps no reference to it.
// It must come from the member's own storage: the share of an opening that someone
// else has altered gives the key share away.
func ParseOpening(data []byte) (*Opening, error) {
	const fixed = SeedSize + len(Digest{})
	if len(data) <= fixed {
		return nil, fmt.Errorf("%w: an opening of only %d bytes", ErrMalformed, len(data))
	}
	return &Opening{seed: [SeedSize]byte(data), bound: Digest(data[SeedSize:]), rest: slices.Clone(data[fixed:])}, nil
}

// Bytes is secret in its first SeedSize bytes. The caller should clear it.
func (o *Opening) Bytes() []byte { return slices.Concat(o.seed[:], o.bound[:], o.rest) }

// Erase overwrites the secret.
func (o *Opening) Erase() { clear(o.seed[:]) }

// String leaves out the secret, so that it cannot leak through a log line.
func (o *Opening) String() string { return "opening" }

// Open opens the member's slice, which must be its own sum of the dealings that the
// log names, and returns what it should store. In version 2 it is [Job.Anchor],
// and a resumed share holds only for a verifier that has been given the anchor.
func (j *Job) Open(keyDigest Digest, member int, secret *OperatorSecret, slice []byte) (*Opening, error) {
	if j.params.Version == V2 {
		return j.Anchor(keyDigest, member, secret, slice)
	}
	r := newRing(j.params.Profile)
	defer r.Release()
	opened, err := j.openSeat(r, keyDigest, member, secret, slice)
	if err != nil {
		return nil, err
	}
	o := randomOpening(opened.verifier.state.Digest())
	mask := opened.verifier.sealer.encodeMask(opened.opening[:r.degree])
	o.xorStream(mask)
	o.rest = slices.Concat(keyDigest[:], []byte{byte(member)}, mask, slice)
	return o, nil
}

// xorStream encrypts or decrypts in place. A seed is random, and serves one r.
func (o *Opening) xorStream(data []byte) {
	random, stream := secretStream(V3.label("opening"), o.seed[:]), make([]byte, len(data))
	defer random.Wipe()
	defer clear(stream)
	random.Bytes(stream)
	subtle.XORBytes(data, data, stream)
}

// ResumeShare is like [Job.PrepareShare], with a stored opening in place of the operator's
// secret. An opening may serve any number of provers, since each commits to it afresh.
func (j *Job) ResumeShare(o *Opening) (*ShareProver, error) {
	p := j.params
	if p.Version == V2 {
		return j.resumeV2(o)
	}
	r := newRing(p.Profile)
	defer r.Release()
	rest := o.rest
	if len(rest) != len(Digest{})+1+r.degree+p.SliceSize() {
		return nil, fmt.Errorf("%w: the opening does not have this job's length", ErrMalformed)
	}
	keyDigest, member := Digest(take(&rest, len(Digest{}))), int(take(&rest, 1)[0])
	mask := slices.Clone(take(&rest, r.degree))
	defer clear(mask)
	verifier, slice, err := j.newShareVerifier(r, keyDigest, member, rest)
	if err != nil {
		return nil, err
	}
	if verifier.state.Digest() != o.bound {
		return nil, fmt.Errorf("%w: the opening is another job's, or damaged", ErrWrongKey)
	}
	o.xorStream(mask)
	opening, x, err := verifier.sealer.open(r, slice, nil, verifier.sealer.decodeMask(r, mask))
	if err != nil {
		return nil, fmt.Errorf("%w: the opening does not open its slice", ErrWrongKey)
	}
	return openSeat{verifier, opening, x}.prepare()
}

// An openSeat is a member's opened slice, in version 3. Its vectors live as long as some ring.
type openSeat struct {
	verifier   *ShareVerifier
	opening, x vector
}

func (j *Job) openSeat(r ring, keyDigest Digest, member int, secret *OperatorSecret, data []byte) (openSeat, error) {
	verifier, slice, err := j.newShareVerifier(r, keyDigest, member, data)
	if err != nil {
		return openSeat{}, err
	}
	opening, x, err := verifier.sealer.openWith(r, secret, j.members[member-1].KeyDigest, slice)
	return openSeat{verifier, opening, x}, err
}

// prepare takes the share's proof as far as it can go without the total.
func (s openSeat) prepare() (*ShareProver, error) {
	p, layout, statement := s.verifier.job.params, s.verifier.sealer.sliceLayout, s.verifier.earlyStatement()
	values, witness := centered(s.opening[:layout.provedLen()]), make([]int8, statement.WitnessLen)
	defer clear(values)
	defer clear(witness)
	layout.openingDigits().split(witness, values)
	commitment, err := proof.Prepare(p.Profile.shareProofs(), statement, witness)
	if err != nil {
		return nil, err
	}
	return newShareProver(s.verifier, &keyShare{params: p, x: slices.Clone(s.x)}, commitment), nil
}
