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
// half of LogBytes, or of LogAge, the older is dropped. No snapshot needs to be
// taken first: the applied state on the disk is one.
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
	if c.young < limit && !aged {
		return
	}
	term, err := n.log.Term(c.boundary)
	if err != nil {
		n.fail(err)
		return
	}
	base := Position{term, c.boundary}
	n.log.base = base
	n.write(Write{Base: &base})
	c.boundary, c.young, c.began = n.applied.Index, 0, n.now.Mono
}
