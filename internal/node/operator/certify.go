package operator

import (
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

// ballotsPerTask is a few milliseconds of work, which is little for a share
// to wait behind. A batch's tasks run in turn: spread over processors they
// cost more, and a busy member has other batches to fill those.
const ballotsPerTask = 16

var pieceBuffers = sync.Pool{New: func() any { return new([]byte) }}

// A certifier answers the gateways.
type certifier struct {
	*node
	repairer *repairer

	mu    sync.Mutex
	boxes map[uint64]*ballotBox
}

func newCertifier(n *node, repairer *repairer) *certifier {
	return &certifier{node: n, repairer: repairer, boxes: make(map[uint64]*ballotBox)}
}

// certify returns the signature of a batch from the gateway with some place among
// the poll's. The ballots are only lent.
func (c *certifier) certify(ctx context.Context, job uint64, gateway int, ballots [][]byte) ([]byte, error) {
	serials, err := serialsOf(ballots)
	if err != nil {
		return nil, err
	}
	box, err := c.box(ctx, job)
	if err != nil || len(serials) == 0 {
		return nil, err
	}
	// Batches are served as they come. If a poll that closes sooner went first, its
	// gateway could starve the others. As it is, each can put only its window ahead.
	deadline := time.Now()
	verified, err := c.verify(ctx, box, deadline, ballots, serials)
	if err != nil {
		return nil, err
	}

	buffer := pieceBuffers.Get().(*[]byte)
	defer pieceBuffers.Put(buffer)
	var batch ballot.Batch
	err = c.cpu.DoBy(ctx, sched.Bulk, deadline, c.metrics.timed("batch", func() (err error) {
		batch, _, err = box.poll.NewBatch(verified)
		if err == nil {
			params := box.poll.Job.Params()
			*buffer, batch.PiecesRoot = pieces.Append((*buffer)[:0], ballots, params.Members, params.Threshold, box.member)
		}
		return records.Refusal(err)
	}))
	if err != nil {
		return nil, err
	}
	id := batch.ID()
	if err := c.keep(job, piecestore.Piece{Batch: id, Serials: serials, Gateway: uint8(gateway), Data: *buffer}); err != nil {
		return nil, err
	}
	if err := c.seats.maySign(job); err != nil {
		return nil, err
	}
	c.metrics.ballots.Add(float64(len(serials)))
	return ballot.SignBatch(c.identity, id), nil
}

// serialsOf checks the shape of a batch.
func serialsOf(ballots [][]byte) ([]uint32, error) {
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
		err := c.cpu.DoBy(ctx, sched.Bulk, deadline, c.metrics.timed("verify", func() error {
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
	err := n.dataFolder.timed(func() error { return n.store.Put(job, piece) })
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
