package bfv

import (
	"errors"
	"math/big"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/quorumglass/quorumglass/internal/crypto/question"
	"github.com/quorumglass/quorumglass/internal/crypto/question/questiontest"
)

// asking is a job of version 3, at 11 of 21, for voters who each weigh 1.
func asking(voters uint32, questions ...question.Question) Spec {
	spec := Spec{Version: V3, Profile: Standard, Members: 21, Threshold: 11, MaxBallots: voters, MaxWeight: uint64(voters), Roll: 1, Questions: questions}
	spec.IgnoreWeights = spec.Ranked()
	return spec
}

func (s Spec) brokenDown(groups ...uint32) Spec {
	for i, size := range groups {
		s.Breakdowns, s.Uses, s.GroupMin, s.CellMin = append(s.Breakdowns, size), append(s.Uses, uint32(i)), 5, 2
	}
	return s
}

func (s Spec) heldBy(profile Profile, n, t int) Spec {
	s.Profile, s.Members, s.Threshold = profile, n, t
	return s
}

func oneOf(options int) question.Question { return question.Question{Options: options, Min: 1, Max: 1} }

var stvOf14 = question.Question{Kind: question.STV, Options: 14, Max: 13}

// admitAsWritten follows the specification's steps in big integers. It returns κ, K and β, or zeros.
func admitAsWritten(s Spec) (kappa, decrypted int, beta uint64) {
	var counters []counter
	for _, asked := range s.Questions {
		for _, bound := range asked.Bounds() {
			counters = append(counters, newCounter(s.MaxWeight*bound, 1))
		}
	}
	ballots, t, ranked, groups := int64(s.MaxBallots), int64(s.Threshold), int64(flag(s.Ranked())), int64(0)
	for _, size := range s.Breakdowns {
		groups += int64(size)
	}
	noise, powers := 2*2048*t+3280, ranked*min(201, 3*((ballots+2)/3))
	for kappa = len(counters); int64(kappa)+3*powers <= 2048; {
		least := int64(q)
		for _, c := range counters {
			least = min(least, int64(c.room)-ballots*noise)
		}
		ofPowers := int64(newCounter(q-1, 3).room) - 199*noise
		stuck := ranked == 1 && ofPowers <= least
		if stuck {
			least = ofPowers
		}
		b := big.NewInt(max(0, least) / (16 * t) * 16)
		leak := big.NewInt(int64(flag(kappa > 0) * max(kappa, 16) * (1 + len(s.Uses))))
		leak.Mul(leak, big.NewInt(ballots*ballots)).Add(leak, big.NewInt(ranked*3*ballots*199*199)).Mul(leak, big.NewInt(4096*2048))
		switch slots := int64(kappa)*(1+groups) + ranked*3*ballots; {
		case slots <= 131072 && new(big.Int).Mul(b, b).Cmp(leak) >= 0:
			return kappa, int(slots), b.Uint64()
		case slots > 131072 || stuck:
			return 0, 0, 0
		}
		for i, c := range counters {
			if int64(c.room)-ballots*noise == least {
				counters[i], kappa = newCounter(c.most, c.slots+1), kappa+1
			}
		}
	}
	return 0, 0, 0
}

func TestVersion3AdmitsAsWritten(t *testing.T) {
	random, admitted := rand.New(rand.NewPCG(7, 8)), 0
	upTo := func(bits int) int { return 1 + random.IntN(1<<(1+random.IntN(bits))) }
	for i := range 2000 {
		spec := asking(uint32(upTo(16)), stvOf14)
		if i%3 > 0 {
			spec = asking(uint32(upTo(24))).brokenDown([]uint32{2, 30, 7}[:random.IntN(4)]...)
			spec.MaxWeight = uint64(upTo(30))
		}
		for range i%3 + random.IntN(3) {
			spec.Questions = append(spec.Questions, question.Question{Kind: question.Number, Options: upTo(9), Max: upTo(10)})
		}
		spec.Threshold = 11 + random.IntN(11)

		want := Params{Spec: spec}
		want.CounterSlots, want.Decrypted, want.Beta = admitAsWritten(spec)
		for want.Smudged = want.Decrypted; want.Smudged > 2048 && want.Smudged%2048 != 0; {
			want.Smudged++
		}
		got, fits := admit(spec), want.Beta > 0 && want.MaxDealingSize() <= 8<<20
		if fits != (got != nil) || (fits && (got.CounterSlots != want.CounterSlots || got.Decrypted != want.Decrypted || got.Smudged != want.Smudged || got.Beta != want.Beta)) {
			t.Fatalf("got %+v, want %+v", got, want)
		}
		admitted += flag(fits)
	}
	if admitted < 1000 || admitted > 1950 {
		t.Errorf("%d of 2000 were admitted, which tests only one side", admitted)
	}
}

