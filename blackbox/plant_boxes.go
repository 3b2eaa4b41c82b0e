//go:build linux

package main

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
)

// These lies are about tickets, rows, boxes and rolls.
var boxLies = []lie{
	{"a ticket for a ballot that came late", "has a ticket", func(h *History, p *Poll, c *Cast, t *Transfer) {
		addTicket(h, p, c, "TooLate").Sent = p.Close + 100
	}},
	{"a ticket for a spoilt ballot", "has a ticket", func(h *History, p *Poll, c *Cast, t *Transfer) { addTicket(h, p, c, "BadSignature").Bad = true }},
	{"a late ballot counted on a false ticket", "late, and has a receipt", func(h *History, p *Poll, c *Cast, t *Transfer) {
		for _, cast := range h.Casts {
			if cast.Digest == c.Digest {
				cast.Sent, cast.Tickets = p.Close+100, nil
			}
		}
	}},
	{"a voter with a ticket lost while the members were off", "owed a receipt", func(h *History, p *Poll, c *Cast, t *Transfer) {
		addTicket(h, p, c, "NotCounted")
		for _, name := range h.Operators {
			h.Spans = append(h.Spans, &Span{name, "dead", p.Close - 5000, p.Close + grace(p) + 100})
		}
	}},
	{"a voter given up with no warning", "no warning", func(h *History, p *Poll, c *Cast, t *Transfer) { addTicket(h, p, c, vanished) }},
	{"a voter kept out by the cap with no warning", "as OverWeight, and its result has no warning", func(h *History, p *Poll, c *Cast, t *Transfer) {
		h.Spans, addTicket(h, p, c, "OverWeight").Weight = nil, p.MaxWeight
	}},
	{"a thousand given up where the cap kept one out", "warns of", func(h *History, p *Poll, c *Cast, t *Transfer) {
		h.Spans, addTicket(h, p, c, "OverWeight").Weight = nil, p.MaxWeight
		h.Casts = slices.DeleteFunc(h.Casts, func(cast *Cast) bool { return cast.Outcome == vanished })
		p.Job.Sealed.Troubles = []*api.Trouble{{Url: p.Job.Requested.Gateways[0].Url, GivenUp: 1000}}
	}},
	{"a gateway blamed for a heavy voter who came late", "warns of", func(h *History, p *Poll, c *Cast, t *Transfer) {
		late := addTicket(h, p, c, "TooLate")
		h.Spans, late.Weight, late.Sent, late.Tickets = nil, p.MaxWeight, p.Close+100, nil
		p.Job.Sealed.Troubles = []*api.Trouble{{Url: p.Job.Requested.Gateways[0].Url, GivenUp: 1}}
	}},

	{"an acknowledged row dropped", "not in the ledger's list", func(h *History, p *Poll, c *Cast, t *Transfer) { p.Rows = p.Rows[1:] }},
	{"a stranger's row added", "nobody could get a receipt", func(h *History, p *Poll, c *Cast, t *Transfer) { addRow(p).Serial = 9999 }},
	{"a row's weight changed", "not under leaf", func(h *History, p *Poll, c *Cast, t *Transfer) { p.Rows[0].Row.Weight++ }},
	{"a row that no poll lists", "the log's bundles have", func(h *History, p *Poll, c *Cast, t *Transfer) {
		addLeaf(h, &api.Event{Kind: &api.Event_Bundled{Bundled: &api.Bundled{Rows: 1}}})
	}},
	{"a seal of other rows", "seal is not of", func(h *History, p *Poll, c *Cast, t *Transfer) { p.Job.Sealed.Turnout.RowsDigest[0]++ }},
	{"a row after the seal", "a row too late", func(h *History, p *Poll, c *Cast, t *Transfer) {
		editBundle(h, p, func(b *api.Bundled) { b.TimeMs = p.Job.Sealed.TimeMs + 1 })
	}},
	{"a receipt of another row's leaf", "does not bear out", func(h *History, p *Poll, c *Cast, t *Transfer) { c.Index, c.Leaf = 0, leafHash(h.Log[0]) }},
	{"a change that the poll forbids", "out of turn", func(h *History, p *Poll, c *Cast, t *Transfer) { addRow(p).Turn, p.Job.Requested.Spec.Changes = 1, 0 }},
	{"a vote changed with a new pass", "another pass change", func(h *History, p *Poll, c *Cast, t *Transfer) {
		row := addRow(p)
		row.Turn, row.Generation = 1, 7
	}},

	{"a receipt on one box's word", "that 1 boxes", func(h *History, p *Poll, c *Cast, t *Transfer) {
		editBundle(h, p, func(b *api.Bundled) { b.Holders = 1 | 1<<len(h.Replicas) })
	}},
	{"a receipt on another shard's word", "boxes of shard 9", func(h *History, p *Poll, c *Cast, t *Transfer) {
		editBundle(h, p, func(b *api.Bundled) { b.Shard = 9 })
	}},
	{"ballots lost with the members' disks and Q − 1 boxes'", "P30", func(h *History, p *Poll, c *Cast, t *Transfer) {
		p.Audit, p.AuditSays = 4, "ballots unavailable in 2 bundles"
		for _, name := range h.Operators {
			h.Spans = append(h.Spans, &Span{name, "disk", p.Close, forever})
		}
		for _, name := range h.Shards[p.Job.Requested.Shard][:h.Signers-1] {
			h.Spans = append(h.Spans, &Span{ballotsOf(name), "disk", p.Close, forever})
		}
	}},
	{"ballots lost with boxes that went one at a time", "P30", func(h *History, p *Poll, c *Cast, t *Transfer) {
		p.Audit, p.AuditSays = 4, "ballots unavailable in 2 bundles"
		for i, name := range h.Shards[p.Job.Requested.Shard] {
			h.Spans = append(h.Spans, &Span{ballotsOf(name), "disk", p.Close + int64(i)*100, p.Close + int64(i+1)*100})
		}
	}},
	{"ballots lost with boxes that took a minute to refill", "P30", func(h *History, p *Poll, c *Cast, t *Transfer) {
		p.Audit, p.AuditSays = 4, "ballots unavailable in 2 bundles"
		for _, name := range h.Shards[p.Job.Requested.Shard] {
			h.Spans = append(h.Spans, &Span{name, "disk", p.Close - 61_000, p.Close - 60_000}, &Span{ballotsOf(name), "disk", p.Close - 61_000, p.Close})
		}
	}},
	{"a box that took 31 s to refill", "was not level", func(h *History, p *Poll, c *Cast, t *Transfer) {
		h.Calm = max(h.Calm, h.Began+31_000)
		h.Spans = []*Span{{ballotsOf(h.Shards[0][0]), "disk", h.Began, h.Began + 31_000}}
	}},
	{"members blamed for the boxes' total", "given no total", func(h *History, p *Poll, c *Cast, t *Transfer) { timeOut(h, p, 0); p.Job.Closed = nil }},
	{"no total, with every box live", "wrong reason", func(h *History, p *Poll, c *Cast, t *Transfer) {
		timeOut(h, p, 0)
		p.Job.Closed, p.Job.Final.Failure = nil, api.Failure_FAILURE_LEDGER_UNAVAILABLE
	}},
	{"members blamed for a key while their shard was dead", "wrong reason", func(h *History, p *Poll, c *Cast, t *Transfer) {
		missKey(h, p, 5, h.Signers-1, api.Failure_FAILURE_KEYGEN_TIMEOUT)
	}},
	{"no key, with Q boxes live", "members live", func(h *History, p *Poll, c *Cast, t *Transfer) {
		missKey(h, p, 5, h.Signers, api.Failure_FAILURE_LEDGER_UNAVAILABLE)
	}},
	{"no key for lack of boxes, before edition 5", "members live", func(h *History, p *Poll, c *Cast, t *Transfer) {
		missKey(h, p, 4, 0, api.Failure_FAILURE_LEDGER_UNAVAILABLE)
	}},
	{"a request refused with Q boxes live", "sound request", func(h *History, p *Poll, c *Cast, t *Transfer) { refuseAsFull(h, p, 5, h.Signers) }},
	{"a request refused for lack of boxes, before edition 5", "sound request", func(h *History, p *Poll, c *Cast, t *Transfer) { refuseAsFull(h, p, 4, 0) }},
	{"a request refused for flaky links", "sound request", func(h *History, p *Poll, c *Cast, t *Transfer) {
		refuseAsFull(h, p, 5, 0)
		for _, span := range h.Spans {
			span.Kind = "doubt"
		}
		h.Strikes = []*Strike{{Name: "flaky-shard", Nodes: h.Shards[0], To: forever}}
	}},
	{"a request refused for an instant without boxes", "sound request", func(h *History, p *Poll, c *Cast, t *Transfer) {
		refuseAsFull(h, p, 5, 0)
		refusal := &h.Polls[len(h.Polls)-1].Answers[0]
		refusal.Sent, refusal.Done = h.Calm+60_000, h.Calm+60_100
		h.Polls[len(h.Polls)-1].Close = h.Calm + 120_000
		for _, span := range h.Spans {
			span.From, span.To = refusal.Sent-500, refusal.Sent-400
		}
	}},
	{"a poll sold into a dead shard", "had been out", func(h *History, p *Poll, c *Cast, t *Transfer) {
		killBoxes(h, 5, h.Signers-1)
		p.Job.Requested.TimeMs = p.Close
	}},
	{"members blamed for a lack of ballots", "who take no ballots", func(h *History, p *Poll, c *Cast, t *Transfer) {
		p.Job.Stage, p.Job.Final.Failure = api.Stage_STAGE_FAILED, api.Failure_FAILURE_COMMITTEE_UNREACHABLE
	}},
	{"a dead proxy with no warning", "proxy was dead", func(h *History, p *Poll, c *Cast, t *Transfer) {
		h.Spans = []*Span{{c.First, "unplugged", p.Close - 6000, p.Close}}
	}},
	{"a warning for a restart long before the close", "with no fault", func(h *History, p *Poll, c *Cast, t *Transfer) {
		h.Spans = []*Span{{h.Gateways[0], "dead", p.Close - 80_000, p.Close - 79_000}}
		p.Job.Sealed.Troubles = []*api.Trouble{{Url: p.Job.Requested.Gateways[0].Url, Absent: true}}
	}},
	{"a dead proxy with no warning, while the settings changed", "proxy was dead", func(h *History, p *Poll, c *Cast, t *Transfer) {
		h.Spans, h.Proposals = []*Span{{c.First, "unplugged", p.Close - 6000, p.Close}}, []*Proposal{{At: p.Close}}
	}},
	{"a warning of a gateway that left long ago", "no change of the settings", func(h *History, p *Poll, c *Cast, t *Transfer) {
		h.Spans, h.Proposals, p.Job.Sealed.Troubles = nil, []*Proposal{{At: p.Close - 80_000}}, []*api.Trouble{{Url: "another", Absent: true}}
	}},
	{"keepers paid nothing", "for its ballots' room", func(h *History, p *Poll, c *Cast, t *Transfer) {
		editLeaf(h, func(e *api.Event) bool { return e.Job == p.Job.Id }, func(e *api.Event) { e.Charge.EachKeeper = 0 })
	}},
	{"a keeper paid twice", "holds", func(h *History, p *Poll, c *Cast, t *Transfer) { h.Holdings[h.Keepers[0]]++ }},
	{"keepers paid out of a write's charge", "gives each keeper", func(h *History, p *Poll, c *Cast, t *Transfer) {
		addLeaf(h, &api.Event{Charge: &api.Charge{Amount: 1, EachKeeper: 1}})
	}},

	{"a voter counted once for each pass", "twice", func(h *History, p *Poll, c *Cast, t *Transfer) { addRow(p).Generation = 7 }},
	{"a replaced pass counted", "revoked or late", func(h *History, p *Poll, c *Cast, t *Transfer) { raise(h, p, 99, c.Serial, 7) }},
	{"two changes of a roll with one revision", "does not follow", func(h *History, p *Poll, c *Cast, t *Transfer) {
		raise(h, p, p.Job.Roll.GetRevision()+1, 9998, 1)
		raise(h, p, p.Job.Roll.GetRevision()+1, 9999, 1)
	}},
	{"a generation lowered", "does not follow", func(h *History, p *Poll, c *Cast, t *Transfer) {
		raise(h, p, p.Job.Roll.GetRevision()+1, 9999, 2)
		raise(h, p, p.Job.Roll.GetRevision()+2, 9999, 1)
	}},
	{"a close moved unasked", "that nobody was told of", func(h *History, p *Poll, c *Cast, t *Transfer) { p.Moves, p.Job.Moves = nil, []*api.Moved{{Number: 1}} }},
	{"a move confirmed and lost", "move was answered", func(h *History, p *Poll, c *Cast, t *Transfer) {
		p.Moves, p.Job.Moves = []*Move{{1, p.Close, []Answer{{Says: "ok"}}}}, nil
	}},
	{"a pass counted after its standing roll replaced it", "revoked or late", func(h *History, p *Poll, c *Cast, t *Transfer) {
		p.Job.Requested.Spec.Roll = uint64(p.ID)
		raise(h, p, 99, c.Serial, 7)
		h.Log[0] = h.Log[len(h.Log)-1]
	}},
	{"a change of a roll falsely called stale", "was answered Stale", func(h *History, p *Poll, c *Cast, t *Transfer) {
		h.Revokes = append(h.Revokes, &Revoke{Job: p.ID, Serial: 9999, Follows: int64(p.Job.Roll.GetRevision()), Answers: []Answer{{Says: "Stale"}}})
	}},
}

