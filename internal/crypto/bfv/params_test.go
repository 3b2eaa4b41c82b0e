package bfv

import (
	"cmp"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"sort"
	"strings"
	"testing"

	"github.com/quorumglass/quorumglass/internal/crypto/question"
	"github.com/quorumglass/quorumglass/internal/crypto/question/questiontest"
)

func sizedSpec(profile Profile, voters uint32, t, k int) Spec {
	return Spec{Profile: profile, Members: t, Threshold: t, MaxBallots: voters, MaxWeight: uint64(voters), Questions: []question.Question{{Options: k, Max: 1}}}
}

// mostBallotsIn returns the most voters of weight 1 for whom each of the spec's counters takes so many slots.
func mostBallotsIn(spec Spec, slots int) uint64 {
	return uint64(sort.Search(1<<30, func(n int) bool {
		spec.MaxBallots, spec.MaxWeight = uint32(n+1), uint64(n+1)
		p := admit(spec)
		return p == nil || p.counters[0].slots > slots
	}))
}

// The figures were worked out apart from this code.
func TestKnownParameters(t *testing.T) {
	for _, row := range []struct {
		ballots           uint32
		weight            uint64
		t, k              int
		slots             int // 0 if refused
		delta, base, beta uint64
	}{
		{50000, 50000, 2, 256, 256, 45035095569, 1, 10971973888},
		{50000, 50000, 6, 256, 256, 45035095569, 1, 3520791296},
		{50000, 50000, 11, 159, 159, 45035095569, 1, 1827340704},
		{50000, 50000, 11, 160, 0, 0, 0, 0},
		{50000, 50000, 17, 58, 58, 45035095569, 1, 1110114560},
		{50000, 50000, 17, 59, 118, 45035095569, 224, 294138469744},
		{50000, 50000, 32, 16, 32, 45035095569, 224, 156165062048},
		{107532, 107532, 6, 16, 16, 20940546748, 1, 1245810320},
		{107533, 107533, 6, 16, 32, 20940352014, 328, 569865454528},
		{1000000, 1000000, 6, 16, 32, 2251797561, 1001, 182632766928},
		{1000000, 1000000, 6, 129, 0, 0, 0, 0},
		{10000000, 10000000, 6, 16, 48, 225179958, 216, 818319805504},
		{50000, 1125899906842624, 6, 16, 64, 1, 5793, 15968401008},
		{1000000, 1125899906842624, 6, 16, 80, 1, 1025, 87341740880},
		{1, 2251799813554176, 2, 1, 2, 1, 47453133, 11857536},
		{1, 2251799813554177, 2, 1, 0, 0, 0, 0},
		{4294967295, 4294967295, 32, 1, 0, 0, 0, 0},
	} {
		spec := sizedSpec(Standard, row.ballots, row.t, row.k)
		spec.MaxWeight = row.weight
		p, err := NewParams(spec)
		if row.slots == 0 {
			wantError(t, "a job beyond the budget", err, ErrTooLarge)
			continue
		}
		if c := must(p, err).counters[0]; p.Slots != row.slots || c.delta != row.delta || (c.slots > 1 && c.base != row.base) || p.Beta != row.beta {
			t.Errorf("%+v: got %d slots like %+v, and β = %d", row, p.Slots, c, p.Beta)
		}
	}
}

// The specification's way: one more slot for the narrowest counters at each turn.
func TestAdmissionFollowsTheSpecification(t *testing.T) {
	upTo := func(bits int) uint64 { return 1 + rand.Uint64N(1<<(1+rand.IntN(bits))) }
	for range 2000 {
		spec := Spec{Profile: Standard, Members: 32, Threshold: 17 + rand.IntN(16), MaxBallots: uint32(upTo(24)), MaxWeight: upTo(30), Groups: 2 * rand.IntN(4)}
		want := &Params{Spec: spec}
		for range upTo(5) {
			q := question.Question{Kind: question.Number, Options: 1, Max: int(upTo(20))}
			spec.Questions, want.counters = append(spec.Questions, q), append(want.counters, newCounter(spec.MaxWeight*uint64(q.Max), 1))
		}
		for want.CounterSlots = want.CountsLen(); want.CounterSlots <= 256; {
			least := slices.MinFunc(want.counters, func(a, b counter) int { return cmp.Compare(a.room, b.room) }).room
			want.Beta = want.smudgingFor(least, spec.MaxBallots)
			if want.hidesKey(want.Beta) {
				break
			}
			for i, c := range want.counters {
				if c.room == least {
					want.counters[i], want.CounterSlots = newCounter(c.most, c.slots+1), want.CounterSlots+want.blocks()
				}
			}
		}
		got := admit(spec)
		if (got == nil) != (want.CounterSlots > 256) || (got != nil && (got.Beta != want.Beta || !slices.Equal(got.counters, want.counters))) {
			t.Fatalf("%+v: got %+v, want %+v", spec, got, want)
		}
	}
}

