package boxclient

// A member sends its piece to one box, its carrier, and to the next as well if that shows no progress.

import (
	"cmp"
	"context"
	"net/http/httptrace"
	"net/textproto"
	"slices"
	"sync"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/hedge"
	"github.com/quorumglass/quorumglass/internal/net/rpc"
)

const (
	// carrierSilence, and two round trips, is how long a carrier may at first show no progress.
	carrierSilence = 150 * time.Millisecond
	// unknownRoundTrip stands in until one has been timed.
	unknownRoundTrip = 80 * time.Millisecond
	// uploadSilence is for a carrier that has begun to read. On a thin link its reports are far apart, and a second copy would slow the first.
	uploadSilence = 2 * time.Second
	// longestTrust is how long after the upload a carrier is counted on, whatever it says, unless others are as slow.
	longestTrust = 2 * time.Second
	// silentTrust is how long a box that has the piece is taken to go on with it, if it says that it is stuck or says no more.
	silentTrust = 20 * time.Second
	// In a rush a box that is well may be slow even to say so, and each copy adds to the load. So does that of a dealing, which is in no hurry.
	rushStretch = 4
)

// NextSign is how soon a carrier must speak again, once it has had a piece for so long. Each sign wakes
// an operator, which costs more than the message does. So a long wait has few, and a rush fewer.
func NextSign(request *api.CarryRequest, had time.Duration) time.Duration {
	return max(time.Duration(request.GetPatienceMs())*time.Millisecond, carrierSilence)*2/3 + had/2
}

// A Delivery is one dealing or share on its way to a carrier.
type Delivery struct {
	Job uint64
	// Write is nil in a replica's call to have the shard show that it serves.
	Write      *api.SignedWrite
	Attachment []byte
	// First is the keeper to ask first. With 0 it is the one that all of the job's members prefer.
	First uint32
	// Heard, if set, is given every message of every carrier. It may be called concurrently, and just after Carry has returned.
	Heard func(keeper uint32, response *api.CarryResponse)
	// Assured, if set, is told in the same way until when so many boxes have the piece that one must be honest and in working order.
	// Until then the shard or the ledger is only busy or out, and a copy by way of a replica would add to that.
	Assured func(until time.Time)
}

// Carry returns nil once a carrier says that the ledger has taken the piece. It returns a lasting refusal once most
// boxes have given one, and otherwise goes on until ctx ends. One box is enough for TooLate, which is how all spare work ends.
// No answer proves anything: only the log does.
func (s *Shard) Carry(ctx context.Context, d Delivery) error {
	c := s.newCarrying(d)
	order, refusals := Carriers(d.Job, len(s.boxes)), 0
	if at := slices.Index(order, int(d.First)-1); at > 0 {
		order = slices.Concat(order[at:], order[:at])
	}
	var refusal, failure error
	err := hedge.Run(ctx, hedge.Call[struct{}]{
		Peers: order, Health: s.Health, Patience: c.patience, Vouched: c.vouched,
		Ask: func(ctx context.Context, peer int) (struct{}, error) { return struct{}{}, c.ask(ctx, peer) },
		Weigh: func(peer int, _ struct{}, err error) hedge.Verdict {
			switch {
			case err == nil:
				return hedge.Done
			case mayPass(err):
				failure = err
				return hedge.Retry
			}
			if refusal, refusals = err, refusals+1; api.ReasonOf(err) == api.Reason_REASON_TOO_LATE {
				refusals = len(s.boxes)
			}
			return hedge.Drop
		},
		GiveUp: func() bool { return 2*refusals > len(s.boxes) },
	})
	switch {
	case err == nil:
		return nil
	case 2*refusals > len(s.boxes):
		return refusal
	}
	return api.Refuse(api.Reason_REASON_UNAVAILABLE, "no ballot box has carried this to the ledger: %v", cmp.Or(failure, refusal, err))
}

// mayPass includes the refusals of a box that has yet to read of the job's stage.
func mayPass(err error) bool {
	reason := api.ReasonOf(err)
	return reason.Retryable() || reason == api.Reason_REASON_TOO_EARLY
}

// Connect opens a connection to the box that a job's work will go to, and times a round trip. It learns of a dead box meanwhile.
func (s *Shard) Connect(ctx context.Context, job uint64) error {
	return hedge.Run(ctx, hedge.Call[*api.GetBoxStatusResponse]{
		Peers: Carriers(job, len(s.boxes)), Health: s.Health, Patience: uploadSilence,
		Ask: func(ctx context.Context, peer int) (*api.GetBoxStatusResponse, error) {
			var sent time.Time
			status, err := s.Status(httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { sent = time.Now() }}), uint32(peer+1))
			if err == nil {
				s.noteRoundTrip(time.Since(sent))
			}
			return status, err
		},
		Weigh: func(peer int, _ *api.GetBoxStatusResponse, err error) hedge.Verdict {
			if err != nil {
				s.Health.Shun(peer)
				return hedge.Drop
			}
			return hedge.Done
		},
	})
}

