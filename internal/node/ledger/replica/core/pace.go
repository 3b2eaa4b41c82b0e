package core

import "time"

// Work that is as slow as it has lately been is no outage. To book it as one would hold ledger time
// still while entries go on committing, and put every seal off. But slow time counts against
// committees, so the Node bears with it only while the application says that they have plenty.

// A pace is how long some work took the last two times. One long wait was an outage, and says nothing of the next.
type pace [2]time.Duration

func (p *pace) note(took time.Duration) { *p = pace{p[1], took} }

// SetLenient says whether everybody whom the application awaits has the time to sit out a slow ledger.
func (n *Node) SetLenient(lenient bool) { n.lenient = lenient }

// allowance is how long such work may now take before it counts as stalled.
func (n *Node) allowance(p pace, least time.Duration) time.Duration {
	if !n.lenient {
		return least
	}
	return min(max(least, 2*min(p[0], p[1])), StuckAfter)
}

// Applying says how many entries the application has worked on, which may rise before an Apply is done.
func (n *Node) Applying(steps uint64) { n.noteChore(&n.applyStep, steps) }

// applyHangs tells applying that has stopped from a long run of entries on a busy processor.
func (n *Node) applyHangs() bool { return n.applyStuck() && n.awake-n.applyStep.since > StuckAfter }
