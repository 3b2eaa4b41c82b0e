package pollcmd

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/display"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/organiser/plan"
	"github.com/quorumglass/quorumglass/internal/organiser/roll"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
)

type quoteView struct {
	Terms []plan.Term `json:"terms"`
	// Withheld predicts which groups will get no result of their own.
	Withheld []organising.Forecast `json:"withheld,omitempty"`
	Skipped  []int                 `json:"skipped_rows,omitempty"`
	Fee      uint64                `json:"fee"`
	Charge   uint64                `json:"charge"`
	Total    uint64                `json:"total"`
	// ForExtension is the part of the total that pays for the time from the close to the LatestClose.
	ForExtension uint64          `json:"for_extension"`
	LatestClose  time.Time       `json:"latest_close,omitzero"`
	Odds         string          `json:"-"`
	Keepers      genesis.Keepers `json:"keepers"`
}

func newQuoteView(ctx context.Context, c *client.Client, quote *organising.Quote, details *api.Details, voters organising.Size) (v quoteView, err error) {
	v = describeQuote(quote, details, voters)
	v.ForExtension, err = organising.New(c).PriceOfExtension(ctx, quote)
	return v, err
}

// describeQuote leaves out what takes another quote to know.
func describeQuote(quote *organising.Quote, details *api.Details, voters organising.Size) quoteView {
	v := quoteView{Fee: quote.Fee, Charge: quote.Charge, Total: quote.Total(), Keepers: quote.Keepers}
	v.Terms = append(plan.Terms(quote.Spec, details, voters), plan.Term{Name: "Voters", Text: fmt.Sprint(voters.Voters)})
	if opens := quote.Spec.GetOpensMs(); opens != 0 {
		v.Terms = append(v.Terms, plan.Term{Name: "Opens", Text: display.LocalTime(display.LedgerTime(opens))})
	}
	v.Terms = append(v.Terms, plan.Term{Name: "Closes", Text: display.LocalTime(display.LedgerTime(quote.Spec.GetClosesMs()))})
	if _, latest := quote.Spec.CloseRange(); latest > quote.Spec.GetClosesMs() {
		v.LatestClose = display.LedgerTime(latest)
	}
	return v
}

// foretell is given the voters as [plan.Forecast] is.
func (v *quoteView) foretell(spec *api.JobSpec, voters roll.Roll, crowds organising.Crowds) (err error) {
	v.Withheld, err = plan.Forecast(spec, voters, crowds)
	v.Terms = append(v.Terms, plan.ForecastTerms(spec, v.Withheld)...)
	return err
}

func writeTerms(w io.Writer, terms []plan.Term) {
	display.Table(w, func(w io.Writer) {
		for _, term := range terms {
			fmt.Fprintf(w, "%s\t%s\n", term.Name, display.Plain(term.Text))
		}
	})
}

func (v quoteView) WriteText(w io.Writer) {
	writeTerms(w, v.Terms)
	fmt.Fprintf(w, "This poll costs %d: a fee of %d, which comes back if it fails, and a charge of %d, which does not.\n", v.Total, v.Fee, v.Charge)
	if !v.LatestClose.IsZero() {
		fmt.Fprintf(w, "It can be extended until %s (--latest-close), which accounts for %d of that.\n", display.LocalTime(v.LatestClose), v.ForExtension)
	}
	if v.Odds != "" {
		fmt.Fprintln(w, v.Odds)
	}
}
