//go:build linux

package main

import (
	"fmt"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
)

// A lie is told about a complete poll, one of its counted ballots, and a transfer that was confirmed.
type lie struct {
	name, caught string
	tell         func(h *History, p *Poll, c *Cast, t *Transfer)
}

var lies = []lie{
	{"a vote moved in the tally", "tally is", func(h *History, p *Poll, c *Cast, t *Transfer) { p.Job.Final.Counts[0]++; p.Job.Final.Counts[1]-- }},
	{"a vote changed", "tally is", func(h *History, p *Poll, c *Cast, t *Transfer) { c.Vote[10]++ }},
	{"the client's result changed", "from the Go client", func(h *History, p *Poll, c *Cast, t *Transfer) { p.Result.Picks[0]++ }},
	{"an invalid ballot acknowledged", "invalid, revoked or late", func(h *History, p *Poll, c *Cast, t *Transfer) { c.Bad = true }},
	{"counted and refused", "both counted and refused", func(h *History, p *Poll, c *Cast, t *Transfer) { c.Refusals = []Word{{"g", "TooLate", p.Close}} }},
	{"two receipts", "two different leaves", func(h *History, p *Poll, c *Cast, t *Transfer) { d := *c; d.Index++; h.Casts = append(h.Casts, &d) }},
	{"a receipt lost from the log", "does not bear out", func(h *History, p *Poll, c *Cast, t *Transfer) { c.Leaf = "x" }},
	{"a false refusal", "P19", func(h *History, p *Poll, c *Cast, t *Transfer) {
		h.Casts = append(h.Casts, &Cast{Job: p.ID, Serial: 9999, Outcome: "AlreadyVoted", Again: true})
	}},
	{"an owed ballot refused", "owed", func(h *History, p *Poll, c *Cast, t *Transfer) {
		h.Spans, h.Casts = nil, append(h.Casts, &Cast{Job: p.ID, Serial: 9999, Path: "client", First: c.First, Sent: p.Close - 1100, Done: p.Close, Outcome: "TooLate"})
	}},
	{"a ballot with a ticket lost with its gateway", "gateway that was struck", func(h *History, p *Poll, c *Cast, t *Transfer) {
		h.Spans, h.Strikes = []*Span{{c.First, "dead", p.Close - 50, p.Close + 900}}, nil
		h.Casts = append(h.Casts, &Cast{Job: p.ID, Serial: 9999, Path: "client", First: c.First, Sent: p.Close - 100, Done: p.Close, Tickets: []Word{{c.First, "", p.Close - 90}}, Outcome: "NotCounted"})
	}},
	{"a ballot with a ticket lost to an outage that ended in time", "gateway that lasted", func(h *History, p *Poll, c *Cast, t *Transfer) {
		h.Spans = nil
		for _, name := range h.Replicas {
			h.Spans = append(h.Spans, &Span{name, "dead", p.Close - 500, p.Close + grace(p) - 2500})
		}
		h.Casts = append(h.Casts, &Cast{Job: p.ID, Serial: 9999, Path: "client", First: c.First, Sent: p.Close - 100, Done: p.Close, Tickets: []Word{{c.First, "", p.Close - 90}}, Outcome: "NotCounted"})
	}},
	{"cut short with no warning", "no warning", func(h *History, p *Poll, c *Cast, t *Transfer) { p.Job.Sealed.CutShort, p.Result.ShutOut = true, nil }},
	{"a revoked pass counted", "P23", func(h *History, p *Poll, c *Cast, t *Transfer) {
		h.Revokes = append(h.Revokes, &Revoke{Job: p.ID, Serial: c.Serial, Answers: []Answer{{Says: "ok"}}})
	}},
	{"a cancelled poll completed", "P24", func(h *History, p *Poll, c *Cast, t *Transfer) { p.Cancel = []Answer{{Says: "ok"}} }},
	{"a final record changed", "more than one final record", func(h *History, p *Poll, c *Cast, t *Transfer) { p.Finals["later"] = "x" }},
	{"a watch missed the end", "P28", func(h *History, p *Poll, c *Cast, t *Transfer) { delete(p.Finals, "a watch of gateways") }},
	{"a job reopened", "stale read", func(h *History, p *Poll, c *Cast, t *Transfer) {
		h.Reads = append(h.Reads, Read{fmt.Sprint("stage/", p.ID), "x", h.Calm + 9000, h.Calm + 9000, 3, false})
	}},
	{"an old balance", "stale read", func(h *History, p *Poll, c *Cast, t *Transfer) {
		h.Reads = append(h.Reads, Read{"sink", "x", h.Calm, h.Calm, 2, false})
	}},
	{"a job hung", "never ended", func(h *History, p *Poll, c *Cast, t *Transfer) { p.Job.Final = nil }},
	{"the ledger stood still", "logged nothing", func(h *History, p *Poll, c *Cast, t *Transfer) {
		h.Spans, h.Reads = nil, slices.DeleteFunc(h.Reads, func(r Read) bool { return r.Key == "log" && r.To > h.Calm-7000 })
	}},
	{"a request made two jobs", "requests made", func(h *History, p *Poll, c *Cast, t *Transfer) { h.Jobs++ }},
	{"the log rewritten", "does not extend", func(h *History, p *Poll, c *Cast, t *Transfer) { h.Log[3] = h.Log[4] }},
	{"a fee paid and refunded", "holds", func(h *History, p *Poll, c *Cast, t *Transfer) { h.Holdings[p.Requester] += p.Fee }},
	{"a fee paid to a stranger", "who earned", func(h *History, p *Poll, c *Cast, t *Transfer) { p.Job.Payment.Payouts[0].Account = []byte{1} }},
	{"a confirmed transfer lost", "was confirmed at leaf", func(h *History, p *Poll, c *Cast, t *Transfer) { t.ID = "x" }},
	{"a transfer made and refused", "answered both", func(h *History, p *Poll, c *Cast, t *Transfer) {
		t.Answers = append(t.Answers, Answer{Says: "InsufficientFunds"})
	}},
	{"a share before the seal", "decrypted early", func(h *History, p *Poll, c *Cast, t *Transfer) { p.Job.Shares[0].TimeMs = p.Close - 1 }},
	{"decrypted below the minimum", "P32", func(h *History, p *Poll, c *Cast, t *Transfer) { p.Min = 9999 }},
	{"failed with all live", "members live", func(h *History, p *Poll, c *Cast, t *Transfer) { timeOut(h, p, 0) }},
	{"failed early", "before its deadline", func(h *History, p *Poll, c *Cast, t *Transfer) { timeOut(h, p, -1) }},
	{"failed late", "seen only after", func(h *History, p *Poll, c *Cast, t *Transfer) {
		timeOut(h, p, 0)
		for i, r := range h.Reads {
			if r.Key == fmt.Sprint("stage/", p.ID) && r.Value >= int64(api.Stage_STAGE_COMPLETE) {
				h.Reads[i].To = p.Close + p.DecWin + 3000
			}
		}
	}},
	{"completed with all dead", "ever live", func(h *History, p *Poll, c *Cast, t *Transfer) {
		for _, name := range h.Operators {
			h.Spans = append(h.Spans, &Span{name, "dead", p.Close - 100, p.Close + p.DecWin + 100})
		}
	}},
	{"an expired transfer made and refused", "answered both", func(h *History, p *Poll, c *Cast, t *Transfer) {
		t.Answers = append(t.Answers, Answer{Says: "Expired", Done: h.Calm, Expires: h.Began})
	}},
	{"a transfer refused as expired too soon", "was refused as Expired", func(h *History, p *Poll, c *Cast, t *Transfer) {
		h.Transfers = append(h.Transfers, &Transfer{ID: "x", Answers: []Answer{{Says: "Expired", Done: h.Began, Expires: h.Calm}}})
	}},
	{"a transfer left to expire", "had 3000 ms", func(h *History, p *Poll, c *Cast, t *Transfer) {
		h.Spans, h.Transfers = nil, append(h.Transfers, &Transfer{ID: "x", Answers: []Answer{{Says: "Expired", Sent: h.Began, Done: h.Calm, Expires: h.Began + 3000}}})
	}},
	{"an expired transfer judged again", "answered both", func(h *History, p *Poll, c *Cast, t *Transfer) {
		h.Transfers = append(h.Transfers, &Transfer{ID: "x", Answers: []Answer{{Says: "Expired", Done: h.Began, Expires: h.Began}, {Says: "InsufficientFunds", Sent: h.Calm}}})
	}},
	{"a request refused by a later edition's rule", "sound request", func(h *History, p *Poll, c *Cast, t *Transfer) { refuseRequest(h, p, 1, 9000, 8000) }},
	{"a request refused too soon", "sound request", func(h *History, p *Poll, c *Cast, t *Transfer) { refuseRequest(h, p, 2, 10_200, 10_100) }},
	{"a request held up with no fault", "had 2000 ms", func(h *History, p *Poll, c *Cast, t *Transfer) { refuseRequest(h, p, 2, 12_000, 9000) }},
	{"a poll made too near its close", "made only", func(h *History, p *Poll, c *Cast, t *Transfer) { h.Edition, p.Job.Requested.TimeMs = 2, p.Close-9999 }},
	{"a refusal that one replica signed", "only 1 signatures", func(h *History, p *Poll, c *Cast, t *Transfer) {
		h.Transfers = append(h.Transfers, &Transfer{ID: "x", Answers: []Answer{{Via: h.Gateways[0], Says: "InsufficientFunds", Signers: 1}}})
	}},
	{"a balance that is too high", "at most", func(h *History, p *Poll, c *Cast, t *Transfer) {
		h.Reads = append(h.Reads, Read{"sink", "x", h.Calm + 9000, h.Calm + 9000, 1e6, false})
	}},
	{"an open poll not found", "could not be opened", func(h *History, p *Poll, c *Cast, t *Transfer) { p.Unopened = &Word{At: p.Close - 1000} }},
	{"a pass given to two voters", "two voters have", func(h *History, p *Poll, c *Cast, t *Transfer) {
		h.Errands = append(h.Errands, &Errand{Passes: []Pass{{1, "a"}, {1, "b"}}})
	}},
	{"two passes given to one voter", "2 good passes", func(h *History, p *Poll, c *Cast, t *Transfer) {
		h.Errands = append(h.Errands, &Errand{Voters: []string{"a"}, Passes: []Pass{{1, "a"}, {2, "a"}}})
	}},
	{"a voter who was mailed nothing", "the mail of", func(h *History, p *Poll, c *Cast, t *Transfer) {
		h.Errands = append(h.Errands, &Errand{Voters: []string{"a"}, Passes: []Pass{{1, "a"}}, Invited: true})
	}},
	{"a message sent twice for no reason", "sent again", func(h *History, p *Poll, c *Cast, t *Transfer) {
		h.Errands = append(h.Errands, &Errand{Mailed: []Pass{{1, "a"}, {1, "a"}}, Invited: true})
	}},
	{"a replaced link that is still good", "is not revoked", func(h *History, p *Poll, c *Cast, t *Transfer) {
		h.Errands = append(h.Errands, &Errand{Withdrawn: []int64{1}})
	}},
	{"a voter reminded who had voted", "had voted: true", func(h *History, p *Poll, c *Cast, t *Transfer) {
		h.Errands = append(h.Errands, &Errand{Reminded: true, Voters: []string{"a"}, Voted: []string{"a"}, Reminders: []Pass{{1, "a"}}})
	}},
	{"a voter not reminded", "had voted: false", func(h *History, p *Poll, c *Cast, t *Transfer) {
		h.Errands = append(h.Errands, &Errand{Reminded: true, Voters: []string{"a"}})
	}},
	{"a reminder with another's link", "not theirs", func(h *History, p *Poll, c *Cast, t *Transfer) {
		h.Errands = append(h.Errands, &Errand{Reminded: true, Mailed: []Pass{{1, "a"}}, Reminders: []Pass{{1, "b"}}})
	}},
	{"a false result relayed", "false result", func(h *History, p *Poll, c *Cast, t *Transfer) {
		job := proto.CloneOf(p.Job)
		job.Final.Counts[0]++
		p.Relayed = []Relayed{{Milestones: milestones(job)}}
	}},
	{"a change of the settings confirmed and lost", "was made 0 times", func(h *History, p *Poll, c *Cast, t *Transfer) {
		h.Proposals = []*Proposal{{Capacity: 7}, {Capacity: 8, Exit: 3}}
	}},
	{"two changes with one number", "2 were made", func(h *History, p *Poll, c *Cast, t *Transfer) {
		h.Proposals = []*Proposal{{Capacity: 7}, {Capacity: 8}}
		addLeaf(h, amended(`{"capacity": 7}`))
		addLeaf(h, amended(`{"capacity": 8}`))
	}},
	{"a poll with a gateway that was dropped", "other gateways", func(h *History, p *Poll, c *Cast, t *Transfer) {
		addLeaf(h, amended(`{"gateways": []}`))
		addLeaf(h, &api.Event{Kind: &api.Event_Requested{Requested: p.Job.Requested}})
	}},
	{"a write charged at the old price", "charges 1", func(h *History, p *Poll, c *Cast, t *Transfer) {
		addLeaf(h, amended(`{"write_charge": 2}`))
		addLeaf(h, &api.Event{Charge: &api.Charge{Amount: 1}})
	}},
	{"the client's last total changed", "totals from the Go client", func(h *History, p *Poll, c *Cast, t *Transfer) { p.Result.Totals[0][6]++ }},
	{"the command's last total changed", "totals from results", func(h *History, p *Poll, c *Cast, t *Transfer) { p.Reports[0].Totals[0][6]++ }},
	{"a warning that the commands leave out", "the Go client warns", func(h *History, p *Poll, c *Cast, t *Transfer) { p.Result.ShutOut = []string{"x"} }},
	{"a gateway restarted with no warning", "restarted: true", func(h *History, p *Poll, c *Cast, t *Transfer) {
		h.Spans = []*Span{{c.First, "dead", p.Close - 900, p.Close - 800}}
	}},
	{"a ballot with a ticket told TooLate", "had a ticket, and was then refused", func(h *History, p *Poll, c *Cast, t *Transfer) {
		h.Casts = append(h.Casts, &Cast{Job: p.ID, Serial: c.Serial, Path: "client", Done: p.Close, Tickets: []Word{{c.First, "", p.Close - 90}}, Outcome: "TooLate"})
	}},
	{"ballots lost, and blamed on disks that went before the key", "P30", func(h *History, p *Poll, c *Cast, t *Transfer) {
		h.Spans, p.Audit, p.AuditSays = nil, 4, "ballots unavailable in 2 bundles"
		for _, name := range h.Shards[0] {
			h.Spans = append(h.Spans, &Span{ballotsOf(name), "disk", h.Began - 2, h.Began - 1})
		}
	}},
	{"an audit that fails with every disk there", "before more disks", func(h *History, p *Poll, c *Cast, t *Transfer) { p.Reports[1].Exit = 4 }},
	{"ballots lost", "P30", func(h *History, p *Poll, c *Cast, t *Transfer) { h.Spans, p.Audit = nil, 4 }},
	{"an audit found fraud", "P31", func(h *History, p *Poll, c *Cast, t *Transfer) { p.Audit = 6 }},
}

