package bfv

import (
	"errors"
	"math"
	"slices"
	"strconv"
	"strings"
	"testing"
)

func sizedSpec(profile Profile, maxWeight uint64, t, k int) Spec {
	return Spec{Profile: profile, Members: t, Threshold: t, MaxWeight: maxWeight, Questions: []Question{{Options: k, Max: 1}}}
}

// largestWeight returns the largest MaxWeight that the spec is admitted with.
func largestWeight(spec Spec) uint64 {
	spec.MaxWeight = math.MaxUint64
	_, err := NewParams(spec)
	refusal, _ := errors.AsType[*TooLargeError](err)
	return refusal.LargestWeight
}

func TestKnownParameters(t *testing.T) {
	for _, row := range []struct {
		m           uint64
		t, k        int
		delta, beta uint64
		digits      int
		admitted    bool
	}{
		{50000, 2, 256, 45035095569, 10971973888, 22, true},
		{50000, 6, 256, 45035095569, 3520791296, 21, true},
		{50000, 11, 159, 45035095569, 1827340704, 21, true},
		{50000, 11, 160, 45035095569, 1827340704, 21, false},
		{50000, 17, 58, 45035095569, 1110114560, 20, true},
		{50000, 17, 59, 45035095569, 1110114560, 20, false},
		{50000, 32, 16, 45035095569, 493748368, 19, false},
		{107532, 6, 16, 20940546748, 1245810320, 20, true},
		{107533, 6, 16, 20940352014, 1245789456, 20, false},
	} {
		delta, beta, _ := noiseBudget(Standard, row.t, row.m, row.k)
		if digits := digitsWithin(beta.Int64()).count; delta.Uint64() != row.delta || beta.Uint64() != row.beta || digits != row.digits {
			t.Errorf("%+v: got Δ = %v, β = %v, %d digits", row, delta, beta, digits)
		}
		p, err := NewParams(sizedSpec(Standard, row.m, row.t, row.k))
		if !row.admitted {
			wantError(t, "a job beyond the budget", err, ErrTooLarge)
		} else if err != nil || p.Delta != row.delta || p.Beta != row.beta || p.Counters != row.k {
			t.Errorf("%+v: got %+v, %v", row, p, err)
		}
	}
}

func TestRefusalNamesTheLargestJobThatFits(t *testing.T) {
	for _, test := range []struct {
		m        uint64
		t, k     int
		counters int
	}{{107533, 6, 16, 0}, {50000, 11, 256, 159}, {50000, 17, 59, 58}, {50000, 32, 1, 0}, {math.MaxUint64, 2, 1, 0}} {
		_, err := NewParams(sizedSpec(Standard, test.m, test.t, test.k))
		refusal, ok := errors.AsType[*TooLargeError](err)
		if !ok {
			t.Fatalf("%+v: got error %v", test, err)
		}
		if refusal.LargestCounters != test.counters || !strings.Contains(err.Error(), strconv.FormatUint(refusal.LargestWeight, 10)) {
			t.Errorf("%+v: refused with %+v: %v", test, *refusal, err)
		}
		_, err = NewParams(sizedSpec(Standard, refusal.LargestWeight, test.t, test.k))
		wantError(t, "the largest weight", err, nil)
		_, err = NewParams(sizedSpec(Standard, refusal.LargestWeight+1, test.t, test.k))
		wantError(t, "one more", err, ErrTooLarge)
	}
}

func TestInvalidSpecs(t *testing.T) {
	questions := func(q ...Question) func(*Spec) { return func(s *Spec) { s.Questions = q } }
	for name, change := range map[string]func(*Spec){
		"no profile":         func(s *Spec) { s.Profile = 0 },
		"one member":         func(s *Spec) { s.Members, s.Threshold = 1, 1 },
		"33 members":         func(s *Spec) { s.Members, s.Threshold = 33, 17 },
		"half the members":   func(s *Spec) { s.Threshold = 5 },
		"t above n":          func(s *Spec) { s.Threshold = 11 },
		"no weight":          func(s *Spec) { s.MaxWeight = 0 },
		"no questions":       questions(),
		"no options":         questions(Question{Options: 1}, Question{}),
		"negative min":       questions(Question{Options: 2, Min: -1, Max: 1}),
		"min above max":      questions(Question{Options: 2, Min: 2, Max: 1}),
		"max above options":  questions(Question{Options: 2, Max: 3}),
		"129 counters":       questions(Question{Options: 128}, Question{Options: 1}),
		"a sum that wraps":   questions(Question{Options: math.MaxInt}, Question{Options: math.MaxInt}, Question{Options: 3}),
		"a negative summand": questions(Question{Options: 5}, Question{Options: -1, Min: -1, Max: -1}),
	} {
		spec := testSpec(Toy, 10, 6)
		change(&spec)
		_, err := NewParams(spec)
		wantError(t, name, err, ErrInvalidJob)
	}
}

