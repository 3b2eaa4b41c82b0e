package awaited

// A gateway's queue sees only the uploads that reach it. If a proxy or a link before it is full, it has room for everybody,
// and their uploads then keep others' stubs from being dated until the close has passed. So near a close, room is given only
// about as fast as it is used. See journal/bugs/room-for-all-behind-a-slow-proxy.md.

import (
	"time"

	"github.com/quorumglass/quorumglass/internal/protocol/intake"
)

const (
	// A poll may have leastUnused voters with room that they have yet to use, and as many as have used it in roomSeconds.
	leastUnused, roomSeconds = 256, 2
	// roomLasts is for how long one counts. Each does so once, so those who never upload cannot keep the rest waiting.
	roomLasts = 2 * intake.W
)

// A roomGiven is one poll's. Room is used when the voter's ballot comes, or the log has their row.
type roomGiven struct {
	unused int
	// used counts the uses in a second of worked time, and in the one before it.
	used   [2]int
	second time.Duration
}

func (r *roomGiven) advance(worked time.Duration) {
	switch second := worked.Truncate(time.Second); second - r.second {
	case 0:
	case time.Second:
		r.used, r.second = [2]int{0, r.used[0]}, second
	default:
		r.used, r.second = [2]int{}, second
	}
}

// MayGiveRoom reports whether a voter who has entered may be told to upload, if the queue has a place.
func (c *Core) MayGiveRoom(who Voter) bool {
	v := c.find(who)
	if v == nil || v.roomUntil != 0 || !v.poll.isNear(c.nowMs) || c.Closed(who.Poll) {
		return true
	}
	r := &v.poll.room
	r.advance(c.worked)
	return r.unused < leastUnused+roomSeconds*max(r.used[0], r.used[1])
}

// GaveRoom notes that they have been.
func (c *Core) GaveRoom(who Voter) {
	if v := c.find(who); v != nil && v.roomUntil == 0 {
		v.roomUntil, v.hasRoom = c.worked+roomLasts, true
		v.poll.room.unused++
	}
}

func (c *Core) endRoom(v *voter, isUsed bool) {
	if !v.hasRoom {
		return
	}
	r := &v.poll.room
	if v.hasRoom, r.unused = false, r.unused-1; isUsed {
		r.advance(c.worked)
		r.used[0]++
	}
}
