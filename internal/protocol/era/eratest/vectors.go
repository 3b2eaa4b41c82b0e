package eratest

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/checkpoint/checkpointtest"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
)

// A Vector is a case on which every follower must agree: having taken some records, it acts on a proof or does not.
type Vector struct {
	Name    string
	Records []*api.LogProof
	Proof   *api.LogProof
	Acts    bool
}

// A history is a log in one era, with that era's record.
type history struct {
	g      *genesis.Genesis
	leaves [][]byte
	record *api.LogProof
}

func (h history) log() *checkpointtest.Log {
	log := new(checkpointtest.Log)
	for _, leaf := range h.leaves {
		log.Append(leaf)
	}
	return log
}

func (h history) proof(leaf uint64) *api.LogProof {
	return h.log().Prove(Checkpoint(h.g, h.log()), leaf)
}

func (h history) then(signed *api.Era) history {
	g, record := Begin(h.g, h.log(), signed)
	return history{g, append(h.leaves[:len(h.leaves):len(h.leaves)], record.Leaves[0].Data), record}
}

func (h history) handover(timeMs int64, roster genesis.Roster, keepers ...int) history {
	return h.then(Signed(h.g.Handover(timeMs, roster, h.g.Settings, h.g.Charter().GetSettingsNumber()), keepers...))
}

func (h history) lossCharter(timeMs int64, roster genesis.Roster) *api.Charter {
	head := h.log().Head()
	return h.g.Loss(timeMs, roster, h.g.Settings, uint64(head.N), head.Hash)
}

func (h history) loss(timeMs int64, roster genesis.Roster, keepers ...int) history {
	return h.then(Signed(h.lossCharter(timeMs, roster), keepers...))
}

// Vectors returns a network of three signers of four, and the cases for it.
func Vectors() (*genesis.Genesis, []Vector) {
	g := genesis.New("test", "toy")
	checkpointtest.Enrol(g, 3, 4)
	leaf, _ := proto.Marshal(&api.Event{Job: 1})
	founded, next, others := history{g: g, leaves: [][]byte{leaf}}, Roster(2, 3, 1, 2, 3, 4), Roster(3, 2, 5, 6, 7)
	records := func(eras ...history) (records []*api.LogProof) {
		for _, h := range eras {
			records = append(records, h.record)
		}
		return records
	}

	handed, first, second := founded.handover(1000, next, 0, 1, 2), founded.loss(2000, next, 0, 1, 2), founded.loss(3000, others, 1, 2, 3)
	tooFew, byPastKeepers := founded.loss(2000, next, 0, 1, 4), founded.loss(3000, others, 0, 1, 2)
	unproved, ownProof := first, handed
	unproved.record = &api.LogProof{Checkpoint: Checkpoint(first.g, founded.log()), Leaves: first.record.Leaves}
	ownProof.record = handed.proof(1)
	signed := Signed(founded.lossCharter(2000, next), 0, 1, 2)
	signed.Signatures[0].Signature[0] ^= 1
	forged, afterHandover := founded.then(signed), handed.loss(4000, others, 1, 2, 3)
	link := history{record: afterHandover.proof(1)}
	return g, []Vector{
		{"era 0", nil, founded.proof(0), true},
		{"an era with no record", nil, handed.proof(0), false},
		{"a handover", records(handed), handed.proof(0), true},
		{"an old checkpoint after a handover", records(handed), founded.proof(0), false},
		{"a handover that only its own replicas prove", records(ownProof), handed.proof(0), false},
		{"a loss", records(first), first.proof(0), true},
		{"an old checkpoint after a loss", records(first), founded.proof(0), false},
		{"too few keepers", records(tooFew), tooFew.proof(0), false},
		{"too few keepers move nobody", records(tooFew), founded.proof(0), true},
		{"a forged signature", records(forged), forged.proof(0), false},
		{"an unproved charter", records(unproved), first.proof(0), false},
		{"the later of two losses from one copy", records(first, second), second.proof(0), true},
		{"the earlier of two losses from one copy", records(first, second), first.proof(0), false},
		{"the earlier loss, when it comes last", records(second, first), first.proof(0), false},
		{"a long list", append(slices.Repeat(records(first), 256), second.record), second.proof(0), true},
		{"a loss by past keepers", records(handed, byPastKeepers), byPastKeepers.proof(0), false},
		{"past keepers move nobody", records(handed, byPastKeepers), handed.proof(0), true},
		{"a loss that proves the handover before it", records(afterHandover, link), afterHandover.proof(0), true},
	}
}
