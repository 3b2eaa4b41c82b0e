package state

import (
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
	"github.com/quorumglass/quorumglass/internal/protocol/authority"
	"github.com/quorumglass/quorumglass/internal/protocol/intake"
	"github.com/quorumglass/quorumglass/internal/protocol/rules"
	"github.com/quorumglass/quorumglass/internal/protocol/rules/rulespb"
)

func (s *script) unlock(id uint64, release string, attesters ...int) *rulespb.Command {
	unlock := &api.Unlock{Job: id, ReleaseHash: hashOf(release)}
	return s.attested(s.write("thief", &api.Write{Action: &api.Write_Unlock{Unlock: unlock}}), nil, attesters...)
}

// complete takes an open poll to its end.
func (s *script) complete(id uint64) {
	s.accept(s.bundle(rowOf(id, 0, 0)))
	s.pass(time.UnixMilli(s.record(id).ClosesMs()).Sub(s.now) + intake.W)
	s.accept(s.total(id, "total", 0, quorum))
	for _, name := range operatorNames[:2] {
		give := &api.GiveShare{Job: id, ProofHash: hashOf(name)}
		s.accept(s.attested(s.write(name, &api.Write{Action: &api.Write_GiveShare{GiveShare: give}}), s.record(id), 1, 2, 3))
	}
	s.accept(s.write("thief", &api.Write{Action: &api.Write_Publish{Publish: &api.Publish{Job: id}}}))
}

func (s *script) openLocked() uint64 {
	return s.open(s.write("alice", s.requestV3(func(spec *api.JobSpec) {
		spec.LockKey, spec.MinBallots = must(bfv.GenerateOperatorSecret(bfv.Toy, s.machine.network)).PublicFor(bfv.V3).Bytes(), 1
	})))
}

// playLocked sends releases at each stage of two locked polls. The second's comes too late.
func playLocked(t testing.TB) *script {
	s := newBoxedScript(t, rules.ThirdEdition)
	send := func(id uint64, release string, want api.Reason, leaves uint64) {
		t.Helper()
		before := s.machine.Summary().Leaves
		err := s.add(must(authority.Encode(s.unlock(id, release, 1, 2, 3))))
		if made := s.machine.Summary().Leaves - before; api.ReasonOf(err) != want || made != leaves {
			t.Fatalf("entry %d gives %v, and %d leaves", len(s.entries), err, made)
		}
	}
	hold := func() uint64 {
		id := s.openLocked()
		send(id, "true", api.Reason_REASON_TOO_EARLY, 0)
		s.complete(id)
		return id
	}
	const accepted = api.Reason_REASON_UNSPECIFIED
	send(1, "true", api.Reason_REASON_NOT_FOUND, 0)
	first := hold()
	s.refuse("k - 1 attesters", s.unlock(first, "false", 1, 2), badSignature)
	send(first, "true", accepted, 1)
	send(first, "true", accepted, 0)
	send(first, "false", api.Reason_REASON_BAD_PROOF, 0)
	second := hold()
	s.pass(s.genesis.Retention())
	send(second, "true", api.Reason_REASON_TOO_LATE, 0)
	send(first, "true", accepted, 0)
	s.pass(time.Hour)
	return s
}

// lockedBeforeAnUpgrade ends a locked poll in edition 3, begins edition 4 some time later, and lets the retention pass.
func lockedBeforeAnUpgrade(t *testing.T, upgradesAfter time.Duration) (*script, uint64) {
	s := newBoxedScript(t, rules.ThirdEdition)
	id := s.openLocked()
	s.complete(id)
	s.pass(upgradesAfter)
	s.accept(s.edition(rules.FourthEdition, rules.FourthEdition, 1, 2, 3, 4))
	s.pass(s.genesis.Retention())
	return s, id
}

func TestALockedResultOfEdition3OutlivesItsRetentionInEdition4(t *testing.T) {
	s, id := lockedBeforeAnUpgrade(t, time.Second)
	s.accept(s.unlock(id, "true", 1, 2, 3))
}

// That is edition 3's rule, by which old entries replay. The runbook says to release such a result before an upgrade.
func TestALockedResultWhoseRetentionEndedInEdition3StaysGone(t *testing.T) {
	s, id := lockedBeforeAnUpgrade(t, 31*24*time.Hour)
	s.refuse("its release", s.unlock(id, "true", 1, 2, 3), api.Reason_REASON_TOO_LATE)
}