func TestVersion3SaysWhatWouldFit(t *testing.T) {
	budgeted := question.Question{Options: 2048, Max: 9, Costs: make([]int64, 2048), MaxCost: 1, Categories: []question.Category{{Options: []int{0, 2047}, Min: 2}}}
	for want, spec := range map[string]Spec{
		"with only the first question, or with 48 options in question 1": asking(1000, oneOf(2000), oneOf(2000)),
		"with 1024 options in question 1, or with":                       asking(50000, budgeted),
		"with 39 options in question 1":                                  asking(1000, question.Question{Kind: question.Borda, Options: 2048, Ties: true}),
		"or with only the first 2 breakdowns":                            asking(1000, oneOf(2000)).brokenDown(5, 5, 50),
		"or with no groups":                                              asking(1000, oneOf(2000)).brokenDown(64),
		"it would fit with 26624 voters":                                 asking(50000, stvOf14),
		"it would fit with 43690 voters":                                 asking(50000, stvOf14).heldBy(Standard, 2, 2),
		"it would fit with 84 voters":                                    asking(100, stvOf14).heldBy(Toy, 3, 2),
	} {
		if err := CheckFit(spec, false); !errors.Is(err, ErrTooLarge) || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func TestANarrowJobDecryptsAtMost256Slots(t *testing.T) {
	wantError(t, "256 slots", CheckFit(asking(100, oneOf(256)), true), nil)
	for want, spec := range map[string]Spec{
		"can fork; it would fit with 256 options": asking(100, oneOf(257)),
		"159 options":              asking(50000, oneOf(160)),
		"only the first breakdown": asking(100, oneOf(16)).brokenDown(8, 8),
		"85 voters":                asking(86, stvOf14),
	} {
		if err := CheckFit(spec, true); !errors.Is(err, ErrTooLarge) || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func TestInvalidSpecsOfVersion3(t *testing.T) {
	for name, change := range map[string]func(*Spec){
		"version 4":                  func(s *Spec) { s.Version = 4 },
		"version 2's groups":         func(s *Spec) { s.Groups = 2 },
		"a breakdown of no groups":   func(s *Spec) { s.Breakdowns = []uint32{0} },
		"no such breakdown":          func(s *Spec) { s.Uses = []uint32{0} },
		"rankings by weight":         func(s *Spec) { s.IgnoreWeights = false },
		"rankings by group":          func(s *Spec) { *s = s.brokenDown(2) },
		"ignored weights, and M < B": func(s *Spec) { s.MaxWeight-- },
	} {
		spec := asking(100, stvOf14)
		change(&spec)
		_, err := NewParams(spec)
		wantError(t, name, err, ErrInvalidJob)
	}
}

// A field must be bound or refused. One that was neither could differ between two who agree on the digest.
func TestEachNewFieldIsBoundInVersion3AndRefusedIn2(t *testing.T) {
	spec := asking(100, questiontest.EveryNewKind[3], questiontest.EveryNewKind[4]).heldBy(Toy, 3, 2).brokenDown(2)
	spec.Breakdowns = append(spec.Breakdowns, 2)
	c := drawPanel(spec, false)
	seen := map[Digest]bool{c.Digest(): true}
	for name, change := range map[string]func(*Spec){
		"roll":               func(s *Spec) { s.Roll++ },
		"unused breakdown":   func(s *Spec) { s.Breakdowns = []uint32{2, 3} },
		"uses":               func(s *Spec) { s.Uses = []uint32{1} },
		"f":                  func(s *Spec) { s.GroupMin++ },
		"c":                  func(s *Spec) { s.CellMin++ },
		"least ballots":      func(s *Spec) { s.MinBallots++ },
		"least weight":       func(s *Spec) { s.MinWeight++ },
		"weights":            func(s *Spec) { s.IgnoreWeights = true },
		"changes":            func(s *Spec) { s.Changes++ },
		"lock":               func(s *Spec) { s.LockKey[31]++ },
		"question's points":  func(s *Spec) { s.Questions[1].Points[1]++ },
		"question's costs":   func(s *Spec) { s.Questions[0].Costs[5]++ },
		"question's cap":     func(s *Spec) { s.Questions[0].MaxCost++ },
		"category's options": func(s *Spec) { s.Questions[0].Categories[1].Options[2]++ },
		"category's min":     func(s *Spec) { s.Questions[0].Categories[1].Min++ },
		"category's max":     func(s *Spec) { s.Questions[0].Categories[1].Max++ },
		"category's cap":     func(s *Spec) { s.Questions[0].Categories[1].MaxCost++ },
	} {
		changed, old := spec.clone(), testSpec(Toy, 3, 2)
		change(&changed)
		digest := must(NewJob(testNetwork, c.id, must(NewParams(changed)), c.members)).Digest()
		if seen[digest] {
			t.Errorf("the job digest ignores the %s", name)
		}
		seen[digest] = true
		if !strings.Contains(name, "'s") {
			change(&old)
			_, err := NewParams(old)
			wantError(t, name+" in version 2", err, ErrInvalidJob)
		}
	}
}

// BenchmarkAdmission is what a request costs a replica. The last has about the most that one can ask.
func BenchmarkAdmission(b *testing.B) {
	hostile := asking(1<<20).brokenDown(8, 8, 8)
	hostile.MaxWeight = 1 << 39
	for i := range 256 {
		hostile.Questions = append(hostile.Questions, question.Question{Kind: question.Number, Options: 2, Max: 1000 + i})
	}
	for name, spec := range map[string]Spec{"16 options": asking(50000, oneOf(16)), "2,048 options": asking(1000, oneOf(2048)), "refused": hostile} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				if _, err := NewParams(spec); (err != nil) != (name == "refused") {
					b.Fatal(err)
				}
			}
		})
	}
}
