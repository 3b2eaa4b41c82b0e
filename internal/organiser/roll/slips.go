package roll

import (
	"regexp"
	"slices"
	"strings"

	"golang.org/x/text/unicode/norm"
)

// What is here only ever raises a question, so a false alarm costs little.

// NamesNoGroup is true of a blank cell, and of what people write in place of one.
func NamesNoGroup(name string) bool {
	return name == NoGroup || slices.Contains([]string{"", "n a", "null", "nan", "unknown", "tbc", "tbd"}, strings.Join(wordsOf(name), " "))
}

var wordOrNumber = regexp.MustCompile(`[\pL\pM]+|\pN+`)

func wordsOf(name string) []string {
	words := wordOrNumber.FindAllString(accents.ReplaceAllString(norm.NFD.String(groupKey(name)), ""), -1)
	for i, word := range words {
		if isDigits(word) {
			words[i] = "0" + strings.TrimLeft(word, "0")
		}
	}
	return words
}

// MayBeMisspelt reports whether two names of groups are as alike as Quebec is to Qubec, QC or Quebec Region.
// Wards 1 and 2 are not, nor are zones A and B, nor North and South.
func MayBeMisspelt(a, b string) bool {
	short, long := wordsOf(a), wordsOf(b)
	letters := func(words []string) []rune { return []rune(strings.Join(words, "")) }
	if len(letters(short)) > len(letters(long)) {
		short, long = long, short
	}
	labels := func(words []string) []string {
		return slices.DeleteFunc(slices.Clone(words), func(word string) bool { return !isDigits(word) && (len(word) > 1 || len(words) == 1) })
	}
	x, y := letters(short), letters(long)
	switch own, other := labels(short), labels(long); {
	case len(x) == 0, len(own) > 0 && len(other) > 0 && !slices.Equal(own, other):
		return false
	case isWithin(short, long), x[0] == y[0] && !isDigits(string(x)) && isWithin(x, y):
		return true
	}
	const forOneSlip, forTwo = 4, 7 // letters
	switch {
	case len(y) < forOneSlip || len(y) > longText:
		return false
	case len(y) < forTwo || x[0] != y[0]:
		return slipsBetween(x, y) <= 1
	}
	return slipsBetween(x, y) <= 2
}

// isWithin reports whether the whole has all of the part, in order.
func isWithin[T comparable](part, whole []T) bool {
	for _, item := range whole {
		if len(part) > 0 && part[0] == item {
			part = part[1:]
		}
	}
	return len(part) == 0
}

// slipsBetween counts the letters that are added, dropped, changed, or swapped with the next.
func slipsBetween(x, y []rune) int {
	slips := make([][]int, len(x)+1)
	for i := range slips {
		slips[i] = make([]int, len(y)+1)
		for j := range slips[i] {
			switch {
			case i == 0 || j == 0:
				slips[i][j] = i + j
			case x[i-1] == y[j-1]:
				slips[i][j] = slips[i-1][j-1]
			default:
				slips[i][j] = 1 + min(slips[i-1][j], slips[i][j-1], slips[i-1][j-1])
				if i > 1 && j > 1 && x[i-1] == y[j-2] && x[i-2] == y[j-1] {
					slips[i][j] = min(slips[i][j], 1+slips[i-2][j-2])
				}
			}
		}
	}
	return slips[len(x)][len(y)]
}
