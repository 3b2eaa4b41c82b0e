package rules_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/protocol/rules"
	"github.com/quorumglass/quorumglass/internal/protocol/rules/rulespb"
)

// A cell is its region, plus three times its grade.
var regionsAndGrades = []*api.Breakdown{{Name: "region", Groups: []string{"north", "south", "east"}}, {Name: "grade", Groups: []string{"junior", "senior"}}}

const seniorNorth, seniorSouth, seniorEast = 3, 4, 5

func (c *commands) heartbeatOf(operator string, edition uint32) *rulespb.Command {
	command := c.heartbeat(operator)
	command.GetWrite().Write.GetHeartbeat().LatestEdition = edition
	return command
}

func (c *commands) setElectorate(id, revision uint64, size uint32) *rulespb.Command {
	set := &api.SetElectorate{Job: id, Registrar: keyOf("registrar"), RollRevision: revision, Size: size}
	return c.write(keyOf("alice"), &api.Write{Action: &api.Write_SetElectorate{SetElectorate: set}})
}

// worldOfContests has a roll of a thousand, which is number 1, and five operators of whom some have upgraded.
func worldOfContests(t *testing.T, upgraded int) *world {
	w := worldOfEdition(t, rules.FifthEdition)
	for i := range upgraded {
		w.must(w.heartbeatOf(fmt.Sprint("op", i+1), rules.FifthEdition))
	}
	w.must(w.write(keyOf("alice"), &api.Write{Action: &api.Write_MakeRoll{MakeRoll: &api.MakeRoll{Registrar: keyOf("registrar"), Size: 1000, Breakdowns: regionsAndGrades}}}))
	return w
}

// contest is for the two seniors of the north and the east.
func (c *commands) contest() *api.JobSpec {
	spec := c.specV3()
	spec.Version, spec.Roll, spec.Breakdowns = records.LatestVersion, 1, regionsAndGrades
	spec.Electorate = &api.Electorate{Size: 2, Limits: []*api.Electorate_Limit{{Groups: []uint32{0, 2}}, {Breakdown: 1, Groups: []uint32{1}}}}
	return spec
}

func rowIn(id uint64, serial, cell uint32) *api.Row {
	row := rowOf(id, serial, 0)
	row.Cell = cell
	return row
}

func TestAContestTakesOnlyItsElectorate(t *testing.T) {
	w := worldOfContests(t, 5)
	id := w.keyed(w.contest())
	rows := []*api.Row{rowIn(id, 1, 0), rowIn(id, 2, seniorSouth), rowIn(id, 3, 6), rowIn(id, 4, seniorNorth), rowIn(id, 999, seniorEast), rowIn(id, 1000, seniorEast)}
	w.expectVerdicts(w.bundle("a", rows...), "Ineligible", "Ineligible", "Ineligible", "", "", "Ineligible")
	w.passTo(id, time.Second, "a", "b")
	if job := w.decrypt(id); job.Voters() != 2 || job.Final.Turnout.Ballots != 2 {
		t.Errorf("%d of %d voted", job.Final.Turnout.Ballots, job.Voters())
	}
}

func TestARequestForAContestMustBeSound(t *testing.T) {
	w := worldOfContests(t, 5)
	motion := func(of api.Question_Base_Of, weight uint64) func(*api.JobSpec) {
		return func(spec *api.JobSpec) {
			spec.Questions[0].Kind, spec.Questions[0].Base = api.Question_KIND_MOTION, &api.Question_Base{Of: of, Weight: weight}
		}
	}
	for name, spoil := range map[string]func(*api.JobSpec){
		"of version 3":         func(spec *api.JobSpec) { spec.Version = records.Version },
		"of version 5":         func(spec *api.JobSpec) { spec.Version++ },
		"no need of version 4": func(spec *api.JobSpec) { spec.Electorate = nil },
		"a roll of its own":    func(spec *api.JobSpec) { spec.Roll = 0 },
		"nobody":               func(spec *api.JobSpec) { spec.Electorate.Size = 0 },
		"too little room":      func(spec *api.JobSpec) { spec.Electorate.Size = spec.MaxVoters + 1 },
		"more than the roll":   func(spec *api.JobSpec) { spec.Electorate.Size, spec.MaxVoters, spec.MaxWeight = 1001, 1001, 1001 },
		"no limit":             func(spec *api.JobSpec) { spec.Electorate.Limits = nil },
		"a breakdown twice":    func(spec *api.JobSpec) { spec.Electorate.Limits[1].Breakdown = 0 },
		"no such breakdown":    func(spec *api.JobSpec) { spec.Electorate.Limits[1].Breakdown = 2 },
		"no group":             func(spec *api.JobSpec) { spec.Electorate.Limits[1].Groups = nil },
		"no such group":        func(spec *api.JobSpec) { spec.Electorate.Limits[1].Groups = []uint32{2} },
		"a group twice":        func(spec *api.JobSpec) { spec.Electorate.Limits[1].Groups = []uint32{1, 1} },
		"a base of a pick": func(spec *api.JobSpec) {
			spec.Questions[0].Base = &api.Question_Base{Of: api.Question_Base_OF_ROLL, Weight: 2}
		},
		"a base of nobody":    motion(api.Question_Base_OF_UNSPECIFIED, 2),
		"a base of nothing":   motion(api.Question_Base_OF_ROLL, 0),
		"a base over the cap": motion(api.Question_Base_OF_ROLL, 21),
	} {
		spec := w.contest()
		spoil(spec)
		if err := w.submit(w.request("alice", spec), 0).Err; api.ReasonOf(err) != api.Reason_REASON_INVALID_JOB {
			t.Errorf("%s: got %v", name, err)
		}
	}
	sound := w.contest()
	motion(api.Question_Base_OF_PRESENT, 20)(sound)
	w.must(w.request("alice", sound))
}

