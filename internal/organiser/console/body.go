package console

import (
	"io"
	"net/http"
	"time"
)

// bodySilence ends a request that has stopped coming, since a restore or a form holds up others while it is read.
const bodySilence = time.Minute

// A watchedBody gives no byte that arrives after its sender has lost their role. It may come long after the headers that were checked.
type watchedBody struct {
	io.ReadCloser
	connection *http.ResponseController
	check      func() error
	refusal    error
}

func (b *watchedBody) Read(into []byte) (int, error) {
	b.connection.SetReadDeadline(time.Now().Add(bodySilence)) // if the connection has gone, the read says so
	n, err := b.ReadCloser.Read(into)
	if err == nil || err == io.EOF {
		b.connection.SetReadDeadline(time.Time{})
	}
	if b.refusal = b.check(); b.refusal != nil {
		return 0, b.refusal
	}
	return n, err
}