// noteRoundTrip believes a short time at once, and a long one slowly, since the box may only have been busy.
func (s *Shard) noteRoundTrip(took time.Duration) {
	if known := time.Duration(s.roundTrip.Load()); 0 < known && known < took {
		took = known + (min(took, time.Second)-known)/4
	}
	s.roundTrip.Store(int64(max(min(took, time.Second), 1)))
}

func (s *Shard) newCarrying(d Delivery) *carrying {
	silence := carrierSilence
	if s.Health.Rush.Load() || len(d.Attachment) > rpc.LargeBody {
		silence *= rushStretch
	}
	return &carrying{
		Delivery: d, shard: s, until: make([]time.Time, len(s.boxes)), working: make([]time.Time, len(s.boxes)), holding: make([]time.Time, len(s.boxes)),
		request:  &api.CarryRequest{Shard: s.number, Write: d.Write, PatienceMs: uint32(silence.Milliseconds())},
		patience: silence + 2*cmp.Or(time.Duration(s.roundTrip.Load()), unknownRoundTrip),
	}
}

// carrying is a delivery under way.
type carrying struct {
	Delivery
	shard    *Shard
	request  *api.CarryRequest // but for its attachment
	patience time.Duration

	mu sync.Mutex
	// until is how long each box is counted on for the progress that it has shown.
	until []time.Time
	// working is by when each box that has the piece is to speak again.
	working []time.Time
	// holding is the same, or later for a box that is stuck or silent. That is a reason to try the other boxes, but a replica could only do so too.
	holding []time.Time
}

// vouched never looks further ahead than one patience, so that the race sees it when an upload's long allowance ends early.
func (c *carrying) vouched(peer int) time.Time {
	c.mu.Lock()
	defer c.mu.Unlock()
	until := slices.MaxFunc([]time.Time{c.until[peer], c.assuredUntil(c.working)}, time.Time.Compare)
	return slices.MinFunc([]time.Time{until, time.Now().Add(c.patience)}, time.Time.Compare)
}

// assuredUntil needs c.mu held.
func (c *carrying) assuredUntil(byBox []time.Time) time.Time {
	return slices.SortedFunc(slices.Values(byBox), time.Time.Compare)[c.shard.quorum-1]
}

// hear notes that a box is to speak again within some time, and is counted on by itself for no more than trust.
// It will have the piece for at least holds.
func (c *carrying) hear(peer int, within, trust, holds time.Duration) {
	c.mu.Lock()
	now := time.Now()
	c.working[peer], c.until[peer] = now.Add(within), now.Add(min(within, trust))
	c.holding[peer] = now.Add(max(within, holds))
	assured := c.assuredUntil(c.holding)
	c.mu.Unlock()
	if c.Assured != nil {
		c.Assured(assured)
	}
}

func (c *carrying) countOn(peer int, d time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.until[peer] = time.Now().Add(d)
}

// ask sends the piece to one box, and follows it to the end.
func (c *carrying) ask(ctx context.Context, peer int) error {
	defer c.hear(peer, 0, 0, 0)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	uploading := func() { c.countOn(peer, uploadSilence) }
	ctx = httptrace.WithClientTrace(hedge.OnMove(ctx, uploading), &httptrace.ClientTrace{
		GotConn:        func(httptrace.GotConnInfo) { c.countOn(peer, c.patience) },
		Got1xxResponse: firstOnly(uploading),
	})
	const attachmentField = 3
	stream, err := c.shard.boxes[peer].work.Carry(rpc.Attach(ctx, rpc.Field(attachmentField, c.Attachment)), c.request)
	if err != nil {
		return rpc.Refusal(err)
	}
	defer stream.Close()
	var arrived time.Time
	for stream.Receive() {
		said := stream.Msg()
		c.shard.Health.Heard(peer)
		if arrived.IsZero() {
			arrived = time.Now()
		}
		if said.Step == api.CarryResponse_STEP_UNSPECIFIED { // it is stuck
			c.hear(peer, 0, 0, silentTrust)
		} else {
			c.hear(peer, c.patience+time.Since(arrived), longestTrust-time.Since(arrived), silentTrust)
		}
		if c.Heard != nil {
			c.Heard(uint32(peer+1), said)
		}
		if said.Step == api.CarryResponse_STEP_TAKEN {
			return nil
		}
	}
	return cmp.Or[error](rpc.Refusal(stream.Err()), api.Refuse(api.Reason_REASON_UNAVAILABLE, "keeper %d's box dropped the work", peer+1))
}

// firstOnly hears a carrier say that it is ready to read. Later reports count only if they bring news.
func firstOnly(heard func()) func(int, textproto.MIMEHeader) error {
	once := sync.OnceFunc(heard)
	return func(int, textproto.MIMEHeader) error {
		once()
		return nil
	}
}
