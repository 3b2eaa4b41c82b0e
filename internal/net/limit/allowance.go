package limit

import (
	"bytes"
	"cmp"
	"context"
	"io"
	"log/slog"
	"math/bits"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/rpc"
	"github.com/quorumglass/quorumglass/internal/protocol/wire"
)

const (
	// PerRequest is what any request costs, in memory and of a rate: its goroutine, its buffers and its work.
	PerRequest = 16 << 10
	// Bulky is the deposit of a request whose reply may be megabytes.
	Bulky = 256 << 10

	// transferTime is how long a stride of a body or a reply may take. It suits a phone on a poor connection.
	transferTime = time.Minute
	stride       = 64 << 10
	// maxRefusing bounds the refusals that wait to be read.
	maxRefusing = 1024

	// A request that is not plain protobuf cannot be measured before it is decoded, so it
	// must be short, and is charged for the worst. The strings in JSON are apart: they are only copied.
	maxUnmeasured, unmeasuredGrowth, stringCopies = 256 << 10, 64, 4
)

// An Allowance is what one kind of caller may use of a server.
type Allowance struct {
	// Name says in a refusal whose allowance it is, or for what.
	Name string
	// Memory is for requests under way and their replies, in bytes.
	Memory *Budget
	// Rate, if set, is for replies, in bytes a second. Each also costs PerRequest.
	Rate *Rate
	// Waste, if set, takes the place of Rate for the bytes that were fetched for a reply and
	// not read. Those who read nothing then run into it, and leave Rate to those who do.
	Waste *Rate
	// Queue, if set, is where requests wait for a processor once they have been read.
	Queue *Queue
	// Lane, if set, is where they do the work that they give to [InTurn].
	Lane *Lane

	refused atomic.Uint64
}

// Refused counts the requests that were turned away or evicted.
func (a *Allowance) Refused() uint64 { return a.refused.Load() }

// AwaitTurn waits as long as a caller's request would for its turn, or until ctx ends.
func (a *Allowance) AwaitTurn(ctx context.Context, caller Caller, rank uint64) error {
	return a.Queue.wait(ctx, a, caller, rank)
}

// A Route is one kind of request.
type Route struct {
	MaxBody int
	// Memory is held besides PerRequest.
	Memory int
	// Deposit is spent of the rate until the size of the reply is known.
	Deposit int
	// Urgent requests wait for no turn.
	Urgent bool
	// Requests with a Rank wait only for those of a lower or equal one, and for the turns that are kept for the rest.
	Rank uint64
	// A Streamed request must declare its length, and Serve reads the body itself.
	Streamed bool
	// Serve is given the whole body, and may keep it.
	Serve func(w http.ResponseWriter, r *http.Request, body []byte)
}

// Serve charges a request to a caller, from its first byte to the last of its reply.
func (a *Allowance) Serve(w http.ResponseWriter, r *http.Request, caller Caller, route Route) {
	t, ctx := newTicket(w, r, a, caller)
	err := t.serve(r.WithContext(ctx), route)
	if t.conn.noteEnded(); r.ProtoMajor == 1 {
		t.conn.noteAnswered()
	} else {
		t.conn.noteShared()
	}
	err = cmp.Or(t.ended(), err)
	if err == nil {
		return
	}
	if t.replying {
		panic(http.ErrAbortHandler) // half a reply must not pass for a whole one
	}
	if api.ReasonOf(err) == api.Reason_REASON_OVERLOADED {
		a.note(err)
	}
	Refuse(w, r, caller, err)
}

// note logs ever fewer of the refusals, so that a flood cannot fill the log.
func (a *Allowance) note(refusal error) {
	if count := a.refused.Add(1); bits.OnesCount64(count) == 1 {
		slog.Warn("a caller has reached a limit", "told", refusal, "so_far", count)
	}
}

// refusing is shared by all of a process's servers, since it only has to be small.
var refusing = NewBudget(maxRefusing, maxRefusing)

