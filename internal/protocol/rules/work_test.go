package rules_test

import (
	"slices"
	"testing"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/protocol/rules"
	"github.com/quorumglass/quorumglass/internal/protocol/rules/rulespb"
)

// work is what the first shard's carrier makes of some writes, of which the results come last. Keepers 1 and 3 have just signed.
func (w *world) work(writes ...*rulespb.Command) *rulespb.Command {
	command := &rulespb.Work{Work: &api.Work{Words: []*api.WorkWord{{Keeper: 1, TimeMs: w.now.UnixMilli()}, {Keeper: 3, TimeMs: w.now.UnixMilli()}}}}
	for _, each := range writes {
		write := each.GetWrite()
		if command.Writes = append(command.Writes, write); write.Write.GetPublish() != nil {
			command.Work.Publishes = append(command.Work.Publishes, new(api.SignedWrite))
			continue
		}
		id, _ := records.ContributionJob(write.Write)
		statement, _ := records.AttachmentDigest(w.genesis.ID(), write, w.disk.job(id)) // the rules say why there is none
		command.Work.Pieces = append(command.Work.Pieces, &api.Work_Piece{Statement: statement[:]})
	}
	return &rulespb.Command{Kind: &rulespb.Command_Work{Work: command}}
}

func (w *world) drawn(spec *api.JobSpec) uint64 {
	id := w.must(w.request("alice", spec)).Job
	w.must(draw(id))
	return id
}

func TestWorkIsOnlyATickBeforeEdition5(t *testing.T) {
	w := worldOfEdition(t, rules.FourthEdition)
	id := w.drawn(w.specV3())
	dealings := w.work(w.deal(w.member(id, 1), id, 0), w.deal(w.member(id, 2), id, 0))
	w.expectRefusal(dealings, "Malformed")
	w.must(w.deal(w.member(id, 1), id, 0))
	w.must(beginEdition(rules.FifthEdition))
	w.expectVerdicts(dealings, "", "")
	if named := w.log[len(w.log)-2].GetWorked(); w.disk.job(id).Keyed == nil || len(named.GetPieces()) != 1 || named.Pieces[0].Member != 2 || named.Holders != 0b101 {
		t.Errorf("the boxes are said to hold %v", named)
	}
}

func TestAPieceCountsOnlyForTheJobThatItWasCheckedFor(t *testing.T) {
	g := shardedGenesis(2)
	g.Edition = rules.FifthEdition
	w := boxedWorld(t, g)
	first, second := w.drawn(w.specV3()), w.drawn(w.specV3())
	deal := func(id, member uint64) *rulespb.Command { return w.deal(w.member(id, member), id, 0) }

	command := w.work(deal(first, 1), deal(first, 2), deal(second, 1), w.anchor(w.member(first, 1), first, 0), deal(99, 1), deal(first, 3))
	command.GetWork().Writes[0].KeyPart = deal(first, 2).GetWrite().KeyPart
	command.GetWork().Work.Pieces[1].Statement = hashOf("another history")
	w.expectVerdicts(command, "BadCertificate", "BadCertificate", "BadCertificate", "Malformed", "NotFound", "")
	if len(w.disk.job(first).Dealings) != 1 || len(w.disk.job(second).Dealings) != 0 {
		t.Error("a dealing was taken that no box of its shard had checked")
	}
}

func TestOnlyWorkThatMustLastIsKeptAsABlob(t *testing.T) {
	w := worldOfEdition(t, rules.FifthEdition)
	secret, _ := bfv.GenerateOperatorSecret(bfv.Toy, [32]byte{})
	locked := w.specV3()
	locked.LockKey = secret.PublicFor(bfv.V3).Bytes()
	for spec, lasts := range map[*api.JobSpec]bool{w.specV3(): false, locked: true} {
		id := w.drawn(spec)
		dealing := w.deal(w.member(id, 1), id, 0)
		command := w.work(dealing)
		if lasts {
			w.expectVerdicts(command, "BadCertificate")
			command = w.work(dealing)
			command.GetWork().Attestations = make([]*rulespb.Attestation, 2)
		}
		twin := w.disk.restore(w.genesis)
		result := twin.Apply(rules.Entry{Time: w.now, Command: command})
		kept := slices.Contains(twin.TakeChanges().Keep, [32]byte(dealing.GetWrite().Write.GetDeal().Hash))
		if named := result.Events[0].GetWorked().Pieces[0]; kept != lasts || named.Lasting != lasts {
			t.Errorf("it must last: %t; it is kept: %t, and named as %v", lasts, kept, named)
		}
	}
}

func TestAPieceThatFailsLastLeavesNoLeaf(t *testing.T) {
	w := worldOfEdition(t, rules.FifthEdition)
	id := w.drawn(w.specV3())
	spoilt, logged := w.deal(w.member(id, 1), id, 0), len(w.log)
	spoilt.GetWrite().KeyPart = []byte{1}
	w.expectVerdicts(w.work(spoilt), "Malformed")
	if len(w.log) != logged {
		t.Errorf("the log gained %v", w.log[logged:])
	}
}
