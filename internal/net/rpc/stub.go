package rpc

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"net/url"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/wire"
)

// StubPath is where a gateway takes ballots' stubs.
const StubPath = "/stub"

// A Post is a ballot, or its stub, on its way to one gateway.
type Post struct {
	// Path is [CastPath] or [StubPath].
	Path string
	Body []byte
	// Tickets are those that gateways have given for the ballot.
	Tickets []string
	// Held, if set, is called once if the gateway has checked the body and has no last answer yet.
	// The place is [InLine] or [Late]. The ticket is unchecked, and may be empty.
	Held func(place Place, ticket string)
	// Alive, if set, is called at each sign of life from the gateway.
	Alive func()
	// OutOfTouch, if set, is called after each that says so.
	OutOfTouch func()
}

// To posts once. The answer has an unchecked receipt, or else, for a stub, Room or a pause. As with any call, an error
// that the gateway did not name itself has a [*connect.Error] in its chain, and the reason Unavailable.
func (p Post) To(ctx context.Context, client connect.HTTPClient, gateway string) (*api.CastResponse, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, gateway+p.Path, bytes.NewReader(p.Body))
	if err != nil {
		return nil, broken(err)
	}
	request.URL.RawQuery = url.Values{ticketParameter: p.Tickets}.Encode()
	response, err := client.Do(request)
	if err != nil {
		return nil, broken(err)
	}
	defer response.Body.Close()
	if isPlace(response.StatusCode) && p.Held != nil {
		p.Held(Place(response.StatusCode), ticketIn(response))
	}
	heard := &signs{post: p}
	body, err := io.ReadAll(io.TeeReader(io.LimitReader(response.Body, maxCastAnswer), heard))
	if err != nil {
		return nil, broken(err)
	}
	return p.parse(response.StatusCode, body)
}

// maxSigns is more than all the signs of life of one answer.
const maxSigns = 1 << 10

// signs is given an answer as it comes, and tells a post's listeners.
type signs struct {
	post  Post
	front []byte
}

func (s *signs) Write(data []byte) (int, error) {
	if s.post.Alive != nil {
		s.post.Alive()
	}
	if s.post.OutOfTouch != nil && len(s.front) < maxSigns {
		said := new(api.CastResponse)
		if s.front = append(s.front, data...); wire.Unmarshal(s.front, said) == nil && said.OutOfTouch {
			s.post.OutOfTouch()
		}
	}
	return len(data), nil
}

func (p Post) parse(status int, body []byte) (*api.CastResponse, error) {
	answer, err := parseCastResponse(status, body)
	if err == nil && answer.Receipt == nil && !((answer.Room || answer.PauseMs > 0) && p.Path == StubPath) {
		return nil, broken(errCutShort)
	}
	return answer, err
}

// A Reply is a gateway's answer to a [Post]. Writing it fails only if the voter has gone.
type Reply struct {
	w    http.ResponseWriter
	r    *http.Request
	told Place
}

// NewReply returns a reply, which must be used on the handler's goroutine, and ended.
func NewReply(w http.ResponseWriter, r *http.Request) *Reply {
	w.Header().Set("Content-Type", "application/proto")
	w.Header().Set("X-Content-Type-Options", "nosniff")
	return &Reply{w: w, r: r}
}

// Hold sets the status and any ticket, unless it has been called before. They go with whatever is sent next.
func (reply *Reply) Hold(place Place, ticket string) {
	if reply.told != 0 {
		return
	}
	header := reply.w.Header()
	if ticket != "" {
		header.Set(ticketHeader, ticket)
		header.Set("Access-Control-Expose-Headers", ticketHeader)
	}
	header.Set("X-Accel-Buffering", "no") // or nginx would hold the news back
	reply.w.WriteHeader(int(place))
	reply.told = place
}

// Alive sends a sign of life, if the request is held. Some browsers show a script no status until one has come.
func (reply *Reply) Alive() {
	if reply.told != 0 {
		reply.write(&api.CastResponse{InLine: reply.told == InLine, Late: reply.told == Late})
		http.NewResponseController(reply.w).Flush()
	}
}

// OutOfTouch goes with the next sign of life.
func (reply *Reply) OutOfTouch() {
	if reply.told != 0 {
		reply.write(&api.CastResponse{OutOfTouch: true})
	}
}

// End sends the last answer, or the error if there is one.
func (reply *Reply) End(answer *api.CastResponse, err error) {
	switch {
	case err == nil:
		reply.write(answer)
	case reply.told != 0:
		reply.write(&api.CastResponse{Refusal: refusalOf(err)})
	default:
		Refuse(reply.w, reply.r, err)
	}
}

// write adds to the body. Joined encodings decode as one.
func (reply *Reply) write(answer *api.CastResponse) {
	data, _ := proto.Marshal(answer)
	reply.w.Write(data)
}
