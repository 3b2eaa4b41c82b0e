package records

import (
	"strings"
	"unicode"

	"golang.org/x/text/unicode/norm"
)

// Searchable returns a text without its case and accents, so that "election" finds "Élection".
func Searchable(text string) string {
	return strings.Map(func(c rune) rune {
		if unicode.IsMark(c) {
			return -1
		}
		return unicode.ToUpper(c) // a small sigma has two forms
	}, norm.NFD.String(text))
}
