package outbox

import (
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/internal/organiser/store"
)

func TestHowLongMailTakes(t *testing.T) {
	for _, test := range []struct {
		host           string
		messages, gone int
		want           time.Duration
	}{
		{"smtp.example.org", 54_000, 9000, 30 * time.Hour},
		{"smtp.gmail.com", 1800, 0, time.Hour},
		{"smtp.gmail.com", 1800, 230, store.Day + time.Minute},
		{"SMTP.office365.com", 41_800, 0, 4*store.Day + time.Hour},
	} {
		m := Mail{PerMinute: DefaultRate}
		if m.Host = test.host; m.timeFor(test.messages, test.gone) != test.want {
			t.Errorf("%v takes %v", test, m.timeFor(test.messages, test.gone))
		}
	}
}
