package client

import (
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	policy "github.com/quorumglass/quorumglass/internal/net/casting"
)

// A gateway says TooLate to a request that left before the ticket came, and which the policy has given up. The next gets NotCounted.
func TestAVoterWithATicketIsNeverToldTooLate(t *testing.T) {
	c := new(Client)
	c.listing.lookedAt, c.listing.looked = time.Now().Add(time.Hour), make(chan struct{})
	close(c.listing.looked)
	d := &delivery{client: c, urls: []string{"a", "b"}, tickets: readTickets([]string{"b ticket"}), refusals: map[int]error{
		0: api.Refuse(api.Reason_REASON_TOO_LATE, "closed"),
		1: api.Refuse(api.Reason_REASON_NOT_COUNTED, "sealed"),
	}}
	d.route.urls = d.urls
	for _, agreed := range []api.Reason{api.Reason_REASON_TOO_LATE, api.Reason_REASON_NOT_COUNTED} {
		if _, err := d.conclude(t.Context(), &policy.Refusal{Gateway: 0, Reason: agreed}); api.ReasonOf(err) != api.Reason_REASON_NOT_COUNTED {
			t.Errorf("with the verdict %s, the voter is told %v", agreed.Name(), err)
		}
	}
}
