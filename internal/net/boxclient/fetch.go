package boxclient

import (
	"context"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/ballot"
	"github.com/quorumglass/quorumglass/internal/net/hedge"
	"github.com/quorumglass/quorumglass/internal/protocol/intake"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

// patience is how long a box has to answer a fetch before another is asked too.
const patience = 300 * time.Millisecond

// Fetch returns the ballots of up to [intake.MaxRows] rows that the ledger has taken, whole or bare, each
// checked against its row. It asks one box after another for those that it still lacks, until all have
// answered or ctx ends. It begins with the boxes in holders, which is as in [api.Bundled], or 0.
//
// With an error it still returns the ballots that it got, and nil for the rest. The error is Gone
// if every box is level and denies them, and otherwise Unavailable.
func (s *Shard) Fetch(ctx context.Context, rows []*api.Row, bare bool, holders uint32) ([][]byte, error) {
	f := &fetch{rows: rows, bare: bare, ballots: make([][]byte, len(rows))}
	if err := intake.CheckRows(rows); err != nil {
		return f.ballots, err
	}
	denials, answered := 0, map[int]bool{}
	// Its error says no more than the ballots that are lacking do.
	_ = hedge.Run(ctx, hedge.Call[bool]{
		Peers: s.order(holders), Health: s.Health, Patience: patience,
		Ask: func(ctx context.Context, peer int) (bool, error) { return f.ask(ctx, s.boxes[peer]) },
		Weigh: func(peer int, level bool, err error) hedge.Verdict {
			answered[peer] = true
			switch _, lacking := f.state(0); {
			case len(lacking) == 0:
				return hedge.Done
			case err != nil:
				s.Health.Shun(peer)
			case level:
				denials++
				return hedge.Drop
			}
			return hedge.Retry // it may be back before a silent one is
		},
		GiveUp: func() bool { return len(answered) == len(s.others) },
	})
	switch ballots, lacking := f.state(0); {
	case len(lacking) == 0:
		return ballots, nil
	case denials == len(s.others):
		return ballots, api.Refuse(api.Reason_REASON_GONE, "no box has %d of these %d ballots", len(lacking), len(rows))
	default:
		return ballots, api.Refuse(api.Reason_REASON_UNAVAILABLE, "no box gave %d of these %d ballots, and some are out of reach or catching up", len(lacking), len(rows))
	}
}

func (s *Shard) order(holders uint32) []int {
	var first, rest []int
	turn := s.turn.Add(1)
	for i := range uint64(len(s.others)) {
		if peer := s.others[(turn+i)%uint64(len(s.others))]; holders>>peer&1 == 1 {
			first = append(first, peer)
		} else {
			rest = append(rest, peer)
		}
	}
	return append(first, rest...)
}

// A fetch gathers ballots from several boxes at once.
type fetch struct {
	rows []*api.Row
	bare bool

	mu      sync.Mutex
	ballots [][]byte
}

// state returns the ballots so far, and the places of those that are lacking, from some place on.
func (f *fetch) state(from int) (ballots [][]byte, lacking []int) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for place := from; place < len(f.rows); place++ {
		if f.ballots[place] == nil {
			lacking = append(lacking, place)
		}
	}
	return slices.Clone(f.ballots), lacking
}

// ask takes all that one box has, in as many calls as that needs. It reports whether the box denies the rest.
func (f *fetch) ask(ctx context.Context, b *box) (level bool, err error) {
	level = true
	for _, places := f.state(0); len(places) > 0; {
		request := &api.FetchRequest{Bare: f.bare}
		for _, place := range places {
			request.Rows = append(request.Rows, f.rows[place])
		}
		response, err := b.Fetch(ctx, request)
		if err != nil {
			return false, err
		}
		given := len(response.Ballots)
		if given == 0 || given > len(places) {
			return false, api.Refuse(api.Reason_REASON_MALFORMED, "a box answered for %d rows of %d", given, len(places))
		}
		for i, data := range response.Ballots {
			if len(data) > 0 && !f.take(places[i], data) {
				return false, api.Refuse(api.Reason_REASON_MALFORMED, "a box gave a ballot that is not its row's")
			}
		}
		level = level && response.Level
		_, places = f.state(places[given-1] + 1)
	}
	return level, nil
}

// take keeps a ballot, if it is its row's.
func (f *fetch) take(place int, data []byte) bool {
	rowOf := ballot.RowOf
	if f.bare {
		rowOf = ballot.RowOfBare
	}
	if row, err := rowOf(data); err != nil || !proto.Equal(records.Row(row), f.rows[place]) {
		return false
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.ballots[place] = data
	return true
}
