package pollcmd

import (
	"fmt"
	"io"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/display"
	"github.com/quorumglass/quorumglass/internal/net/client/election"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/organiser/plan"
	"github.com/quorumglass/quorumglass/internal/protocol/price"
	"github.com/quorumglass/quorumglass/internal/resultview"
)

type electionQuoteView struct {
	Title    string             `json:"title"`
	Contests []contestQuoteView `json:"contests"`
	Fee      uint64             `json:"fee"`
	// Charge has ForRoll in it.
	Charge   uint64   `json:"charge"`
	ForRoll  uint64   `json:"for_roll"`
	Total    uint64   `json:"total"`
	KeptBy   string   `json:"kept_by"`
	Warnings []string `json:"warnings,omitempty"`
	Skipped  []int    `json:"skipped_rows,omitempty"`

	sample rollView
}

type contestQuoteView struct {
	Title      string      `json:"title"`
	Voters     uint32      `json:"voters"`
	MinBallots uint32      `json:"min_ballots"`
	Terms      []plan.Term `json:"terms"`
	Fee        uint64      `json:"fee"`
	Charge     uint64      `json:"charge"`
	Total      uint64      `json:"total"`

	Withheld []organising.Forecast `json:"withheld,omitempty"`
}

func newElectionQuoteView(d *election.Draft, quotes election.Quotes, forRoll uint64, sample rollView) (electionQuoteView, error) {
	sum := quotes.Sum()
	sum.Charge = price.Add(sum.Charge, forRoll)
	v := electionQuoteView{Title: d.Title, Fee: sum.Fee, Charge: sum.Charge, ForRoll: forRoll, Total: sum.Total(), Warnings: d.Warnings(), Skipped: sample.Skipped, sample: sample}
	v.KeptBy = plan.KeptBy(quotes[0].Keepers, quotes[0].Spec.Threshold)
	for i, quote := range quotes {
		spec, voters := quote.Spec, d.Requests[i].Voters
		described := describeQuote(quote, d.Requests[i].Details, voters)
		if err := described.foretell(spec, nil, d.Requests[i].Crowds); err != nil {
			return v, err
		}
		terms := append(described.Terms,
			plan.Term{Name: "For", Text: plan.DescribeElectorate(spec)}, plan.Term{Name: "Fewest ballots", Text: fmt.Sprint(spec.MinBallots)})
		v.Contests = append(v.Contests, contestQuoteView{spec.Title, voters.Voters, spec.MinBallots, terms, quote.Fee, quote.Charge, quote.Total(), described.Withheld})
	}
	return v, nil
}

func (v electionQuoteView) WriteText(w io.Writer) {
	if v.sample.File != "" {
		v.sample.writeSummary(w)
		fmt.Fprintln(w)
	}
	for _, contest := range v.Contests {
		writeTerms(w, append(contest.Terms, plan.Term{Name: "Cost", Text: fmt.Sprint(contest.Total)}))
		fmt.Fprintln(w)
	}
	fmt.Fprintf(w, "This election of %s costs %d: fees of %d, which come back for a contest that fails, and charges of %d, which do not.\n",
		display.Count(len(v.Contests), "contest"), v.Total, v.Fee, v.Charge)
	fmt.Fprintln(w, v.KeptBy)
	for _, warning := range v.Warnings {
		fmt.Fprintf(w, "Warning: %s.\n", display.Plain(warning))
	}
}

type createdElectionView struct {
	resultview.Election
	File     string    `json:"credentials_file,omitempty"`
	Register string    `json:"register_file"`
	Closes   time.Time `json:"closes"`
	// Open says that every contest has its key.
	Open     bool     `json:"open"`
	Resumed  bool     `json:"resumed,omitempty"`
	Warnings []string `json:"warnings,omitempty"`
	Skipped  []int    `json:"skipped_rows,omitempty"`
}

func (v *createdElectionView) describe(d *election.Draft, e *election.Election, journal *election.Journal) {
	v.Election, v.Closes, v.Warnings, v.Open = resultview.NewElection(e), d.Closes().UTC(), d.Warnings(), true
	for i, contest := range e.Contests {
		if contest.Job == nil && journal.Has(i) {
			v.Contests[i].Stage = "NotKnownYet"
		}
		v.Open = v.Open && contest.Job.GetStage() == api.Stage_STAGE_VOTING
	}
}

func (v *createdElectionView) WriteText(w io.Writer) {
	v.Election.WriteText(w)
	if v.File != "" {
		fmt.Fprintf(w, "Each member's one link is in %s. Whoever holds one can vote with it. \"roll invite %d\" mails them.\n", v.File, v.Roll)
	}
	fmt.Fprintf(w, "Keep %s, which has no link: it takes its latest copy to change the roll.\n", v.Register)
}
