package rules_test

import (
	"slices"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/intake"
)

func TestABoxedPollRunsToItsResult(t *testing.T) {
	w := boxedWorld(t, boxedGenesis())
	id, other := w.keyed(w.specV3()), w.keyed(w.specV3())
	rows := []*api.Row{rowOf(id, 0, 0), rowOf(other, 0, 0), rowOf(id, 1, 0), rowOf(id, 0, 0), rowOf(id, 4, 0)}
	w.expectVerdicts(w.bundle("a", rows...), "", "", "", "AlreadyVoted", "")
	leaves := len(w.log)
	if _, err := intake.TreeOf(w.log[leaves-1].GetBundled(), slices.Delete(slices.Clone(rows), 3, 4)); err != nil || w.log[leaves-1].GetBundled().Holders != 0b101 {
		t.Errorf("the leaf is %v: %v", w.log[leaves-1], err)
	}
	w.expectVerdicts(w.bundle("b", rows[0]), "AlreadyVoted")
	if len(w.log) != leaves {
		t.Error("a bundle with no new row left a trace")
	}

	w.expectRefusal(w.total(id, 0), "TooEarly")
	w.passTo(id, 0, "a", "b")
	w.expectVerdicts(w.bundle("a", rowOf(id, 5, 0)), "TooLate")
	w.expectRefusal(w.share(w.member(id, 1), id, 0), "TooEarly")
	w.must(w.total(id, 0))
	w.expectRefusal(w.total(id, 1), "Duplicate")
	job := w.decrypt(id)
	if !slices.Equal(job.Final.Counts, []uint64{1, 2, 0}) || job.Sealed.Warns() || job.Sealed.TimeMs != job.ClosesMs() {
		t.Errorf("it ended with %v, after %v", job.Final.Counts, job.Sealed)
	}
	var paid []uint64
	for _, payout := range job.Payment.Payouts {
		paid = append(paid, payout.Amount)
	}
	if !slices.Equal(paid, []uint64{25, 50, 25}) {
		t.Errorf("members 1 and 2 dealt, 2 and 3 decrypted, and they got %v", paid)
	}
	if failure := w.disk.job(other).Final.Failure; failure != api.Failure_FAILURE_TOO_FEW_BALLOTS {
		t.Errorf("the poll with one ballot ended as %v", failure)
	}
}

func TestRowsThatAreNotTaken(t *testing.T) {
	w := boxedWorld(t, boxedGenesis())
	spec := w.specV3()
	spec.MaxVoters, spec.MaxWeight = 3, 10
	id, withOwn := w.keyed(spec), w.keyed(withGateways(w.specV3(), 1))
	for want, spoil := range map[string]func(*api.Bundle){
		"Ineligible":     func(b *api.Bundle) { b.Rows[0].Cell = 1 },
		"OverWeight":     func(b *api.Bundle) { b.Rows[0].Weight = 11 },
		"BadCertificate": func(b *api.Bundle) { b.Contexts[0] = hashOf("another key") },
		"NotAllowed":     func(b *api.Bundle) { b.Gateway = keyOf("gw1") },
		"NotFound":       func(b *api.Bundle) { b.Rows[0].Job = 9 },
	} {
		command := w.bundle("a", rowOf(id, 0, 0))
		spoil(command.GetBundle())
		w.expectVerdicts(command, want)
	}
	otherShard := w.bundle("a", rowOf(id, 0, 0))
	otherShard.GetBundle().Shard = 1
	w.expectVerdicts(otherShard, "BadCertificate")
	w.expectVerdicts(w.bundle("a", rowOf(id, 3, 0), rowOf(id, 0, 1)), "Ineligible", "Ineligible")
	w.expectVerdicts(w.bundle("gw1", rowOf(withOwn, 0, 0)), "")
	w.expectRefusal(w.bundle("stranger", rowOf(id, 0, 0)), "NotAllowed")
	late := w.bundle("a", rowOf(id, 0, 0))
	w.pass(intake.HeldLife)
	w.expectRefusal(late, "Expired")

	// A larger roll admits more numbers, and the poll still counts no more voters than it was made for.
	w.must(w.changeRoll("registrar", &api.ChangeRoll{Roll: id, Size: 9}))
	w.expectVerdicts(w.bundle("a", rowOf(id, 8, 0), rowOf(id, 9, 0), rowOf(id, 0, 0), rowOf(id, 1, 0), rowOf(id, 2, 0)), "", "Ineligible", "", "", "OverWeight")
}

func TestOnlyAVotersLastTurnCounts(t *testing.T) {
	w := boxedWorld(t, boxedGenesis())
	spec := w.specV3()
	spec.Changes, spec.MaxVoters = 2, 2
	id := w.keyed(spec)
	w.expectVerdicts(w.bundle("a", rowOf(id, 0, 1), rowOf(id, 0, 0), rowOf(id, 1, 0)), "TooEarly", "", "")
	w.expectVerdicts(w.bundle("a", rowOf(id, 0, 1), rowOf(id, 0, 2), rowOf(id, 0, 1), rowOf(id, 0, 3)), "", "", "AlreadyVoted", "Ineligible")
	w.passTo(id, 0, "a", "b")
	if final := w.decrypt(id).Final; !slices.Equal(final.Counts, []uint64{0, 1, 1}) || final.Turnout.Ballots != 2 || final.Turnout.Rows != 4 {
		t.Errorf("it ended with %v, of %v", final.Counts, final.Turnout)
	}
}

func TestTheWaitForTheTotalIsNeverTheMembers(t *testing.T) {
	for wait, want := range map[time.Duration]string{10 * time.Second: "DecryptionTimeout", 60 * time.Second: "LedgerUnavailable", time.Hour: "LedgerUnavailable"} {
		w := boxedWorld(t, boxedGenesis())
		id := w.keyed(w.specV3())
		w.expectVerdicts(w.bundle("a", rowOf(id, 0, 0), rowOf(id, 1, 0)), "", "")
		w.passTo(id, 0, "a", "b")
		w.now = w.now.Add(wait)
		w.apply(w.total(id, 0), 0)
		w.now = w.now.Add(time.Hour)
		w.apply(nil, 0)
		if final := w.disk.job(id).Final; final.Failure.Name() != want || (len(final.Absent) > 0) != (want == "DecryptionTimeout") {
			t.Errorf("with a total after %v, it ended as %v", wait, final)
		}
	}
}