func TestAContestClosesEarlyOnlyOnAFreshCountOfItsVoters(t *testing.T) {
	w := worldOfContests(t, 5)
	id, cancelled, plain := w.must(w.request("alice", w.contest())).Job, w.keyed(w.contest()), w.keyed(w.specV3())
	w.expectRefusal(w.setElectorate(id, 0, 3), "TooEarly")
	w.makeKey(id)
	w.expectRefusal(w.setElectorate(id, 0, 3), "Stale")
	w.expectRefusal(w.setElectorate(plain, 0, 3), "InvalidJob")

	w.must(w.changeRoll("alice", &api.ChangeRoll{Roll: 1, Size: 1001}))
	w.expectVerdicts(w.bundle("a", rowIn(id, 4, seniorNorth), rowIn(id, 1000, seniorEast)), "", "")
	w.expectRefusal(w.move(id, 1, 5*time.Second), "InvalidJob")

	foreign := w.setElectorate(id, 1, 3)
	foreign.GetWrite().Write.GetSetElectorate().Registrar = keyOf("alice")
	w.expectRefusal(foreign, "NotAllowed")
	w.expectRefusal(w.setElectorate(id, 2, 3), "Stale")
	w.expectRefusal(w.setElectorate(id, 1, 1), "InvalidJob")
	w.expectRefusal(w.setElectorate(id, 1, 1002), "InvalidJob")
	set := w.setElectorate(id, 1, 3)
	if first, again := w.must(set), w.must(set); w.log[first.Leaf].GetElectorateSet().GetSize() != 3 || again.Leaf != first.Leaf {
		t.Errorf("the outcomes are %v and %v", first, again)
	}
	w.expectRefusal(w.setElectorate(id, 1, 4), "Stale")
	w.expectRefusal(w.move(id, 1, 5*time.Second), "InvalidJob")
	w.expectVerdicts(w.bundle("a", rowIn(id, 5, seniorNorth)), "")
	w.must(w.move(id, 1, 5*time.Second))

	w.must(w.setElectorate(cancelled, 1, 3))
	w.must(w.cancel("alice", cancelled))
	w.must(w.changeRoll("alice", raising(1, 1, 7, 1)))
	w.passTo(id, time.Second, "a", "b")
	w.expectRefusal(w.setElectorate(id, 2, 4), "TooLate")
	job := w.decrypt(id)
	if signed := w.log[job.Leaves[4]].Signed; job.Voters() != 3 || len(signed) != 1 || len(w.log[job.Leaves[6]].Signed) != 3 {
		t.Errorf("it ended with %d voters, and its seal has %v", job.Voters(), signed)
	}
	if ended := w.disk.job(cancelled).Final.Roll; ended.Electorate != nil {
		t.Errorf("nothing proves %v", ended)
	}
}

func TestAContestIsDrawnFromOperatorsThatCanReadIt(t *testing.T) {
	w := worldOfContests(t, 1)
	w.expectRefusal(w.request("alice", w.contest()), "NetworkFull")
	w.must(w.request("alice", w.specV3()))
	w.must(w.heartbeatOf("op2", rules.FifthEdition))
	w.must(w.heartbeatOf("op3", rules.FifthEdition+1))
	for range 5 {
		for _, member := range w.disk.job(w.drawn(w.contest())).Drawn.Committee {
			if op := w.state.Operator(member.Operator); op.Edition != rules.FifthEdition {
				t.Errorf("%s was drawn, of edition %d", nameOf(op.Identity), op.Edition)
			}
		}
	}
}

func TestHeartbeatsCannotFloodTheLogWithEditions(t *testing.T) {
	w := worldOfEdition(t, rules.FourthEdition)
	beat := func(said, want uint32, leaves int) {
		t.Helper()
		before := len(w.log)
		w.must(w.heartbeatOf("op1", said))
		if got := w.state.Operator(keyOf("op1")).Edition; got != want || len(w.log)-before != leaves {
			t.Errorf("after it said %d, its record has %d, and the log %d more leaves", said, got, len(w.log)-before)
		}
	}
	beat(5, 0, 0)
	w.must(beginEdition(rules.FifthEdition))
	beat(4, 0, 0)
	beat(5, 5, 1)
	beat(6, 5, 0)
	beat(4, 0, 1)
	beat(5, 0, 0)
	w.now = w.now.Add(time.Duration(w.genesis.AwayAfterMs) * time.Millisecond)
	beat(5, 5, 1)
}
