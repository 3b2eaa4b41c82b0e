package election

import (
	"encoding/json"
	"os"
	"slices"
	"testing"

	"github.com/quorumglass/quorumglass/api"
)

// The module is held to the same cases. Each outlived poll is its number, the place that it is like, and whether it got no key.
func TestAnOutlivedPollIsPlacedByTheOrderOfTheLaunch(t *testing.T) {
	var cases []struct {
		Name        string
		Known, Want []uint64
		Outlived    [][]any
	}
	file, err := os.ReadFile("testdata/outlived.json")
	if err == nil {
		err = json.Unmarshal(file, &cases)
	}
	if err != nil {
		t.Fatal(err)
	}
	for _, c := range cases {
		e := open()
		var jobs []*api.Job
		for _, poll := range c.Outlived {
			failure := api.Failure_FAILURE_CANCELLED
			if len(poll) > 2 {
				failure = api.Failure_FAILURE_KEYGEN_TIMEOUT
			}
			like := e.Contests[int(poll[1].(float64))].Job
			jobs = append(jobs, &api.Job{Id: uint64(poll[0].(float64)), Stage: api.Stage_STAGE_FAILED, Requested: like.Requested, Final: &api.Final{Failure: failure}})
		}
		for place, id := range c.Known {
			if id == 0 {
				e.Contests[place].Job = nil
			}
		}
		if e.PlaceOutlived(jobs); !slices.Equal(e.Polls(), c.Want) {
			t.Errorf("%s: the polls are %v, and not %v", c.Name, e.Polls(), c.Want)
		}
	}
}
