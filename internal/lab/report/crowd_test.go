package report

import (
	"slices"
	"testing"

	"github.com/quorumglass/quorumglass/internal/lab/check"
)

// steady has a hundred voters a second for two minutes, each with a receipt at the time that answer gives.
func steady(answer func(due float64) float64) (f flow) {
	for i := range 12_000 {
		due := float64(i) / 100
		f.due, f.receipts = append(f.due, due), append(f.receipts, answer(due))
	}
	slices.Sort(f.receipts)
	return f
}

func TestRecoveryIsWhenReceiptsComeBackForGood(t *testing.T) {
	const ended, never = 20, 1000
	for name, test := range map[string]struct {
		answer func(due float64) float64
		want   float64
	}{
		"at once":          {func(due float64) float64 { return max(due, ended) }, 0},
		"after a collapse": {func(due float64) float64 { return max(due, 50) }, 30},
		"after a relapse": {func(due float64) float64 {
			if due >= 60 && due < 65 {
				return never
			}
			return max(due, ended)
		}, 53},
		"at four fifths of the rate": {func(due float64) float64 { return due / 0.8 }, check.LostWait},
	} {
		if got, judged := steady(test.answer).recovery(ended, 120); !judged || got != test.want {
			t.Errorf("%s: it took %v s, want %v; judged: %t", name, got, test.want, judged)
		}
	}
	if _, judged := (flow{due: moments{25, 26}}).recovery(ended, 120); judged {
		t.Error("two voters were enough to judge by")
	}
}

func TestOverlappingWorkIsDividedByWhatBallotsCostAlone(t *testing.T) {
	var got Work
	got.add([]step{
		{cpu: 1},
		{cpu: 8, keys: 2},
		{cpu: 2, voters: 100, receipts: 100},
		{cpu: 9, voters: 50, receipts: 50, keys: 1, closes: 3},
		{cpu: 4, closes: 1},
	})
	if want := (Work{Idle: 1, Keys: 10, Ballots: 3, Closes: 10, Estimated: 9}); got != want {
		t.Errorf("got %+v, want %+v", got, want)
	}
}
