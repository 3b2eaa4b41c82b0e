package ledgerclient

import (
	"sync/atomic"
	"time"

	protocol "github.com/quorumglass/quorumglass/internal/protocol/intake"
)

// trail has the ledger time of the newest leaf that the client's owner has read, and when it read that.
type trail struct{ last atomic.Pointer[trailMark] }

type trailMark struct{ stamped, read time.Time }

// NoteLeaf says that the caller has just read a leaf of that time in the cosigned log. It is for one goroutine.
func (c *Client) NoteLeaf(timeMs int64) {
	c.intake.trail.last.Store(&trailMark{stamped: time.UnixMilli(timeMs), read: time.Now()})
}

// LogIsComing reports whether the cosigned log is still coming in, and has yet to reach a ledger time. What was
// sent by then cannot have shown in it. To send that again would only add to the work of a signer that is slow.
func (c *Client) LogIsComing(until time.Time) bool {
	last := c.intake.trail.last.Load()
	return last != nil && last.stamped.Before(until) && time.Since(last.read) < protocol.WorkLag
}
