package cli

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/quorumglass/quorumglass/internal/net/client"
)

type quoteView struct {
	Fee    uint64 `json:"fee"`
	Charge uint64 `json:"charge"`
	Total  uint64 `json:"total"`
	// ForExtension is the part of the total that pays for the time from the close to the LatestClose.
	ForExtension uint64    `json:"for_extension"`
	LatestClose  time.Time `json:"latest_close,omitzero"`
	Odds         string    `json:"-"`
}

func newQuoteView(ctx context.Context, c *client.Client, quote *client.Quote) (v quoteView, err error) {
	v = quoteView{Fee: quote.Fee, Charge: quote.Charge, Total: quote.Total()}
	if _, latest := quote.Spec.CloseRange(); latest > quote.Spec.GetClosesMs() {
		v.LatestClose = ledgerTime(latest)
	}
	v.ForExtension, err = c.PriceOfExtension(ctx, quote)
	return v, err
}

func (v quoteView) writeText(w io.Writer) {
	fmt.Fprintf(w, "This poll costs %d: a fee of %d, which comes back if it fails, and a charge of %d, which does not.\n", v.Total, v.Fee, v.Charge)
	if !v.LatestClose.IsZero() {
		fmt.Fprintf(w, "It can be extended until %s (--latest-close), which accounts for %d of that.\n", localTime(v.LatestClose), v.ForExtension)
	}
	if v.Odds != "" {
		fmt.Fprintln(w, v.Odds)
	}
}
