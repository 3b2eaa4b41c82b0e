package state

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"testing"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/node/ledger/replica"
	"github.com/quorumglass/quorumglass/internal/protocol/authority"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/protocol/rules"
	"github.com/quorumglass/quorumglass/internal/protocol/rules/rulespb"
)

// amendment is signed by the keys named whose + "r1" and so on, and then altered.
func (s *script) amendment(whose string, alter func(*api.Amendment), replicas ...uint32) *rulespb.Command {
	settings := s.genesis.Settings
	settings.DrawCharge = 7
	amendment := &api.Amendment{Number: 1, Settings: settings.Text()}
	for _, number := range replicas {
		signature := ed25519.Sign(keyOf(whose+replicaNames[number-1]), records.AmendmentMessage(s.genesis.ID(), amendment))
		amendment.Signatures = append(amendment.Signatures, &api.Amendment_Signature{Replica: number, Signature: signature})
	}
	if alter != nil {
		alter(amendment)
	}
	return s.write("anybody", &api.Write{Action: &api.Write_Amend{Amend: amendment}})
}

func (s *script) edition(number, attested uint32, replicas ...int) *rulespb.Command {
	edition := &rulespb.Edition{Number: number}
	for _, r := range replicas {
		edition.Attestations = append(edition.Attestations, authority.Attest(keyOf(replicaNames[r-1]), r, s.checker.EditionStatement(attested)))
	}
	return &rulespb.Command{Kind: &rulespb.Command_Edition{Edition: edition}}
}

func (s *script) forgeChanges() {
	const keepers, later = "keeper of ", rules.LatestEdition + 1
	s.refuse("settings that Q - 1 keepers sign", s.amendment(keepers, nil, 1, 2, 3), badSignature)
	s.refuse("settings that one keeper signs twice", s.amendment(keepers, nil, 1, 2, 3, 3), badSignature)
	s.refuse("settings that the replicas sign themselves", s.amendment("", nil, 1, 2, 3, 4), badSignature)
	s.refuse("swapped settings", s.amendment(keepers, func(a *api.Amendment) { a.Settings = s.genesis.Text() }, 1, 2, 3, 4), badSignature)
	s.accept(s.amendment(keepers, nil, 1, 2, 3, 5))
	s.refuse("settings under a later number", s.amendment(keepers, func(a *api.Amendment) { a.Number++ }, 1, 2, 3, 4), badSignature)

	s.refuse("an edition that Q - 1 can run", s.edition(later, later, 1, 2, 3), badSignature)
	s.refuse("an edition that one attests twice", s.edition(later, later, 1, 2, 3, 3), badSignature)
	s.refuse("another edition's attestations", s.edition(later, later-1, 1, 2, 3, 4), badSignature)
}

// A later build must find the data as it was before the group that this one could not apply.
func TestAnEditionThatCannotBeRunStoresNothing(t *testing.T) {
	s := newScript(t)
	before := s.machine.dump()
	var entries []replica.Entry
	begin := func(edition uint32) *rulespb.Command { return s.edition(edition, edition, 1, 2, 3, 4) }
	commands := []*rulespb.Command{s.transfer("alice")}
	for edition := uint32(rules.ThirdEdition); edition <= rules.LatestEdition+1; edition++ {
		commands = append(commands, begin(edition))
	}
	for i, command := range append(commands, s.transfer("op1")) {
		entries = append(entries, replica.Entry{Index: uint64(2 + i), Time: s.now, Command: must(authority.Encode(command))})
	}
	tx := &replica.Tx{Batch: s.machine.store.NewIndexedBatch()}
	defer tx.Close()
	_, err := s.machine.Apply(tx, entries)
	if _, halted := errors.AsType[*rules.EditionError](err); !halted || !tx.Empty() || !bytes.Equal(before, s.machine.dump()) {
		t.Errorf("applying gave %v, and %d changes", err, tx.Count())
	}
}
