package rpc

// Each frame of a reply wakes its caller, which costs an idle operator about as much as its share's proof does.
// This file lets a stream that is soon over make do with one write.

import (
	"context"
	"io"
	"net/http"
	"sync"
	"time"
)

// readyAfter is how long a small body may take to come before its sender is told that it is being read.
const readyAfter = 50 * time.Millisecond

// A quietReply is used only by its handler's goroutine, and by a timer while that is reading the body.
type quietReply struct {
	http.ResponseWriter
	// spoke says that the caller has been told that the server is ready.
	spoke, ending bool
}

type quietKey struct{}

// Quietly tells a caller that has asked for reports that the server is about to read, since on a thin link the
// first report is slow to come. It spares one whose body is small and comes at once. The request's context then serves [IsQuiet] and [EndQuietly].
func Quietly(w http.ResponseWriter, r *http.Request) (http.ResponseWriter, *http.Request) {
	reply := &quietReply{ResponseWriter: w}
	r = r.WithContext(context.WithValue(r.Context(), quietKey{}, reply))
	if r.Header.Get(progressHeader) == "" {
		return reply, r
	}
	if allowReports(w, r); r.ContentLength > LargeBody {
		reply.sayReady()
	} else {
		r.Body = &awaitedBody{ReadCloser: r.Body, reply: reply, due: time.Now().Add(readyAfter)}
	}
	return reply, r
}

// IsQuiet reports whether a call has arrived so soon that its caller has been told nothing.
func IsQuiet(ctx context.Context) bool {
	reply, ok := ctx.Value(quietKey{}).(*quietReply)
	return ok && !reply.spoke
}

// EndQuietly holds back all that the handler sends from now on, until it returns.
func EndQuietly(ctx context.Context) {
	if reply, ok := ctx.Value(quietKey{}).(*quietReply); ok {
		reply.ending = true
	}
}

func (q *quietReply) sayReady() {
	q.spoke = true
	q.WriteHeader(http.StatusProcessing)
}

func (q *quietReply) Unwrap() http.ResponseWriter { return q.ResponseWriter }

func (q *quietReply) Flush() {
	if !q.ending {
		http.NewResponseController(q.ResponseWriter).Flush()
	}
}

type awaitedBody struct {
	io.ReadCloser
	reply *quietReply
	due   time.Time
}

func (b *awaitedBody) Read(p []byte) (int, error) {
	if !b.reply.spoke {
		var saying sync.WaitGroup
		saying.Add(1)
		timer := time.AfterFunc(time.Until(b.due), func() {
			defer saying.Done()
			b.reply.sayReady()
		})
		defer func() {
			if !timer.Stop() {
				saying.Wait()
			}
		}()
	}
	return b.ReadCloser.Read(p)
}
