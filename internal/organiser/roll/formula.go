package roll

import "regexp"

// formula finds where one could begin. In many countries a spreadsheet splits CSV at semicolons, even within our quotes.
var formula = regexp.MustCompile(`(^|[;\t\r\n])([ "]*[=+\-@])`)

// EscapeFormula keeps a spreadsheet from taking a stranger's text for a formula.
func EscapeFormula(text string) string { return formula.ReplaceAllString(text, "$1'$2") }

var escaped = regexp.MustCompile(`(^|[;\t\r\n])'([ "]*[=+\-@])`)

// UnescapeFormula undoes [EscapeFormula].
func UnescapeFormula(text string) string { return escaped.ReplaceAllString(text, "$1$2") }
