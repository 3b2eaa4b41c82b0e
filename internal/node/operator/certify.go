package operator

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/ballot"
	"github.com/quorumglass/quorumglass/internal/net/pieces"
	"github.com/quorumglass/quorumglass/internal/node/operator/piecestore"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/sys/sched"
)

const (
	// ballotsPerTask is a few milliseconds of work, which is little for a share
	// to wait behind. A batch's tasks run in turn: spread over processors they
	// cost more, and a busy member has other batches to fill those.
	ballotsPerTask = 16
	// voterPatience is a batch's deadline unless its poll closes sooner, so that
	// a poll that closes late is not starved by one that closes early.
	voterPatience = time.Second
)

var pieceBuffers = sync.Pool{New: func() any { return new([]byte) }}

// A certifier is the MemberService. It needs nothing from the watch, which may
// be behind the gateway's.
type certifier struct {
	*node
	repairer *repairer

	mu      sync.Mutex
	boxes   map[uint64]*ballotBox
	loading int
}

func newCertifier(n *node, repairer *repairer) *certifier {
	return &certifier{node: n, repairer: repairer, boxes: make(map[uint64]*ballotBox)}
}

// Certify implements MemberService. The ballots are only lent: see [rpc.Lend].
func (c *certifier) Certify(ctx context.Context, request *api.CertifyRequest) (*api.CertifyResponse, error) {
	signature, err := c.certify(ctx, request)
	if err != nil {
		c.metrics.refusals.WithLabelValues(cmp.Or(api.ReasonOf(err), api.Reason_REASON_UNAVAILABLE).Name()).Inc()
		return nil, err
	}
	return &api.CertifyResponse{Signature: signature}, nil
}

func (c *certifier) certify(ctx context.Context, request *api.CertifyRequest) ([]byte, error) {
	serials, err := serialsOf(request.Ballots)
	if err != nil {
		return nil, err
	}
	box, err := c.box(ctx, request.Job)
	if err != nil || len(serials) == 0 {
		return nil, err
	}
	deadline := time.UnixMilli(min(box.closesMs, c.ledger.Now().Add(voterPatience).UnixMilli()))
	verified, err := c.verify(ctx, box, deadline, request.Ballots, serials)
	if err != nil {
		return nil, err
	}

	buffer := pieceBuffers.Get().(*[]byte)
	defer pieceBuffers.Put(buffer)
	var batch ballot.Batch
	err = c.cpu.Do(ctx, sched.Ballots, deadline, c.metrics.timed("batch", func() (err error) {
		if batch, _, err = box.poll.NewBatch(verified); err == nil {
			*buffer, err = pieces.Append((*buffer)[:0], request.Ballots, box.poll.Job.Params().Threshold, box.member)
		}
		return records.Refusal(err)
	}))
	if err != nil {
		return nil, err
	}
	id := batch.ID()
	if err := c.keep(request.Job, piecestore.Piece{Batch: id, Serials: serials, Data: *buffer}); err != nil {
		return nil, err
	}
	c.metrics.ballots.Add(float64(len(serials)))
	return ballot.SignBatch(c.identity, id), nil
}

// serialsOf checks the shape of a batch.
func serialsOf(ballots [][]byte) ([]uint32, error) {
	if len(ballots) > ballot.MaxBatch {
		return nil, api.Refuse(api.Reason_REASON_TOO_LARGE, "a batch has at most %d ballots, not %d", ballot.MaxBatch, len(ballots))
	}
	serials := make([]uint32, len(ballots))
	for i, data := range ballots {
		credential, err := ballot.Peek(data)
		if err != nil {
			return nil, records.Refusal(err)
		}
		if serials[i] = credential.Serial; i > 0 && serials[i] <= serials[i-1] {
			return nil, api.Refuse(api.Reason_REASON_MALFORMED, "serial %d follows %d, and a batch's serials must rise", serials[i], serials[i-1])
		}
	}
	return serials, nil
}

// verify checks every ballot. Its refusal names all the offenders, and gives
// the first one's reason.
func (c *certifier) verify(ctx context.Context, box *ballotBox, deadline time.Time, ballots [][]byte, serials []uint32) ([]*ballot.Ballot, error) {
	verdicts := make([]ballot.Verdict, len(ballots))
	for from := 0; from < len(ballots); from += ballotsPerTask {
		to := min(from+ballotsPerTask, len(ballots))
		err := c.cpu.Do(ctx, sched.Ballots, deadline, c.metrics.timed("verify", func() error {
			box.verify(verdicts[from:to], serials[from:to], ballots[from:to])
			return nil
		}))
		if err != nil {
			return nil, err
		}
	}

	var refusal *api.Refusal
	var verified []*ballot.Ballot
	for i, verdict := range verdicts {
		fault := verdict.Err
		if fault == nil {
			verified = append(verified, verdict.Ballot)
			continue
		}
		if refusal == nil {
			refusal = api.Refuse(api.ReasonOf(records.Refusal(fault)), "the ballot of serial %d: %v", serials[i], fault)
		}
		refusal.Serials = append(refusal.Serials, serials[i])
	}
	if refusal != nil {
		return nil, refusal
	}
	return verified, nil
}

// keep returns nil once a piece is on disk.
func (n *node) keep(job uint64, piece piecestore.Piece) error {
	err := n.store.Put(job, piece)
	if over, ok := errors.AsType[*piecestore.QuotaError](err); ok {
		refusal := api.Refuse(api.Reason_REASON_OVERLOADED, "some of these serials have been in too many batches: send each ballot alone")
		refusal.Serials = over.Serials
		return refusal
	}
	if err != nil {
		return n.diskFailure(job, err)
	}
	n.metrics.storedBytes.Add(float64(len(piece.Data)))
	return nil
}
