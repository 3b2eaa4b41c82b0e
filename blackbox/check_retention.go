//go:build linux

package main

import (
	"slices"
)

func (c *checker) hasOutlived(p *Poll, at int64) bool {
	return c.Retention > 0 && p.Job.GetFinal() != nil && at+slack >= p.Job.Final.TimeMs+c.Retention
}

// horizon returns the request of the oldest poll that is within its retention, and its leaf: docs/ledger.md.
func (c *checker) horizon(at int64) (job uint64, leaf int) {
	outlived := map[uint64]bool{}
	for _, e := range c.events {
		if final := e.GetFinal(); final != nil {
			outlived[e.Job] = c.Retention > 0 && at+slack >= final.TimeMs+c.Retention
		}
	}
	for i, e := range c.events {
		if e.GetRequested() != nil && !outlived[e.Job] {
			return e.Job, i
		}
	}
	return uint64(forever), len(c.events)
}

func (c *checker) mayDrop(job, at int64) bool {
	oldest, _ := c.horizon(at)
	return uint64(job) < oldest
}

// droppedHistory checks that only bundles below the horizon go, that they do go, and that no answer changes but to Gone: P57.
func (c *checker) droppedHistory() {
	c.bundlesBefore()
	for _, r := range c.Recalls {
		c.tally["asked again: "+r.Says]++
		if (r.Says != "ok" || !r.Same) && (r.Says != "Gone" || !c.mayDrop(r.Job, r.At)) {
			c.fail("P57: asked again, %s answered %s for job %d with %s, and not as at first, under %s", r.Via, r.Call, r.Job, r.Says, c.context(r.At))
		}
	}
	for _, r := range c.Remains {
		_, horizon := c.horizon(r.At)
		dropped := 0
		for i, e := range c.events[:min(r.Asked, len(c.events))] {
			switch hash, isKept := r.Leaves[i]; {
			case isKept && hash != shortHash(c.Log[i]):
				c.fail("P57: %s has rewritten leaves", r.Via)
			case !isKept && (e.GetBundled() == nil || i >= horizon):
				c.fail("P57: %s has dropped leaves that are no bundles below the horizon", r.Via)
			case !isKept:
				dropped++
			}
		}
		if c.tally["bundles that a node dropped"] += dropped; dropped == 0 {
			c.fail("P57: %s has dropped no history", r.Via)
		}
		for _, call := range []string{"GetReceipt", "ListRows"} {
			if !slices.ContainsFunc(c.Recalls, func(a Recall) bool { return a.Via == r.Via && a.Call == call && a.Says == "Gone" }) {
				c.fail("P57: %s never said Gone to %s", r.Via, call)
			}
		}
	}
	if c.Retention > 0 && len(c.Remains) == 0 {
		c.fail("run: nothing was asked for after it had been dropped")
	}
}

// bundlesBefore checks the count by which a reader tells dropped history from a hidden leaf.
func (c *checker) bundlesBefore() {
	var bundles uint64
	for i, e := range c.events {
		want := bundles
		if bundles = 0; e.GetBundled() != nil {
			want, bundles = 0, want+1
		}
		if e.BundlesBefore != want {
			c.fail("P57: leaf %d counts %d bundles before it, and not %d", i, e.BundlesBefore, want)
		}
	}
}
