package boxclient

import (
	"context"
	"crypto/sha256"
	"net/http/httptrace"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/ballot"
	"github.com/quorumglass/quorumglass/internal/net/hedge"
	"github.com/quorumglass/quorumglass/internal/protocol/intake"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/sys/sleep"
)

// patience is how long a box has to answer a fetch before another is asked too.
const patience = 300 * time.Millisecond

// Fetch returns the ballots of up to [intake.MaxRows] rows that the ledger has taken, whole or bare, each
// checked against its row. It asks one box after another for those that it still lacks, until all have
// answered or ctx ends. It begins with the boxes in holders, which is as in [api.Bundled], or 0.
// Boxes that are sending at the same time share the rows out.
//
// With an error it still returns the ballots that it got, and nil for the rest. The error is Gone
// if every box is level and denies them, and otherwise Unavailable.
func (s *Shard) Fetch(ctx context.Context, rows []*api.Row, bare bool, holders uint32) ([][]byte, error) {
	return s.fetch(ctx, rows, bare, holders, func(int, []byte) {})
}

// FetchEach is [Shard.Fetch] for whole ballots, but gives each as soon as it has come. It may give one twice, and from any goroutine.
func (s *Shard) FetchEach(ctx context.Context, rows []*api.Row, give func(place int, ballot []byte)) error {
	_, err := s.fetch(ctx, rows, false, 0, give)
	return err
}

func (s *Shard) fetch(ctx context.Context, rows []*api.Row, bare bool, holders uint32, give func(int, []byte)) ([][]byte, error) {
	f := &fetch{rows: rows, bare: bare, portion: &s.portion, give: give, ballots: make([][]byte, len(rows)), claims: map[*claim]bool{}}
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
			switch _, lacking := f.state(); {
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
	switch ballots, lacking := f.state(); {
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
	rows    []*api.Row
	bare    bool
	portion *portion
	give    func(place int, ballot []byte)

	mu      sync.Mutex
	ballots [][]byte
	claims  map[*claim]bool
}

// state returns the ballots so far, and the places of those that are lacking.
func (f *fetch) state() (ballots [][]byte, lacking []int) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for place := range f.rows {
		if f.ballots[place] == nil {
			lacking = append(lacking, place)
		}
	}
	return slices.Clone(f.ballots), lacking
}

// ask takes all that one box has, in as many calls as that needs. It reports whether the box denies the rest.
func (f *fetch) ask(ctx context.Context, b *box) (level bool, err error) {
	level = true
	answered := make([]bool, len(f.rows))
	var last time.Duration
	for repeats := 0; ; {
		c := f.claim(answered, repeats)
		// One that is slow too leaves the link to those whose rows it would repeat, for most of the time.
		if c != nil && c.repeats && last > patience {
			f.release(c)
			sleep.For(ctx, 4*last)
			c = f.claim(answered, repeats)
		}
		if c == nil {
			return level, nil
		}
		if c.repeats {
			repeats++
		}
		response, err := f.call(ctx, b, c)
		if err != nil {
			return false, err
		}
		for _, place := range c.places[:len(response.Ballots)] {
			answered[place] = true
		}
		level, last = level && response.Level, c.took()
	}
}

// call asks for the rows of a claim, keeps what is given, and ends the claim.
func (f *fetch) call(ctx context.Context, b *box, c *claim) (*api.FetchResponse, error) {
	defer f.release(c)
	request := &api.FetchRequest{Bare: f.bare}
	for _, place := range c.places {
		request.Rows = append(request.Rows, f.rows[place])
	}
	response, err := b.Fetch(httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotFirstResponseByte: c.begin}), request)
	if err != nil {
		return nil, err
	}
	if given := len(response.Ballots); given == 0 || given > len(c.places) {
		return nil, api.Refuse(api.Reason_REASON_MALFORMED, "a box answered for %d rows of %d", given, len(c.places))
	}
	for i, data := range response.Ballots {
		if len(data) > 0 && !f.take(c.places[i], data) {
			return nil, api.Refuse(api.Reason_REASON_MALFORMED, "a box gave a ballot that is not its row's")
		}
	}
	return response, nil
}

// isOf reports whether some bytes are a row's ballot, or its piece, which has no bare form.
func (f *fetch) isOf(asked *api.Row, data []byte) bool {
	if intake.IsPiece(asked.Serial) {
		return sha256.Sum256(data) == [sha256.Size]byte(asked.Digest)
	}
	rowOf := ballot.RowOf
	if f.bare {
		rowOf = ballot.RowOfBare
	}
	asked = proto.CloneOf(asked)
	asked.ProtoReflect().SetUnknown(nil) // or whoever asks could have sound boxes shunned
	row, err := rowOf(data)
	return err == nil && proto.Equal(records.Row(row), asked)
}

// take keeps a ballot, if it is its row's.
func (f *fetch) take(place int, data []byte) bool {
	if !f.isOf(f.rows[place], data) {
		return false
	}
	f.give(place, data)
	f.mu.Lock()
	defer f.mu.Unlock()
	f.ballots[place] = data
	return true
}
