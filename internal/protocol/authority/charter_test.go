package authority_test

import (
	"testing"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/authority"
	"github.com/quorumglass/quorumglass/internal/protocol/beacon/beacontest"
	"github.com/quorumglass/quorumglass/internal/protocol/checkpoint/checkpointtest"
	"github.com/quorumglass/quorumglass/internal/protocol/era/eratest"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/protocol/rules/rulespb"
)

func TestACharterNeedsThePresentKeepersAndAHandoverEveryNewReplica(t *testing.T) {
	g := genesis.New("eras", "toy")
	checkpointtest.Enrol(g, 3, 4)
	beacontest.Enrol(g, 0)
	checker, err := authority.New(g)
	if err != nil {
		t.Fatal(err)
	}
	roster := eratest.Roster(1, 3, 0, 1, 2, 4)
	passing, losing := g.Handover(10, roster, g.Settings, 0), g.Loss(20, roster, g.Settings, 0, [32]byte{})
	early := g.Loss(5, roster, g.Settings, 0, [32]byte{})
	ready := func(charter *api.Charter, people ...int) (words []*rulespb.Charter_Ready) {
		statement := authority.ReadyStatement(genesis.CharterID(charter), 7)
		for seat, person := range people {
			words = append(words, &rulespb.Charter_Ready{TimeMs: 7, Attestation: authority.Attest(checkpointtest.ReplicaKey(person), seat+1, statement)})
		}
		return words
	}
	signed := eratest.Signed(passing, 0, 1, 3)
	_, record := eratest.Begin(g, new(checkpointtest.Log), signed)
	lacked := []*api.LogProof{record}
	for name, test := range map[string]struct {
		command *rulespb.Charter
		passes  bool
	}{
		"a handover":                       {&rulespb.Charter{Era: signed, Ready: ready(passing, 0, 1, 2, 4)}, true},
		"with a newcomer among its three":  {&rulespb.Charter{Era: eratest.Signed(passing, 0, 1, 4), Ready: ready(passing, 0, 1, 2, 4)}, false},
		"with a replica not ready":         {&rulespb.Charter{Era: signed, Ready: ready(passing, 0, 1, 2)}, false},
		"with the leaver's word":           {&rulespb.Charter{Era: signed, Ready: ready(passing, 0, 1, 2, 3)}, false},
		"ready for another charter":        {&rulespb.Charter{Era: signed, Ready: ready(losing, 0, 1, 2, 4)}, false},
		"a loss":                           {&rulespb.Charter{Era: eratest.Signed(losing, 1, 2, 3)}, true},
		"by keepers whom the copy lacks":   {&rulespb.Charter{Era: eratest.Signed(losing, 1, 2, 4)}, false},
		"by them, with their era's record": {&rulespb.Charter{Era: eratest.Signed(losing, 1, 2, 4), Records: lacked}, true},
		"dated before that era":            {&rulespb.Charter{Era: eratest.Signed(early, 1, 2, 4), Records: lacked}, false},
		"nothing":                          {&rulespb.Charter{}, false},
	} {
		refusal := checker.Check([]*rulespb.Command{{Kind: &rulespb.Command_Charter{Charter: test.command}}}, nil)[0]
		if (refusal == nil) != test.passes {
			t.Errorf("%s: the refusal is %v", name, refusal)
		}
	}
}
