package client

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/ballot"
	"github.com/quorumglass/quorumglass/internal/protocol/evidence"
)

// These calls are those of records.go, for a poll whose ballots went to boxes.

// MaxBallotsAsked is a gateway's limit for one call of [Client.BallotsOf].
const MaxBallotsAsked = 64

// Rows lists an ended poll's rows in the log's order. That a gateway has left one out
// shows only at the end, so the list is then begun again at another. No page may stall for longer than is given.
func (c *Client) Rows(ctx context.Context, job *api.Job, stall time.Duration) ([]evidence.TakenRow, error) {
	first := uint64(rand.Uint32())
	for try := range uint64(len(c.gateways)) {
		var rows []evidence.TakenRow
		for from, more := uint64(0), true; more; {
			limited, cancel := WithStallTimeout(ctx, stall)
			page, err := c.rowPage(limited, job.GetId(), from, first+try, nil)
			cancel()
			if err != nil {
				return nil, err
			}
			for _, row := range page.rows {
				rows = append(rows, row.Taken())
			}
			from, more = page.next, page.next != 0
		}
		if uint64(len(rows)) >= job.GetTurnout().GetRows() {
			return rows, nil
		}
	}
	return nil, api.Refuse(api.Reason_REASON_UNAVAILABLE, "no gateway lists all the %d rows of poll %d", job.GetTurnout().GetRows(), job.GetId())
}

// ProveRows fetches the proofs of the first few of some rows from [Client.Rows]. It ends with a leaf's last.
func (c *Client) ProveRows(ctx context.Context, rows []evidence.TakenRow) ([]evidence.ProvedRow, error) {
	page, err := c.rowPage(ctx, rows[0].Job, rows[0].Leaf, rand.Uint64(), rows)
	return page.rows, err
}

type rowPage struct {
	rows []evidence.ProvedRow
	next uint64
}

// rowPage takes only a page with which the known rows begin, if there are any.
func (c *Client) rowPage(ctx context.Context, id, from, first uint64, known []evidence.TakenRow) (rowPage, error) {
	return Ask(ctx, c, Question[rowPage]{
		First:    first,
		Patience: BulkPatience,
		Large:    true,
		Put: func(ctx context.Context, g *Gateway) (rowPage, error) {
			request := &api.ListRowsRequest{Job: id, FromLeaf: from}
			response, err := g.Ledger.ListRows(ctx, request)
			if err != nil {
				return rowPage{}, err
			}
			rows, err := c.network.Rows(request, response)
			if err == nil && known != nil && !beginsWith(known, rows) {
				err = fmt.Errorf("it leaves out rows of poll %d", id)
			}
			return rowPage{rows, response.GetNext()}, FalseAnswer(err)
		},
		// A row beyond the end would be one that was acknowledged and not counted.
		Doubt:    func(page rowPage) bool { return known == nil && page.next == 0 },
		Thorough: true,
		Merge: func(a, b rowPage) rowPage {
			if len(b.rows) > len(a.rows) {
				return b
			}
			return a
		},
	})
}

// beginsWith reports whether a page has just the rows of the first few leaves.
func beginsWith(known []evidence.TakenRow, page []evidence.ProvedRow) bool {
	n := len(page)
	if n == 0 || n > len(known) || (n < len(known) && known[n].Leaf == known[n-1].Leaf) {
		return false
	}
	return slices.EqualFunc(known[:n], page, func(a evidence.TakenRow, b evidence.ProvedRow) bool {
		return a.Leaf == b.Taken().Leaf && bytes.Equal(a.Digest, b.Digest)
	})
}

// RollLeaves proves the leaf that made a roll, and then some of its changes after a revision.
// The roll is known to have reached another, and no gateway's denial of that is believed.
func (c *Client) RollLeaves(ctx context.Context, id, after, known uint64) (*api.LogProof, error) {
	isEnd := func(proof *api.LogProof) bool { return len(proof.GetLeaves()) == 1 }
	return Ask(ctx, c, Question[*api.LogProof]{
		First: rand.Uint64(),
		Large: true,
		Put: func(ctx context.Context, g *Gateway) (*api.LogProof, error) {
			request := &api.GetRollRequest{Id: id, AfterRevision: after}
			response, err := g.Ledger.GetRoll(ctx, request)
			if err != nil {
				return nil, err
			}
			if _, err := c.network.Roll(request, response); err != nil {
				return nil, FalseAnswer(err)
			}
			if isEnd(response.Proof) && after < known {
				return nil, api.Refuse(api.Reason_REASON_UNAVAILABLE, "it does not list revision %d of roll %d", after+1, id)
			}
			return response.Proof, nil
		},
		Doubt: isEnd,
		Merge: func(a, b *api.LogProof) *api.LogProof {
			if isEnd(a) {
				return b
			}
			return a
		},
	})
}

// BallotsOf fetches the whole ballots of some of a poll's rows. Like [Client.Ballots] it does not
// wait out boxes that are down. Beside an error it may give some, with the others empty.
func (c *Client) BallotsOf(ctx context.Context, rows []*api.Row) ([][]byte, error) {
	return c.withSuccessors(ctx, func(c *Client) ([][]byte, error) { return c.askForBallotsOf(ctx, rows) })
}

func (c *Client) askForBallotsOf(ctx context.Context, rows []*api.Row) ([][]byte, error) {
	var mu sync.Mutex
	id, found := rows[0].Job, make([][]byte, len(rows))
	// keep adds to what other gateways have given, and returns it all.
	keep := func(ballots [][]byte) [][]byte {
		mu.Lock()
		defer mu.Unlock()
		for i, data := range ballots {
			if len(data) > 0 {
				found[i] = data
			}
		}
		return slices.Clone(found)
	}
	_, err := Ask(ctx, c, Question[struct{}]{
		First:    rand.Uint64(),
		Patience: BulkPatience,
		Large:    true,
		NoRetry:  true,
		AskAll:   true, // a box may be in reach of only one of them
		Put: func(ctx context.Context, g *Gateway) (none struct{}, err error) {
			response, err := g.Ballots.GetBallots(ctx, &api.GetBallotsRequest{Job: id, Rows: rows})
			switch {
			case err != nil:
			case !slices.EqualFunc(response.Ballots, rows, isRowOrEmpty):
				err = FalseAnswer(fmt.Errorf("these are not the ballots that poll %d took", id))
			case slices.ContainsFunc(keep(response.Ballots), func(data []byte) bool { return data == nil }):
				err = api.Refuse(api.Reason_REASON_UNAVAILABLE, "no box gives some ballots of poll %d", id)
			}
			return none, err
		},
	})
	return keep(nil), err
}

func isRowOrEmpty(data []byte, row *api.Row) bool {
	digest := ballot.Digest(data)
	return len(data) == 0 || bytes.Equal(digest[:], row.GetDigest())
}
