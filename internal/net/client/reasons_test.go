package client

import (
	"context"
	"net/http"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/voter"
)

// The liar refuses first. The honest gateway says Revoked, and the proof of that is not to be had in time.
func TestBugALiarsReasonStandsWhenTheTrueOneIsNotProved(t *testing.T) {
	g, err := newGateway("http://127.0.0.1:1", http.DefaultClient)
	if err != nil {
		t.Fatal(err)
	}
	k := &casting{
		client:  &Client{gateways: []*gateway{g}, health: newHealth([]*gateway{g}, http.DefaultClient), link: new(linkMeter)},
		policy:  voter.New([]int{0, 1}, voter.Link{}),
		targets: []target{{url: "liar"}, {url: "honest"}},
	}
	for gateway, reason := range []api.Reason{api.Reason_REASON_OVER_WEIGHT, api.Reason_REASON_REVOKED} {
		k.policy.Step(time.Now())
		k.hear(news{attempt: t.Context(), gateway: gateway, err: api.Refuse(reason, "so I say")})
	}
	over, cancel := context.WithCancel(t.Context())
	cancel()
	err = k.failure(over, k.policy.Step(time.Now()).Refusal)
	if reason := api.ReasonOf(err); reason != api.Reason_REASON_REVOKED && reason != api.Reason_REASON_UNAVAILABLE {
		t.Errorf("the pass is revoked, as one gateway of two said, and its voter is told %v", err)
	}
}
