package organising

import (
	"fmt"
	"math"
	"regexp"
	"strconv"
	"strings"

	"github.com/quorumglass/quorumglass/api"
)

var (
	// numbered matches "0", "0 Never" and "10: very", but not a range such as "1-2 times".
	numbered = regexp.MustCompile(`^([-+−]?\d{1,3})(?:$|[^\pL\d]+\pL)`)
	figure   = regexp.MustCompile(`^[-+−]?\d+(?:[.,]\d+)?$`)
)

func numberOf(label string) (int, bool) {
	match := numbered.FindStringSubmatch(strings.TrimSpace(label))
	if match == nil {
		return 0, false
	}
	number, err := strconv.Atoi(strings.Replace(match[1], "−", "-", 1))
	return number, err == nil
}

// isNumbering reports whether the labels all begin with numbers that go up, or down, one by one, as in "5 Excellent" to "1 Poor".
// Other numbers in words, as in "1 day" and "7 days", are not taken for the steps' own.
func isNumbering(labels []string) bool {
	up, down, named := map[int]bool{}, map[int]bool{}, 0
	for i, label := range labels {
		if number, ok := numberOf(label); ok {
			up[number-i], down[number+i], named = true, true, named+1
		} else if strings.TrimSpace(label) != "" {
			return false
		}
	}
	return named > 1 && (len(up) == 1 || len(down) == 1)
}

// FirstStep returns the value from which a scale's labels count. That is 1, unless their own numbers agree on another.
func FirstStep(labels []string) uint32 {
	starts := map[int]int{}
	for i, label := range labels {
		if number, ok := numberOf(label); ok {
			starts[number-i]++
		}
	}
	for start, agreeing := range starts {
		if len(starts) == 1 && agreeing > 1 && start >= 0 && start+len(labels)-1 <= math.MaxUint8 {
			return uint32(start)
		}
	}
	return 1
}

// CheckScale refuses steps that are labelled with other numbers than they count as, since the mean and the median would mislead.
// An error goes on from the question's name. web/module/organising/scales.js has the same rule.
func CheckScale(q *api.Question) error {
	const mostWords = 2 // a scale of numbers may name its ends
	var wrong error
	figures, words, areNumbered := 0, 0, isNumbering(q.Labels)
	for i, label := range q.Labels {
		if label = strings.TrimSpace(label); label == "" || !(areNumbered || figure.MatchString(label)) {
			words += min(len(label), 1)
			continue
		}
		figures++
		value := int(q.Min) + i
		if number, ok := numberOf(label); wrong == nil && (!ok || number != value) {
			wrong = fmt.Errorf("has a step %q that would count as %d in the mean and the median: number the steps upwards one by one, from 0 or from the min, or name them in words", label, value)
		}
	}
	if figures < 2 || words > mostWords {
		return nil
	}
	return wrong
}
