package voting

import (
	"testing"

	"github.com/quorumglass/quorumglass/api"
	policy "github.com/quorumglass/quorumglass/internal/net/casting"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/protocol/checkpoint/checkpointtest"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
)

// A gateway says TooLate to a request that left before the ticket came, and which the policy has given up. The next gets NotCounted.
func TestAVoterWithATicketIsNeverToldTooLate(t *testing.T) {
	g := &genesis.Genesis{Profile: "toy"}
	checkpointtest.Enrol(g, 1, 1)
	reader, err := client.New(client.Config{Genesis: g, Gateways: []string{"http://a"}, CastViaGateways: true})
	if err != nil {
		t.Fatal(err)
	}
	c := New(reader)
	d := &delivery{client: c, urls: []string{"a", "b"}, tickets: readTickets([]string{"b ticket"}), refusals: map[int]error{
		0: api.Refuse(api.Reason_REASON_TOO_LATE, "closed"),
		1: api.Refuse(api.Reason_REASON_NOT_COUNTED, "sealed"),
	}}
	d.route.URLs = d.urls
	for _, agreed := range []api.Reason{api.Reason_REASON_TOO_LATE, api.Reason_REASON_NOT_COUNTED} {
		if _, err := d.conclude(t.Context(), &policy.Refusal{Gateway: 0, Reason: agreed}); api.ReasonOf(err) != api.Reason_REASON_NOT_COUNTED {
			t.Errorf("with the verdict %s, the voter is told %v", agreed.Name(), err)
		}
	}
}
