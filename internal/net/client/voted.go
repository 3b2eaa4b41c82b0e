package client

import (
	"context"
	"slices"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/evidence"
)

// VotedRows has the voter numbers in a page of a poll's rows. A number may be there twice.
type VotedRows struct {
	Serials []uint32
	// Next is the leaf to read on from, and More says that there may be rows there already.
	Next uint64
	More bool
}

// VotedSince reads one page, from a leaf on. Each row is proved. That none is left out is the word of two gateways, if two are up.
func (c *Client) VotedSince(ctx context.Context, id, from uint64) (VotedRows, error) {
	q := OfTwo(func(ctx context.Context, g *Gateway) (VotedRows, error) {
		request := &api.ListRowsRequest{Job: id, FromLeaf: from}
		response, err := g.Ledger.ListRows(ctx, request)
		if err != nil {
			return VotedRows{}, err
		}
		rows, err := c.network.Rows(request, response)
		var page VotedRows
		for _, row := range rows {
			page.Serials = append(page.Serials, row.Serial)
		}
		page.Next, page.More = evidence.AfterPage(from, rows)
		return page, FalseAnswer(err)
	}, joinRows)
	q.Large = true
	return Ask(ctx, c, q)
}

// joinRows reads on from the end of a full page, since the other may have left out what follows that.
func joinRows(a, b VotedRows) VotedRows {
	if a.Next > b.Next {
		a, b = b, a
	}
	joined := VotedRows{Serials: slices.Concat(a.Serials, b.Serials), Next: b.Next, More: a.More || b.More}
	if a.More {
		joined.Next = a.Next
	}
	return joined
}
