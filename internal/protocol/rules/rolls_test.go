package rules_test

import (
	"testing"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/rules"
)

func raising(roll, follows uint64, serial, generation uint32, unlessVotedIn ...uint64) *api.ChangeRoll {
	return &api.ChangeRoll{Roll: roll, Follows: follows, Generations: []*api.Generation{{Serial: serial, Generation: generation}}, UnlessVotedIn: unlessVotedIn}
}

func ofGeneration(generation uint32, taken *api.Row) *api.Row {
	taken.Generation = generation
	return taken
}

func TestOneVoterNumberCountsOnceWhateverItsPasses(t *testing.T) {
	g := boxedGenesis()
	g.WriteCharge = 1
	w := boxedWorld(t, g)
	spec := w.specV3()
	spec.MaxVoters = 2
	id := w.keyed(spec)
	for revision := range uint32(4) {
		w.must(w.changeRoll("registrar", raising(id, uint64(revision), 0, revision+1)))
	}
	// What the poll had paid for is used up, and the registrar has no money.
	w.expectRefusal(w.changeRoll("registrar", raising(id, 4, 0, 5)), "InsufficientFunds")
	w.must(w.changeRoll("alice", raising(id, 4, 0, 5)))
	w.expectRefusal(w.changeRoll("alice", raising(id, 4, 1, 1)), "Stale")
	w.expectRefusal(w.changeRoll("alice", raising(id, 5, 0, 5)), "InvalidJob")

	w.expectVerdicts(w.bundle("a", ofGeneration(4, rowOf(id, 0, 0)), ofGeneration(5, rowOf(id, 0, 0)), ofGeneration(6, rowOf(id, 0, 0))), "Revoked", "", "AlreadyVoted")
	w.expectRefusal(w.changeRoll("alice", raising(id, 5, 0, 6)), "AlreadyVoted")

	// A change that came too soon stays refused, though the roll reaches its revision.
	early := w.changeRoll("alice", raising(id, 6, 1, 2))
	w.expectRefusal(early, "Stale")
	w.must(w.changeRoll("alice", raising(id, 5, 1, 1)))
	if err := w.submit(early, 0).Err; !rules.Lasts(err) {
		t.Errorf("the second copy got %v", err)
	}
	w.passTo(id, 0, "a", "b")
	w.expectRefusal(w.changeRoll("alice", raising(id, 6, 1, 2)), "TooLate")
	if w.state.Roll(id) != nil {
		t.Error("the roll has outlived its poll in memory")
	}
}

func TestAStandingRollServesManyPolls(t *testing.T) {
	w := boxedWorld(t, boxedGenesis())
	made := &api.MakeRoll{Registrar: keyOf("registrar"), Size: 30}
	roll := w.must(w.write(keyOf("alice"), &api.Write{Action: &api.Write_MakeRoll{MakeRoll: made}})).Job
	naming := func(change func(*api.JobSpec)) *api.JobSpec {
		spec := w.specV3()
		spec.Roll, spec.Changes = roll, 1
		change(spec)
		return spec
	}
	w.expectRefusal(w.request("alice", naming(func(s *api.JobSpec) { s.Registrar = keyOf("alice") })), "NotAllowed")
	w.expectRefusal(w.request("alice", naming(func(s *api.JobSpec) { s.RollRevision = 1 })), "Stale")
	w.expectRefusal(w.request("alice", naming(func(s *api.JobSpec) { s.Breakdowns = []*api.Breakdown{{Groups: []string{"x", "y"}}} })), "InvalidJob")
	first, second := w.keyed(naming(func(*api.JobSpec) {})), w.keyed(naming(func(*api.JobSpec) {}))
	ownRoll := w.keyed(w.specV3())
	w.expectRefusal(w.request("alice", naming(func(s *api.JobSpec) { s.Roll = ownRoll })), "NotFound")

	w.expectVerdicts(w.bundle("a", rowOf(first, 29, 0), rowOf(first, 30, 0)), "", "Ineligible")
	w.expectRefusal(w.changeRoll("alice", raising(roll, 0, 29, 1, first)), "AlreadyVoted")
	w.expectRefusal(w.changeRoll("alice", &api.ChangeRoll{Roll: roll, Size: 29}), "InvalidJob")
	w.must(w.changeRoll("alice", raising(roll, 0, 29, 1, second)))
	// The old pass can still change the vote that it cast, and can cast no other.
	w.expectVerdicts(w.bundle("a", rowOf(first, 29, 1), rowOf(second, 29, 0), ofGeneration(1, rowOf(second, 29, 0))), "", "Revoked", "")
	w.passTo(first, 0, "a", "b")
	if w.state.Roll(roll).GetRevision() != 1 {
		t.Errorf("after its polls the roll is %v", w.state.Roll(roll))
	}
}
