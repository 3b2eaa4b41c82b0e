package plan

import (
	"fmt"
	"reflect"
	"strings"
	"testing"

	"go.yaml.in/yaml/v3"

	"github.com/quorumglass/quorumglass/internal/net/client/organising"
)

const routed = `closes: 1h
questions:
  - {text: How do you travel, options: [Bus, Car, Van], max: 2}
  - {text: Sell the car park, kind: motion}
  - {text: How far, kind: number, max: 99, only-if: %s}
`

func TestAQuestionIsSkippedByEarlierAnswers(t *testing.T) {
	var p Poll
	if err := yaml.Unmarshal(fmt.Appendf(nil, routed, "[{question: 2, options: [Against]}, {question: 1, options: [Van, Car]}]"), &p); err != nil {
		t.Fatal(err)
	}
	spec, err := p.Preview()
	if err != nil {
		t.Fatal(err)
	}
	details := p.Details(spec)
	for _, c := range []struct {
		before    [][]int
		isSkipped bool
	}{{[][]int{{0, 2}, {1}}, false}, {[][]int{{0}, {1}}, true}, {[][]int{{1}, {0}}, true}, {[][]int{{0}}, false}} {
		if organising.IsSkipped(details.Conditions, c.before) != c.isSkipped {
			t.Errorf("after %v, skipping is not %v", c.before, c.isSkipped)
		}
	}
	want := []organising.OnlyIf{{Question: 1, Options: []string{"Car", "Van"}}, {Question: 2, Options: []string{"Against"}}}
	if copied := Copy(spec, details, "1h").Questions[2]; !copied.Optional || !reflect.DeepEqual(copied.OnlyIf, want) {
		t.Errorf("a copy has %+v", copied)
	}
}

func TestASkipThatCannotBeMeantIsRefused(t *testing.T) {
	for written, words := range map[string]string{
		"[{question: 3, options: [Car]}]":  "no earlier pick",
		"[{options: [Car]}]":               "no earlier pick",
		"[{question: 1, options: [Tram]}]": "are: Bus, Car, Van",
		"[{question: 1}]":                  "none of its options",
		"[{question: 1, options: [Car]}, {question: 1, options: [Van]}]": "twice",
	} {
		var p Poll
		if err := yaml.Unmarshal(fmt.Appendf(nil, routed, written), &p); err != nil {
			t.Fatal(err)
		}
		if _, err := p.Preview(); err == nil || !strings.Contains(err.Error(), words) {
			t.Errorf("%s gives %v", written, err)
		}
	}
}
