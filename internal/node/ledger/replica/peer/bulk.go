package peer

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/quorumglass/quorumglass/internal/net/limit"
	"github.com/quorumglass/quorumglass/internal/net/rpc"
)

// stallAfter ends a request to a peer that is up but makes no progress with it.
const stallAfter = 15 * time.Second

// longestQueue bounds how long a download may stand behind others.
const longestQueue = 10 * time.Minute

// A Body is a peer's answer, which the caller must close.
type Body struct {
	Size     int64 // or -1 if unknown
	body     io.ReadCloser
	watchdog *time.Timer
	release  func()
}

// Do makes a request of a peer over the connection for bulky data. It fails at
// once if the peer's stream is down, and as soon as that goes down.
func (n *Network) Do(ctx context.Context, member int, method, name string, body io.Reader) (*Body, error) {
	s := n.links[member].session.Load()
	if s == nil {
		return nil, ErrUnreachable
	}
	ctx, cancel := context.WithCancel(ctx)
	unhook := context.AfterFunc(s.ctx, cancel)
	release := func() {
		unhook()
		cancel()
	}
	download := method == http.MethodGet
	watchdog := s.watch(download, cancel)
	defer watchdog.Stop()
	if body != nil {
		body = upload{body, watchdog}
	}

	request, err := n.request(ctx, s, method, name, body)
	if err != nil {
		release()
		return nil, err
	}
	if body != nil { // all of it may be in buffers long before the peer has it
		request = rpc.WatchProgress(request, func(int) { watchdog.Reset(stallAfter) })
	}
	response, err := s.do(request)
	if err != nil {
		release()
		return nil, err
	}
	if download {
		response.Body = limit.Strides(response.Body, func() error {
			s.downloaded.Store(new(time.Now()))
			return nil
		})
	}
	return &Body{Size: response.ContentLength, body: response.Body, watchdog: watchdog, release: release}, nil
}

// watch returns a timer that ends a request. It spares a download while others from the peer move, since they share a connection.
func (s *session) watch(download bool, end func()) *time.Timer {
	var watchdog atomic.Pointer[time.Timer]
	began := time.Now()
	watchdog.Store(time.AfterFunc(stallAfter, func() {
		if at := s.downloaded.Load(); download && at != nil && time.Since(*at) < stallAfter && time.Since(began) < longestQueue {
			watchdog.Load().Reset(stallAfter)
		} else {
			end()
		}
	}))
	return watchdog.Load()
}

// An upload is a request's body. That more of it is asked for is progress.
type upload struct {
	body     io.Reader
	watchdog *time.Timer
}

func (u upload) Read(p []byte) (int, error) {
	u.watchdog.Reset(stallAfter)
	return u.body.Read(p)
}

// do takes an answer only from the session's own process. The connection for
// bulky data is dialled again if it breaks, and may then reach a successor.
func (s *session) do(request *http.Request) (*http.Response, error) {
	response, err := s.bulk.Do(request)
	if err != nil {
		return nil, err
	}
	if boot, err := bootOf(response.Header); err != nil || boot != s.boot {
		response.Body.Close()
		return nil, errRestarted
	}
	return response, refusal(response)
}

// Throughout runs work, and returns for each of the given peers the process that
// gave every answer to Do meanwhile. It fails if there may have been more than one.
func (n *Network) Throughout(members []int, work func() error) (boots map[int]uint64, err error) {
	sessions := map[int]*session{}
	for _, member := range members {
		sessions[member] = n.links[member].session.Load()
	}
	if err := work(); err != nil {
		return nil, err
	}
	boots = map[int]uint64{}
	for member, s := range sessions {
		if s == nil || s != n.links[member].session.Load() {
			return nil, fmt.Errorf("replica %d: %w", member+1, ErrUnreachable)
		}
		boots[member] = s.boot
	}
	return boots, nil
}

func (b *Body) Read(p []byte) (int, error) {
	b.watchdog.Reset(stallAfter)
	defer b.watchdog.Stop()
	return b.body.Read(p)
}

// Close ends the request.
func (b *Body) Close() error {
	defer b.release()
	return b.body.Close()
}
