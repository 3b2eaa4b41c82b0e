//go:build linux

package main

import (
	"net/http"
	"slices"
	"strings"

	"github.com/quorumglass/quorumglass/api"
)

// These lies are told of a club's first sitting whose result was released.
var clubLies = []lie{
	stepLie("a locked result that a stranger reads", strangerReads, 0, func(s *Step) { s.Exit, s.Reason, s.Totals = 0, "", []int64{1, 2, 3} }),
	stepLie("a locked result that an audit shows", strangerAudits, 0, func(s *Step) { s.Totals = []int64{1, 2, 3} }),
	stepLie("a locked result that an audit calls established", strangerAudits, 0, func(s *Step) { s.Established = true }),
	stepLie("a stranger's release taken", strangerReleases, 0, func(s *Step) { s.Exit, s.Reason = 0, "" }),
	stepLie("a wrong result for the organiser", organiserReads, 0, func(s *Step) { s.Totals[0]++ }),
	stepLie("a wrong result in the archive", organiserAudits, 0, func(s *Step) { s.Totals[0]++ }),
	stepLie("another result after the release", strangerReads, 1, func(s *Step) { s.Totals[0]++ }),
	stepLie("a released result that no audit establishes", strangerAudits, 1, func(s *Step) { s.Established = false }),
	stepLie("a release lost in a power cut", strangerReads, 2, func(s *Step) { s.Exit, s.Reason, s.Totals = 3, "Locked", nil }),
	stepLie("a release that is not safe to repeat", releases, 1, func(s *Step) { s.Exit = 3 }),
	stepLie("an ended link that votes", votesWithEndedLink, 0, func(s *Step) { s.Exit, s.Reason = 0, "" }),
	stepLie("a member's new link refused", votes, 0, func(s *Step) { s.Exit, s.Reason = 3, "Revoked" }),
	stepLie("a change of the roll that cannot be finished", changesRoll, 0, func(s *Step) { s.Exit = 3 }),
	sittingLie("a locked result's counts in the log", "and the counts [1", func(h *History, s *Sitting) {
		editFinal(h, s, func(f *api.Final) { f.Counts = []uint64{1, 2, 3} })
	}),
	sittingLie("a member's ballot left out", "receipts, and its turnout", func(h *History, s *Sitting) {
		editFinal(h, s, func(f *api.Final) { f.Turnout.Ballots-- })
	}),
	sittingLie("a poll that its lock fails", "for no cause", func(h *History, s *Sitting) {
		h.Spans = nil
		editFinal(h, s, func(f *api.Final) { f.Failure = api.Failure_FAILURE_DECRYPTION_TIMEOUT })
	}),
	sittingLie("a release that nobody asked for", "was released: false", func(h *History, s *Sitting) {
		s.Steps = slices.DeleteFunc(s.Steps, func(s Step) bool { return s.What == releases })
	}),
	sittingLie("an unsigned callback", "freshly signed", func(h *History, s *Sitting) { s.Callbacks[0].Header.Del("webhook-signature") }),
	sittingLie("a callback with an old signature", "freshly signed", func(h *History, s *Sitting) { s.Callbacks[0].At += 600_000 }),
	sittingLie("a callback before the end", "its callback said", func(h *History, s *Sitting) { s.Callbacks[0].At = s.Steps[0].Sent }),
	sittingLie("a callback with another outcome", "its callback said", func(h *History, s *Sitting) {
		s.Callbacks[0].Body = strings.Replace(s.Callbacks[0].Body, "Complete", "Cancelled", 1)
	}),
	sittingLie("a callback with a locked result's counts", "its callback said", func(h *History, s *Sitting) {
		s.Callbacks[0].Body = strings.Replace(s.Callbacks[0].Body, "{", `{"counts": [1, 2, 3], `, 1)
	}),
	sittingLie("a callback with a false warning", "but its callback: true", func(h *History, s *Sitting) {
		s.Callbacks[0].Body = strings.Replace(s.Callbacks[0].Body, `"outcome"`, `"shut_out": true, "outcome"`, 1)
	}),
	sittingLie("a callback that leaves a warning out", "but its callback: false", func(h *History, s *Sitting) {
		editLeaf(h, func(e *api.Event) bool { return int64(e.Job) == s.Job && e.GetSealed() != nil }, func(e *api.Event) { e.GetSealed().CutShort = true })
	}),
	sittingLie("a repeat under another id", "one id of their own", func(h *History, s *Sitting) { s.Callbacks[1].Header.Set("webhook-id", "x") }),
	sittingLie("one id for all polls", "one id of their own", func(h *History, _ *Sitting) {
		for _, s := range h.Sittings {
			for _, call := range s.Callbacks {
				call.Header.Set("webhook-id", "x")
			}
		}
	}),
	sittingLie("a callback given up unanswered", notifies+" exits", func(h *History, s *Sitting) {
		s.Callbacks = slices.DeleteFunc(s.Callbacks, func(call Callback) bool { return call.Status == http.StatusNoContent })
	}),
}

func sittingLie(name, caught string, tell func(*History, *Sitting)) lie {
	return lie{name, caught, func(h *History, _ *Poll, _ *Cast, _ *Transfer) {
		tell(h, h.Sittings[slices.IndexFunc(h.Sittings, func(s *Sitting) bool { return len(s.steps(releases)) > 0 })])
	}}
}

// stepLie edits one of the steps of a kind, counted from 0.
func stepLie(name, what string, number int, edit func(*Step)) lie {
	return sittingLie(name, what+" exits", func(_ *History, s *Sitting) { edit(s.steps(what)[number]) })
}

func (s *Sitting) steps(what string) (steps []*Step) {
	for i := range s.Steps {
		if s.Steps[i].What == what {
			steps = append(steps, &s.Steps[i])
		}
	}
	return steps
}

func editFinal(h *History, s *Sitting, edit func(*api.Final)) {
	editLeaf(h, func(e *api.Event) bool { return int64(e.Job) == s.Job && e.GetFinal() != nil }, func(e *api.Event) { edit(e.GetFinal()) })
}
