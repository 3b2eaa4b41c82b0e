package organiser

import (
	"fmt"
	"testing"

	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/organiser/plan"
	"github.com/quorumglass/quorumglass/internal/organiser/roll"
	"github.com/quorumglass/quorumglass/internal/organiser/rollchange"
)

// A firm has a motion open. Its first member holds 600 shares, and four others 100 each.
type firm struct {
	*office
	front  string
	number uint64
}

func inFirm(t *testing.T, test func(firm)) {
	t.Parallel()
	bubble.Run(t, bubble.Config{Gateways: 2}, func(t *testing.T, n *bubble.Network) {
		f, file := firm{office: wiredOfficeIn(t, n)}, "email,shares\n"
		for i, shares := range []int{600, 100, 100, 100, 100} {
			file += fmt.Sprintf("%s,%d\n", address(i), shares)
		}
		f.must(f.Import(f.id, "list.csv", []byte(file)))
		f.draftRoll()
		f.must(f.SaveDraft(f.id, plan.Poll{Title: "Firm", Committee: 3, VotesMayShow: true}))
		f.must(f.SetReading(f.id, Reading{Layout: roll.Layout{Header: true, Email: 1, Weight: 2}}))
		f.run()
		f.must(f.launching(f.Context()))
		f.await(isOpen)
		f.front = f.id
		f.id = f.motion(f.front)
		f.must(f.launching(f.Context()))
		f.number = f.await(isOpen).Number
		test(f)
	})
}

func (f firm) votes(member uint32) {
	link, err := f.Link(f.front, member)
	f.must(err)
	f.must(f.voteIn(f.number, link))
}

// holds gives every consent that there is. A member with no shares leaves.
func (f firm) holds(shares ...uint64) error {
	request := rollchange.Request{IsWhole: true, Many: true, VotesMayShow: true, DifferentPeople: true}
	for i, weight := range shares {
		if weight > 0 {
			request.Join = append(request.Join, roll.Voter{Email: address(i), Weight: weight})
		}
	}
	return f.Amend(f.Context(), f.front, request)
}

func TestWeightThatHasVotedDoesNotVoteAgain(t *testing.T) {
	const twice = "v0@example.org has voted, and voting is still open"
	for name, play := range map[string]func(firm){
		"at once": func(f firm) {
			f.votes(0)
			f.refused(f.holds(1, 699, 100, 100, 100), twice)
			f.refused(f.holds(0, 100, 100, 100, 100, 600), twice)
			f.must(f.holds(600, 199, 1, 100, 100)) // from one who has not voted
			f.votes(3)
			f.votes(4)
			f.must(f.CloseNow(f.Context(), f.id))
			f.await(func(Status) bool { return f.poll().HasClosed() })
			f.must(f.holds(1, 699, 100, 100, 100))
		},
		"added first": func(f firm) {
			f.must(f.holds(600, 699, 100, 100, 100))
			f.votes(0)
			f.refused(f.AmendMember(f.Context(), f.front, 0, &rollchange.Renewal{Weight: 1}), twice)
			f.refused(f.AmendMember(f.Context(), f.front, 0, nil), twice)
			f.must(f.AmendMember(f.Context(), f.front, 0, &rollchange.Renewal{}))
		},
		"taken away first": func(f firm) {
			f.votes(0)
			f.must(f.AmendMember(f.Context(), f.front, 0, nil))
			f.refused(f.AmendMember(f.Context(), f.front, 1, &rollchange.Renewal{Weight: 700}), twice)
			f.refused(f.holds(0, 100, 100, 100, 100, 600), twice)
			f.must(f.holds(600, 100, 100, 100, 100, 50))
		},
		"sold before the vote": func(f firm) {
			f.must(f.holds(1, 699, 100, 100, 100))
			f.votes(0)
			f.votes(1)
			f.must(f.holds(1, 699, 100, 100, 100, 50))
		},
	} {
		t.Run(name, func(t *testing.T) { inFirm(t, play) })
	}
}
