package audit

import (
	"crypto/ed25519"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/checkpoint/checkpointtest"
	"github.com/quorumglass/quorumglass/internal/protocol/evidence"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

func TestTheLogsAuditFollowsRollsMovesAndCharges(t *testing.T) {
	g := genesis.New("test", "toy")
	g.Settings.MemberCharge = 0
	keys := checkpointtest.Enrol(g, 2, 2)
	registrar, stranger := keys[0], keys[1]
	network, err := evidence.NewNetwork(g)
	if err != nil {
		t.Fatal(err)
	}
	by := func(key ed25519.PrivateKey, w *api.Write, event *api.Event) *api.Event {
		signed, err := records.SignWrite(key, network.ID, time.UnixMilli(1), w)
		if err != nil {
			t.Fatal(err)
		}
		event.Signed = []*api.Signed{records.Abridge(signed.Signer, w, signed.Signature)}
		return event
	}
	roll := func(key ed25519.PrivateKey) *api.Event {
		made := &api.RollMade{Roll: &api.VoterRoll{Id: 1, Registrar: keyfile.Public(key), Size: 5, Standing: true}}
		w := &api.Write{Action: &api.Write_MakeRoll{MakeRoll: &api.MakeRoll{Registrar: keyfile.Public(key), Size: 5}}}
		return by(key, w, &api.Event{Kind: &api.Event_RollMade{RollMade: made}})
	}
	change := func(key ed25519.PrivateKey, size uint32) *api.Event {
		w := &api.Write{Action: &api.Write_ChangeRoll{ChangeRoll: &api.ChangeRoll{Roll: 1, Registrar: keyfile.Public(key)}}}
		return by(key, w, &api.Event{Kind: &api.Event_RollChanged{RollChanged: &api.RollChanged{Roll: 1, Revision: 1, Size: size}}})
	}
	request := func(key ed25519.PrivateKey, eachKeeper uint64) *api.Event {
		spec := &api.JobSpec{
			Version: records.Version, Roll: 1, RollRevision: 1, Registrar: keyfile.Public(key),
			Questions: []*api.Question{{Options: []string{"a", "b"}, Min: 1, Max: 1}}, Committee: 3, Threshold: 2,
			MaxVoters: 5, MaxWeight: 5, MinBallots: 1, ClosesMs: 1000, KeygenWindowMs: 1000, DecryptWindowMs: 1000,
		}
		requested := &api.Event_Requested{Requested: &api.Requested{Requester: keyfile.Public(key), Spec: spec}}
		return by(key, &api.Write{Action: &api.Write_Request{Request: spec}}, &api.Event{Job: 2, Kind: requested, Charge: &api.Charge{Amount: 9, EachKeeper: eachKeeper}})
	}
	made, changed, requested := roll(registrar), change(registrar, 5), request(registrar, 0)
	moved := by(registrar, &api.Write{Action: &api.Write_Move{Move: &api.Move{Job: 2, Number: 1}}}, &api.Event{Job: 2, Kind: &api.Event_Moved{Moved: &api.Moved{Number: 1}}})
	for name, test := range map[string]struct {
		want Fault
		log  []*api.Event
	}{
		"the truth":               {"", []*api.Event{made, changed, requested, moved}},
		"a roll taken over":       {BrokenRule, []*api.Event{made, roll(stranger)}},
		"a change to no roll":     {BrokenRule, []*api.Event{changed}},
		"a stranger's change":     {Unsigned, []*api.Event{made, change(stranger, 5)}},
		"a change twice":          {BrokenRule, []*api.Event{made, changed, changed}},
		"a size nobody asked for": {BrokenRule, []*api.Event{made, change(registrar, 6)}},
		"a stranger's request":    {Unsigned, []*api.Event{made, changed, request(stranger, 0)}},
		"another revision":        {BrokenRule, []*api.Event{made, requested}},
		"a gift to the keepers":   {WrongFee, []*api.Event{made, changed, request(registrar, 1)}},
		"a move twice":            {Unsigned, []*api.Event{made, changed, requested, moved, moved}},
	} {
		r := newLogReader(g, network)
		for i, event := range test.log {
			r.read(evidence.Event{Event: event, Index: uint64(i)})
		}
		if len(r.findings) != min(len(test.want), 1) || (test.want != "" && r.findings[0].Fault != test.want) {
			t.Errorf("%s: got %v", name, r.findings)
		}
	}
}
