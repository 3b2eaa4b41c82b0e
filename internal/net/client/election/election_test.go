package election

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

const north, south, east = 0, 1, 2

// open returns an election of a president, the North, and the South with the East. Its polls are 10, 11 and 12, and close at the second 100.
func open() *Election {
	var specs []*api.JobSpec
	for i, groups := range [][]uint32{nil, {north}, {south, east}} {
		spec := &api.JobSpec{Title: fmt.Sprint("Seat ", i), Roll: 1, DetailsHash: []byte{1}, ClosesMs: 100_000, Breakdowns: []*api.Breakdown{{Groups: []string{"N", "S", "E"}}}}
		if specs = append(specs, spec); groups != nil {
			spec.Electorate = &api.Electorate{Limits: []*api.Electorate_Limit{{Groups: groups}}}
		}
	}
	e := blank(records.NewElection("Elections", "", specs), specs[0])
	for place, spec := range specs {
		job := &api.Job{Id: uint64(10 + place), Stage: api.Stage_STAGE_VOTING, Requested: &api.Requested{Spec: spec}, Keyed: new(api.Keyed)}
		e.Add(job, &api.Details{Election: e.message, Contest: uint32(place)})
	}
	return e
}

func TestOnlyAPollThatNeverOpenedGivesWay(t *testing.T) {
	e := open()
	first := e.Contests[1]
	second := &api.Job{Id: 20, Stage: api.Stage_STAGE_VOTING, Requested: first.Job.Requested}
	if isPart, err := e.Add(second, open().Contests[1].Details); isPart || err != nil {
		t.Errorf("a like election's poll gives %v, %v", isPart, err)
	}
	first.Job.Stage, first.Job.Final = api.Stage_STAGE_FAILED, &api.Final{Failure: api.Failure_FAILURE_TOO_FEW_BALLOTS}
	if _, err := e.Add(second, first.Details); !strings.Contains(fmt.Sprint(err), "two polls") {
		t.Errorf("a second try after voting gives %v", err)
	}
	first.Job.Keyed, first.Job.Final.Failure = nil, api.Failure_FAILURE_KEYGEN_TIMEOUT
	for _, job := range []*api.Job{second, first.Job} {
		if _, err := e.Add(job, first.Details); err != nil || !slices.Equal(e.Polls(), []uint64{10, 20, 12}) {
			t.Errorf("after poll %d there are %v, %v", job.Id, e.Polls(), err)
		}
	}
}

func TestAMoveIsGuardedByEveryPollThatTheMemberCouldVoteIn(t *testing.T) {
	e := open()
	want := func(from, to uint32, want string) {
		t.Helper()
		if polls, err := (UnderWay{e}).Guard(from, to, time.Unix(50, 0)); !strings.HasPrefix(fmt.Sprint(polls, " ", err), want) {
			t.Errorf("from %d to %d: got %v, %v, want %s", from, to, polls, err, want)
		}
	}
	want(north, south, "[10 11] <nil>")
	want(south, east, "[] <nil>")
	e.Contests[2].Job = nil // which may yet be launched
	want(north, south, "[10 11] <nil>")
	e.Contests[0].Job.Stage = api.Stage_STAGE_COMPLETE
	want(north, south, "[11] <nil>")
	e.Contests[1].Job.Moves = []*api.Moved{{ClosesMs: 49_000}}
	want(north, south, "[] poll 11 has closed")
}

func TestAVoterInTwoConstituenciesIsFound(t *testing.T) {
	counted := map[uint64][]uint32{10: {1, 2, 3, 4}, 11: {1, 2}, 12: {3, 4}}
	if found := open().CountedTwice(counted); found != nil {
		t.Errorf("an honest election gives %v", found)
	}
	counted[12] = []uint32{2, 3, 4}
	if found := open().CountedTwice(counted); len(found) != 1 || !strings.Contains(found[0].Error(), "voter number 2,") {
		t.Errorf("got %v", found)
	}
}

func FuzzOpenJournal(f *testing.F) {
	f.Add([]byte(`{"writes":{"-1":"AA==","0":"AA=="},"began":"2030-01-01T00:00:00Z"}`))
	f.Add([]byte{})
	f.Fuzz(func(t *testing.T, data []byte) {
		var saved []byte
		j, err := OpenJournal(append([]byte{}, data...), func(data []byte) error {
			saved = data
			return nil
		})
		if err != nil || j.Roll().Save([]byte("roll")) != nil {
			return
		}
		if again, err := OpenJournal(saved, nil); len(data) == 0 || err != nil || again.kept.Nonce != j.kept.Nonce || string(again.Roll().Saved()) != "roll" {
			t.Errorf("%q was saved as %q, which gives %v", data, saved, err)
		}
	})
}
