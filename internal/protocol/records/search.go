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
		if strings.ContainsRune("‘’ʼ", c) { // phones curl an apostrophe as it is typed
			return '\''
		}
		return unicode.ToUpper(c) // a small sigma has two forms
	}, norm.NFD.String(text))
}
