package audit

import (
	"crypto/ed25519"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/checkpoint/checkpointtest"
	"github.com/quorumglass/quorumglass/internal/protocol/evidence"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

func TestTheLogsAuditFindsWhatNobodySigned(t *testing.T) {
	g := genesis.New("test", "toy")
	key := checkpointtest.Enrol(g, 1, 1)[0]
	author := key.Public().(ed25519.PublicKey)
	network, err := evidence.NewNetwork(g)
	if err != nil {
		t.Fatal(err)
	}
	sign := func(w *api.Write) []*api.Signed { return signAbridged(t, key, network, w) }
	epoch := &api.EpochKey{Epoch: 1, Digest: []byte("digest"), Hash: []byte("hash")}
	registration := sign(&api.Write{Action: &api.Write_Register{Register: &api.Register{Stake: 5, Key: epoch}}})
	spec := &api.JobSpec{Title: "true", Registrar: author}
	const transfer, operator, request, enlarge, cancel = 0, 1, 2, 3, 4
	truth := []*api.Event{
		transfer: {
			Kind:   &api.Event_Transferred{Transferred: &api.Transferred{From: author, To: author, Amount: 1}},
			Signed: sign(&api.Write{Action: &api.Write_Transfer{Transfer: &api.Transfer{To: author, Amount: 1}}}),
		},
		operator: {Kind: &api.Event_Operator{Operator: &api.Operator{Identity: author, Stake: 5, Key: epoch, KeySigned: registration[0]}}, Signed: registration},
		request: {
			Job: 1, Kind: &api.Event_Requested{Requested: &api.Requested{Requester: author, Spec: spec}},
			Signed: sign(&api.Write{Action: &api.Write_Request{Request: spec}}),
		},
		enlarge: {
			Job: 1, Kind: &api.Event_Enlarged{Enlarged: &api.Enlarged{RollSize: 9}},
			Signed: sign(&api.Write{Action: &api.Write_Enlarge{Enlarge: &api.Enlarge{Job: 1, RollSize: 9}}}),
		},
		cancel: {
			Job: 1, Kind: &api.Event_Final{Final: &api.Final{Failure: api.Failure_FAILURE_CANCELLED}},
			Signed: sign(&api.Write{Action: &api.Write_Cancel{Cancel: &api.Cancel{Job: 1}}}),
		},
	}
	for name, forge := range map[string]func([]*api.Event){
		"":                      func([]*api.Event) {},
		"a larger transfer":     func(log []*api.Event) { log[transfer].GetTransferred().Amount++ },
		"a transfer twice":      func(log []*api.Event) { log[operator] = log[transfer] },
		"another epoch key":     func(log []*api.Event) { log[operator].GetOperator().Key.Digest = []byte("other") },
		"an unsigned operator":  func(log []*api.Event) { log[operator].Signed = nil },
		"another title":         func(log []*api.Event) { log[request].GetRequested().Spec.Title = "false" },
		"a larger roll":         func(log []*api.Event) { log[enlarge].GetEnlarged().RollSize++ },
		"an unsigned cancel":    func(log []*api.Event) { log[cancel].Signed = nil },
		"a borrowed signature":  func(log []*api.Event) { log[cancel].Signed = log[enlarge].Signed },
		"another poll's cancel": func(log []*api.Event) { log[cancel].Job = 2 },
	} {
		var log []*api.Event
		for _, event := range truth {
			log = append(log, proto.CloneOf(event))
		}
		forge(log)
		r := newLogReader(g, network)
		for i, event := range log {
			r.read(evidence.Event{Event: event, Index: uint64(i)})
		}
		if want := min(len(name), 1); len(r.findings) != want {
			t.Errorf("%q: got %v", name, r.findings)
		}
	}
}

func signAbridged(t *testing.T, key ed25519.PrivateKey, network *evidence.Network, w *api.Write) []*api.Signed {
	signed, err := records.SignWrite(key, network.ID, time.UnixMilli(1), w)
	if err != nil {
		t.Fatal(err)
	}
	return []*api.Signed{records.Abridge(key.Public().(ed25519.PublicKey), w, signed.Signature)}
}
