package peer

import (
	"context"
	"io"
	"time"
)

// stallAfter ends a request to a peer that is up but makes no progress with it.
const stallAfter = 15 * time.Second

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
	watchdog := time.AfterFunc(stallAfter, cancel)
	defer watchdog.Stop()

	request, err := n.request(ctx, s, method, name, body)
	if err != nil {
		release()
		return nil, err
	}
	response, err := do(s.bulk, request)
	if err != nil {
		release()
		return nil, err
	}
	return &Body{Size: response.ContentLength, body: response.Body, watchdog: watchdog, release: release}, nil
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
