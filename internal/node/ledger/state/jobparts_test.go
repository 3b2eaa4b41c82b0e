package state

import (
	"bytes"
	"crypto/ed25519"
	"fmt"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
	"github.com/quorumglass/quorumglass/internal/protocol/authority"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/protocol/rules"
	"github.com/quorumglass/quorumglass/internal/protocol/rules/rulespb"
)

// playAcrossEditionSix takes two polls to their results: one that was open as that edition began, and one of its own.
// It calls keyed once both have their keys, and publishing once both have their shares.
func playAcrossEditionSix(t testing.TB, keyed, publishing func(s *script, older, newer uint64)) *script {
	s := newBoxedScript(t, rules.FifthEdition)
	request := func() *rulespb.Command { return s.write("alice", s.requestV3(func(*api.JobSpec) {})) }
	older := s.open(request())
	edition := &rulespb.Edition{Number: rules.SixthEdition}
	for i, name := range replicaNames {
		edition.Attestations = append(edition.Attestations, authority.Attest(keyOf(name), i+1, s.checker.EditionStatement(edition.Number)))
	}
	s.accept(&rulespb.Command{Kind: &rulespb.Command_Edition{Edition: edition}})
	newer := s.open(request())
	keyed(s, older, newer)

	s.accept(s.bundle(rowOf(older, 0, 0), rowOf(newer, 0, 0), rowOf(newer, 1, 0)))
	s.accept(s.bundle(rowOf(newer, 1, 1)))
	s.pass(time.UnixMilli(s.record(newer).ClosesMs()).Sub(s.now))
	for s.record(older).Sealed == nil || s.record(newer).Sealed == nil {
		s.pass(time.Second)
		s.accept(s.beat("gateway"))
	}
	value := make([]byte, must(records.ParamsOf(bfv.Toy, newer, s.record(newer).Spec())).ShareValueSize())
	for _, id := range []uint64{newer, older} {
		s.accept(altered(s.total(id, "total", 0, quorum), func(c *rulespb.Command) {
			total := c.GetTotal()
			total.Summed.TotalC0 = value
			for _, word := range total.Signatures {
				word.Signature = ed25519.Sign(keyOf(boxName(0, word.Keeper)), s.scope().Summed(s.record(id), total.Summed))
			}
		}))
		for _, name := range operatorNames[:2] {
			share := s.write(name, &api.Write{Action: &api.Write_GiveShare{GiveShare: &api.GiveShare{Job: id, Value: value, ProofHash: hashOf(fmt.Sprint(id, name))}}})
			s.accept(s.worded(&api.Work{Pieces: []*api.Work_Piece{s.piece(share.GetWrite(), s.record(id))}}))
		}
	}
	publishing(s, older, newer)
	for _, id := range []uint64{newer, older} {
		s.accept(s.write("alice", &api.Write{Action: &api.Write_Publish{Publish: &api.Publish{Job: id, Counts: []uint64{0, 0}}}}))
	}
	return s
}

func playSixth(t testing.TB) *script {
	pass := func(*script, uint64, uint64) {}
	return playAcrossEditionSix(t, pass, pass)
}

func TestOnlyAPollOfEditionSixIsNotRewrittenAtItsClose(t *testing.T) {
	atKey := map[uint64][]byte{}
	stored := func(s *script, id uint64) []byte { return must(s.machine.get(jobs.at(id))) }
	s := playAcrossEditionSix(t, func(s *script, older, newer uint64) {
		atKey[older], atKey[newer] = stored(s, older), stored(s, newer)
	}, func(s *script, older, newer uint64) {
		if !bytes.Equal(stored(s, newer), atKey[newer]) || s.record(newer).Stage != api.Stage_STAGE_PUBLISHING {
			t.Errorf("the newer poll was rewritten, or is %s", s.record(newer).Stage.Name())
		}
		if record := must(decode[api.Job](stored(s, older))); len(record.Shares) != 2 {
			t.Errorf("the older poll is not stored as edition 5 stores it: %v", record)
		}
	})
	if left := dumpTables(s.machine.store, byte(turnouts)); left != "" {
		t.Errorf("these were never deleted:\n%s", left)
	}
}

func TestAStoredRecordIsWholeAfterEveryEntry(t *testing.T) {
	s := playSixth(t)
	m := newMachine(t, s.genesis)
	for _, entry := range s.entries {
		m.apply(entry)
		for _, want := range m.rules.OpenJobs() {
			if got := must(getJob(m.store, want.Id)); !proto.Equal(got, want) {
				t.Fatalf("after entry %d, the disk has\n%v\nfor\n%v", entry.Index, got, want)
			}
		}
	}
}
