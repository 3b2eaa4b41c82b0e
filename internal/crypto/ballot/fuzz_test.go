package ballot

import (
	"encoding/json"
	"slices"
	"testing"

	"github.com/quorumglass/quorumglass/internal/crypto/bfv/bfvtest"
	"github.com/quorumglass/quorumglass/internal/crypto/question"
)

func FuzzCredential(f *testing.F) {
	bfvtest.Fuzz(f, testPass(1, 1).Credential.Bytes(), func(data []byte) ([]byte, error) {
		credential, err := ParseCredential(data)
		return credential.Bytes(), err
	}, ErrMalformed)
}

func FuzzPass(f *testing.F) {
	bfvtest.Fuzz(f, []byte(testPass(1, 1).Text()), func(data []byte) ([]byte, error) {
		pass, err := ParsePass(string(data))
		return []byte(pass.Text()), err
	}, ErrMalformed)
}

func FuzzChallenge(f *testing.F) {
	e := toyElection()
	data, opening, err := e.Make(testPass(1, 1), testAnswers)
	f.Add(must(json.Marshal(NewChallenge(must(data, err), opening))))
	f.Fuzz(func(t *testing.T, text []byte) {
		var c Challenge
		if json.Unmarshal(text, &c) != nil || e.CheckChallenge(c) != nil {
			return
		}
		vote := func(answers []question.Answer) question.Vote { return must(question.Encode(testQuestions, answers)) }
		if !slices.Equal(vote(c.Answers), vote(testAnswers)) {
			t.Errorf("the ballot opens to %v too", c.Answers)
		}
	})
}

func FuzzBallot(f *testing.F) {
	e := toyElection()
	valid := e.cast(testPass(1, 1), testAnswers)
	bfvtest.Fuzz(f, valid, func(data []byte) ([]byte, error) {
		Digest(data)
		if _, err := Peek(data); err != nil {
			return nil, err
		}
		_, err := e.Verify(data)
		return valid, err
	}, ErrMalformed, ErrIneligible, ErrBadSignature)
}
