package limit

// A plain listener's connections of HTTP/2 are a proxy's, and each carries many voters. Package siding reorders their requests.

import (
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

// readUnsorted reads a connection that may turn out to be one of HTTP/2. It stops at the end of the preface.
func (c *Conn) readUnsorted(buffer []byte) (n int, came time.Time, err error) {
	lacking := c.reader.preface
	if lacking != "" {
		buffer = buffer[:min(len(buffer), len(lacking))]
	}
	if n, came, err = c.readDated(buffer); lacking == "" {
		return n, came, err
	}
	rest, matches := strings.CutPrefix(lacking, string(buffer[:n]))
	if c.reader.preface = ""; matches && rest != "" {
		c.reader.preface = rest
	} else if matches {
		sorter := siding.New(*c.listener.input.Stubs, aheadOf{c})
		c.sorter.Store(sorter)
		go sorter.Sort(&source{conn: c})
	}
	return n, came, err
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
		c.reader.endVisit()
	}
	c.takeTurn(came, dates.Through, dates.Aside)
	return n, nil
}

// A source is a connection as its sorter reads it, with no turns.
type source struct {
	conn *Conn
	came time.Time
}

func (s *source) Read(buffer []byte) (n int, err error) {
	n, s.came, err = s.conn.readDated(buffer)
	return n, err
}

func (s *source) Came() time.Time { return s.came }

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
func (c *Conn) Write(data []byte) (int, error) {
	sorter := c.sorter.Load()
	if sorter == nil {
		return c.send(data)
	}
	buffer := relabelled.Get().(*[]byte)
	defer relabelled.Put(buffer)
	*buffer = sorter.Relabel((*buffer)[:0], data)
	if _, err := c.send(*buffer); err != nil {
		return 0, err // with no progress to report, the server gives the connection up
	}
	return len(data), nil
}