// liesAbout returns those that a history has the matter for.
func liesAbout(h *History) []lie {
	switch {
	case h.Upgraded != 0:
		return upgradeLies
	case len(h.Handovers) > 0 && h.Retention > 0 && slices.ContainsFunc(h.Polls, isFitMotion):
		return slices.Concat(handoverLies, meetingLies, retentionLies)
	case len(h.Elections) > 0:
		return unionLies
	case len(h.Sittings) > 0:
		return clubLies
	case h.Loss != nil:
		return slices.Concat(lies, boxLies, eraLies)
	}
	return slices.Concat(lies, boxLies)
}

// refuseRequest adds a request that was sent, and refused, so long before a poll's close.
func refuseRequest(h *History, p *Poll, edition int, sent, done int64) {
	h.Spans, h.Edition = nil, edition
	h.Polls = append(h.Polls, &Poll{Close: p.Close, Answers: []Answer{{Says: "InvalidJob", Sent: p.Close - sent, Done: p.Close - done}}})
}

func addLeaf(h *History, e *api.Event) { h.Log = append(h.Log, must(proto.Marshal(e))) }

func amended(settings string) *api.Event {
	return &api.Event{Kind: &api.Event_Amended{Amended: &api.Amendment{Number: 1, Settings: settings}}}
}

