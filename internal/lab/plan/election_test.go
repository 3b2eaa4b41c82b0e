package plan

import (
	"testing"

	"github.com/quorumglass/quorumglass/internal/lab/workload"
)

func TestAMemberHasOneConstituencyInEveryContest(t *testing.T) {
	w, err := workload.Load("../../../workloads/union.json")
	if err != nil {
		t.Fatal(err)
	}
	p, cells, seated := New(w), map[int]int{}, 0
	for _, poll := range p.Contests {
		seat := poll.Seat
		for serial := range poll.Serials() {
			number, cell := poll.NumberOf(serial), poll.CellOf(serial)
			known, isKnown := cells[number]
			if cells[number] = cell; poll.SerialOf(number) != serial || (isKnown && known != cell) || (seat.Constituency >= 0 && cell != seat.Constituency) {
				t.Fatalf("serial %d of poll %d is number %d, in cell %d", serial, poll.Index, number, cell)
			}
		}
		if number, cell, ok := poll.Outsider(); ok {
			if seated += seat.Size; cell == seat.Constituency || poll.SerialOf(number) >= 0 {
				t.Errorf("the outsider of poll %d is number %d, in cell %d", poll.Index, number, cell)
			}
		}
	}
	if seated != 12000 || p.Constituencies != 9 {
		t.Errorf("%d constituencies have %d members", p.Constituencies, seated)
	}
}
