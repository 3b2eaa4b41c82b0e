package moduletest

import (
	"fmt"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/checkpoint/checkpointtest"
	"github.com/quorumglass/quorumglass/internal/protocol/evidence"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
)

// A gateway can leave out any leaves. The module must miss them just when Go does.
func TestMilestonesThatAreLeftOutFareTheSame(t *testing.T) {
	t.Parallel()
	g := genesis.New("test", "toy")
	keys, network := checkpointtest.Enrol(g, 1, 1), must(evidence.NewNetwork(g))
	spec := &api.JobSpec{Registrar: digestOf(1), Questions: []*api.Question{{Options: []string{"a"}}}, ClosesMs: 1000, DecryptWindowMs: 1000}
	requested := &api.Requested{TimeMs: 1, Requester: digestOf(1), RegistryHash: digestOf(2), Spec: spec}
	digest := network.RequestDigest(1, requested)
	requested.Digest = digest[:]

	var cases []object
	var names []string
	var want []error
	for _, final := range everyEnd() {
		for _, sealedMs := range []int64{1999, 2000} {
			var log checkpointtest.Log
			for _, event := range []*api.Event{
				{Kind: &api.Event_Requested{Requested: requested}},
				{Kind: &api.Event_Drawn{Drawn: &api.Drawn{TimeMs: 2}}},
				{Kind: &api.Event_Keyed{Keyed: &api.Keyed{TimeMs: 3}}},
				{Kind: &api.Event_Sealed{Sealed: &api.Sealed{TimeMs: sealedMs}}},
				{Kind: &api.Event_Closed{Closed: &api.Closed{TimeMs: sealedMs}}},
				{Kind: &api.Event_Final{Final: final}},
				{Kind: &api.Event_Payment{Payment: &api.Payment{Refund: 1}}},
			} {
				event.Job = 1
				log.Append(must(proto.Marshal(event)))
			}
			signed := checkpointtest.Sign(g, log.Head(), keys...)
			for _, shown := range [][]uint64{{0}, {0, 1}, {0, 1, 2}, {0, 1, 2, 3}, {0, 1, 2, 3, 4}, {0, 1, 2, 4}} {
				proof := log.Prove(signed, append(shown, 5, 6)...)
				_, err := must(evidence.NewNetwork(g)).Record(1, proof) // one that had seen the other logs would call this a fork
				cases = append(cases, object{"genesis": string(g.Marshal()), "proof": asJSON(proof)})
				names, want = append(names, fmt.Sprint(final, ", sealed at ", sealedMs, ", with ", shown)), append(want, err)
			}
		}
	}
	leftOut := 0
	for i, got := range ask[string](t, "stage", cases) {
		if (got.Error == "") != (want[i] == nil) {
			t.Errorf("%s: the module gives %+v, and Go %v", names[i], got, want[i])
		}
		if strings.Contains(got.Error, "left out") {
			leftOut++
		}
	}
	if leftOut == 0 {
		t.Error("no case shows by its end alone that a milestone is left out")
	}
}

// everyEnd has each failure, and none, of a poll that was not drawn, one that was, and one that had ballots.
func everyEnd() (ends []*api.Final) {
	for number := range api.Failure_name {
		failure := api.Failure(number)
		ends = append(ends,
			&api.Final{TimeMs: 2000, Failure: failure},
			&api.Final{TimeMs: 2000, Failure: failure, BatchesSigned: []uint32{0}},
			&api.Final{TimeMs: 2000, Failure: failure, BatchesSigned: []uint32{1}, Turnout: &api.Turnout{Ballots: 1}},
		)
	}
	return ends
}
