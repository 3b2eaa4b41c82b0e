package state

import (
	"bytes"
	"crypto/ed25519"
	"slices"
	"testing"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/authority"
	"github.com/quorumglass/quorumglass/internal/protocol/beacon/beacontest"
	"github.com/quorumglass/quorumglass/internal/protocol/era"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/protocol/intake"
	"github.com/quorumglass/quorumglass/internal/protocol/rules/rulespb"
)

// handOver seats some keepers, who are named by their replicas. Each has a box in shard 1.
func (s *script) handOver(replicas ...string) *genesis.Genesis {
	seated, settings, outer := &genesis.Genesis{Signers: 4}, s.genesis.Settings, genesis.Shard{Closed: true}
	for _, name := range replicas {
		seated.Replicas = append(seated.Replicas, genesis.Replica{Key: publicOf(name), Keeper: publicOf("keeper of " + name), Address: name + ":1"})
		outer.Boxes = append(outer.Boxes, genesis.NewBox(keyOf("keeper of "+name), 1, publicOf("box"+name[1:]), "box:1"))
	}
	beacontest.Enrol(seated, 2)
	settings.Shards = []genesis.Shard{{}, outer}
	charter := s.genesis.Handover(s.now.UnixMilli(), seated.Roster(), settings, 0)
	var signatures []*api.Era_Signature
	for _, name := range replicaNames[:4] {
		signatures = append(signatures, era.Sign(charter, keyOf("keeper of "+name)))
	}
	command := &rulespb.Charter{Era: era.Signed(charter, signatures...)}
	for seat, name := range replicas {
		statement := authority.ReadyStatement(genesis.CharterID(charter), charter.TimeMs)
		command.Ready = append(command.Ready, &rulespb.Charter_Ready{TimeMs: charter.TimeMs, Attestation: authority.Attest(keyOf(name), seat+1, statement)})
	}
	s.accept(&rulespb.Command{Kind: &rulespb.Command_Charter{Charter: command}})
	return must(s.genesis.Under(charter))
}

// emptyWork has the word of the first boxes of shard 1 as they were founded, given in some era.
func (s *script) emptyWork(in *genesis.Genesis, keepers ...uint32) *rulespb.Command {
	work, scope := &api.Work{Shard: 1}, intake.Scope{Network: in.ID(), Era: in.EraID()}
	for _, keeper := range keepers {
		word := &api.WorkWord{Keeper: keeper, TimeMs: s.now.UnixMilli()}
		word.Signature = ed25519.Sign(keyOf(boxName(1, keeper)), scope.WorkHeld(intake.WorkStoreOf(1, nil), word))
		work.Words = append(work.Words, word)
	}
	return &rulespb.Command{Kind: &rulespb.Command_Work{Work: &rulespb.Work{Work: work}}}
}

// A handover changes the boxes' keys, and their number. A replica may be in the era before its own, or the one after.
func TestCommandsThatAreForeseenAcrossAHandoverKeepTheirVerdicts(t *testing.T) {
	for name, replicas := range map[string][]string{
		"a seat is replaced": {"r1", "r2", "r3", "r4", "r9"},
		"a seat is added":    {"r1", "r2", "r3", "r4", "r5", "r6"},
		"a seat is given up": {"r1", "r2", "r3", "r4"},
	} {
		t.Run(name, func(t *testing.T) {
			s := newBoxedScript(t, genesis.FifthEdition)
			s.accept(s.emptyWork(s.genesis, 1, 2, 3, 5))
			next := s.handOver(replicas...)
			s.add(nil)
			s.accept(s.emptyWork(next, 1, 2, 3, 4))
			if s.refuse("words of the era before", s.emptyWork(s.genesis, 1, 2, 3, 4), badCertificate); !slices.Contains(replicas, "r5") {
				s.refuse("the word of the leaver's box", s.emptyWork(next, 1, 2, 3, 5), badCertificate)
			}

			for _, own := range []*genesis.Genesis{s.genesis, next} {
				for applied := range s.entries {
					m := newMachine(t, own)
					for i, entry := range s.entries {
						if i == applied {
							m.Foresee(s.entries[i:])
						}
						if err := m.apply(entry)[0].Err; (err != nil) != s.forged[entry.Index] {
							t.Fatalf("foreseen after %d entries, entry %d gives %v", applied, entry.Index, err)
						}
					}
					if !bytes.Equal(m.dump(), s.machine.dump()) {
						t.Fatalf("foreseen after %d entries, the state differs", applied)
					}
				}
			}
		})
	}
}
