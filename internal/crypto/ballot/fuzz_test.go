package ballot

import (
	"testing"

	"github.com/quorumglass/quorumglass/internal/crypto/bfv/bfvtest"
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

func FuzzOpening(f *testing.F) {
	bfvtest.Fuzz(f, Opening{seedOf("opening"), testVote}.Bytes(), func(data []byte) ([]byte, error) {
		opening, err := parseOpening(data)
		return opening.Bytes(), err
	}, ErrMalformed)
}

func FuzzBallot(f *testing.F) {
	e := toyElection()
	valid := e.cast(testPass(1, 1), testVote)
	bfvtest.Fuzz(f, valid, func(data []byte) ([]byte, error) {
		Digest(data)
		if _, err := Peek(data); err != nil {
			return nil, err
		}
		_, err := e.Verify(data)
		return valid, err
	}, ErrMalformed, ErrIneligible, ErrBadSignature)
}
