package election

import (
	"encoding/json"
	"maps"
	"os"
	"slices"
	"testing"

	"github.com/quorumglass/quorumglass/api"
)

// The module is held to the same cases. Each standing is a cell and a weight, at the closes of the polls of [open].
func TestAPaperIsJudgedAtEachContestsClose(t *testing.T) {
	var cases []struct {
		Name      string
		Standings [][2]uint32
		CountsIn  []uint64 `json:"counts_in"`
		Whole     bool
		Struck    [2]uint32
		AtClose   map[uint64][2]uint32 `json:"at_close"`
	}
	file, err := os.ReadFile("testdata/senders.json")
	if err == nil {
		err = json.Unmarshal(file, &cases)
	}
	if err != nil {
		t.Fatal(err)
	}
	pair := func(v *api.Paper_Voter) [2]uint32 { return [2]uint32{v.Cell, uint32(v.Weight)} }
	for _, c := range cases {
		var standings []Standing
		for _, s := range c.Standings {
			standings = append(standings, Standing{s[0], uint64(s[1])})
		}
		contests := open().Contests
		sender := NewSender(7, contests, standings)
		in, isWhole := sender.CountsIn(contests)
		if polls := (&Election{Contests: in}).Polls(); !slices.Equal(polls, c.CountsIn) || isWhole != c.Whole {
			t.Errorf("%s counts in %v, and wholly: %v", c.Name, polls, isWhole)
		}
		paper, atClose := NewPaper(contests, []Sender{sender}), map[uint64][2]uint32{}
		for _, part := range paper.Contests {
			for _, v := range part.AtClose {
				atClose[part.Job] = pair(v)
			}
		}
		if pair(paper.StruckOff[0]) != c.Struck || !maps.Equal(atClose, c.AtClose) {
			t.Errorf("%s gives the return %v", c.Name, paper)
		}
	}
}

func TestOneWhoIsStruckOffWasAMemberAtThatCloseOrTheFirst(t *testing.T) {
	e := open()
	for place, revision := range []uint64{2, 1, 2} {
		job := e.Contests[place].Job
		job.Stage, job.Spec().Paper, job.Final = api.Stage_STAGE_COMPLETE, true, &api.Final{Roll: &api.Roll{Size: 9, Revision: revision}}
	}
	vacant := map[uint64][]uint32{10: {3, 4}, 11: {3}, 12: {3, 4}}
	for serial, passes := range map[uint32]bool{2: true, 3: false, 4: true} {
		paper := NewPaper(e.Contests, []Sender{{Serial: serial, Standing: Standing{Weight: 1}}})
		if err := e.CheckStruckWereMembers(paper, vacant); (err == nil) != passes {
			t.Errorf("voter number %d gives %v", serial, err)
		}
	}
}
