//go:build linux

package main

import "github.com/quorumglass/quorumglass/api"

// These lies are told of an upgrade, and of a poll that took votes on both sides of it.
var upgradeLies = []lie{
	{"an acknowledged batch dropped", "not in the ledger's list", func(h *History, p *Poll, c *Cast, t *Transfer) { p.Batches = p.Batches[1:] }},
	{"a stranger's ballot added", "nobody could get a receipt", func(h *History, p *Poll, c *Cast, t *Transfer) {
		p.Batches[0].Certificate.Entries = append(p.Batches[0].Certificate.Entries, &api.Certificate_Entry{Serial: 9999, Weight: 1, BallotDigest: []byte{1}})
	}},
	{"a voter counted by each version", "twice", func(h *History, p *Poll, c *Cast, t *Transfer) {
		addRow(p).Serial = p.Batches[0].Certificate.Entries[0].Serial
	}},
	{"an old ballot added up twice", "tally is", func(h *History, p *Poll, c *Cast, t *Transfer) { p.Job.Final.Counts[0]++ }},
	{"an open poll not carried", "is carried: false", func(h *History, p *Poll, c *Cast, t *Transfer) { p.Job.Carried = nil }},
	{"an edition begun before the upgrade", "from the upgrade", func(h *History, p *Poll, c *Cast, t *Transfer) { h.Upgraded = h.Calm }},
	{"an edition begun twice", "after edition 3", func(h *History, p *Poll, c *Cast, t *Transfer) {
		addLeaf(h, &api.Event{Kind: &api.Event_Edition{Edition: &api.Edition{Number: 3, TimeMs: h.Calm}}})
	}},
	{"a batch after the upgrade", "takes ballots as", func(h *History, p *Poll, c *Cast, t *Transfer) {
		addLeaf(h, &api.Event{Kind: &api.Event_Batch{Batch: p.Batches[0]}})
	}},
	{"old ballots lost with the operators' disks", "P30", func(h *History, p *Poll, c *Cast, t *Transfer) {
		p.Audit, p.AuditSays = 4, "ballots unavailable in 2 batches"
	}},
}
