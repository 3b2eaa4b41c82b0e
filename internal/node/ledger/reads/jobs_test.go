package reads

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/node/ledger/state"
	"github.com/quorumglass/quorumglass/internal/protocol/wire"
)

func TestARollsListCanBeDecodedAtEveryLength(t *testing.T) {
	for _, count := range []int{1, 200, 256, state.MostOfRoll} {
		list := &api.ListJobsResponse{CompleteSinceMs: 1}
		for id := range uint64(count) {
			spec := &api.JobSpec{Version: 3, Title: "A", MaxVoters: 8, ClosesMs: 1 << 40, Electorate: &api.Electorate{Size: 4}}
			list.Jobs = append(list.Jobs, &api.Job{Id: id + 1, Stage: api.Stage_STAGE_VOTING, Turnout: new(api.Turnout), Requested: &api.Requested{Spec: spec}})
		}
		data, _ := proto.Marshal(readableWhole(list))
		got := new(api.ListJobsResponse)
		if err := wire.Unmarshal(data, got); err != nil || len(got.Jobs) != count || got.Jobs[count-1].Stage != api.Stage_STAGE_VOTING {
			t.Fatalf("of %d polls, %d are read: %v", count, len(got.Jobs), err)
		}
		if count == 1 && got.Jobs[0].Spec().GetTitle() != "A" {
			t.Error("a short list has lost its titles")
		}
	}
}
