package election

import (
	"encoding/json"
	"os"
	"slices"
	"testing"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

// The module is held to the same cases. Each outlived poll is its number, the place that it is like, how it ended, and whose note its nonce has.
func TestAnOutlivedPollIsPlacedByItsNonceOrTheOrderOfTheLaunch(t *testing.T) {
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
		var jobs []Outlived
		for _, poll := range c.Outlived {
			failure := api.Failure_FAILURE_CANCELLED
			if slices.Contains(poll, "no key") {
				failure = api.Failure_FAILURE_KEYGEN_TIMEOUT
			}
			place, nonce := int(poll[1].(float64)), records.Nonce{}
			if slices.Contains(poll, "ours") {
				nonce = records.NamingNonce(nonce[:], records.ContestNote(e.message, place))
			} else if slices.Contains(poll, "another's") {
				nonce = records.NamingNonce(nonce[:], []byte{^e.message.Nonce[0], 0, 0, byte(place)})
			}
			job := &api.Job{Id: uint64(poll[0].(float64)), Stage: api.Stage_STAGE_FAILED, Requested: e.Contests[place].Job.Requested, Final: &api.Final{Failure: failure}}
			jobs = append(jobs, Outlived{job, nonce[:]})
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
