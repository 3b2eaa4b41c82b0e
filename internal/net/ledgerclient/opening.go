package ledgerclient

import (
	"context"
	"io"
	"sync/atomic"
	"time"
)

const (
	// A stream crawls once leastCrawl bytes have come, and for as long as it is not quiet for the time
	// that crawlStride has taken on average, nor for longestLull. TLS and HTTP/2 hand over half a stride at a time.
	leastCrawl, crawlStride = 8 << 10, 64 << 10
	longestLull             = 5 * time.Second
	// longestCrawl bounds the stay at a server that may be slow on purpose.
	longestCrawl = 2 * time.Minute
)

// An opening counts the bytes of a stream until it is synced. On a slow link they hold up the server's
// responses and its probes alike. A watch that left for that would only fetch them again from the next.
type opening struct {
	began  time.Time
	bytes  atomic.Int64
	last   atomic.Int64 // when they last came, as a duration since began
	synced atomic.Bool
}

type openingKey struct{}

func withOpening(ctx context.Context) (context.Context, *opening) {
	o := &opening{began: time.Now()}
	return context.WithValue(ctx, openingKey{}, o), o
}

// crawls reports whether a stream that is not yet synced is still coming at its own pace.
func (o *opening) crawls() bool {
	bytes, last, now := o.bytes.Load(), time.Duration(o.last.Load()), time.Since(o.began)
	if o.synced.Load() || bytes < leastCrawl || now > longestCrawl {
		return false
	}
	return now-last < min(last*crawlStride/time.Duration(bytes), longestLull)
}

// An openingBody is the response to a call that was made [withOpening].
type openingBody struct {
	io.ReadCloser
	*opening
}

func (b openingBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p[:min(len(p), crawlStride/2)]) // HTTP/1.1 may wait until p is full
	b.bytes.Add(int64(n))
	b.last.Store(int64(time.Since(b.began)))
	return n, err
}
