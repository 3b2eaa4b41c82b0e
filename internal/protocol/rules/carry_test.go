package rules_test

import (
	"slices"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/rules"
	"github.com/quorumglass/quorumglass/internal/protocol/rules/rulespb"
)

func TestEarlierEditionsRefuseAllThatIsNew(t *testing.T) {
	g := boxedGenesis()
	g.Edition = rules.SecondEdition
	w := boxedWorld(t, g)
	id := w.keyed(w.spec())
	withSeats := w.spec()
	withSeats.Questions[0].Seats = 1
	for _, command := range []*rulespb.Command{
		w.request("alice", w.specV3()), w.request("alice", withSeats), w.bundle("a", rowOf(id, 0, 0)), w.beat("a", 1),
		w.total(id, 0), w.move(id, 1, time.Minute), w.changeRoll("alice", &api.ChangeRoll{Roll: id}),
	} {
		answers := len(w.disk.saved().Answers)
		w.expectRefusal(command, "Malformed")
		if len(w.disk.saved().Answers) != answers {
			t.Errorf("the refusal of %v is remembered, and version 2.1 could not even read it", command)
		}
	}
}

func TestOpenPollsAreCarriedIntoTheThirdEdition(t *testing.T) {
	for _, edition := range []uint32{0, rules.SecondEdition} {
		g := boxedGenesis()
		g.Edition = edition
		w := boxedWorld(t, g)
		long := func() *api.JobSpec {
			spec := w.spec()
			spec.ClosesMs += time.Hour.Milliseconds()
			return spec
		}
		voting, undrawn := w.keyed(long()), w.must(w.request("alice", long())).Job
		w.must(w.batch(voting, long(), []uint64{0, 1}, nil, []uint64{1, 2}))
		w.must(w.revoke("registrar", voting, []uint64{2}))

		w.now = w.now.Add(time.Hour)
		w.apply(&rulespb.Command{Kind: &rulespb.Command_Edition{Edition: &rulespb.Edition{Number: rules.ThirdEdition}}}, time.Hour)
		w.expectRefusal(w.rotate("op1", 2), "TooEarly")
		w.must(draw(undrawn))
		w.must(w.rotate("op1", 2))
		w.pass(20*time.Second, "a", "b") // twice the key window
		w.makeKey(undrawn)

		w.expectRefusal(w.batch(voting, long(), []uint64{5}, nil, []uint64{1, 2}), "Malformed")
		w.expectVerdicts(w.bundle("a", rowOf(voting, 1, 0), rowOf(voting, 2, 0), rowOf(voting, 3, 0), rowOf(undrawn, 1, 0), rowOf(undrawn, 2, 0)), "AlreadyVoted", "Revoked", "", "", "")
		w.expectRefusal(w.revoke("registrar", voting, []uint64{3}), "AlreadyVoted")
		w.passTo(voting, 0, "a", "b")
		if job := w.decrypt(voting); !slices.Equal(job.Final.Counts, []uint64{2, 1, 0}) || job.Sealed.FrozenDigest == nil || job.Payment.Payouts[0].Amount != 33 {
			t.Errorf("from edition %d, the poll with a batch ended with %v and %v", edition, job.Final.Counts, job.Payment)
		}
		if job := w.decrypt(undrawn); !slices.Equal(job.Final.Counts, []uint64{0, 1, 1}) || job.Payment.Payouts[0].Amount != 25 {
			t.Errorf("from edition %d, the undrawn poll ended with %v and %v", edition, job.Final.Counts, job.Payment)
		}
	}
}
