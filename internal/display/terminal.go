// Package display lays out text, times and tables for a terminal.
package display

import (
	"encoding/hex"
	"fmt"
	"io"
	"slices"
	"strings"
	"text/tabwriter"
	"time"
	"unicode"
)

// Plain makes a stranger's text safe to show. Control characters could command
// the terminal, and an override of direction spells words backwards. The other marks of direction come with
// pasted Arabic and Hebrew. They are kept, and closed so that they end with the text.
func Plain(text string) string {
	var closers []rune
	text = strings.Map(func(r rune) rune {
		switch last := len(closers) - 1; {
		case unicode.IsControl(r), r == '\u202d', r == '\u202e':
			return unicode.ReplacementChar
		case r == '\u202a', r == '\u202b':
			closers = append(closers, '\u202c')
		case r >= '\u2066' && r <= '\u2068':
			closers = append(closers, '\u2069')
		case last >= 0 && r == closers[last]:
			closers = closers[:last]
		}
		return r
	}, text)
	slices.Reverse(closers)
	return text + string(closers)
}

// Table aligns the tab-separated columns that rows writes.
func Table(w io.Writer, rows func(w io.Writer)) {
	var text strings.Builder
	aligned := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	rows(aligned)
	aligned.Flush()
	for line := range strings.Lines(text.String()) {
		fmt.Fprintln(w, strings.TrimRight(line, " \n"))
	}
}

// Bar draws part as a share of whole, to an eighth of a character.
func Bar(part, whole float64) string {
	const width = 24
	if whole <= 0 {
		return ""
	}
	eighths := int(min(part/whole, 1)*width*8 + 0.5)
	return strings.Repeat("█", eighths/8) + []string{"", "▏", "▎", "▍", "▌", "▋", "▊", "▉"}[eighths%8]
}

// A HexBytes is a key or digest as people and JSON see it.
type HexBytes []byte

func (h HexBytes) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, h), nil }

func (h HexBytes) String() string { return hex.EncodeToString(h) }

// Short is enough to tell a committee's members apart.
func (h HexBytes) Short() string { return h[:min(len(h), 6)].String() + "…" }

// LedgerTime leaves an unset time zero.
func LedgerTime(ms int64) time.Time {
	if ms == 0 {
		return time.Time{}
	}
	return time.UnixMilli(ms).UTC()
}

func LocalTime(t time.Time) string { return t.Local().Format("2006-01-02 15:04:05 MST") }

// Count gives a number with its noun: "1 ballot", "2 ballots".
func Count[N int | uint32 | uint64](n N, noun string) string {
	if n == 1 {
		return "1 " + noun
	}
	if strings.HasSuffix(noun, "s") {
		noun += "e"
	}
	return fmt.Sprintf("%d %ss", n, noun)
}
