package stream

import (
	"bytes"
	"context"
	"crypto/sha256"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/hedge"
)

// Homes is how many of the network's gateways an operator stays in touch with
// while it only keeps pieces: the first that answer, in the order of [Rank].
const Homes = 2

// Rank returns the gateways in the order in which an operator tries them, which
// is also the order in which to look for it. Adding or removing a gateway leaves
// the order of the others as it was.
func Rank(operator []byte, gateways []*api.Gateway) []*api.Gateway {
	place := func(gateway *api.Gateway) []byte {
		hash := sha256.Sum256(slices.Concat([]byte("quorumglass home\n"), operator, gateway.GetKey()))
		return hash[:]
	}
	return slices.SortedFunc(slices.Values(gateways), func(a, b *api.Gateway) int { return bytes.Compare(place(a), place(b)) })
}

// PulseEvery is how often a [Pulse] should be taken. A gateway that hangs is then noticed within three times that.
const PulseEvery = 5 * time.Second

// A Pulse tells whether a gateway's process still answers. Its kernel keeps an idle stream alive though it hangs.
type Pulse struct {
	stream   *Stream
	taken    time.Time
	received int64
	pinged   bool
	silent   bool
}

// Silent reports whether a stream, which may be nil, has brought nothing since it was pinged. It pings one that has been quiet.
func (p *Pulse) Silent(s *Stream, now time.Time) bool {
	if s != p.stream {
		*p = Pulse{stream: s}
	}
	if s == nil || now.Sub(p.taken) < PulseEvery {
		return p.silent
	}
	received := s.socket.received.Load()
	quiet := received == p.received
	if quiet && !p.pinged {
		s.ping()
	}
	p.taken, p.received, p.silent, p.pinged = now, received, quiet && p.pinged, quiet
	return p.silent
}

// gatewayPatience is how long one gateway is waited for before the next is asked too.
const gatewayPatience = time.Second

// AskAny puts a request to one gateway after another until settles accepts what
// one says, and returns that. Failing that it returns their gravest refusal.
func AskAny(ctx context.Context, gateways []*Stream, method Method, request proto.Message, settles func([]byte, error) bool) (reply []byte, err error) {
	call := hedge.Call[[]byte]{Health: hedge.NewHealth(len(gateways), nil), Patience: gatewayPatience}
	var stalled []int
	for i, s := range gateways {
		if s.stalled() {
			stalled = append(stalled, i)
		} else {
			call.Peers = append(call.Peers, i)
		}
	}
	call.Peers = append(call.Peers, stalled...)
	err = api.Refuse(api.Reason_REASON_UNAVAILABLE, "no gateway could give it")
	call.Ask = func(ctx context.Context, i int) ([]byte, error) { return gateways[i].Ask(ctx, method, request) }
	call.Weigh = func(_ int, body []byte, refusal error) hedge.Verdict {
		if settles(body, refusal) {
			reply, err = body, refusal
			return hedge.Done
		}
		if refusal != nil && api.ReasonOf(err).Retryable() {
			err = refusal
		}
		return hedge.Drop
	}
	hedge.Run(ctx, call)
	return reply, err
}

// stalled reports whether the other end has yet to answer a call that was given up on.
func (s *Stream) stalled() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, a := range s.asked {
		if a.withdrawn {
			return true
		}
	}
	return false
}
