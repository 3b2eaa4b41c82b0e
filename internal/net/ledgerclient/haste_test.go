package ledgerclient

import (
	"context"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/api/apiconnect"
	"github.com/quorumglass/quorumglass/internal/net/hedge"
)

// A prompt replica answers at once.
type prompt struct{ fake }

// A hung replica passes its probes, and holds a call until it finds itself stuck.
type hung struct{ fake }

func (*hung) GetFates(context.Context, *api.GetFatesRequest) (*api.GetFatesResponse, error) {
	time.Sleep(5 * time.Second)
	return nil, api.Refuse(api.Reason_REASON_UNAVAILABLE, "its disk hangs")
}

func (*prompt) GetFates(context.Context, *api.GetFatesRequest) (*api.GetFatesResponse, error) {
	return new(api.GetFatesResponse), nil
}

type load struct{ swamped, rush bool }

// timeCall says how long a call takes that goes to a hung leader first.
func timeCall(t *testing.T, load load, call func(context.Context, *Client) error) (took time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		leader := &hung{fake{replica: 1, leader: 1, swamped: load.swamped, rush: load.rush}}
		var servers []hedge.Server
		for _, replica := range []apiconnect.LedgerServiceHandler{leader, new(prompt)} {
			_, handler := apiconnect.NewLedgerServiceHandler(replica)
			servers = append(servers, hedge.Server{URL: "http://replica", Client: &http.Client{Transport: inMemory{handler}}})
		}
		c := (&Client{direct: true, followLeader: true}).connect(network, servers, 5*time.Second)
		c.Pool.SetHome(0)
		c.Status(t.Context())

		began := time.Now()
		if err := call(t.Context(), c); err != nil {
			t.Error(err)
		}
		took = time.Since(began)
		time.Sleep(time.Minute) // for the attempt that lost
	})
	return took
}

func lookUp(ctx context.Context, c *Client) error {
	_, err := c.GetFates(c.BeforeSeal(ctx), new(api.GetFatesRequest))
	return err
}

func TestALookUpLeavesAHungLeaderAfterASecond(t *testing.T) {
	if took := timeCall(t, load{}, lookUp); took != time.Second {
		t.Errorf("the look-up took %v", took)
	}
}

// Nothing that this leader says tells its silence from a queue, so a copy would only add to the load.
func TestALookUpIsNotSentTwiceToALoadedLedger(t *testing.T) {
	for _, load := range []load{{swamped: true}, {rush: true}} {
		if took := timeCall(t, load, lookUp); took != 5*time.Second {
			t.Errorf("with %+v, the look-up took %v", load, took)
		}
	}
}
