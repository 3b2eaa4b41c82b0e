package client_test

import (
	"fmt"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/cli/devnet"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/rpc"
)

func TestAProvedRefusalOutweighsALiars(t *testing.T) {
	t.Parallel()
	w, ctx := startWorld(t, devnet.Config{Gateways: 1, Stakes: devnet.EqualStakes(3)}), t.Context()
	poll := w.open(ctx, time.Hour)
	must(0, w.client.Revoke(ctx, w.Treasury, poll.Job.Id, 0))
	data := w.ballot(poll, 0)
	for _, reason := range []api.Reason{api.Reason_REASON_INSUFFICIENT_FUNDS, api.Reason_REASON_TOO_LATE} {
		w.despite(t, refuses("cast", reason), func(c *client.Client) {
			if _, err := c.Cast(ctx, data); api.ReasonOf(err) != api.Reason_REASON_REVOKED {
				t.Errorf("a liar says %s of a revoked pass, and its voter is told %v", reason.Name(), err)
			}
		})
	}
}

func TestALiarsTicketsTakeOnePlace(t *testing.T) {
	t.Parallel()
	var given atomic.Int64
	givesJunk := lie{"cast", func(w http.ResponseWriter, r *http.Request, _ http.Handler) {
		rpc.AnswerCast(w, r, func(placed func(rpc.Place)) (*api.Receipt, error) {
			rpc.GiveTicket(w, fmt.Sprint("junk", given.Add(1)))
			placed(rpc.InLine)
			return nil, api.Refuse(api.Reason_REASON_BAD_PROOF, "so I say")
		})
	}}
	w := startWorld(t, devnet.Config{Gateways: 1, Stakes: devnet.EqualStakes(3)})
	liar, _ := w.liar(t, givesJunk)
	data := w.ballot(w.open(t.Context(), time.Hour), 0)
	var trace client.CastTrace
	trace.Ticketed = func(all []string) { trace.Tickets = all }
	for range 2 {
		w.via(liar).Cast(client.WithCastTrace(t.Context(), trace), data)
	}
	if given.Load() != 2 || !slices.Equal(trace.Tickets, []string{"0:junk1"}) {
		t.Errorf("of %d tickets from one gateway, these were kept: %q", given.Load(), trace.Tickets)
	}
}
