package courier

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/boxclient"
	"github.com/quorumglass/quorumglass/internal/net/hedge"
	"github.com/quorumglass/quorumglass/internal/net/rpc"
	"github.com/quorumglass/quorumglass/internal/sys/sched"
	"github.com/quorumglass/quorumglass/internal/sys/sleep"
)

var errStalled = errors.New("the piece has not reached a box")

// A Piece is a dealing or a share.
type Piece struct {
	Errand
	Member     int
	Write      *api.Write
	Attachment []byte
	// Combine, for a share, returns the Publish that some shares give. They are only a carrier's word, but the ledger checks a result itself.
	Combine func([]*api.Share) (*api.Write, error)
}

// Send signs a piece once, and so sends the same bytes wherever it goes. A carrier's word ends nothing: Send
// goes on until Q replicas say that they need no more of it. End ctx when the stage ends, which as a rule is first.
func (c *Courier) Send(ctx context.Context, p Piece) error {
	return c.ledger.DeliverBy(ctx, p.Deadline, c.identity, p.Write, func(ctx context.Context, signed *api.SignedWrite) error {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		s := &sending{Courier: c, Piece: p, request: &api.SubmitRequest{Write: signed, Attachment: p.Attachment}}
		if !p.isForBoxes() {
			_, err := c.ledger.Submit(ctx, s.request)
			return err
		}
		if err := s.begin(ctx); err != nil {
			return err
		}
		return s.ensure(ctx)
	})
}

// sending is one signed piece on its way.
type sending struct {
	*Courier
	Piece
	request *api.SubmitRequest
	// combined has the keepers whose boxes have been answered with a result.
	combined sync.Map
	// settled says that some carrier claims that the log has no more need of it.
	settled atomic.Bool
	// held says that so many boxes have had it at once that one is honest, and that they have not refused it since.
	held atomic.Bool
	// refused says that most boxes will not have it.
	refused atomic.Bool
}

// begin sends the piece by the best way, and returns once that has had its time.
func (s *sending) begin(ctx context.Context) error {
	if shard := s.shardOf(s.Job); shard != nil {
		s.carry(ctx, shard)
	} else if shard, err := s.boxes.Shard(s.Job.Requested.Shard); err == nil && s.isCrowded() {
		go s.carry(ctx, shard) // they may only be slow, and the other way may be rationed
	} else if err := s.relay(ctx); err != nil && !isNeedless(err) {
		return err
	} else {
		sleep.For(ctx, s.patience(s.Errand))
	}
	return rpc.Refusal(ctx.Err())
}

// carry leaves a carrier that has the piece to go on with it, for as long as ctx lasts.
func (s *sending) carry(ctx context.Context, shard *boxclient.Shard) {
	carrying, giveUp := context.WithCancel(ctx)
	moved, arrived := make(chan struct{}, 1), make(chan struct{}, 1)
	delivery := boxclient.Delivery{Job: s.Job.Id, Write: s.request.Write, Attachment: s.Attachment}
	delivery.Heard = func(keeper uint32, response *api.CarryResponse) {
		sleep.Wake(arrived)
		if len(response.Shares) > 0 && s.Combine != nil {
			s.combine(carrying, shard, keeper, response.Shares)
		}
	}
	var assured atomic.Pointer[time.Time]
	assured.Store(new(time.Time))
	delivery.Assured = func(until time.Time) {
		if assured.Store(&until); time.Until(until) > 0 {
			s.held.Store(true)
		}
	}
	upload := func() error {
		go func() {
			// Too late is how a spare piece ends. Any other refusal sends it to the replicas at once.
			if err := shard.Carry(hedge.OnMove(carrying, func() { sleep.Wake(moved) }), delivery); err == nil || isNeedless(err) {
				s.settled.Store(true)
			} else if carrying.Err() == nil {
				s.held.Store(false)
				s.refused.Store(true)
				giveUp()
			}
			sleep.Wake(arrived)
		}()
		if !s.awaitUpload(carrying, moved, arrived) {
			s.doubt(shard, s.Job)
			return errStalled
		}
		return nil
	}
	context.AfterFunc(ctx, giveUp)
	// On a slow link, large pieces that went together would all be late.
	var err error
	if len(s.Attachment) > rpc.LargeBody {
		err = s.uplink.DoFor(carrying, sched.Bulk, s.Deadline, s.Job.Id, upload)
	} else {
		err = upload()
	}
	if err != nil {
		if !s.isCrowded() { // or it may only stand in a queue
			giveUp()
		}
		return
	}
	// While an honest box is at work on the piece, the replicas could only add to its load. If every member
	// turned to them once the queue was a few seconds long, that would never get shorter.
	last := s.halfway()
	for wait := s.patience(s.Errand); wait > 0 && sleep.For(carrying, wait) == nil; {
		wait = min(time.Until(*assured.Load()), time.Until(last), longestPatience)
	}
}

// awaitUpload reports false if the piece stands still, or has used half of its time on the way.
func (s *sending) awaitUpload(ctx context.Context, moved, arrived <-chan struct{}) bool {
	patience := s.patience(s.Errand)
	for last := s.halfway(); ; {
		select {
		case <-moved:
		case <-time.After(min(patience, time.Until(last))):
			return false
		case <-arrived:
			return true
		case <-ctx.Done():
			return true
		}
	}
}

// halfway returns the moment, by this machine's clock, at which half of the time that is left will have passed.
func (s *sending) halfway() time.Time { return time.Now().Add(s.Deadline.Sub(s.ledger.Now()) / 2) }

// combine reports no failure, since the members publish as ever once the ledger shows the shares.
func (s *sending) combine(ctx context.Context, shard *boxclient.Shard, keeper uint32, shares []*api.Share) {
	if _, done := s.combined.LoadOrStore(keeper, nil); done {
		return
	}
	if publish, err := s.Combine(shares); err == nil {
		s.ledger.DeliverBy(ctx, s.Deadline, s.identity, publish, func(ctx context.Context, signed *api.SignedWrite) error {
			return shard.Combine(ctx, keeper, signed)
		})
	}
}

// isNeedless is true of the refusals that only mean that others, or another copy, were quicker.
func isNeedless(err error) bool {
	return api.ReasonOf(err) == api.Reason_REASON_TOO_LATE || api.ReasonOf(err) == api.Reason_REASON_DUPLICATE
}
