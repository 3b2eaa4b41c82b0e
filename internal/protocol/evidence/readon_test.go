package evidence

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/checkpoint/checkpointtest"
)

func TestReadOnTakesOnlyThePollsNextCosignedMilestones(t *testing.T) {
	const keyed, moved, sealed, foreign, closed, final, paid, second = 2, 3, 4, 5, 6, 7, 8, 9
	l, log := newLedger(), new(checkpointtest.Log)
	var alone []*api.LogProof // each is under the checkpoint that ends with its leaf
	for i, event := range []*api.Event{
		{Job: 1, Kind: &api.Event_Requested{Requested: new(api.Requested)}},
		{Job: 1, Kind: &api.Event_Drawn{Drawn: new(api.Drawn)}},
		keyed:   {Job: 1, Kind: &api.Event_Keyed{Keyed: new(api.Keyed)}},
		moved:   {Job: 1, Kind: &api.Event_Moved{Moved: &api.Moved{Number: 1}}},
		sealed:  {Job: 1, Kind: &api.Event_Sealed{Sealed: &api.Sealed{Moves: 1}}},
		foreign: {Job: 2, Kind: &api.Event_Closed{Closed: new(api.Closed)}},
		closed:  {Job: 1, Kind: &api.Event_Closed{Closed: new(api.Closed)}},
		final:   {Job: 1, Kind: &api.Event_Final{Final: new(api.Final)}},
		paid:    {Job: 1, Kind: &api.Event_Payment{Payment: new(api.Payment)}},
		second:  {Job: 1, Kind: &api.Event_Closed{Closed: &api.Closed{TimeMs: 1}}},
	} {
		log.Append(must(proto.Marshal(event)))
		alone = append(alone, log.Prove(checkpointtest.Sign(l.genesis, log.Head(), l.keys[:4]...), uint64(i)))
	}
	signed := checkpointtest.Sign(l.genesis, log.Head(), l.keys[:4]...)
	voting := must(l.Record(1, log.Prove(signed, 0, 1, keyed)))
	before := proto.CloneOf(voting)

	decrypting := must(l.ReadOn(voting, alone[moved], alone[sealed], alone[closed]))
	complete := must(l.ReadOn(decrypting, alone[sealed], alone[closed], alone[final], alone[paid]))
	if want := must(l.Record(1, log.Prove(signed, 0, 1, keyed, moved, sealed, closed, final, paid))); !proto.Equal(complete, want) {
		t.Errorf("the record is %v, and under one checkpoint %v", complete, want)
	}

	unsigned, misplaced := proto.CloneOf(alone[closed]), proto.CloneOf(alone[closed])
	unsigned.Checkpoint, misplaced.Checkpoint = checkpointtest.DropSigner(unsigned.Checkpoint), alone[sealed].Checkpoint
	for name, test := range map[string]struct {
		record *api.Job
		proofs []*api.LogProof
	}{
		"another poll's total":      {voting, []*api.LogProof{alone[moved], alone[sealed], alone[foreign]}},
		"a signature too few":       {voting, []*api.LogProof{alone[moved], alone[sealed], unsigned}},
		"another leaf's checkpoint": {voting, []*api.LogProof{alone[moved], alone[sealed], misplaced}},
		"no move":                   {voting, []*api.LogProof{alone[sealed], alone[closed]}},
		"no seal":                   {voting, []*api.LogProof{alone[moved], alone[closed]}},
		"no proof":                  {voting, []*api.LogProof{nil}},
		"a second total":            {decrypting, []*api.LogProof{alone[second]}},
		"an end with no payment":    {decrypting, []*api.LogProof{alone[final]}},
	} {
		if record, err := l.ReadOn(test.record, test.proofs...); err == nil {
			t.Errorf("with %s, the record becomes %v", name, record)
		}
	}
	if !proto.Equal(voting, before) {
		t.Errorf("the record that was given has become %v", voting)
	}
}