// Refuse sends an error to a request that has no allowance. That too takes memory for
// as long as the caller does not read it.
func Refuse(w http.ResponseWriter, r *http.Request, caller Caller, err error) {
	t, _ := newTicket(w, r, &Allowance{Memory: refusing}, caller)
	defer t.close()
	t.beginReply()
	t.hold.Seize(1)
	w.Header().Del("Content-Length")
	w.Header().Del("Content-Encoding")
	w.Header().Set("Cache-Control", "no-store")
	if r.ProtoMajor == 1 {
		w.Header().Set("Connection", "close") // or the server would wait for the rest of the body
		t.controller.SetReadDeadline(time.Now())
	}
	rpc.Refuse(w, r, err)
	t.controller.Flush()
}

// overloaded is a refusal that says when to try again.
type overloaded struct {
	*api.Refusal
	seconds int
}

func (o overloaded) Unwrap() error   { return o.Refusal }
func (o overloaded) RetryAfter() int { return o.seconds }

// Overloaded returns a refusal that names a limit, and says when to try again.
func Overloaded(limit string, wait time.Duration) error {
	seconds := int(wait/time.Second) + 1
	return overloaded{api.Refuse(api.Reason_REASON_OVERLOADED, "you are over your share of %s; try again in %d s", limit, seconds), seconds}
}

// Decoded is a route's Serve for a Connect handler that has [rpc.HandlerOptions].
func Decoded(next http.Handler) func(http.ResponseWriter, *http.Request, []byte) {
	return func(w http.ResponseWriter, r *http.Request, body []byte) {
		t := ticketOf(r.Context())
		if rpc.IsPlain(r) {
			next.ServeHTTP(w, rpc.Give(r, body, t.grow))
			return
		}
		if rpc.IsPlainStream(r, body) {
			next.ServeHTTP(w, rpc.GiveStream(r, body, t.grow))
			return
		}
		inStrings := 0
		if strings.HasPrefix(r.Header.Get("Content-Type"), "application/json") {
			inStrings = len(body) - wire.JSONStructure(body)
		}
		size := len(body) - inStrings + len(r.URL.RawQuery) // a GET has its message in the query
		err := tooLarge(maxUnmeasured)
		if size <= maxUnmeasured {
			err = t.grow(unmeasuredGrowth*size + stringCopies*inStrings)
		}
		if err == nil && r.Method == http.MethodGet {
			r, err = rpc.GiveQuery(r)
		}
		if err != nil {
			rpc.Refuse(w, r, err)
			return
		}
		if r.Body = io.NopCloser(bytes.NewReader(body)); rpc.IsJSON(r) {
			r = rpc.GiveJSON(r, body)
		}
		next.ServeHTTP(w, r)
	}
}

// Bodiless is a route's Serve for a handler that reads no body.
func Bodiless(next http.Handler) func(http.ResponseWriter, *http.Request, []byte) {
	return func(w http.ResponseWriter, r *http.Request, _ []byte) { next.ServeHTTP(w, r) }
}

// Reserve charges ctx's request, if it has one, for memory that goes into its reply.
// If that is refused, the request ends.
func Reserve(ctx context.Context, bytes int) error {
	t := ticketOf(ctx)
	if t == nil {
		return nil
	}
	t.spend(&t.reserved, bytes)
	return t.grow(bytes)
}

// Work charges ctx's request's rate for work that its bytes do not show.
func Work(ctx context.Context, bytes int) {
	if t := ticketOf(ctx); t != nil {
		t.rate.Spend(t.caller, bytes)
	}
}

// Unreserve gives back memory that a request which lasts has done with.
func Unreserve(ctx context.Context, bytes int) {
	if t := ticketOf(ctx); t != nil {
		t.hold.Shrink(bytes)
	}
}

// ChargedAs returns a context like work, whose costs are charged to the request of another. It must not be used once that has been answered.
func ChargedAs(work, request context.Context) context.Context {
	return context.WithValue(work, ticketKey{}, ticketOf(request))
}

