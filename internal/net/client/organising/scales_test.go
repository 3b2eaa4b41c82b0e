package organising

import (
	"encoding/json"
	"os"
	"testing"

	"github.com/quorumglass/quorumglass/api"
)

// web/moduletest/scales.test.js reads the same cases.
func TestAScalesStepsCountAsTheirNumbers(t *testing.T) {
	data, err := os.ReadFile("testdata/scales.json")
	if err != nil {
		t.Fatal(err)
	}
	var cases []struct {
		Labels     []string
		First, Min uint32
		Refused    bool
	}
	if err := json.Unmarshal(data, &cases); err != nil {
		t.Fatal(err)
	}
	for _, c := range cases {
		if first := FirstStep(c.Labels); first != c.First {
			t.Errorf("%q count from %d, not %d", c.Labels, first, c.First)
		}
		if err := CheckScale(&api.Question{Labels: c.Labels, Min: c.Min}); (err != nil) != c.Refused {
			t.Errorf("%q from %d gives %v", c.Labels, c.Min, err)
		}
	}
}
