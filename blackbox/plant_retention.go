//go:build linux

package main

import (
	"slices"

	"github.com/quorumglass/quorumglass/api"
)

// These lies are told of a run that dropped history.
var retentionLies = []lie{
	recallLie("a receipt gone within the retention", "Gone", -100),
	recallLie("a dropped receipt denied", "NotFound", 900_000),
	recallLie("an empty list in place of dropped rows", "ok", 900_000),
	{"a counted ballot called too late once its row is dropped", "both counted and refused", func(h *History, p *Poll, c *Cast, t *Transfer) {
		c.Refusals = []Word{{c.First, "TooLate", h.Calm + 900_000}}
	}},
	{"a counted ballot called gone within the retention", "both counted and refused", func(h *History, p *Poll, c *Cast, t *Transfer) {
		c.Refusals = []Word{{c.First, "Gone", p.Job.Final.TimeMs + h.Retention - 100}}
	}},
	{"an audit that lacks proofs within the retention", "P30", func(h *History, p *Poll, c *Cast, t *Transfer) {
		p.Audit, p.AuditAt = 4, p.Job.Final.TimeMs+h.Retention-100
	}},
	{"an audit that waits for lost ballots until the retention ends", "P30", func(h *History, p *Poll, c *Cast, t *Transfer) {
		p.Audit, p.AuditAt, p.AuditTook, p.AuditSays = 4, p.Job.Final.TimeMs+h.Retention, 20_000, "Gone: "
	}},
	{"a late audit that does not say why it fails", "P30", func(h *History, p *Poll, c *Cast, t *Transfer) {
		p.Audit, p.AuditAt, p.AuditSays = 4, h.Calm+900_000, "Unavailable: "
	}},
	{"a late audit that lacks what is kept for good", "P30", func(h *History, p *Poll, c *Cast, t *Transfer) {
		p.Audit, p.AuditAt, p.AuditSays = 4, h.Calm+900_000, "roll unavailable Gone: "
	}},
	{"a poll that was audited only when it was too late", "never audited", func(h *History, p *Poll, c *Cast, t *Transfer) {
		p.Reports = slices.DeleteFunc(p.Reports, func(r Report) bool { return r.Command == "audit" && r.Exit == 0 })
	}},
	{"a node that never answers for a dropped receipt", "never said", func(h *History, p *Poll, c *Cast, t *Transfer) {
		h.Recalls = slices.DeleteFunc(h.Recalls, func(r Recall) bool { return r.Via == h.Gateways[0] && r.Call == "GetReceipt" && r.Says == "Gone" })
	}},
	{"dropped history called fraud", "P31", func(h *History, p *Poll, c *Cast, t *Transfer) { p.Audit, p.AuditAt = 6, h.Calm+900_000 }},
	{"a leaf dropped that is no bundle", "no bundles below", func(h *History, p *Poll, c *Cast, t *Transfer) { delete(h.Remains[0].Leaves, 0) }},
	{"bundles dropped above the horizon", "no bundles below", func(h *History, p *Poll, c *Cast, t *Transfer) { h.Remains[0].At = h.Began }},
	{"a leaf rewritten by a wiped replica", "rewritten", func(h *History, p *Poll, c *Cast, t *Transfer) { h.Remains[0].Leaves[0] = "x" }},
	{"history kept for good", "dropped no history", func(h *History, p *Poll, c *Cast, t *Transfer) {
		for i, leaf := range h.Log {
			h.Remains[0].Leaves[i] = shortHash(leaf)
		}
	}},
	{"a leaf passed off as a bundle", "bundles before it", func(h *History, p *Poll, c *Cast, t *Transfer) {
		editLeaf(h, func(e *api.Event) bool { return e.BundlesBefore > 0 }, func(e *api.Event) { e.BundlesBefore++ })
	}},
	{"a result that changes after the retention", "totals from results", func(h *History, p *Poll, c *Cast, t *Transfer) {
		slices.Reverse(p.Reports)
		p.Reports[slices.IndexFunc(p.Reports, func(r Report) bool { return r.Command == "results" })].Totals[0][0]++
	}},
}

// recallLie adds an answer, so long after a poll's retention ended.
func recallLie(name, says string, after int64) lie {
	return lie{name, "asked again", func(h *History, p *Poll, c *Cast, t *Transfer) {
		h.Recalls = append(h.Recalls, Recall{Job: p.ID, At: p.Job.Final.TimeMs + h.Retention + after, Says: says})
	}}
}
