package bfv

import (
	"crypto/ed25519"
	"fmt"
	"slices"
	"sync"

	"github.com/quorumglass/quorumglass/internal/crypto/question"
	"github.com/quorumglass/quorumglass/internal/crypto/transcript"
)

// A Member is one seat of a committee.
type Member struct {
	Identity  ed25519.PublicKey
	KeyDigest Digest // of the operator key that was pinned at the draw
}

// A Job is the context that all of one job's proofs are bound to.
type Job struct {
	network [32]byte
	params  *Params
	members []Member
	digest  Digest

	// a carries the job key, and is drawn on first use. The others are those of [networkPolys].
	a, g func() publicPoly
	h    func() *[4]publicPoly

	polys *networkPolys
}

// NewJob fixes a job, whose id must be unique in the network. members[0] is
// member 1. It only hashes its arguments.
func NewJob(network, id [32]byte, params *Params, members []Member) (*Job, error) {
	if err := checkMembers(params, members); err != nil {
		return nil, err
	}
	j := &Job{network: network, params: params, members: slices.Clone(members)}
	j.digest = jobDigest(network, id, params, members)
	j.a = sync.OnceValue(func() publicPoly {
		return drawPublicPoly(params.Profile, chainOf(params.Version.label("polynomial-a"), j.digest[:]))
	})
	j.polys = polysOf(params.Profile, network)
	j.g, j.h = j.polys.g, j.polys.h
	return j, nil
}

// checkMembers lets two members have one operator key: anyone can register a
// copy of another's, and refusing it would let them sink the job.
func checkMembers(params *Params, members []Member) error {
	if len(members) != params.Members {
		return fmt.Errorf("%w: %d members for %d seats", ErrInvalidJob, len(members), params.Members)
	}
	for i, m := range members {
		if len(m.Identity) != ed25519.PublicKeySize {
			return fmt.Errorf("%w: member %d has an identity of %d bytes", ErrInvalidJob, i+1, len(m.Identity))
		}
		for _, earlier := range members[:i] {
			if earlier.Identity.Equal(m.Identity) {
				return fmt.Errorf("%w: member %d holds two seats", ErrInvalidJob, i+1)
			}
		}
	}
	return nil
}

// jobDigest takes all of the spec, and so fixes every question's rule and every counter's slots.
func jobDigest(network, id [32]byte, params *Params, members []Member) Digest {
	state := transcript.New(params.Version.label("job"))
	state.AbsorbUint(uint64(params.Version))
	state.Absorb(network[:])
	state.AbsorbString(params.Profile.String())
	state.Absorb(id[:])
	state.AbsorbUint(uint64(params.Members))
	state.AbsorbUint(uint64(params.Threshold))
	state.AbsorbUint(uint64(params.MaxBallots))
	state.AbsorbUint(params.MaxWeight)
	if params.Version == V3 {
		absorbTerms(&state, params.Spec)
	} else {
		absorbInts(&state, params.Groups)
	}
	absorbInts(&state, len(params.Questions))
	for _, q := range params.Questions {
		absorbInts(&state, int(q.Kind), q.Options, q.Min, q.Max, flag(q.Optional), flag(q.Variance), flag(q.Ties))
		if params.Version == V3 {
			absorbLimits(&state, q)
		}
	}
	for _, m := range members {
		state.Absorb(m.Identity)
		state.Absorb(m.KeyDigest[:])
	}
	return state.Digest()
}

// absorbTerms absorbs who may vote, how their ballots count, and what may be disclosed.
func absorbTerms(state *transcript.Chain, s Spec) {
	state.AbsorbUint(s.Roll)
	absorbList(state, s.Breakdowns)
	absorbList(state, s.Uses)
	for _, minimum := range []uint64{uint64(s.GroupMin), uint64(s.CellMin), uint64(s.MinBallots), s.MinWeight} {
		state.AbsorbUint(minimum)
	}
	absorbInts(state, flag(s.IgnoreWeights), int(s.Changes))
	state.Absorb(s.LockKey[:])
}

// absorbLimits absorbs the fields that only version 3's questions have.
func absorbLimits(state *transcript.Chain, q question.Question) {
	absorbList(state, q.Points)
	absorbList(state, q.Costs)
	absorbInts(state, q.MaxCost, int64(len(q.Categories)))
	for _, c := range q.Categories {
		absorbList(state, c.Options)
		absorbInts(state, int64(c.Min), int64(c.Max), c.MaxCost)
	}
}

func absorbList[T int | int64 | uint32](state *transcript.Chain, list []T) {
	absorbInts(state, len(list))
	absorbInts(state, list...)
}

func absorbInts[T int | int64 | uint32](state *transcript.Chain, numbers ...T) {
	for _, number := range numbers {
		state.AbsorbUint(uint64(number))
	}
}

func flag(set bool) int {
	if set {
		return 1
	}
	return 0
}

// Digest is the job digest.
func (j *Job) Digest() Digest { return j.digest }

// Network is the id of the job's network.
func (j *Job) Network() [32]byte { return j.network }

// Params are the job's parameters.
func (j *Job) Params() *Params { return j.params }

// Members is the committee in order.
func (j *Job) Members() []Member { return j.members }

// checkOperatorKey refuses any key but the one that the job pins for the member.
func (j *Job) checkOperatorKey(member int, key *OperatorKey) error {
	if err := j.params.checkMember(member); err != nil {
		return err
	}
	if key == nil || key.profile != j.params.Profile || key.digest != j.members[member-1].KeyDigest {
		return fmt.Errorf("%w: not the one pinned for member %d", ErrWrongKey, member)
	}
	return nil
}
