//go:build linux

package main

import (
	"encoding/hex"
	"slices"
	"strings"

	"github.com/quorumglass/quorumglass/api"
)

// These lies are told of a run whose first handover replaced a keeper.
var handoverLies = []lie{
	eraLie("a handover that too few signed", "keepers signed", func(e *api.Era) { e.Signatures = e.Signatures[1:] }),
	eraLie("a stranger seated", "not the roster", func(e *api.Era) { e.Charter.Seats[0].Key[0]++ }),
	eraLie("a keeper's pay sent to a stranger", "not the roster", func(e *api.Era) { e.Charter.Seats[0].Keeper[0]++ }),
	eraLie("a handover that lowers Q", "not the roster", func(e *api.Era) { e.Charter.Signers-- }),
	eraLie("a handover from another era", "from the era before", func(e *api.Era) { e.Follows[0]++ }),
	eraLie("a loss passed off as a handover", "from the era before", func(e *api.Era) { e.Charter.Cause = api.Charter_CAUSE_LOSS }),
	{"a handover confirmed and lost", "handovers, and the log has", func(h *History, p *Poll, c *Cast, t *Transfer) {
		h.Handovers = append(h.Handovers, h.Handovers[0])
	}},
	{"a handover that nobody submitted", "handovers, and the log has", func(h *History, p *Poll, c *Cast, t *Transfer) {
		addLeaf(h, &api.Event{Kind: &api.Event_Era{Era: new(api.Era)}})
	}},
	{"old keys that sign in the new era", "has only", func(h *History, p *Poll, c *Cast, t *Transfer) { h.Handovers[0].ReplicaKeys = h.ReplicaKeys }},
	{"checkpoints that hide a handover", "names the era", func(h *History, p *Poll, c *Cast, t *Transfer) {
		for head := range h.Heads {
			h.Heads[strings.Replace(head, "era "+hex.EncodeToString(h.Handovers[0].Era), "roster 00", 1)] = true
		}
	}},
	{"a leaver paid in the newcomer's place", "holds", func(h *History, p *Poll, c *Cast, t *Transfer) {
		addLeaf(h, &api.Event{Charge: &api.Charge{EachKeeper: 1}})
		for _, founder := range h.Keepers {
			h.Holdings[founder]++
		}
	}},
	{"rows held by too few of a larger roster", "boxes of shard", func(h *History, p *Poll, c *Cast, t *Transfer) { h.Handovers[0].Signers++ }},
	{"a handover that took four seconds", "paused the ledger", func(h *History, p *Poll, c *Cast, t *Transfer) {
		sent := h.Handovers[0].Sent
		h.Spans, h.Reads = nil, slices.DeleteFunc(h.Reads, func(r Read) bool { return r.Key == "log" && r.To > sent && r.To < sent+4000 })
	}},
	{"a voter lost to a handover", "did not count", func(h *History, p *Poll, c *Cast, t *Transfer) {
		h.Spans, h.Handovers[0].Sent = nil, p.Close-200
		addTicket(h, p, c, "NotCounted")
	}},
	{"a gateway blamed for a handover", "with no fault", func(h *History, p *Poll, c *Cast, t *Transfer) {
		h.Spans, h.Handovers[0].Sent = nil, p.Close-200
		p.Job.Sealed.Troubles = []*api.Trouble{{Url: p.Job.Requested.Gateways[0].Url, Absent: true}}
	}},
	{"a gateway blamed for a leaver's end", "warns of", func(h *History, _ *Poll, c *Cast, t *Transfer) {
		p := outlastLeaver(h)
		p.Job.Sealed.Troubles = []*api.Trouble{{Url: p.Job.Requested.Gateways[0].Url, Absent: true}}
	}},
	{"a poll cut short by a leaver's end", "cut short with no fault", func(h *History, p *Poll, c *Cast, t *Transfer) { outlastLeaver(h).Job.Sealed.CutShort = true }},
	{"a leaver's end called an outage", "wrong reason", func(h *History, _ *Poll, c *Cast, t *Transfer) {
		p := outlastLeaver(h)
		p.Job.Stage, p.Job.Final.Failure, p.Job.Final.TimeMs = api.Stage_STAGE_FAILED, api.Failure_FAILURE_LEDGER_UNAVAILABLE, p.Close+p.DecWin
	}},
	{"a refusal signed by retired keys", "era that had ended", func(h *History, p *Poll, c *Cast, t *Transfer) {
		h.Transfers = append(h.Transfers, &Transfer{ID: "x", From: t.From, Amount: 1e12, Answers: []Answer{{Via: h.Gateways[0], Says: "InsufficientFunds", Signers: h.Signers, Sent: h.Calm, Done: h.Calm}}})
	}},
	{"receipts that were given today's eras", "saved before a handover", func(h *History, _ *Poll, c *Cast, t *Transfer) {
		for _, p := range h.Polls {
			for i := range p.Reports {
				p.Reports[i].Eras = len(h.Handovers)
			}
		}
	}},
	{"a quote refused with no more keepers to pay", "Underpaid", func(h *History, p *Poll, c *Cast, t *Transfer) {
		h.Errands = append(h.Errands, &Errand{Title: "x", Began: h.Began, Ended: h.Calm, Failure: `"reason":"Underpaid"`})
	}},
	{"ballots that went with a leaver", "P30", func(h *History, p *Poll, c *Cast, t *Transfer) {
		h.Retention, p.Audit, p.AuditSays = 0, 4, "ballots unavailable in 2 bundles"
	}},
	{"a saved receipt that no longer checks", "saved receipt", func(h *History, p *Poll, c *Cast, t *Transfer) { p.Reports[len(p.Reports)-1].Exit = 6 }},
}

// outlastLeaver leaves no fault but the first leaver's end, and returns a poll that was open from before that handover until after that.
func outlastLeaver(h *History) *Poll {
	first := h.Handovers[0]
	leaver := h.Replicas[slices.IndexFunc(h.Replicas, func(r string) bool { return !slices.Contains(first.Replicas, r) })]
	h.Spans = []*Span{{leaver, "dead", first.Done + 1, forever}}
	return h.Polls[slices.IndexFunc(h.Polls, func(p *Poll) bool {
		return p.Job.GetStage() == api.Stage_STAGE_COMPLETE && p.Job.Requested.TimeMs < first.Sent && p.Close > first.Done
	})]
}
