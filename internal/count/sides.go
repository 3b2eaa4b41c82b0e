package count

import (
	"errors"
	"fmt"
	"slices"
	"strings"
)

// Sides has the words for a motion's three options. An option counts by its place, whatever its text.
var Sides = [3]string{"For", "Against", "Abstain"}

// plainSides are the only texts whose side goes without saying.
var plainSides = [3][]string{{"for", "yes"}, {"against", "no"}, {"abstain"}}

// ErrUnnamedSides refuses a list such as "Keep the hall", "Sell the hall": nothing says which of them is the motion.
var ErrUnnamedSides = errors.New(`does not say which option is for and which against: in place of the options, word each side by its name, as for, against and abstain; or list "Yes", "No" and "Abstain", in that order`)

// MotionOptions returns a motion's options in the order in which they count. The organiser has either listed
// them, or worded some sides by name. A side with no wording gets its word.
func MotionOptions(listed []string, worded [3]string) ([]string, error) {
	if len(listed) > 0 {
		if worded != [3]string{} {
			return nil, errors.New("has both options and a side that is worded by name: leave the options out")
		}
		return listed, checkListed(listed)
	}
	options := slices.Clone(Sides[:])
	for side, text := range worded {
		if named := plainSide(text); named >= 0 && named != side {
			return nil, fmt.Errorf("words the side %s as %q, which is another side", Sides[side], text)
		}
		if text != "" {
			options[side] = text
		}
	}
	for side, text := range options {
		if slices.Index(options, text) < side {
			return nil, fmt.Errorf("has the option %q twice", text)
		}
	}
	return options, nil
}

// checkListed takes each side's plain word, which a comma and more words may follow, as in "Yes, sell it".
func checkListed(listed []string) error {
	for place, option := range listed {
		if word, _, _ := strings.Cut(option, ","); len(listed) != len(Sides) || plainSide(word) != place {
			return ErrUnnamedSides
		}
	}
	return nil
}

// plainSide returns the side that a word such as "Yes" or "against" is, or -1.
func plainSide(word string) int {
	word = strings.ToLower(strings.TrimSpace(word))
	return slices.IndexFunc(plainSides[:], func(words []string) bool { return slices.Contains(words, word) })
}
