package core

import "time"

const (
	// holdTime is how long a peer gets, after its snapshot has been sent, to
	// start on the log that follows it.
	holdTime = 10 * time.Second
	// holdFactor bounds the growth of a log that is held for a slow peer.
	holdFactor = 16
)

// compaction keeps two generations of applied log. When the younger reaches
// half of LogBytes, or of LogAge, the older is dropped, as far as the last signed snapshot.
type compaction struct {
	boundary  uint64        // the last index of the older generation
	young     uint64        // bytes applied since
	began     time.Duration // when the younger generation did
	heldUntil time.Duration
}

func newCompaction(disk State) compaction {
	half := (disk.Applied.Index - disk.Base.Index) / 2
	return compaction{boundary: disk.Base.Index + half, young: half * entryOverhead}
}

// HoldLog puts off compaction for a while. The driver calls it for as long as a
// snapshot is being sent, or the peer might need another as soon as it has it.
func (n *Node) HoldLog() { n.log.compaction.heldUntil = n.now.Mono + holdTime }

func (n *Node) compact(appliedBytes uint64) {
	c := &n.log.compaction
	c.young += appliedBytes
	limit := n.cfg.LogBytes / 2
	aged := n.cfg.LogAge > 0 && n.now.Mono-c.began >= n.cfg.LogAge/2
	if n.now.Mono < c.heldUntil {
		limit, aged = limit*holdFactor, false
	}
	index := min(c.boundary, n.savepoints.saved)
	if n.followedFrom(index) {
		limit = n.cfg.LogBytes / 2 * holdFactor
	}
	if (c.young < limit && !aged) || index < n.log.base.Index {
		return
	}
	term, err := n.log.Term(index)
	if err != nil {
		n.fail(err)
		return
	}
	base := Position{term, index}
	n.log.base = base
	n.write(Write{Base: &base})
	c.boundary, c.young, c.began = n.applied.Index, 0, n.now.Mono
}

// followedFrom reports whether a peer is catching up through the log before index. A busy
// log lasts seconds, so one that has just installed a snapshot would else need another, for ever.
func (n *Node) followedFrom(index uint64) bool {
	for peer := range n.peers {
		m := &n.members[peer]
		if n.awake < m.openUntil && n.log.base.Index <= m.applied && m.applied < index {
			return true
		}
	}
	return false
}