// The smallest weight leaves the most room for smudging, and so takes the most digits.
func TestLargestStatements(t *testing.T) {
	for profile, want := range map[Profile]int{Standard: 290048, Toy: 45184} {
		largest := 0
		for threshold := MaxMembers/2 + 1; threshold <= MaxMembers; threshold++ {
			k := profile.MaxCounters()
			p := must(NewParams(Spec{profile, MaxMembers, threshold, 1, []Question{{Options: k, Max: k}}}))
			largest = max(largest, p.dealingWitnessLen(), p.anchorWitnessLen(), p.voteWitnessLen())
		}
		if largest != want {
			t.Errorf("%v: the largest statement has %d trits, want %d", profile, largest, want)
		}
	}
}

func TestProfileNames(t *testing.T) {
	for name, want := range map[string]Profile{"standard": Standard, "toy": Toy} {
		if got, err := ParseProfile(name); got != want || err != nil || got.String() != name {
			t.Errorf("ParseProfile(%q) = %v, %v", name, got, err)
		}
	}
	_, err := ParseProfile("")
	wantError(t, "no name", err, ErrInvalidJob)
}

type jobArguments struct {
	network, id [32]byte
	spec        Spec
	members     []Member
}

// changedJob returns the committee's job with one argument changed.
func (c *committee) changedJob(change func(*jobArguments)) (*Job, error) {
	a := jobArguments{network: c.network, id: c.id, spec: c.params.Spec, members: slices.Clone(c.members)}
	a.spec.Questions = slices.Clone(a.spec.Questions)
	change(&a)
	return NewJob(a.network, a.id, must(NewParams(a.spec)), a.members)
}

func TestJobDigestCoversEveryArgument(t *testing.T) {
	c := drawCommittee(testSpec(Toy, 5, 3))
	if must(c.changedJob(func(*jobArguments) {})).Digest() != c.Digest() {
		t.Fatal("the same arguments gave another digest")
	}
	for name, change := range map[string]func(*jobArguments){
		"network":   func(a *jobArguments) { a.network[31]++ },
		"id":        func(a *jobArguments) { a.id[31]++ },
		"profile":   func(a *jobArguments) { a.spec.Profile = Standard },
		"n":         func(a *jobArguments) { a.spec.Members, a.members = 4, a.members[:4] },
		"t":         func(a *jobArguments) { a.spec.Threshold++ },
		"M":         func(a *jobArguments) { a.spec.MaxWeight++ },
		"options":   func(a *jobArguments) { a.spec.Questions[2].Options++ },
		"min":       func(a *jobArguments) { a.spec.Questions[2].Min++ },
		"max":       func(a *jobArguments) { a.spec.Questions[2].Max++ },
		"questions": func(a *jobArguments) { slices.Reverse(a.spec.Questions) },
		"identity":  func(a *jobArguments) { a.members[4].Identity = make([]byte, 32) },
		"key":       func(a *jobArguments) { a.members[4].KeyDigest[0]++ },
		"seats":     func(a *jobArguments) { slices.Reverse(a.members) },
	} {
		if must(c.changedJob(change)).Digest() == c.Digest() {
			t.Errorf("the job digest ignores %s", name)
		}
	}
}

func TestInvalidCommittees(t *testing.T) {
	c := drawCommittee(testSpec(Toy, 3, 2))
	for name, change := range map[string]func(*jobArguments){
		"an empty seat":    func(a *jobArguments) { a.members = a.members[1:] },
		"a short identity": func(a *jobArguments) { a.members[1].Identity = a.members[1].Identity[1:] },
		"two seats":        func(a *jobArguments) { a.members[2].Identity = a.members[0].Identity },
	} {
		_, err := c.changedJob(change)
		wantError(t, name, err, ErrInvalidJob)
	}
	_, err := c.changedJob(func(a *jobArguments) { a.members[2].KeyDigest = a.members[0].KeyDigest })
	wantError(t, "a copied operator key", err, nil)
}