func TestOnlyCountersThatNeedSlotsGetThem(t *testing.T) {
	p := must(NewParams(Spec{Profile: Standard, Members: 10, Threshold: 6, MaxBallots: 50000, MaxWeight: 50000, Groups: 2, Questions: []question.Question{{Kind: question.Number, Options: 1, Max: 200_000, Variance: true, Optional: true}}}))
	if got := []int{p.counters[0].slots, p.counters[1].slots, p.counters[2].slots, p.Slots}; !slices.Equal(got, []int{2, 3, 1, 18}) {
		t.Errorf("the sum, the squares, the answers and the whole have %v slots", got)
	}
}

func TestRefusalSaysWhatWouldFit(t *testing.T) {
	type q = question.Question
	ask := func(groups int, questions ...q) Spec {
		return Spec{Profile: Standard, Members: 10, Threshold: 6, MaxBallots: 50000, MaxWeight: 50000, Groups: groups, Questions: questions}
	}
	heavy := ask(0, q{Options: 2, Max: 1})
	heavy.MaxWeight = math.MaxUint64
	for want, spec := range map[string]Spec{
		"it would fit with 23 options in question 1":                         ask(0, q{Kind: question.Ranking, Options: 24}),
		"it would fit with 40 options in question 1":                         ask(0, q{Kind: question.Borda, Options: 256}),
		"it would fit with 4 options in question 1, or with 50 groups":       ask(51, q{Options: 5, Max: 5}),
		"it would fit with 85 options in question 1, or with no groups":      ask(2, q{Options: 100, Max: 1}),
		"only the first question, or with 106 options in question 2":         ask(0, q{Options: 150, Max: 1}, q{Options: 151, Max: 1}),
		"it would fit with a maximum of 212216 in question 1, or with 25019": ask(0, q{Kind: question.Number, Options: 1, Max: 300_000, Variance: true}),
		"a total weight of 2251799813554176":                                 heavy,
		"or with 60667 voters":                                               sizedSpec(Standard, 60668, 6, 256),
		"split it into several polls":                                        ask(200, q{Options: 256, Max: 1}, q{Options: 256, Max: 1}),
	} {
		if err := CheckFit(spec, false); !errors.Is(err, ErrTooLarge) || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func TestInvalidSpecs(t *testing.T) {
	for name, change := range map[string]func(*Spec){
		"no profile":       func(s *Spec) { s.Profile = 0 },
		"one member":       func(s *Spec) { s.Members, s.Threshold = 1, 1 },
		"33 members":       func(s *Spec) { s.Members, s.Threshold = 33, 17 },
		"half the members": func(s *Spec) { s.Threshold = 5 },
		"t above n":        func(s *Spec) { s.Threshold = 11 },
		"no weight":        func(s *Spec) { s.MaxWeight = 0 },
		"no ballots":       func(s *Spec) { s.MaxBallots = 0 },
		"one group":        func(s *Spec) { s.Groups = 1 },
	} {
		spec := testSpec(Toy, 10, 6)
		change(&spec)
		_, err := NewParams(spec)
		wantError(t, name, err, ErrInvalidJob)
	}
	_, err := NewParams(Spec{Profile: Toy, Members: 3, Threshold: 2, MaxBallots: 1, MaxWeight: 1, Questions: []question.Question{{Options: math.MaxInt}, {Options: math.MaxInt}, {Options: 3}}})
	wantError(t, "options whose sum wraps", err, question.ErrInvalid)
}

// The smallest weight leaves the most room for smudging, and so takes the most digits.
func TestLargestStatements(t *testing.T) {
	for profile, want := range map[Profile]int{Standard: 290048, Toy: 45184} {
		largest := 0
		for threshold := MaxMembers/2 + 1; threshold <= MaxMembers; threshold++ {
			k := profile.MaxSlots()
			p := must(NewParams(Spec{Profile: profile, Members: MaxMembers, Threshold: threshold, MaxBallots: 1, MaxWeight: 1, Questions: []question.Question{{Options: k, Max: k}}}))
			largest = max(largest, p.dealingWitnessLen(), p.anchorWitnessLen(), p.checkedLen())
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
	spec := testSpec(Toy, 5, 3)
	spec.Questions = append(slices.Clone(spec.Questions), questiontest.EveryKind[4], questiontest.EveryKind[10])
	c := drawCommittee(spec)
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
		"B":         func(a *jobArguments) { a.spec.MaxBallots++ },
		"groups":    func(a *jobArguments) { a.spec.Groups = 2 },
		"kind":      func(a *jobArguments) { a.spec.Questions[2].Kind = question.Budget },
		"optional":  func(a *jobArguments) { a.spec.Questions[3].Optional = true },
		"variance":  func(a *jobArguments) { a.spec.Questions[3].Variance = true },
		"ties":      func(a *jobArguments) { a.spec.Questions[4].Ties = true },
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

// BenchmarkRefusal is about the most work that a request can ask of a replica: many counters, all different.
func BenchmarkRefusal(b *testing.B) {
	spec := Spec{Profile: Standard, Members: 32, Threshold: 32, MaxBallots: 1 << 20, MaxWeight: 1 << 30}
	for i := range 100 {
		spec.Questions = append(spec.Questions, question.Question{Kind: question.Number, Options: 1, Max: 1000 + 9000*i})
	}
	for b.Loop() {
		if _, err := NewParams(spec); err == nil {
			b.Fatal("it fits")
		}
	}
}
