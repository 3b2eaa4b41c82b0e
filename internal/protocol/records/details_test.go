package records_test

import (
	"crypto/sha256"
	"strings"
	"testing"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

func twoOptions() *api.JobSpec {
	return &api.JobSpec{Questions: []*api.Question{{Options: []string{"a", "b"}}}}
}

func TestDetailsThatAPageCouldNotShowSafelyAreRefused(t *testing.T) {
	for want, options := range map[string][]*api.Details_Option{
		"does not have":  {{Option: 2, Description: "x"}},
		"not by rising":  {{Option: 1, Description: "x"}, {Option: 1, Description: "y"}},
		"are empty":      {{}},
		"limit is 4096":  {{Description: strings.Repeat("x", 4097)}},
		"no control":     {{Description: "\x1b[2J"}},
		"be a web addre": {{Link: "javascript://example.org/%0aalert(1)"}},
	} {
		if _, err := records.Describe(twoOptions(), &api.Details{Options: options}); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func FuzzParseDetails(f *testing.F) {
	seed, _ := records.Describe(twoOptions(), &api.Details{Options: []*api.Details_Option{{Option: 1, Description: "two\nlines", Link: "https://example.org"}}})
	f.Add(seed)
	f.Fuzz(func(t *testing.T, data []byte) {
		spec, hash := twoOptions(), sha256.Sum256(data)
		spec.DetailsHash, spec.DetailsSize = hash[:], uint32(len(data))
		if details, err := records.ParseDetails(spec, data); err == nil {
			if again, err := records.Describe(spec, details); err != nil || string(again) != string(data) {
				t.Fatalf("details have a second encoding: %v", err)
			}
		}
	})
}
