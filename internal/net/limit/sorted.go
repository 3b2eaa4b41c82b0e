package limit

// A connection of HTTP/2 may be a proxy's or a program's, and carry many voters. Package siding reorders their requests.

import (
	"io"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/quorumglass/quorumglass/internal/net/siding"
)

// Came returns a time by which a request had reached this machine. Its body must have been read.
// If it waited aside, it would have been dropped there had its caller hung up, and were it moot.
func Came(r *http.Request) (came time.Time, wasAside bool) {
	c := ConnOf(r.Context())
	if c != nil && c.sorter.Load() != nil {
		if came, wasAside := c.sorter.Load().Came(r); wasAside {
			return came, true
		}
	}
	return c.Came(), false
}

// A preface is what has yet to come for a connection to be sorted, or empty if that is settled.
type preface string

// bound keeps a read from going beyond it.
func (p preface) bound(buffer []byte) []byte {
	if p == "" {
		return buffer
	}
	return buffer[:min(len(buffer), len(p))]
}

// endsWith takes the bytes that have been read, and reports whether they complete it.
func (p *preface) endsWith(read []byte) bool {
	if *p == "" {
		return false
	}
	rest, matches := strings.CutPrefix(string(*p), string(read))
	if *p = ""; matches {
		*p = preface(rest)
	}
	return matches && rest == ""
}

// readUnsorted reads a connection that may turn out to be one of HTTP/2. It stops at the end of the preface.
func (c *Conn) readUnsorted(buffer []byte) (n int, came time.Time, err error) {
	n, came, err = c.readDated(c.reader.preface.bound(buffer))
	if c.reader.preface.endsWith(buffer[:n]) {
		c.beginSorting(beneath{c})
	}
	return n, came, err
}

func (c *Conn) beginSorting(plain io.Reader) {
	sorter := siding.New(*c.listener.input.Stubs, aheadOf{c})
	c.sortedCame = c.Came() // TLS may hold bytes that came with the preface
	c.sorter.Store(sorter)
	go sorter.Sort(source{plain, c})
}

// readSorted returns in the connection's turn.
func (c *Conn) readSorted(sorter *siding.Sorter, buffer []byte) (int, error) {
	n, dates, err := sorter.Take(buffer)
	if n == 0 {
		return 0, err
	}
	came := dates.Through
	if dates.IsStub {
		came = time.Time{} // it has its own date, and must not lend that to a later request
	}
	if dates.HasMoreStubs {
		c.reader.endVisit()
	}
	c.takeTurn(came, dates.Through, dates.Aside)
	return n, nil
}

// A source is a connection as its sorter reads it, with no turns.
type source struct {
	io.Reader
	conn *Conn
}

func (s source) Came() time.Time { return s.conn.sortedCame }

// aheadOf is the memory for what has been read ahead of a connection.
type aheadOf struct{ *Conn }

func (c aheadOf) Charge(bytes int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.closed {
		c.chargeAhead(bytes)
	}
}

func (c aheadOf) IsFull() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return !c.mayReadAhead()
}

var relabelled = sync.Pool{New: func() any { return new([]byte) }}

// Write may return a few milliseconds before the bytes are sent.
func (c *Conn) Write(data []byte) (int, error) { return c.relabelTo(beneath{c}, data) }

func (c *Conn) relabelTo(client io.Writer, data []byte) (int, error) {
	sorter := c.sorter.Load()
	if sorter == nil {
		return client.Write(data)
	}
	buffer := relabelled.Get().(*[]byte)
	defer relabelled.Put(buffer)
	*buffer = sorter.Relabel((*buffer)[:0], data)
	if _, err := client.Write(*buffer); err != nil {
		return 0, err // with no progress to report, the server gives the connection up
	}
	return len(data), nil
}
