//go:build linux

package main

import (
	"cmp"
	"regexp"
	"slices"
	"strings"
)

// auditTakes is generous for these polls. An audit that begins this long before the retention ends must find everything.
const auditTakes = 10_000

var (
	unavailablePart = regexp.MustCompile(`\w+ unavailable `)
	// These parts rest only on leaves that are kept for good: docs/ledger.md.
	unavailableRecord = regexp.MustCompile(`\b(log|authors|rules|roll|fee) unavailable `)
)

func (c *checker) audit(p *Poll) {
	c.verdict(p, "the audit", Report{Exit: p.Audit, At: p.AuditAt, Took: p.AuditTook, Says: p.AuditSays})
	wasInTime := c.Retention == 0
	for _, r := range p.Reports {
		if r.Command == "audit" {
			c.verdict(p, "the audit, before more disks were taken,", r)
			wasInTime = wasInTime || r.Exit == 0 || !c.hasOutlived(p, r.At)
		} else if r.Command == "receipt check" && r.Exit != 0 {
			c.fail("P9: a saved receipt of job %d fails its check, with %d: %.300s", p.ID, r.Exit, r.Says)
		}
	}
	if !wasInTime {
		c.fail("run: job %d was never audited within its retention", p.ID)
	}
}

// verdict accepts "unavailable" only of ballots, if the disks of Q boxes were missing at once; or of what has outlived the retention, if the audit says so.
func (c *checker) verdict(p *Poll, name string, r Report) {
	isLost := slices.Equal(unavailablePart.FindAllString(r.Says, -1), []string{"ballots unavailable "}) && c.lostBoxes(p, r.At)
	isGone := c.hasOutlived(p, min(r.At, r.At-r.Took+auditTakes)) && strings.Contains(r.Says, "Gone: ") && !unavailableRecord.MatchString(r.Says)
	if promise := map[int]string{4: "P30", 6: "P31"}[r.Exit]; r.Exit != 0 && (r.Exit != 4 || !(isLost || isGone)) {
		c.fail("%s: %s of job %d (%d of %d) exits with %d: %.900s", cmp.Or(promise, "P16"), name, p.ID, p.T, p.N, r.Exit, r.Says)
	}
}
