package pieces

import (
	"bytes"
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/ballot"
	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
)

const (
	// hedgeDelay is how long Gather waits for a piece before it asks one more member.
	hedgeDelay = 150 * time.Millisecond
	// fetchTimeout is how long a silent member can keep Gather from giving up.
	fetchTimeout = 15 * time.Second
)

// A Fetch asks one member for its piece. An error with the reason NotFound or
// Gone means that the member has none; any other, that it could not be asked.
// It is called concurrently, and must return soon after ctx ends.
type Fetch func(ctx context.Context, member int) ([]byte, error)

// A Gatherer rebuilds the batches of one job. It remembers which members were of
// no use last time, so that a paused one delays a few batches and not all of
// them. It is safe for concurrent use.
type Gatherer struct {
	members, threshold int
	doubted            [bfv.MaxMembers + 1]atomic.Bool
}

// NewGatherer returns a Gatherer for a committee of this size and threshold.
func NewGatherer(members, threshold int) *Gatherer {
	return &Gatherer{members: min(members, bfv.MaxMembers), threshold: threshold}
}

// Gather rebuilds the ballots of a certificate that the caller trusts, in the
// order of its entries. It asks as few members as it can: the signers first, and
// then the rest of the committee, who may have taken over from them.
//
// It fails with the reason Gone if the ballots could not be rebuilt even with
// the members that did not answer, and otherwise with Unavailable.
func (r *Gatherer) Gather(ctx context.Context, certificate *api.Certificate, fetch Fetch) ([][]byte, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	g := &gathering{
		Gatherer:    r,
		certificate: certificate,
		needed:      Needed(r.threshold),
		fetch:       fetch,
		unasked:     r.askingOrder(certificate),
		answers:     make(chan answer, bfv.MaxMembers),
	}
	for range g.needed {
		g.askNext(ctx)
	}
	hedge := time.NewTicker(hedgeDelay)
	defer hedge.Stop()
	for g.waiting > 0 && ctx.Err() == nil {
		select {
		case a := <-g.answers:
			if ballots := g.take(ctx, a); ballots != nil {
				return ballots, nil
			}
		case <-hedge.C:
			g.askNext(ctx)
		case <-ctx.Done():
		}
	}
	if ctx.Err() != nil {
		return nil, api.Refuse(api.Reason_REASON_UNAVAILABLE, "gathering a batch: %v", ctx.Err())
	}
	return nil, g.failure()
}

// askingOrder lists the signers and then the other members. Low numbers go
// first, because their pieces need no decoding.
func (r *Gatherer) askingOrder(certificate *api.Certificate) []int {
	var signers, doubted, others []int
	for member := 1; member <= r.members; member++ {
		switch {
		case !Signed(certificate, member):
			others = append(others, member)
		case r.doubted[member].Load():
			doubted = append(doubted, member)
		default:
			signers = append(signers, member)
		}
	}
	return slices.Concat(signers, doubted, others)
}

// Signed reports whether a member's signature is on a certificate.
func Signed(certificate *api.Certificate, member int) bool {
	return slices.ContainsFunc(certificate.GetSignatures(), func(s *api.Certificate_Signature) bool {
		return int(s.GetMember()) == member
	})
}

type answer struct {
	piece
	err error
}

type gathering struct {
	*Gatherer
	certificate *api.Certificate
	needed      int
	fetch       Fetch
	answers     chan answer

	asked, unasked []int
	waiting        int
	held           []piece
	unreachable    int
}

func (g *gathering) askNext(ctx context.Context) {
	if len(g.unasked) == 0 {
		return
	}
	member := g.unasked[0]
	g.asked, g.unasked = append(g.asked, member), g.unasked[1:]
	g.waiting++
	go func() {
		ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
		defer cancel()
		data, err := g.fetch(ctx, member)
		g.answers <- answer{piece{member, data}, err}
	}()
}

// take returns the ballots if this answer completes them. If it shows that the
// members asked so far may not be enough, it asks another.
func (g *gathering) take(ctx context.Context, a answer) [][]byte {
	g.waiting--
	switch reason := api.ReasonOf(a.err); {
	case a.err == nil:
		// Every set without the new piece has been tried already.
		if ballots := g.search(ctx, []piece{a.piece}, g.held); ballots != nil {
			return ballots
		}
		if g.held = append(g.held, a.piece); len(g.held) < g.needed {
			return nil
		}
	case reason != api.Reason_REASON_NOT_FOUND && reason != api.Reason_REASON_GONE:
		g.unreachable++
	}
	g.askNext(ctx)
	return nil
}

// search tries every way to complete chosen from rest, since nothing but the
// outcome shows which piece is false.
func (g *gathering) search(ctx context.Context, chosen, rest []piece) [][]byte {
	if len(chosen) == g.needed {
		if ballots, err := rebuild(chosen); err == nil && g.matches(ballots) {
			for _, member := range g.asked {
				g.doubted[member].Store(!slices.ContainsFunc(chosen, func(p piece) bool { return p.member == member }))
			}
			return ballots
		}
		return nil
	}
	for i := 0; i < len(rest) && ctx.Err() == nil; i++ {
		if ballots := g.search(ctx, append(chosen, rest[i]), rest[i+1:]); ballots != nil {
			return ballots
		}
	}
	return nil
}

func (g *gathering) matches(ballots [][]byte) bool {
	return slices.EqualFunc(ballots, g.certificate.GetEntries(), func(data []byte, entry *api.Certificate_Entry) bool {
		digest := ballot.Digest(data)
		return bytes.Equal(digest[:], entry.GetBallotDigest())
	})
}

func (g *gathering) failure() error {
	if g.unreachable > 0 && len(g.held)+g.unreachable >= g.needed {
		return api.Refuse(api.Reason_REASON_UNAVAILABLE,
			"a batch takes %d sound pieces; %d members gave one and %d did not answer", g.needed, len(g.held), g.unreachable)
	}
	return api.Refuse(api.Reason_REASON_GONE,
		"a batch takes %d sound pieces, and only %d members still have one of any kind", g.needed, len(g.held))
}