// addTicket adds a voter who had a ticket and was not counted.
func addTicket(h *History, p *Poll, c *Cast, outcome string) *Cast {
	lost := &Cast{Job: p.ID, Serial: 9999, Path: "client", First: c.First, Sent: p.Close - 100, Done: p.Close + 200, Tickets: []Word{{c.First, "", p.Close - 90}}, Outcome: outcome}
	h.Casts = append(h.Casts, lost)
	return lost
}

// killBoxes has the boxes run apart, and only so many be live.
func killBoxes(h *History, edition, live int) {
	h.Spans, h.Edition, h.Shards = nil, edition, [][]string{nil}
	for i, replica := range h.Replicas {
		h.Shards[0] = append(h.Shards[0], "box of "+replica)
		if i >= live {
			h.Spans = append(h.Spans, &Span{h.Shards[0][i], "dead", 0, forever})
		}
	}
}

func refuseAsFull(h *History, p *Poll, edition, live int) {
	killBoxes(h, edition, live)
	h.Polls = append(h.Polls, &Poll{Close: p.Close + 60_000, Answers: []Answer{{Says: "NetworkFull", Sent: p.Close, Done: p.Close + 100}}})
}

// missKey fails a poll at the end of its key window.
func missKey(h *History, p *Poll, edition, live int, reason api.Failure) {
	killBoxes(h, edition, live)
	job := p.Job
	job.Stage, job.Dealings, job.Keyed, job.Sealed = api.Stage_STAGE_FAILED, nil, nil, nil
	job.Final.Failure, job.Final.TimeMs = reason, job.Drawn.TimeMs+p.KeyWin
}

