package moduletest

import (
	"encoding/json"
	"slices"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/protocol/era/eratest"
	"github.com/quorumglass/quorumglass/internal/protocol/evidence"
)

func TestGoTheModuleAndTheVerifierFollowTheSameEras(t *testing.T) {
	t.Parallel()
	g, vectors := eratest.Vectors()
	var cases []object
	for _, v := range vectors {
		cases = append(cases, object{"genesis": string(g.Marshal()), "eras": asJSON(&api.GetErasResponse{Records: v.Records}), "proof": asJSON(v.Proof)})
	}
	module, verifier := ask[int](t, "eras", cases), ask[int](t, "verifiersEras", cases)
	for i, v := range vectors {
		network := must(evidence.NewNetwork(g))
		network.Eras().Take(v.Records...)
		if _, err := network.Events(v.Proof); (err == nil) != v.Acts || (module[i].Value == 1) != v.Acts || (verifier[i].Value == 1) != v.Acts {
			t.Errorf("%s: want %t; Go says %v, the module %+v, and the verifier %+v", v.Name, v.Acts, err, module[i], verifier[i])
		}
	}
}

func TestTheModuleGetsATicketUnderTheLastEraAndUploadsUnderThePresent(t *testing.T) {
	t.Parallel()
	var recorded object
	bubble.Run(t, bubble.Config{Replicas: 3, Gateways: 2}, func(t *testing.T, n *bubble.Network) {
		poll := n.Request(n.Spec(time.Hour))
		show := func() json.RawMessage {
			request := &api.GetJobRequest{Id: poll.ID, WithProof: true, WithKey: true}
			return asJSON(must(n.Client.Peers()[0].Ledger.GetJob(n.Context(), request)))
		}
		before, handover := show(), n.PrepareHandover(3)
		handover.Begin()
		handover.Finish()
		must(n.Client.Era(n.Context()))
		pass := organising.New(n.Client).Issue(n.Treasury, poll.ID, 0, 1)
		recorded = object{"genesis": string(n.Client.Genesis().Marshal()), "poll": poll.ID, "pass": pass.Text(), "before": before, "after": show()}
	})
	got := ask[[]string](t, "pause", []object{recorded})[0]
	if !slices.Contains(got.Value, "/stub last") || !slices.Contains(got.Value, "/cast present") || slices.Contains(got.Value, "/cast last") {
		t.Errorf("the module sent %+v", got)
	}
	for _, c := range []struct{ restarts, isForged bool }{{true, false}, {false, true}, {true, true}} {
		recorded["restarts"], recorded["isForged"] = c.restarts, c.isForged
		got := ask[[]string](t, "pause", []object{recorded})[0]
		if got.Value == nil || slices.Contains(got.Value, "/cast present") == c.isForged || slices.Contains(got.Value, "/cast last") {
			t.Errorf("with %+v, the module sent %+v", c, got)
		}
	}
}
