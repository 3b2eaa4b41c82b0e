package casting

import (
	"log/slog"
	"time"

	"golang.org/x/time/rate"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/node/gateway/awaited"
	"github.com/quorumglass/quorumglass/internal/node/gateway/logbook"
)

// mostLossLines is how many lines of each kind may be logged at once. One more may follow each second.
const mostLossLines = 100

// A lossLog tells the keeper why voters were given up, and why seals warn. It names no caller's address.
// The desk's lock guards it, so its lines are written on goroutines of their own.
type lossLog struct{ voters, seals boundedLog }

type boundedLog struct {
	*slog.Logger
	limit   *rate.Limiter
	leftOut int
}

func newLossLog(log *slog.Logger) *lossLog {
	bounded := func() boundedLog {
		return boundedLog{Logger: log, limit: rate.NewLimiter(rate.Every(time.Second), mostLossLines)}
	}
	return &lossLog{bounded(), bounded()}
}

func (l *boundedLog) say(message string, attributes func() []any) {
	if !l.limit.Allow() {
		l.leftOut++
		return
	}
	go l.Info(message, append(attributes(), "lines_left_out", l.leftOut)...)
	l.leftOut = 0
}

func (l *lossLog) gaveUp(loss awaited.Loss) {
	l.voters.say("gave a voter up, who can still be counted until the seal", func() []any {
		early := time.Duration(loss.ClosesMs-loss.FirstMs) * time.Millisecond
		return []any{"poll", loss.Poll, "voter", loss.Serial, "why", loss.Why, "came_before_close", early, "lag", loss.Lag}
	})
}

func (l *lossLog) warned(record *api.Job, book *logbook.Book) {
	l.seals.say("a seal warns that voters may have been shut out", func() []any {
		return []any{"poll", record.GetId(), "seen_here_in_ms_from_close", book.Near(record.ClosesMs(), record.GetId(), record.RollID())}
	})
}
