package boxclient

// A member follows its poll's close at the box that will carry its share, since no share is checked before that box has read of the total.

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/rpc"
)

// readyWithin is how soon a box answers, over a new connection, if it had the news before it was asked.
const readyWithin = 500 * time.Millisecond

// A Following is a member's wait for a poll's total and its end.
type Following struct {
	Request *api.FollowCloseRequest
	// Overdue has another box asked too, unless enough have been that one is honest. The wait is long by nature,
	// so it has no patience or probes of its own: those of thousands would be most of a box's work.
	Overdue <-chan struct{}
	// Hear is given each message of each box, one at a time and unchecked. After an error, that box is left for the next.
	Hear func(*api.FollowCloseResponse) (done bool, err error)
}

// FollowClose returns nil once Hear is done, or an error once every box has failed.
func (s *Shard) FollowClose(ctx context.Context, f Following) (failure error) {
	if s.boxes[0].address.Load() == nil {
		return api.Refuse(api.Reason_REASON_NOT_ALLOWED, "the boxes of shard %d are inside the replicas, whose watches tell of its polls", s.number)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	unasked, said := s.tellers(f.Request), make(chan saying)
	var asked []*listener
	askNext := func() {
		if len(unasked) > 0 {
			asked, unasked = append(asked, s.listen(ctx, unasked[0], f.Request, said)), unasked[1:]
		}
	}
	for askNext(); len(asked) > 0; {
		latest := asked[len(asked)-1]
		select {
		case <-ctx.Done():
			return rpc.Refusal(ctx.Err())
		case <-f.Overdue:
			if len(asked) <= len(s.boxes)-s.quorum && len(unasked) > 0 { // all of which may be liars
				go s.probeAwake(ctx, unasked[0])
				askNext()
			}
		case <-latest.down:
			latest.down = nil
			askNext()
		case m := <-said:
			place := slices.Index(asked, m.from)
			if place < 0 {
				continue // it has been left
			}
			done, err := false, m.err
			if err == nil {
				done, err = f.Hear(m.response)
			}
			if err != nil {
				m.from.leave()
				if failure, asked = rpc.Refusal(err), slices.Delete(asked, place, place+1); m.from == latest {
					askNext()
				}
				continue
			}
			s.noteTold(asked, place)
			if done {
				return nil
			}
		}
	}
	return failure
}

func (s *Shard) probeAwake(ctx context.Context, peer int) {
	if _, err := s.Status(ctx, uint32(peer+1)); err == nil {
		s.awakeAt.Store(new(time.Now()))
	}
}

// IsOnlyLate reports whether a box that was asked for overdue news has lately answered a probe.
func (s *Shard) IsOnlyLate() bool {
	const lately = 3 * time.Second
	at := s.awakeAt.Load()
	return at != nil && time.Since(*at) < lately
}

// Silence returns how long it is since so many boxes have spoken that one of them is honest.
func (s *Shard) Silence() time.Duration {
	silences := make([]time.Duration, len(s.boxes))
	for peer := range silences {
		silences[peer] = time.Since(s.Health.HeardAt(peer))
	}
	slices.Sort(silences)
	return silences[len(s.boxes)-s.quorum]
}

// tellers orders the boxes. Any will do for an end, so that is asked of one to which there is a connection.
func (s *Shard) tellers(request *api.FollowCloseRequest) []int {
	order := Carriers(request.Job, len(s.boxes))
	if at := slices.Index(order, int(s.lastTeller.Load())-1); at > 0 && !request.WithTotal {
		order = slices.Concat(order[at:], order[:at])
	}
	return s.Health.Sort(order)
}

// noteTold shuns the boxes that have kept back news which one that was asked later had ready. They would be as slow with a share.
func (s *Shard) noteTold(asked []*listener, place int) {
	teller := asked[place]
	s.Health.Heard(teller.peer)
	s.lastTeller.Store(int32(teller.peer + 1))
	for _, earlier := range asked[:place] {
		if !earlier.spoke && time.Since(teller.began) < readyWithin {
			s.Health.Shun(earlier.peer)
		}
	}
	teller.spoke = true
}

// A listener reads one box's stream.
type listener struct {
	peer  int
	began time.Time
	spoke bool
	down  <-chan struct{}
	leave context.CancelFunc
}

type saying struct {
	from     *listener
	response *api.FollowCloseResponse
	err      error
}

func (s *Shard) listen(ctx context.Context, peer int, request *api.FollowCloseRequest, said chan<- saying) *listener {
	ctx, leave := context.WithCancel(ctx)
	l := &listener{peer: peer, began: time.Now(), down: s.Health.Down(peer), leave: leave}
	say := func(response *api.FollowCloseResponse, err error) {
		select {
		case said <- saying{l, response, err}:
		case <-ctx.Done():
		}
	}
	go func() {
		stream, err := s.boxes[peer].members.FollowClose(ctx, request)
		if err != nil {
			say(nil, err)
			return
		}
		defer stream.Close()
		defer leave()                                // first, or Close would wait to drain the stream
		for i := 0; i < 2 && stream.Receive(); i++ { // the total, and the end
			say(stream.Msg(), nil)
		}
		say(nil, cmp.Or[error](stream.Err(), api.Refuse(api.Reason_REASON_UNAVAILABLE, "keeper %d's box did not prove the poll's end", peer+1)))
	}()
	return l
}
