package command

import (
	"io"
	"os"
	"time"

	"github.com/schollz/progressbar/v3"
	"golang.org/x/term"
)

func IsTerminal(w io.Writer) bool {
	file, ok := w.(*os.File)
	return ok && term.IsTerminal(int(file.Fd()))
}

// Progress returns a function that draws a progress bar if someone is there to
// see it, and another that clears it away.
func (s *Session) Progress(label string) (report func(done, total int), clear func()) {
	if !IsTerminal(s.Notes) {
		return func(int, int) {}, func() {}
	}
	var drawn *progressbar.ProgressBar
	report = func(done, total int) {
		if drawn == nil {
			drawn = progressbar.NewOptions(total,
				progressbar.OptionSetWriter(s.Notes),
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
