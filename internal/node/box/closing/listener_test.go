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

// The poll is of 4 of 8, so members 5 to 8 stand by.
func TestSparesHearOfATotalOnlyInThePlaceOfMissingMembers(t *testing.T) {
	for name, test := range map[string]struct{ listening, leaving, told []byte }{
		"all are there":           {listening: []byte{1, 2, 3, 4, 5, 6, 7, 8}},
		"one is dead":             {listening: []byte{1, 3, 4, 5, 6, 7, 8}, told: []byte{5}},
		"two, and a spare":        {listening: []byte{1, 4, 6, 7, 8}, told: []byte{6, 7}},
		"one dies after it":       {listening: []byte{1, 2, 3, 4, 5, 6}, leaving: []byte{2}, told: []byte{5}},
		"one listens twice":       {listening: []byte{1, 1, 2, 3, 5, 6}, told: []byte{5}},
		"the rest are at another": {listening: []byte{1, 5}},
	} {
		synctest.Test(t, func(t *testing.T) {
			g, log := genesis.New("test", "toy"), new(checkpointtest.Log)
			keys := checkpointtest.Enrol(g, 1, 1)
			network := must(evidence.NewNetwork(g))
			job := &api.Job{
				Id: 1, Stage: api.Stage_STAGE_VOTING, Edition: genesis.FifthEdition, Keyed: new(api.Keyed), Drawn: new(api.Drawn),
				Requested: &api.Requested{Spec: &api.JobSpec{Version: records.Version, Threshold: 4}},
			}
			for member := range byte(8) {
				job.Drawn.Committee = append(job.Drawn.Committee, &api.Member{Operator: []byte{member + 1}})
			}
			polls := closing.New(0, func(uint64) *api.Job { return job })
			read := func(event *api.Event) {
				log.Append(must(proto.Marshal(event)))
				proof := log.Prove(checkpointtest.Sign(g, log.Head(), keys...), uint64(log.Head().N-1))
				polls.Read(must(network.Run(&api.FollowLogResponse{Proof: proof})).Leaves)
			}
			listeners := map[byte]*closing.Listener{}
			for _, member := range test.listening {
				listeners[member] = must(polls.Listen(1, []byte{member}, 0, member > 4))
			}
			sparesTold := func(event func()) (told []byte) {
				ctx, cancel := context.WithTimeout(t.Context(), time.Second)
				defer cancel()
				heard := make(chan byte, len(listeners))
				for member, listener := range listeners {
					go func() {
						if _, err := listener.Next(ctx); err == nil && member > 4 {
							heard <- member
						}
					}()
				}
				synctest.Wait()
				event()
				<-ctx.Done()
				synctest.Wait()
				for range len(heard) {
					told = append(told, <-heard)
				}
				slices.Sort(told)
				return told
			}

			read(&api.Event{Job: 1, Kind: &api.Event_Sealed{Sealed: new(api.Sealed)}})
			told := sparesTold(func() {
				read(&api.Event{Job: 1, Kind: &api.Event_Closed{Closed: new(api.Closed)}})
				synctest.Wait()
				for _, member := range test.leaving {
					listeners[member].Close()
				}
			})
			if !slices.Equal(told, test.told) {
				t.Errorf("%s: spares %v heard of the total", name, told)
			}
			spares := slices.DeleteFunc(slices.Clone(test.listening), func(member byte) bool { return member <= 4 })
			if told := sparesTold(func() { read(&api.Event{Job: 1, Kind: &api.Event_Payment{Payment: new(api.Payment)}}) }); !slices.Equal(told, spares) {
				t.Errorf("%s: spares %v heard of the end", name, told)
			}
		})
	}
}