// CallerOf returns who is charged for ctx's request.
func CallerOf(ctx context.Context) Caller { return cmp.Or(ticketOf(ctx), new(ticket)).caller }

// Evicted returns a channel that is closed if ctx's request must give way. That ends ctx
// too, but so does a caller that hangs up.
func Evicted(ctx context.Context) <-chan struct{} {
	t := ticketOf(ctx)
	if t == nil {
		return nil
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.evicted = make(chan struct{})
	if t.refusal != nil {
		close(t.evicted)
	}
	return t.evicted
}

// Meter is for a request with no rate that turns out to need one: it is charged that of
// another allowance, and moves to its memory. It must be called on the handler's goroutine, before [Reserve].
func Meter(ctx context.Context, as *Allowance, deposit int) error {
	t := ticketOf(ctx)
	if t == nil {
		return nil
	}
	t.rate, t.waste = as.Rate, as.Waste
	if err := t.admit(deposit); err != nil {
		return err
	}
	return t.moveTo(as.Memory)
}

// Promote moves ctx's request to a budget of those that have proved their right to wait,
// where it holds only so many bytes and its headers. It must be called on the handler's goroutine.
func Promote(ctx context.Context, to *Budget, bytes int) {
	if t := ticketOf(ctx); t != nil {
		t.hold.Release()
		t.hold = to.Hold(t.caller, t.evict)
		t.hold.Seize(bytes + t.headers)
	}
}

// ReadAll reads a body of at most so many bytes, and reserves its memory. The length
// is the declared one, or negative.
func ReadAll(ctx context.Context, body io.Reader, length int64, most int) ([]byte, error) {
	return readAll(body, length, most, true, func(bytes int) error { return Reserve(ctx, bytes) })
}

// readAll sets aside no more than twice what has arrived, unless it is to believe the
// declared length. That spares the copies.
func readAll(body io.Reader, length int64, most int, believe bool, charge func(bytes int) error) ([]byte, error) {
	if length > int64(most) {
		return nil, tooLarge(most)
	}
	end := most + 1
	if length >= 0 {
		end = int(length)
	}
	var data []byte
	for len(data) < end {
		if len(data) == cap(data) {
			size := min(max(2*len(data), 1<<10), end)
			if believe && length >= 0 {
				size = end
			}
			if err := charge(size - len(data)); err != nil {
				return nil, err
			}
			data = append(make([]byte, 0, size), data...)
		}
		n, err := body.Read(data[len(data):cap(data)])
		data = data[:len(data)+n]
		switch {
		case err == io.EOF && (length < 0 || len(data) == end):
			end = len(data)
		case api.ReasonOf(err) != api.Reason_REASON_UNSPECIFIED:
			return nil, err // whoever watches the body has refused the rest
		case err != nil:
			return nil, api.Refuse(api.Reason_REASON_UNAVAILABLE, "the message did not arrive whole: %v", err)
		}
	}
	if len(data) > most {
		return nil, tooLarge(most)
	}
	return data, nil
}

// Strides returns a body that calls moved after each 64 KiB. Whoever then moves a deadline
// ends a transfer for being slow and not for being long.
func Strides(body io.ReadCloser, moved func() error) io.ReadCloser {
	return &strides{ReadCloser: body, moved: moved}
}

type strides struct {
	io.ReadCloser
	moved func() error
	read  int // of the present stride
}

func (s *strides) Read(p []byte) (int, error) {
	n, err := s.ReadCloser.Read(p[:min(len(p), stride-s.read)]) // HTTP/1.1 may wait until p is full
	s.read = (s.read + n) % stride
	if err == nil && n > 0 && s.read == 0 {
		err = s.moved()
	}
	return n, err
}

func tooLarge(most int) error {
	return api.Refuse(api.Reason_REASON_TOO_LARGE, "this message may have at most %d bytes", most)
}
