// Package problem has the error that an organiser can act on, as opposed to a fault of the disk or the network.
package problem

import (
	"fmt"
	"unicode"
	"unicode/utf8"
)

// A Problem says in whole sentences what is wrong, and what to do.
type Problem string

func (p Problem) Error() string { return string(p) }

// Newf returns a [Problem].
func Newf(format string, args ...any) error { return Problem(fmt.Sprintf(format, args...)) }

// Sentence makes one of an error's text.
func Sentence(text string) string {
	first, size := utf8.DecodeRuneInString(text)
	return string(unicode.ToUpper(first)) + text[size:] + "."
}
