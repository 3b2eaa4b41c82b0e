package votecmd

import (
	"fmt"
	"io"
	"slices"

	"github.com/quorumglass/quorumglass/internal/cli/command"
	"github.com/quorumglass/quorumglass/internal/display"
	"github.com/quorumglass/quorumglass/internal/net/client/election"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
)

// A sheetView is the one confirmation of all a member's contests.
type sheetView struct {
	Title    string     `json:"title"`
	Counted  int        `json:"counted"`
	Contests []castView `json:"contests"`
}

type castView struct {
	Poll  uint64 `json:"poll"`
	Title string `json:"title"`
	// Outcome is "counted", "refused" or "unknown".
	Outcome string       `json:"outcome"`
	Receipt *receiptView `json:"receipt,omitempty"`
	Reason  string       `json:"reason,omitempty"`
	Error   string       `json:"error,omitempty"`
	Hint    string       `json:"hint,omitempty"`
}

// newSheetView also reports whether every contest has its verdict.
func newSheetView(sheet *voting.Sheet, booths []*booth, failure error) (v sheetView, isSettled bool) {
	v, isSettled = sheetView{Title: display.Plain(sheet.Election.Title), Contests: make([]castView, len(booths))}, true
	for i, contest := range sheet.Contests {
		cast, err := &v.Contests[i], election.At(failure, i)
		if cast.Poll, cast.Title, cast.Outcome = contest.Job.Id, display.Plain(contest.Title), "counted"; err == nil {
			v.Counted, cast.Receipt = v.Counted+1, booths[i].contest.receipt
			continue
		}
		verdict := command.Judge(err)
		cast.Outcome, cast.Reason, cast.Error, cast.Hint = "refused", verdict.Reason, verdict.Error, verdict.Hint
		if !slices.Contains([]int{command.ExitRefused, command.ExitPollFailed, command.ExitUsage}, verdict.Code) {
			cast.Outcome, isSettled = "unknown", isSettled && contest.Outlived // of which no later run can learn more
		}
	}
	return v, isSettled
}

func (v sheetView) WriteText(w io.Writer) {
	if v.Counted == len(v.Contests) {
		fmt.Fprintf(w, "%s: your whole ballot was counted, in %s.\n", v.Title, display.Count(v.Counted, "contest"))
	} else {
		fmt.Fprintf(w, "%s: these answers are confirmed in only %d of your %s.\n", v.Title, v.Counted, display.Count(len(v.Contests), "contest"))
	}
	for _, cast := range v.Contests {
		switch cast.Outcome {
		case "counted":
			fmt.Fprintf(w, "\n%s: counted.\n", cast.Title)
			cast.Receipt.WriteText(w)
		case "refused":
			fmt.Fprintf(w, "\n%s: REFUSED. %s.\n", cast.Title, cast.Error)
		default:
			fmt.Fprintf(w, "\n%s: NOT KNOWN YET. %s.\n", cast.Title, cast.Error)
		}
		if cast.Hint != "" {
			fmt.Fprintf(w, "Hint: %s.\n", cast.Hint)
		}
	}
}
