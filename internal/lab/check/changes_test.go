package check

import (
	"slices"
	"strings"
	"testing"

	"github.com/quorumglass/quorumglass/internal/lab/history"
	"github.com/quorumglass/quorumglass/internal/lab/plan"
	"github.com/quorumglass/quorumglass/internal/lab/workload"
)

// changeAndMove has the poll ask for an earlier close and move it, and its first voter change to the next option.
// The change is the history's first cast, and the last in the ledger's list.
func changeAndMove(h *history.History) {
	group, moves := &h.Run.Workload.Polls[0], []workload.Move{{At: 20, To: closes}}
	group.Changes.Allowed, group.Closes, group.Moves = 1, workload.Range{30, 30}, moves
	h.Moves = []history.Move{{Sent: 20, Answered: 20.1}}
	old := h.Casts[0].Answer[0]
	h.Casts = slices.Insert(h.Casts, 0, history.Cast{
		Number: 1000, Kind: plan.Change, Turn: 1, Answer: []int{(old + 1) % 3}, Ballot: "change", Receipt: "changed", Scheduled: 35, Sent: 35, Answered: 35.1,
	})
	group.Changes.Share = 0.05 // one voter of the twenty
	list := &h.Counted[0]
	list.Turns = append(make([]int, len(list.Serials)), 1)
	list.Serials, list.Ballots = append(list.Serials, 0), append(list.Ballots, "change")
	shift(h, old, (old+1)%3)
	everywhere(h, func(r *history.Record) { r.Moves = moves })
}

// shift moves a vote in the counts, which all the records share.
func shift(h *history.History, from, to int) {
	h.Tallies[0].Counts[from]--
	h.Tallies[0].Counts[to]++
}

func TestChangesAndMovesAreHeldToThePlan(t *testing.T) {
	for words, plant := range map[string]func(*history.History){
		"":                                   func(*history.History) {},
		"its acknowledged votes add up to":   func(h *history.History) { shift(h, h.Casts[0].Answer[0], h.Casts[1].Answer[0]) },
		"ballots that are not in its sum":    func(h *history.History) { h.Counted[0].Turns = nil },
		"replaced ballots that are not in":   func(h *history.History) { h.Counted[0].Turns[0] = 2 },
		"no voter has a receipt for":         func(h *history.History) { h.Casts[0].Ballot = "another" },
		"more changes acknowledged":          func(h *history.History) { h.Casts[0].Turn = 2 },
		"to ballots that were not":           func(h *history.History) { h.Casts[0].Serial = 77 },
		"late changes":                       func(h *history.History) { h.Casts[0].Sent = closes + 1 },
		"ballots over 5 s late":              func(h *history.History) { h.Casts[0].Scheduled = 25 },
		"were owed a receipt":                func(h *history.History) { h.Casts[0].Receipt = "" },
		"wrongly refused as AlreadyVoted":    func(h *history.History) { h.Casts[0].Receipt, h.Casts[0].Refusal = "", alreadyVoted },
		"wrongly refused as TooEarly":        func(h *history.History) { h.Casts[0].Receipt, h.Casts[0].Refusal = "", tooEarly },
		"receipts for two different ballots": func(h *history.History) { h.Casts[1].Turn = 1 },
		"submissions were sent":              func(h *history.History) { h.Casts = h.Casts[1:] },
		"could not have its close moved":     func(h *history.History) { h.Moves[0].Error = "Stale" },
		"had a move confirmed":               func(h *history.History) { h.Moves[0].Answered = 19 },
		"moved 0 times":                      func(h *history.History) { everywhere(h, func(r *history.Record) { r.Moves = nil }) },
		"moved to 41.000 s": func(h *history.History) {
			everywhere(h, func(r *history.Record) { r.Moves = []workload.Move{{At: 20, To: 41}} })
		},
	} {
		found := planted{history: func(h *history.History) { changeAndMove(h); plant(h) }}.judge(t).Violations
		if slices.ContainsFunc(found, func(v Violation) bool { return strings.Contains(v.What, words) }) != (words != "") {
			t.Errorf("want %q, got %v", words, found)
		}
	}
}

func TestOnlyAChangeOfAnUncountedBallotIsTooEarly(t *testing.T) {
	p := &Poll{Acknowledged: map[int]history.Cast{1: {Serial: 1, Ballot: "first"}}}
	for who, fair := range map[turn]bool{{1, 1}: false, {1, 2}: true, {2, 0}: false, {2, 1}: true} {
		if what := p.unfairAnswer(history.Cast{Serial: who.serial, Turn: who.number, Refusal: tooEarly}); (what == "") != fair {
			t.Errorf("%+v: got %q", who, what)
		}
	}
}

func TestPunctualChangesExcuseNoLateFirstBallot(t *testing.T) {
	found := planted{history: func(h *history.History) {
		changeAndMove(h)
		h.Casts[1].Scheduled = h.Casts[1].Sent - 2*owedAfter
		for i := range 200 {
			change := h.Casts[0]
			change.Number += 1 + i
			h.Casts = append(h.Casts, change)
		}
	}}.judge(t).Violations
	if !slices.ContainsFunc(found, func(v Violation) bool { return strings.Contains(v.What, "ballots over 5 s late") }) {
		t.Errorf("one first ballot in twenty was late, and the violations are %v", found)
	}
}
