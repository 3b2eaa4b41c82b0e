//go:build linux

package main

import (
	"slices"

	"github.com/quorumglass/quorumglass/api"
)

// These lies are told of a motion that completed, whose close moved, and in which a vote changed.
var meetingLies = []lie{
	motionLie("a close moved with no notice", "rules forbid", func(h *History, p *Poll) { p.Job.Moves[0].TimeMs = p.Job.Moves[0].ClosesMs - silence + 1 }),
	motionLie("a close moved before the earliest", "rules forbid", func(h *History, p *Poll) { p.Job.Requested.Spec.EarliestCloseMs = p.Close + 1 }),
	motionLie("a close moved beyond the latest", "rules forbid", func(h *History, p *Poll) { p.Job.Moves[0].ClosesMs += 60_000 }),
	motionLie("a poll closed early below its minimum", "rules forbid", func(h *History, p *Poll) { p.Min = 9999 }),
	motionLie("a closed poll opened again", "rules forbid", func(h *History, p *Poll) {
		p.Job.Moves = append(p.Job.Moves, &api.Moved{Number: uint32(len(p.Job.Moves) + 1), TimeMs: p.Close, ClosesMs: p.Close + silence})
	}),
	motionLie("two rival moves both confirmed", "move was answered", func(h *History, p *Poll) {
		p.Moves = append(p.Moves, &Move{1, p.Close + 1, []Answer{{Says: "ok"}}})
	}),
	motionLie("a sound move refused", "move was answered", func(h *History, p *Poll) {
		p.Moves = append(p.Moves, &Move{int64(len(p.Job.Moves) + 1), p.Close + silence, []Answer{{Says: "TooLate", Sent: p.Close - 200, Done: p.Close - 100}}})
	}),
	moveLie("a forbidden move refused for want of money", "InsufficientFunds"),
	moveLie("a forbidden move called too late in an open poll", "TooLate"),
	moveLie("a forbidden move called too early in an open poll", "TooEarly"),
	moveLie("a forbidden move called stale with no rival", "Stale"),
	motionLie("a move left out of the seal", "seal counts", func(h *History, p *Poll) { p.Job.Sealed.Moves-- }),
	motionLie("a last change that is not in the tally", "tally is", func(h *History, p *Poll) {
		for _, c := range h.Casts {
			if c.Job == p.ID && c.Turn > 0 {
				c.Vote[10]++
			}
		}
	}),
	motionLie("a vote changed after the close", "late, and has a receipt", func(h *History, p *Poll) {
		for _, c := range h.Casts {
			if c.Job == p.ID && c.Turn > 0 {
				c.Sent = p.Close + 100
			}
		}
	}),
	motionLie("a member who joined after the close counted", "roll lacked", func(h *History, p *Poll) { addRow(p).Serial = 9999 }),
	motionLie("a new member confirmed and lost", "adding serial", func(h *History, p *Poll) {
		h.Joins = append(h.Joins, &Revoke{Job: p.ID, Serial: 9999, Answers: []Answer{{Says: "ok"}}})
	}),
	motionLie("a member called ineligible", "as Ineligible", func(h *History, p *Poll) {
		h.Casts = append(h.Casts, &Cast{Job: p.ID, Outcome: "Ineligible", Again: true})
	}),
	motionLie("a poll made on an old revision of its roll", "was made on revision", func(h *History, p *Poll) { p.Job.Requested.Spec.RollRevision-- }),
	motionLie("a request falsely called stale", "called stale", func(h *History, p *Poll) {
		p.Requests = slices.Insert(p.Requests, 0, &Revoke{Follows: p.Requests[0].Follows, Answers: []Answer{{Says: "Stale"}}})
	}),
}

func isFitMotion(p *Poll) bool {
	return p.Kind == motion && p.Job.GetStage() == api.Stage_STAGE_COMPLETE && len(p.Job.Moves) > 0 &&
		slices.ContainsFunc(p.Rows, func(r *api.RowProof) bool { return r.Row.Turn > 0 })
}

func motionLie(name, caught string, tell func(*History, *Poll)) lie {
	return lie{name, caught, func(h *History, _ *Poll, _ *Cast, _ *Transfer) {
		tell(h, h.Polls[slices.IndexFunc(h.Polls, isFitMotion)])
	}}
}

// moveLie adds the refusal of a move to beyond the latest close.
func moveLie(name, says string) lie {
	return motionLie(name, "move was answered", func(h *History, p *Poll) {
		p.Moves = append(p.Moves, &Move{int64(len(p.Job.Moves) + 1), p.Close + 60_000, []Answer{{Says: says, Sent: p.Close - 200, Done: p.Close - 100}}})
	})
}
