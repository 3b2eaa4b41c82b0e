package casting_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/internal/lab/crowd"
)

// Six gateways count 1,500 ballots a second at best, and are offered 70% of that throughout. Each voter casts alone, on new connections.
func TestReceiptsRecoverFromAStallAtSeventyPercent(t *testing.T) {
	const best, offered, from = 1500, 1050, 5 * time.Second
	for _, layout := range []struct {
		name  string
		costs crowd.Costs
		boxes float64
	}{
		{"on cores of their own", crowd.Apart, best},
		{"beside the boxes", crowd.Shared.Times(6.0 / best / (crowd.Shared.Handshake + crowd.Shared.Upload + crowd.Shared.Store).Seconds()), 100 * best},
	} {
		for _, stalled := range []string{"gateways", "boxes"} {
			for _, stall := range []time.Duration{11 * time.Second, 45 * time.Second} {
				t.Run(fmt.Sprint(layout.name, ", ", stalled, " for ", stall), func(t *testing.T) {
					t.Parallel()
					c := crowd.Case{
						Polls:    []crowd.Poll{{Voters: 1 << 20, PerSecond: offered, Closes: time.Hour}},
						Gateways: 6, Costs: layout.costs, Boxes: crowd.Dip(layout.boxes, 0, 0, 0), Lasts: from + stall + 2*time.Minute,
					}
					if stalled == "boxes" {
						c.Boxes = crowd.Dip(layout.boxes, 0, from, from+stall)
					} else {
						c.Conduct = crowd.All(crowd.Stalled, from, from+stall)
					}
					o := c.Play()[0]
					for at := from + stall + 20*time.Second; at < c.Lasts; at += 10 * time.Second {
						if rate := o.Rate(at, at+10*time.Second); rate < 0.9*offered {
							t.Errorf("%v after the stall, %.0f receipts come in a second", at-from-stall, rate)
						}
					}
					if backlog := offered * int(stall.Seconds()); o.Waiting >= backlog {
						t.Errorf("the stall left %d voters waiting, and two minutes later %d are", backlog, o.Waiting)
					}
					t.Logf("%d voters still wait, and each tried %.1f gateways", o.Waiting, float64(o.Tried)/float64(o.Came))
				})
			}
		}
	}
}
