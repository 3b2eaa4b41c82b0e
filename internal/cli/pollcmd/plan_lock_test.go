package pollcmd

import (
	"testing"

	"go.yaml.in/yaml/v3"

	"github.com/quorumglass/quorumglass/internal/organiser/plan"
)

func TestAPollsFileAsksForALockAndItsCopyDoesToo(t *testing.T) {
	const poll = "closes: 1h\nquestions: [{text: Lunch, options: [Soup, Pie]}]\n"
	for line, want := range map[string]bool{"": false, "locked: false": false, "locked: true": true} {
		text := []byte(poll + line)
		for _, what := range []string{"file", "copy"} {
			var file pollFlags
			if err := decodeInto(&file, text); err != nil {
				t.Fatal(err)
			}
			spec, err := file.Preview()
			if err != nil || spec.Locked() != want {
				t.Fatalf("with %q, the %s is locked: %t, %v", line, what, spec.Locked(), err)
			}
			if text, err = yaml.Marshal(plan.Copy(spec, nil, "1h")); err != nil {
				t.Fatal(err)
			}
		}
	}
	// To pass over one of these would publish a result that was meant to be private.
	for _, line := range []string{"lock: true", "locked: until Monday"} {
		if decodeInto(new(pollFlags), []byte(poll+line)) == nil {
			t.Errorf("%q is taken", line)
		}
	}
}
