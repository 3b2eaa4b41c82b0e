package ledger

import (
	"slices"
	"testing"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/api/apiconnect"
	"github.com/quorumglass/quorumglass/internal/net/hedge"
	"github.com/quorumglass/quorumglass/internal/net/ledgerclient"
	"github.com/quorumglass/quorumglass/internal/net/rpc"
	"github.com/quorumglass/quorumglass/internal/net/transport"
)

func TestBadTotalsSpoilNoOtherInTheirCall(t *testing.T) {
	t.Parallel()
	c := newClusterWithGateway(t)
	p := c.open()
	c.cast(p, p.row(0, 0), p.row(1, 0), p.row(2, 0))
	c.seal(p)
	total := p.totalOf(1)
	swapped, strange := c.summed(p, 2, total), c.summed(p, 2, total)
	swapped.Total, strange.Summed.Job = p.totalOf(3).Bytes(), 999
	request := &api.SubmitTotalsRequest{Totals: []*api.SubmitTotalRequest{{}, c.summed(p, 1, total), strange, c.summed(p, 3, total), swapped}}

	_, err := apiconnect.NewWorkIntakeServiceClient(c.asGateway.Pool, hedge.BaseURL, rpc.ClientOptions()).SubmitTotals(c.ctx, request)
	wantRefusal(t, "totals that no box brings", err, api.Reason_REASON_NOT_ALLOWED)

	asBox := c.newClient(ledgerclient.Options{Dialer: transport.Dialer{Identity: c.box(1)}})
	service := apiconnect.NewWorkIntakeServiceClient(asBox.Pool, hedge.BaseURL, rpc.ClientOptions())
	// The swapped one is passed over as needless if it comes after the others.
	eventually(t, "the sound totals are taken", func() bool {
		response, err := only(c.world, 0, service.SubmitTotals, request)
		return err == nil && slices.Equal(response.Taken[:4], []bool{false, true, false, true})
	})
	eventually(t, "the total is logged", func() bool { return p.reread().Closed != nil })
	if digest := total.Digest(); !slices.Equal(p.job.Closed.TotalDigest, digest[:]) {
		t.Errorf("the poll has closed with %v", p.job.Closed)
	}
}

func TestATotalIsLoggedWhoeverBringsItsBytes(t *testing.T) {
	t.Parallel()
	c := newClusterWithGateway(t)
	asBox := c.newClient(ledgerclient.Options{Dialer: transport.Dialer{Identity: c.box(1)}})
	service := apiconnect.NewWorkIntakeServiceClient(asBox.Pool, hedge.BaseURL, rpc.ClientOptions())
	offer := func(request *api.SubmitTotalRequest, withBytes, wantLacking bool) {
		t.Helper()
		if !withBytes {
			request.Total = nil
		}
		var response *api.SubmitTotalsResponse
		eventually(t, "the offer is taken", func() bool {
			response, _ = only(c.world, 0, service.SubmitTotals, &api.SubmitTotalsRequest{Totals: []*api.SubmitTotalRequest{request}})
			return slices.Equal(response.GetTaken(), []bool{true})
		})
		if lacking := len(response.Lacking) > 0; lacking != wantLacking {
			t.Errorf("after keeper %d's offer, the replica asks for the bytes: %v", request.Signature.Keeper, lacking)
		}
	}
	for _, bytesComeFirst := range []bool{true, false} {
		p := c.open()
		c.cast(p, p.row(0, 0), p.row(1, 0), p.row(2, 0))
		c.seal(p)
		total := p.totalOf(1)
		offer(c.summed(p, 2, p.totalOf(3)), true, false) // a lie, whose bytes must not be taken for the others'
		offer(c.summed(p, 1, total), bytesComeFirst, false)
		if offer(c.summed(p, 3, total), false, !bytesComeFirst); !bytesComeFirst {
			offer(c.summed(p, 3, total), true, false)
		}
		eventually(t, "the total is logged", func() bool { return p.reread().Closed != nil })
		if digest := total.Digest(); !slices.Equal(p.job.Closed.TotalDigest, digest[:]) {
			t.Errorf("the poll has closed with %v", p.job.Closed)
		}
	}
}
