package pieces

import (
	"bytes"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/ballot"
	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
	"github.com/quorumglass/quorumglass/internal/net/hedge"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

const (
	// hedgeDelay is how long Gather waits for a piece before it asks one more operator.
	hedgeDelay = 150 * time.Millisecond
	// An operator has leastPatience, and patiencePerBallot for each ballot's worth of its piece.
	// That lets it send the four pieces that it may be asked for at once through a link of half a megabit.
	leastPatience, patiencePerBallot = 15 * time.Second, 2 * time.Second
)

// Patience is how long a silent operator can keep Gather from giving up on a batch of so
// many ballots. It is longest for a threshold of 1, when each piece is the whole batch.
func Patience(ballots, threshold int) time.Duration {
	return leastPatience + patiencePerBallot*time.Duration(min(ballots, ballot.MaxBatch)/Needed(threshold))
}

// A Fetch asks one operator for its piece. An error with the reason NotFound or
// Gone means that it has none; any other, that it could not be asked.
// It is called concurrently, and must return soon after ctx ends.
type Fetch func(ctx context.Context, operator []byte) ([]byte, error)

// A Gatherer rebuilds batches. It remembers which operators were of no use last
// time, so that a paused one delays a few batches and not all of them. The zero
// value is ready, and it is safe for concurrent use.
type Gatherer struct {
	doubted sync.Map // of operators' keys
}

// CanCode reports whether a record from the ledger has a committee that batches can be coded for.
func CanCode(job *api.Job) bool {
	members := len(job.GetDrawn().GetCommittee())
	return members >= 1 && members <= bfv.MaxMembers && int(job.Spec().GetThreshold()) <= members
}

// Gather rebuilds the ballots of a certificate that the caller trusts, in the
// order of its entries. It asks as few operators as it can: the signers and
// keepers first, and then whoever else may have taken over from them.
//
// It fails with the reason Gone if the ballots could not be rebuilt even with
// the operators that did not answer, and otherwise with Unavailable.
func (r *Gatherer) Gather(ctx context.Context, job *api.Job, keepers records.Keepers, certificate *api.Certificate, fetch Fetch) ([][]byte, error) {
	members, threshold := len(job.Drawn.Committee), int(job.Spec().Threshold)
	sources := r.askingOrder(job, keepers, certificate)
	needed, held, unreachable := Needed(threshold), map[int][]byte{}, 0
	ask := func(ctx context.Context, i int) ([]byte, error) {
		r.doubted.Store(string(sources[i].operator), true) // until it gives a true piece
		ctx, cancel := context.WithTimeout(ctx, Patience(len(certificate.GetEntries()), threshold))
		defer cancel()
		return fetch(ctx, sources[i].operator)
	}
	weigh := func(i int, piece []byte, err error) hedge.Verdict {
		seat, reason := sources[i].seat, api.ReasonOf(err)
		if err != nil && reason != api.Reason_REASON_NOT_FOUND && reason != api.Reason_REASON_GONE {
			unreachable++
		}
		if err != nil || held[seat] != nil || !Check(certificate.PiecesRoot, members, seat, piece) {
			return hedge.Drop
		}
		r.doubted.Delete(string(sources[i].operator))
		held[seat] = piece
		if len(held) < needed {
			return hedge.Keep
		}
		return hedge.Done
	}
	health := hedge.NewHealth(len(sources), nil)
	hedge.Run(ctx, hedge.Call[[]byte]{Peers: health.From(0), Health: health, Want: needed, Patience: hedgeDelay, Ask: ask, Weigh: weigh})

	switch {
	case len(held) == needed:
		ballots, err := Rebuild(held, members, threshold)
		if err != nil || !Matches(ballots, certificate) {
			return nil, api.Refuse(api.Reason_REASON_GONE, "every signer of this batch signed for pieces that are not of its ballots")
		}
		return ballots, nil
	case ctx.Err() != nil:
		return nil, api.Refuse(api.Reason_REASON_UNAVAILABLE, "gathering a batch: %v", ctx.Err())
	case len(held)+unreachable >= needed:
		return nil, api.Refuse(api.Reason_REASON_UNAVAILABLE,
			"a batch takes %d sound pieces; %d members gave one and %d did not answer", needed, len(held), unreachable)
	}
	return nil, api.Refuse(api.Reason_REASON_GONE, "a batch takes %d sound pieces, and only %d members still have one", needed, len(held))
}

// A source is an operator that may have one seat's piece.
type source struct {
	operator []byte
	seat     int
}

// askingOrder lists those who should have a piece, and then the rest. Low seats
// go first, because their pieces need no decoding.
func (r *Gatherer) askingOrder(job *api.Job, keepers records.Keepers, certificate *api.Certificate) []source {
	var likely, doubted, others []source
	add := func(operator []byte, seat int, shouldHave bool) {
		switch _, isDoubted := r.doubted.Load(string(operator)); {
		case len(operator) == 0:
		case !shouldHave:
			others = append(others, source{operator, seat})
		case isDoubted:
			doubted = append(doubted, source{operator, seat})
		default:
			likely = append(likely, source{operator, seat})
		}
	}
	for i, member := range job.Drawn.Committee {
		seat, keeper := i+1, keepers.At(i+1)
		add(keepers.Holder(job, seat), seat, keeper.GetWhole() || (len(keeper.GetFrom()) == 0 && Signed(certificate, seat)))
		// A seat's earlier holders are there until it has been handed over.
		add(keeper.GetFrom(), seat, !keeper.GetWhole())
		if len(keeper.GetFrom()) > 0 && !bytes.Equal(keeper.From, member.GetOperator()) {
			add(member.GetOperator(), seat, false)
		}
	}
	return slices.Concat(likely, doubted, others)
}

// Signed reports whether a member's signature is on a certificate.
func Signed(certificate *api.Certificate, member int) bool {
	return slices.ContainsFunc(certificate.GetSignatures(), func(s *api.Certificate_Signature) bool {
		return int(s.GetMember()) == member
	})
}

// Check reports whether a piece is the one that a root fixes for a seat.
func Check(root []byte, members, seat int, piece []byte) bool {
	size := len(piece) - pathSize(members)
	if size <= 0 || seat < 1 || seat > members {
		return false
	}
	hashes := newHasher(1)
	hashes.add([][]byte{piece[:size]})
	got := climb(hashes.leaves()[0], seat, piece[size:])
	return bytes.Equal(got[:], root)
}
