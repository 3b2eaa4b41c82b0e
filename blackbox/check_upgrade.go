//go:build linux

package main

import (
	"cmp"
	"slices"

	"github.com/quorumglass/quorumglass/api"
)

// thirdEdition returns the leaf at which an upgraded network began it.
func (c *checker) thirdEdition() *api.Edition {
	for _, e := range c.events {
		if e.GetEdition().GetNumber() == 3 {
			return e.GetEdition()
		}
	}
	return nil
}

// editions checks that edition 3 begins once, after the upgrade, and that each kind of ballot keeps to its side of that: P45.
func (c *checker) editions() {
	edition := uint32(max(1, c.Edition))
	for i, e := range c.events {
		if next := e.GetEdition(); next != nil {
			if next.Number <= edition || next.TimeMs+slack < c.Upgraded {
				c.fail("P45: edition %d began after edition %d, at %+d ms from the upgrade", next.Number, edition, next.TimeMs-c.Upgraded)
			}
			edition = next.Number
		}
		if (e.GetBatch() != nil && edition >= 3) || (e.GetBundled() != nil && edition < 3) {
			c.fail("P45: leaf %d takes ballots as edition %d does not", i, edition)
		}
	}
	if edition < 3 {
		c.fail("P45: the log ends in edition %d", edition)
	}
	crossed := false
	for _, p := range c.Polls {
		crossed = crossed || (len(p.Batches) > 0 && len(p.Rows) > 0)
	}
	if c.Upgraded != 0 && !crossed {
		c.fail("run: no poll took votes both before and after the upgrade; play more rounds")
	}
}

// carried checks that the upgrade carried just the polls that were neither sealed nor ended: P45.
func (c *checker) carried(p *Poll) {
	began := c.thirdEdition().GetTimeMs()
	wasOpen := p.Old && cmp.Or(p.Job.Sealed.GetTimeMs(), p.Job.Final.TimeMs) >= began
	if wasOpen != (p.Job.Carried != nil) {
		c.fail("P45: job %d was open at the upgrade: %v, and is carried: %v", p.ID, wasOpen, !wasOpen)
	}
	switch {
	case !p.Old:
	case p.Job.Final.TimeMs < began:
		c.tally["polls that had ended at the upgrade"]++
	case !wasOpen:
		c.tally["polls that were sealed at the upgrade"]++
	case cmp.Or(p.Job.Keyed.GetTimeMs(), forever) > began:
		c.tally["polls carried with no key"]++
	default:
		c.tally["polls carried with their key"]++
	}
}

// fifthEdition checks that it began only once the last node was upgraded, and that some poll took votes on both sides of that: P67.
func (c *checker) fifthEdition() {
	if c.Rolled == 0 {
		return
	}
	if c.editionAt(c.Rolled) != 4 || c.editionAt(forever) != 6 {
		c.fail("P67: the log was in edition %d at the last node's upgrade, and ends in %d", c.editionAt(c.Rolled), c.editionAt(forever))
	}
	for _, p := range c.Polls {
		if taken := c.takenAt(p); len(taken) > 0 && c.editionAt(slices.Min(taken)) < 5 && c.editionAt(slices.Max(taken)) >= 5 {
			c.tally["polls with votes in two editions"]++
		}
	}
	if c.tally["polls with votes in two editions"] == 0 {
		c.fail("run: no poll took votes both before and after edition 5 began; play more rounds")
	}
}
