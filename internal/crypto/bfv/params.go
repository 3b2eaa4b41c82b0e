package bfv

import (
	"fmt"
	"math/big"
	"slices"
	"sort"

	"github.com/quorumglass/quorumglass/internal/crypto/field"
)

// The sizes that a committee may have.
const (
	MinMembers = 2
	MaxMembers = 32
)

const (
	// voteNoiseBound bounds e0, the noise that masks a voter's randomness: eight full digits.
	voteNoiseBound = 3280
	// smudgingTerms is how many uniform integers add up to one smudging value.
	smudgingTerms = 16
	// weightCeiling is more than any job admits; it bounds the search for the largest M.
	weightCeiling = 1 << 30
)

// A Question has one counter for each option. A voter picks Min to Max of them.
type Question struct {
	Options, Min, Max int
}

// A Spec is what a requester asks for.
type Spec struct {
	Profile   Profile
	Members   int    // n
	Threshold int    // t, more than half of n
	MaxWeight uint64 // M, the cap on the sum of the counted ballots' weights
	Questions []Question
}

// Params are the parameters of an admitted job. Only [NewParams] makes valid
// ones, and nothing may change them afterward.
type Params struct {
	Spec
	Counters int    // k, the number of options over all questions
	Delta    uint64 // Δ, the distance between neighbouring counts
	Beta     uint64 // β, the bound on one dealer's smudging noise
}

// A TooLargeError refuses a job that does not fit the noise budget, and says what would.
type TooLargeError struct {
	Threshold int
	MaxWeight uint64
	Counters  int

	// LargestWeight is the largest MaxWeight that fits with these Counters.
	LargestWeight uint64
	// LargestCounters is the most Counters that fit with this MaxWeight, or 0 if none do.
	LargestCounters int
}

func (e *TooLargeError) Error() string {
	text := fmt.Sprintf("%v: at threshold %d, %d counters allow a total weight of at most %d, not %d",
		ErrTooLarge, e.Threshold, e.Counters, e.LargestWeight, e.MaxWeight)
	if e.LargestCounters > 0 {
		text += fmt.Sprintf("; that weight allows at most %d counters", e.LargestCounters)
	}
	return text
}

func (e *TooLargeError) Unwrap() error { return ErrTooLarge }

// NewParams admits a job, or refuses it with [ErrInvalidJob] or a [*TooLargeError].
// It takes microseconds, and every machine gets the same answer.
func NewParams(spec Spec) (*Params, error) {
	k, err := spec.check()
	if err != nil {
		return nil, err
	}
	delta, beta, admitted := noiseBudget(spec.Profile, spec.Threshold, spec.MaxWeight, k)
	if !admitted {
		return nil, tooLarge(spec, k)
	}
	spec.Questions = slices.Clone(spec.Questions)
	return &Params{Spec: spec, Counters: k, Delta: delta.Uint64(), Beta: beta.Uint64()}, nil
}

// check returns the number of counters of a well-formed spec.
func (s Spec) check() (counters int, err error) {
	if err := s.Profile.Check(); err != nil {
		return 0, err
	}
	if s.Members < MinMembers || s.Members > MaxMembers {
		return 0, fmt.Errorf("%w: a committee has %d to %d members, not %d", ErrInvalidJob, MinMembers, MaxMembers, s.Members)
	}
	if s.Threshold <= s.Members/2 || s.Threshold > s.Members {
		return 0, fmt.Errorf("%w: %d members need a threshold of %d to %d, not %d",
			ErrInvalidJob, s.Members, s.Members/2+1, s.Members, s.Threshold)
	}
	if s.MaxWeight == 0 {
		return 0, fmt.Errorf("%w: the total weight must be at least 1", ErrInvalidJob)
	}
	for i, q := range s.Questions {
		if q.Options < 1 || q.Options > s.Profile.MaxCounters() {
			return 0, fmt.Errorf("%w: question %d has %d options, and may have 1 to %d",
				ErrInvalidJob, i+1, q.Options, s.Profile.MaxCounters())
		}
		if q.Min < 0 || q.Min > q.Max || q.Max > q.Options {
			return 0, fmt.Errorf("%w: question %d cannot take %d to %d picks of %d options",
				ErrInvalidJob, i+1, q.Min, q.Max, q.Options)
		}
		counters += q.Options
	}
	return counters, s.Profile.checkCounters(counters)
}

// noiseBudget gives the smudging all the room that the votes' worst-case noise
// leaves below Δ/2, and admits the job if that is enough to hide the key.
func noiseBudget(profile Profile, threshold int, maxWeight uint64, counters int) (delta, beta *big.Int, admitted bool) {
	N, t := int64(profile.Degree()), int64(threshold)
	M, one := new(big.Int).SetUint64(maxWeight), big.NewInt(1)

	delta = new(big.Int).SetUint64(field.Q)
	delta.Div(delta, new(big.Int).Add(M, one))
	voteNoise := new(big.Int).Mul(M, big.NewInt(2*N*t+voteNoiseBound))

	beta = new(big.Int).Sub(delta, one)
	beta.Rsh(beta, 1).Sub(beta, voteNoise)
	beta.Div(beta, big.NewInt(smudgingTerms*t)).Mul(beta, big.NewInt(smudgingTerms))

	needed := big.NewInt(4096 * N * int64(max(counters, 16)))
	needed.Mul(needed, M).Mul(needed, M)
	return delta, beta, beta.Sign() > 0 && new(big.Int).Mul(beta, beta).Cmp(needed) >= 0
}

func tooLarge(spec Spec, counters int) error {
	refused := func(maxWeight uint64, counters int) bool {
		_, _, admitted := noiseBudget(spec.Profile, spec.Threshold, maxWeight, counters)
		return !admitted
	}
	largestWeight := sort.Search(weightCeiling, func(m int) bool { return refused(uint64(m)+1, counters) })
	largestCounters := sort.Search(counters, func(k int) bool { return refused(spec.MaxWeight, k+1) })
	return &TooLargeError{
		Threshold:       spec.Threshold,
		MaxWeight:       spec.MaxWeight,
		Counters:        counters,
		LargestWeight:   uint64(largestWeight),
		LargestCounters: largestCounters,
	}
}

func (p *Params) checkMember(member int) error {
	if member < 1 || member > p.Members {
		return fmt.Errorf("%w: %d is not in 1…%d", ErrNotMember, member, p.Members)
	}
	return nil
}
