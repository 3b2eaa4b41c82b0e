// Package slowlink gives a test's HTTP client a slow connection, which all its downloads share.
package slowlink

import (
	"io"
	"net/http"
	"sync"
	"time"
)

const (
	packet = 1400
	// slack makes up for sleeps that last longer than they were asked to.
	slack = 20 * time.Millisecond
)

// A Link is an [http.RoundTripper] whose downloads take turns, a packet at a time.
type Link struct {
	bytesPerSecond int
	next           http.RoundTripper

	mu       sync.Mutex
	free     time.Time
	received int
}

// New returns a link that makes its calls with next.
func New(bytesPerSecond int, next http.RoundTripper) *Link {
	return &Link{bytesPerSecond: bytesPerSecond, next: next}
}

// Received returns the bytes so far.
func (l *Link) Received() int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.received
}

func (l *Link) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := l.next.RoundTrip(request)
	if err == nil {
		response.Body = body{response.Body, l}
	}
	return response, err
}

// book returns when so many more bytes will have arrived.
func (l *Link) book(n int) time.Time {
	l.mu.Lock()
	defer l.mu.Unlock()
	if idle := time.Now().Add(-slack); l.free.Before(idle) {
		l.free = idle
	}
	l.free = l.free.Add(time.Duration(n) * time.Second / time.Duration(l.bytesPerSecond))
	l.received += n
	return l.free
}

type body struct {
	io.ReadCloser
	link *Link
}

// Read returns only once p is full, as net/http does within a chunk of HTTP/1.1.
func (b body) Read(p []byte) (filled int, err error) {
	for filled < len(p) && err == nil {
		var n int
		n, err = b.ReadCloser.Read(p[filled:min(len(p), filled+packet)])
		filled += n
		time.Sleep(time.Until(b.link.book(n)))
	}
	return filled, err
}
