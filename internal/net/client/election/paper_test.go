package election_test

import (
	"testing"

	"github.com/quorumglass/quorumglass/internal/net/client/election"
)

// The second verifier takes just the same.
func TestAReturnHasOneSpelling(t *testing.T) {
	for file, isTaken := range map[string]bool{
		`{"struckOff":[{"serial":4,"weight":"1"}]}`:                 true,
		"{\"struckOff\": [\r\n{\"weight\": \"1\", \"serial\": 4}]}": true,
		`{"struck_off":[{"serial":4,"weight":"1"}]}`:                false,
		`{"struckOff":[{"serial":4,"weight":1}]}`:                   false,
		`{"struckOff":[{"serial":4e0,"weight":"1"}]}`:               false,
		`{"struckOff":[{"serial":4,"cell":0,"weight":"1"}]}`:        false,
		`{"struckOff":[{"serial":4,"cell":null,"weight":"1"}]}`:     false,
	} {
		if _, err := election.ParsePaper([]byte(file)); (err == nil) != isTaken {
			t.Errorf("%s gives %v", file, err)
		}
	}
}
