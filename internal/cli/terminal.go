package cli

import (
	"encoding/hex"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"text/tabwriter"
	"time"
	"unicode"

	"github.com/schollz/progressbar/v3"
	"golang.org/x/term"

	"github.com/quorumglass/quorumglass/internal/organiser"
)

// plain makes a stranger's text safe to show. Control characters could command
// the terminal, and an override of direction spells words backwards. The other marks of direction come with
// pasted Arabic and Hebrew. They are kept, and closed so that they end with the text.
func plain(text string) string {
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

func cell(text string) string { return organiser.Cell(text) }

func isTerminal(w io.Writer) bool {
	file, ok := w.(*os.File)
	return ok && term.IsTerminal(int(file.Fd()))
}

// table aligns the tab-separated columns that rows writes.
func table(w io.Writer, rows func(w io.Writer)) {
	var text strings.Builder
	aligned := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	rows(aligned)
	aligned.Flush()
	for line := range strings.Lines(text.String()) {
		fmt.Fprintln(w, strings.TrimRight(line, " \n"))
	}
}

// bar draws part as a share of whole, to an eighth of a character.
func bar(part, whole float64) string {
	const width = 24
	if whole <= 0 {
		return ""
	}
	eighths := int(min(part/whole, 1)*width*8 + 0.5)
	return strings.Repeat("█", eighths/8) + []string{"", "▏", "▎", "▍", "▌", "▋", "▊", "▉"}[eighths%8]
}

// progress returns a function that draws a progress bar if someone is there to
// see it, and another that clears it away.
func (s *session) progress(label string) (report func(done, total int), clear func()) {
	if !isTerminal(s.notes) {
		return func(int, int) {}, func() {}
	}
	var drawn *progressbar.ProgressBar
	report = func(done, total int) {
		if drawn == nil {
			drawn = progressbar.NewOptions(total,
				progressbar.OptionSetWriter(s.notes),
				progressbar.OptionSetDescription(label),
				progressbar.OptionShowCount(),
				progressbar.OptionThrottle(100*time.Millisecond),
				progressbar.OptionClearOnFinish(),
			)
		}
		drawn.Set(done)
	}
	return report, func() {
		if drawn != nil {
			drawn.Finish()
		}
	}
}

// A hexBytes is a key or digest as people and JSON see it.
type hexBytes []byte

func (h hexBytes) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, h), nil }

func (h hexBytes) String() string { return hex.EncodeToString(h) }

// short is enough to tell a committee's members apart.
func (h hexBytes) short() string { return h[:min(len(h), 6)].String() + "…" }

// ledgerTime leaves an unset time zero.
func ledgerTime(ms int64) time.Time {
	if ms == 0 {
		return time.Time{}
	}
	return time.UnixMilli(ms).UTC()
}

func localTime(t time.Time) string { return t.Local().Format("2006-01-02 15:04:05 MST") }

// count gives a number with its noun: "1 ballot", "2 ballots".
func count[N int | uint32 | uint64](n N, noun string) string {
	if n == 1 {
		return "1 " + noun
	}
	if strings.HasSuffix(noun, "s") {
		noun += "e"
	}
	return fmt.Sprintf("%d %ss", n, noun)
}
