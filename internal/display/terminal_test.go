package display

import (
	"testing"
)

func TestMarksOfDirectionAreKeptAndEndWithTheirText(t *testing.T) {
	for text, closers := range map[string]string{"\u202bسارة\u202c": "", "\u2067a\u2069": "", "\u202ba\u2066b": "\u2069\u202c", "\u202c\u202b": "\u202c"} {
		if got := Plain(text); got != text+closers {
			t.Errorf("%+q is shown as %+q", text, got)
		}
	}
}