func timeOut(h *History, p *Poll, late int64) {
	h.Spans, p.Job.Stage, p.Job.Final.Failure, p.Job.Final.TimeMs = nil, api.Stage_STAGE_FAILED, api.Failure_FAILURE_DECRYPTION_TIMEOUT, p.Close+p.DecWin+late
}

// tellLies returns how many lies were caught.
func tellLies(file string, honest []string) (caught int) {
	for _, lie := range liesAbout(read(file)) {
		h := read(file)
		at := slices.IndexFunc(h.Polls, func(p *Poll) bool {
			isFit := p.Result != nil && len(p.Result.ShutOut) == 0 && p.Job.Requested.Spec.Roll == 0
			if h.Upgraded != 0 {
				isFit = len(p.Batches) > 0
			}
			return isFit && p.Job.GetStage() == api.Stage_STAGE_COMPLETE && len(p.Rows) > 10 && (p.Audit == 0 || h.Retention > 0) && len(p.Result.Picks) > 0
		})
		if at < 0 {
			fmt.Println("no poll to tell lies about in", file)
			return 0
		}
		p := h.Polls[at]
		isChanged := func(c *Cast) bool {
			return slices.ContainsFunc(p.Rows, func(r *api.RowProof) bool { return int64(r.Row.Serial) == c.Serial && r.Row.Turn > 0 })
		}
		c := h.Casts[slices.IndexFunc(h.Casts, func(c *Cast) bool {
			return c.Job == p.ID && c.Outcome == "receipt" && c.Path == "client" && c.Generation == 0 && !isChanged(c)
		})]
		lie.tell(h, p, c, h.Transfers[slices.IndexFunc(h.Transfers, func(t *Transfer) bool { return t.To == h.Sink && t.Answers[0].Says == "ok" })])
		if slices.ContainsFunc(check(h).violations, func(v string) bool { return strings.Contains(v, lie.caught) && !slices.Contains(honest, v) }) {
			caught++
		} else {
			fmt.Println("CHECKER MISSED a planted lie:", lie.name)
		}
	}
	return caught
}
