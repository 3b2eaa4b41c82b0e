package resultview

import (
	"encoding/json"
	"fmt"
	"io"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/display"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/organiser/roll"
)

type CloseMoves []organising.Move

func (moves CloseMoves) Sentences() []string { return moves.sentencesWith(display.LocalTime) }

func (moves CloseMoves) sentencesWith(shown func(time.Time) string) (all []string) {
	for _, m := range moves {
		verb := "extended the poll"
		if m.To.Before(m.From) {
			verb = "brought the close forward"
		}
		all = append(all, fmt.Sprintf("At %s the organiser %s, from %s to %s.", shown(m.At), verb, shown(m.From), shown(m.To)))
	}
	return all
}

func (moves CloseMoves) WriteText(w io.Writer) {
	for _, sentence := range moves.Sentences() {
		fmt.Fprintln(w, sentence)
	}
}

type List []Summary

func (polls List) WriteText(w io.Writer) {
	display.Table(w, func(w io.Writer) {
		fmt.Fprintln(w, "POLL\tSTAGE\tBALLOTS\tCLOSES\tTITLE")
		for _, p := range polls {
			fmt.Fprintf(w, "%d\t%s\t%d/%d\t%s\t%s\n", p.Poll, p.State(), p.Ballots, p.Voters, display.LocalTime(p.Closes), p.Title)
		}
	})
}

func DescribeProgress(job *api.Job) string {
	spec := job.Spec()
	switch job.GetStage() {
	case api.Stage_STAGE_DRAWING:
		return fmt.Sprintf("drawing a committee of %d", spec.GetCommittee())
	case api.Stage_STAGE_KEYGEN:
		return fmt.Sprintf("%d of %d dealings", len(job.GetDealings()), spec.GetThreshold())
	case api.Stage_STAGE_VOTING:
		voted := fmt.Sprintf("%d of %d have voted", job.GetTurnout().GetBallots(), job.Voters())
		if len(job.GetMoves()) > 0 {
			return voted + ", and the close is now " + display.LocalTime(display.LedgerTime(job.ClosesMs()))
		}
		return voted
	case api.Stage_STAGE_DECRYPTING, api.Stage_STAGE_PUBLISHING:
		return fmt.Sprintf("%d of %d shares", len(job.GetShares()), spec.GetThreshold())
	case api.Stage_STAGE_COMPLETE:
		wait := time.Duration(job.GetFinal().GetTimeMs()-job.ClosesMs()) * time.Millisecond
		return fmt.Sprintf("%s tallied, %v after the close", display.Count(job.GetTurnout().GetBallots(), "ballot"), wait)
	}
	return job.GetFinal().GetFailure().Name()
}

// A Summary is a poll in one line.
type Summary struct {
	Poll    uint64      `json:"poll"`
	Title   string      `json:"title"`
	Stage   string      `json:"stage"`
	Failure string      `json:"failure,omitempty"`
	Closes  time.Time   `json:"closes"`
	Voters  uint32      `json:"voters"`
	Ballots uint32      `json:"ballots"`
	Weight  json.Number `json:"weight"`
}

func Summarize(job *api.Job) Summary {
	s := Summary{
		Poll:    job.GetId(),
		Title:   display.Plain(job.Spec().GetTitle()),
		Stage:   job.GetStage().Name(),
		Closes:  display.LedgerTime(job.ClosesMs()),
		Voters:  job.Voters(),
		Ballots: job.GetTurnout().GetBallots(),
		Weight:  Weighed(job.GetTurnout().GetWeight(), roll.FormOf(job.Spec()).Decimals),
	}
	if job.GetStage() == api.Stage_STAGE_FAILED {
		s.Failure = job.GetFinal().GetFailure().Name()
	}
	return s
}

func (s Summary) State() string {
	if s.Failure == api.Failure_FAILURE_CANCELLED.Name() {
		return s.Failure
	}
	if s.Failure != "" {
		return s.Stage + " (" + s.Failure + ")"
	}
	return s.Stage
}