// addRow adds another ballot of a voter who has been counted.
func addRow(p *Poll) *api.Row {
	r := proto.CloneOf(p.Rows[0])
	slices.Reverse(r.Row.Digest)
	p.Rows = append(p.Rows, r)
	return r.Row
}

func editBundle(h *History, p *Poll, edit func(*api.Bundled)) {
	var e api.Event
	must(0, proto.Unmarshal(h.Log[p.Rows[0].Leaf], &e))
	edit(e.GetBundled())
	h.Log[p.Rows[0].Leaf] = must(proto.Marshal(&e))
}

// editLeaf changes the first leaf that fits.
func editLeaf(h *History, fits func(*api.Event) bool, edit func(*api.Event)) {
	for i, data := range h.Log {
		var e api.Event
		if must(0, proto.Unmarshal(data, &e)); fits(&e) {
			edit(&e)
			h.Log[i] = must(proto.Marshal(&e))
			return
		}
	}
}

func raise(h *History, p *Poll, revision uint64, serial int64, generation uint32) {
	change := &api.RollChanged{Roll: uint64(p.ID), Revision: revision, Size: 10_000, Generations: []*api.Generation{{Serial: uint32(serial), Generation: generation}}}
	addLeaf(h, &api.Event{Kind: &api.Event_RollChanged{RollChanged: change}})
}
