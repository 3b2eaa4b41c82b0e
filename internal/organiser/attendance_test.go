package organiser

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/organiser/plan"
	"github.com/quorumglass/quorumglass/internal/organiser/roll"
	"github.com/quorumglass/quorumglass/internal/organiser/rollchange"
	"github.com/quorumglass/quorumglass/internal/organiser/staff"
	"github.com/quorumglass/quorumglass/internal/organiser/store"
)

// A hall is the plain model of attendance. Member i weighs 2 to the i, so a weight says exactly who is counted.
type hall struct {
	*office
	isHere, hasLeft [7]bool
	holder          map[uint32]uint32
}

func newHall(o *office) *hall {
	file := "email,weight\n"
	h := &hall{office: o, holder: map[uint32]uint32{}}
	for i := range h.isHere {
		file += fmt.Sprintf("%s,%d\n", address(i), 1<<i)
	}
	var err error
	o.id, err = o.NewRoll(plan.Poll{Title: "Club", Committee: 3, VotesMayShow: true})
	o.must(err)
	o.must(o.Import(o.id, "list.csv", []byte(file)))
	o.must(o.SetReading(o.id, Reading{File: "list.csv", Layout: roll.Layout{Header: true, Email: 1, Weight: 2}, Decisions: roll.Decisions{WeightChosen: true, NoTotals: true}}))
	o.run()
	o.must(o.launching(o.Context()))
	o.await(isOpen)
	return h
}

// check returns the weight of those who are present or represented.
func (h *hall) check() (together uint64) {
	h.Helper()
	var members, present, represented uint64
	for i := range uint32(len(h.isHere)) {
		holder, hasGiven := h.holder[i]
		switch {
		case h.hasLeft[i]:
			continue
		case h.isHere[i]:
			present += 1 << i
		case hasGiven && h.isHere[holder] && !h.hasLeft[holder]:
			represented += 1 << i
		}
		members += 1 << i
	}
	share := func(weight uint64) Share {
		return Share{uint32(strings.Count(fmt.Sprintf("%b", weight), "1")), fmt.Sprint(weight)}
	}
	got, err := h.Attendance(h.id)
	h.must(err)
	together = present + represented
	if got.Members != share(members) || got.Present != share(present) || got.Represented != share(represented) || got.Together != share(together) || got.Quorum.Met != (2*together >= members) {
		h.Fatalf("the desk has %+v and %+v, and the model %b present and %b represented of %b", got, got.Quorum, present, represented, members)
	}
	listed, err := h.Attendees(h.id, "represented", "")
	if h.must(err); uint32(len(listed)) != got.Represented.Heads {
		h.Fatalf("%d are listed as represented, and %d counted", len(listed), got.Represented.Heads)
	}
	return together
}

func (h *hall) step(lots *rand.Rand) {
	one, other := lots.Uint32N(7), lots.Uint32N(7)
	switch lot := lots.IntN(20); {
	case lot < 10:
		isHere := lot < 7
		if err := h.As(staff.Person{Name: "hal", Role: staff.HelpDesk}).CheckIn(h.id, one, isHere); (err != nil) != h.hasLeft[one] {
			h.Fatalf("checking in gives %v", err)
		}
		h.isHere[one] = isHere && !h.hasLeft[one]
	case lot < 17:
		if h.Delegate(h.Context(), h.id, rollchange.Delegation{Giver: address(int(one)), Holder: address(int(other))}) == nil {
			h.holder[one] = other
		}
	case lot < 19:
		if h.Delegate(h.Context(), h.id, rollchange.Delegation{Giver: address(int(one))}) == nil {
			delete(h.holder, one)
		}
	case one < 3 && h.AmendMember(h.Context(), h.id, one, nil) == nil:
		h.hasLeft[one] = true
	}
}

func TestEachMemberAttendsOnceInAnyOrder(t *testing.T) {
	for seed := range uint64(3) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			bubble.Run(t, bubble.Config{Gateways: 2}, func(t *testing.T, n *bubble.Network) {
				h, lots := newHall(officeIn(t, n)), rand.New(rand.NewPCG(seed, 2))
				h.refused(h.SetMeetingQuorum(h.id, store.MeetingQuorum{Written: "8", ByHeads: true}), "more than all")
				h.must(h.SetMeetingQuorum(h.id, store.MeetingQuorum{Written: "50%"}))
				motion, err := h.NewMotion(h.id, Motion{Text: "Sell", MajorityOf: "present", MinBallots: 1})
				h.must(err)
				h.refused(h.Launch(t.Context(), motion, funds), "Check them in")
				for range 40 {
					h.step(lots)
					h.check()
				}
				h.must(h.Launch(t.Context(), motion, funds))
				h.must(h.AwaitOpening(t.Context(), motion))
				spec, err := h.Preview(motion)
				if h.must(err); spec.Questions[0].Base.GetWeight() != h.check() {
					t.Errorf("the request has %v, and %d are there", spec.Questions[0].Base, h.check())
				}

				var backup bytes.Buffer
				h.must(h.Backup(&backup, passphrase))
				h.must(h.EndMeeting(t.Context(), h.id))
				_, err = h.Restore(&backup, typing(passphrase))
				h.must(err)
				h.isHere, h.holder = [7]bool{6: true}, nil
				h.must(h.CheckIn(h.id, 6, true))
				h.check()
			})
		})
	}
}
