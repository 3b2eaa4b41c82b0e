package ballot

import (
	"encoding/json"
	"fmt"
	"slices"
	"testing"

	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
	"github.com/quorumglass/quorumglass/internal/crypto/question"
	"github.com/quorumglass/quorumglass/internal/crypto/question/questiontest"
)

// A rollVector is an entry of testdata/ballots-3.json: one of ballots.json, and what version 3 adds.
type rollVector struct {
	ballotVector
	Poll          uint64   `json:"poll"`
	Roll          uint64   `json:"roll"`
	Breakdowns    []uint32 `json:"breakdowns,omitempty"`
	Uses          []uint32 `json:"uses,omitempty"`
	GroupMin      uint32   `json:"group_min"`
	CellMin       uint32   `json:"cell_min"`
	MinBallots    uint32   `json:"min_ballots"`
	MinWeight     uint64   `json:"min_weight,string"`
	IgnoreWeights bool     `json:"ignore_weights"`
	Changes       uint8    `json:"changes"`
	LockKey       hexBytes `json:"lock_key"`

	CounterSlots int `json:"counter_slots"`
	Powers       int `json:"powers"`
	Decrypted    int `json:"decrypted"`
	Smudged      int `json:"smudged"`

	// A change's parent is the entry before it.
	Code      string   `json:"code"`
	Turn      uint8    `json:"turn"`
	ChangeKey hexBytes `json:"change_key"`
	Stub      hexBytes `json:"stub"`
}

func rollVectorPolls() []vectorPoll {
	everyKind, stv := slices.Concat(questiontest.EveryKind, questiontest.EveryNewKind), question.Question{Kind: question.STV, Options: 14, Min: 13, Max: 13}
	crossTab := onRoll(vectorSpec(bfv.Toy, 1000, 1<<40, 0, questiontest.EveryNewKind[3]))
	crossTab.Breakdowns, crossTab.Uses, crossTab.GroupMin, crossTab.CellMin = []uint32{2, 4, 3}, []uint32{0, 2}, 10, 5
	crossTab.MinBallots, crossTab.MinWeight, crossTab.Changes, crossTab.LockKey = 11, 12, 2, seedOf("lock")
	plain := func(profile bfv.Profile, voters uint32, questions ...question.Question) bfv.Spec {
		return onRoll(vectorSpec(profile, voters, uint64(voters), 0, questions...))
	}
	return []vectorPoll{
		{"toy-every-kind", plain(bfv.Toy, 20, everyKind...)},
		{"toy-cross-tab", crossTab},
		// These five take one row each of the short proof's table.
		{"standard-pick", plain(bfv.Standard, 50000, benchQuestions...)},
		{"standard-every-counter", plain(bfv.Standard, 5000, everyKind[:len(everyKind)-1]...)},
		{"standard-small-ranked", plain(bfv.Standard, 50, stv)},
		{"standard-ranked", plain(bfv.Standard, 5000, testQuestions[0], stv)},
		{"standard-wide", plain(bfv.Standard, 100, question.Question{Kind: question.Quadratic, Options: 60, Max: question.MaxCredits})},
	}
}

// TestRollBallotVectors is [TestBallotVectors] for version 3, with each turn that a poll allows.
func TestRollBallotVectors(t *testing.T) {
	var all []rollVector
	code := must(ParseChangeCode("ABCDE-FGHIJ-KLMNO-23456"))
	for _, poll := range rollVectorPolls() {
		e := keyed(poll.spec)
		p := e.Job.Params()
		pass := rollPass(70000, p.MaxWeight/3, p.Cells()*2/3)
		var stub Stub
		for turn := range p.Changes + 1 {
			d, name := e.allowChange(e.firstDraft(pass), pass, code), poll.name
			if turn > 0 {
				d, name = must(e.nextDraft(pass, code, stub)), fmt.Sprintf("%s-change-%d", name, turn)
			}
			v := rollVector{
				Poll: e.Number, Roll: p.Roll, Breakdowns: p.Breakdowns, Uses: p.Uses, GroupMin: p.GroupMin, CellMin: p.CellMin,
				MinBallots: p.MinBallots, MinWeight: p.MinWeight, IgnoreWeights: p.IgnoreWeights, Changes: p.Changes, LockKey: hexOf(p.LockKey),
				CounterSlots: p.CounterSlots, Powers: p.Powers, Decrypted: p.Decrypted, Smudged: p.Smudged,
				Code: code.Text(), Turn: turn, ChangeKey: hexOf(d.header.ChangeKey),
			}
			v.ballotVector, stub = e.pinBallot(t, "ballots-3", name, pass, d)
			v.Stub = stub.Bytes()
			all = append(all, v)
		}
	}
	pin(t, "ballots-3.json", append(must(json.MarshalIndent(all, "", " ")), '\n'))
}
