package ballot

import (
	"testing"
	"testing/cryptotest"

	"github.com/quorumglass/quorumglass/internal/crypto/question"
)

func TestAClonedMachineGivesNoTwoBallotsOneSeed(t *testing.T) {
	e, pass, code := keyed(rollSpec()), rollPass(1, 2, 3), NewChangeCode()
	other, first := rollPass(2, 1, 3), must(StubOf(made(e.MakeChangeable(pass, code, testAnswers))))
	otherAnswers := append([]question.Answer{{0}}, testAnswers[1:]...)
	seen := map[[32]byte]string{}
	for name, makeBallot := range map[string]func() ([]byte, Opening, error){
		"a vote":        func() ([]byte, Opening, error) { return e.Make(pass, testAnswers) },
		"other answers": func() ([]byte, Opening, error) { return e.Make(pass, otherAnswers) },
		"another voter": func() ([]byte, Opening, error) { return e.Make(other, testAnswers) },
		"a change":      func() ([]byte, Opening, error) { return e.MakeChange(pass, code, first, testAnswers) },
	} {
		for machine := range uint64(2) {
			cryptotest.SetGlobalRandom(t, machine)
			data, opening, err := makeBallot()
			must(e.Verify(must(data, err)))
			if twin, ok := seen[opening.Seed]; ok {
				t.Errorf("%s has the seed of %s", name, twin)
			}
			seen[opening.Seed] = name
		}
	}
}
