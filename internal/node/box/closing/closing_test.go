package closing_test

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/node/box/closing"
	"github.com/quorumglass/quorumglass/internal/protocol/checkpoint/checkpointtest"
	"github.com/quorumglass/quorumglass/internal/protocol/evidence"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func TestAMemberHearsOfTheTotalAndTheEnd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g, log := genesis.New("test", "toy"), new(checkpointtest.Log)
		keys, member := checkpointtest.Enrol(g, 1, 1), []byte("member")
		network := must(evidence.NewNetwork(g))
		// Poll 1 is of the box's shard, and poll 2 of another.
		known := map[uint64]*api.Job{}
		for id := range uint64(2) {
			known[id+1] = &api.Job{
				Id: id + 1, Stage: api.Stage_STAGE_VOTING, Edition: genesis.FifthEdition, Keyed: new(api.Keyed),
				Requested: &api.Requested{Shard: uint32(id), Spec: &api.JobSpec{Version: records.Version}},
				Drawn:     &api.Drawn{Committee: []*api.Member{{Operator: member}}},
			}
		}
		polls := closing.New(0, func(id uint64) *api.Job { return known[id] })
		read := func(event *api.Event) {
			log.Append(must(proto.Marshal(event)))
			proof := log.Prove(checkpointtest.Sign(g, log.Head(), keys...), uint64(log.Head().N-1))
			polls.Read(must(network.Run(&api.FollowLogResponse{Proof: proof})).Leaves)
		}
		expect := func(when string, id uint64, key []byte, after uint64, refusal api.Reason, want ...uint64) {
			t.Helper()
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			var news closing.News
			listener, err := polls.Listen(id, key, after, false)
			if err == nil {
				defer listener.Close()
				news, err = listener.Next(ctx)
			}
			var leaves []uint64
			for _, proof := range news.Proofs {
				leaves = append(leaves, must(network.Events(proof))[0].Index)
			}
			if api.ReasonOf(err) != refusal || !slices.Equal(leaves, want) {
				t.Errorf("%s, it gives leaves %v and %v", when, leaves, err)
			}
		}
		const waits = api.Reason_REASON_UNAVAILABLE

		read(&api.Event{Job: 2, Kind: &api.Event_Sealed{Sealed: new(api.Sealed)}})
		read(&api.Event{Job: 1, Kind: &api.Event_Sealed{Sealed: new(api.Sealed)}})
		expect("with only a seal", 1, member, 0, waits)
		expect("to a stranger", 1, []byte("stranger"), 0, api.Reason_REASON_NOT_ALLOWED)
		expect("for another shard's poll", 2, member, 0, api.Reason_REASON_NOT_FOUND)
		expect("for no poll", 3, member, 0, api.Reason_REASON_NOT_FOUND)

		time.AfterFunc(time.Millisecond, func() { read(&api.Event{Job: 1, Kind: &api.Event_Closed{Closed: new(api.Closed)}}) })
		expect("at the total", 1, member, 0, 0, 1, 2)
		read(&api.Event{Job: 1, Kind: &api.Event_Final{Final: new(api.Final)}})
		expect("between the end and the payment", 1, member, 2, waits)
		known[1].Stage = api.Stage_STAGE_COMPLETE
		read(&api.Event{Job: 1, Kind: &api.Event_Payment{Payment: new(api.Payment)}})
		expect("at the end", 1, member, 2, 0, 3, 4)
		expect("to a spare", 1, member, 0, 0, 1, 2, 3, 4)
		wasMember := polls.WasMember(member)

		time.Sleep(time.Minute)
		read(&api.Event{Job: 2, Kind: &api.Event_Closed{Closed: new(api.Closed)}})
		expect("a minute later", 1, member, 0, api.Reason_REASON_NOT_FOUND)
		if !wasMember || polls.WasMember(member) {
			t.Errorf("it was known as a member at the end: %v; and still is: %v", wasMember, polls.WasMember(member))
		}
	})
}
