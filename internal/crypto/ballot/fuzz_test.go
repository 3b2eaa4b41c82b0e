package ballot

import (
	"encoding/json"
	"errors"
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

func FuzzRollPass(f *testing.F) {
	bfvtest.Fuzz(f, []byte(rollPass(1, 1, 0).Text()), func(data []byte) ([]byte, error) {
		pass, err := ParsePass(string(data))
		return []byte(pass.Text()), err
	}, ErrMalformed)
}

func FuzzChangeCode(f *testing.F) {
	f.Add(NewChangeCode().Text())
	f.Fuzz(func(t *testing.T, text string) {
		if code, err := ParseChangeCode(text); err == nil && (code == ChangeCode{} || must(ParseChangeCode(code.Text())) != code) {
			t.Errorf("%q became %q", text, code.Text())
		}
	})
}

// aChange has every part that an encoding can have.
func aChange() (*election, []byte) {
	e := keyed(rollSpec())
	return e, e.turns(rollPass(1, 1, 0), NewChangeCode(), testAnswers)[1]
}

func FuzzChange(f *testing.F) {
	e, valid := aChange()
	bfvtest.Fuzz(f, valid, func(data []byte) ([]byte, error) {
		if Digest(data) != NewChallenge(data, Opening{}).Digest() {
			return nil, errors.New("its challenge has another digest")
		}
		_, err := e.Verify(data)
		return valid, err
	}, ErrMalformed, ErrIneligible, ErrBadChange, ErrBadSignature)
}

func FuzzStub(f *testing.F) {
	_, valid := aChange()
	bfvtest.Fuzz(f, must(StubOf(valid)).Bytes(), func(data []byte) ([]byte, error) {
		s, err := ParseStub(data)
		return s.Bytes(), err
	}, ErrMalformed)
}

func FuzzBare(f *testing.F) {
	e, valid := aChange()
	bfvtest.Fuzz(f, must(Bare(valid)), func(data []byte) ([]byte, error) {
		s, ciphertext, err := ParseBare(e.Job.Params(), data)
		if err != nil {
			return nil, err
		}
		return append(s.Bytes(), ciphertext.Bytes()...), nil
	}, ErrMalformed)
}
