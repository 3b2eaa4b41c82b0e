package gateway_test

import (
	"encoding/base64"
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/api/apiconnect"
	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/node/gateway"
)

// A voter can send no stub until they have them, so one who is refused is lost with no trace.
func TestAnOpenPollsDetailsCostNoAllowance(t *testing.T) {
	t.Parallel()
	var rate float64
	adjust := func(_ *bubble.Node, c *gateway.Config) { c.Rate = rate }
	bubble.Run(t, bubble.Config{Gateway: adjust}, func(t *testing.T, n *bubble.Network) {
		spec := n.Spec(time.Hour)
		details := must(organising.Describe(spec, &api.Details{Options: []*api.Details_Option{{Description: "With bread"}}}))
		n.Open(must(organising.New(n.Client).RequestWithDetails(n.Context(), n.Treasury, spec, details)))
		n.Gateways[0].Stop()
		rate = oneCall
		n.Start()
		time.Sleep(5 * time.Second) // it fetches them as it starts

		f := &fixture{http: n.NewHTTPClient(), url: n.Genesis.Gateways[0].URL}
		fetch := func(hash []byte) int {
			response, _ := f.ask(aCaller, http.MethodPost, apiconnect.LedgerServiceGetBlobsProcedure, fmt.Sprintf(`{"hashes": [%q]}`, base64.StdEncoding.EncodeToString(hash)))
			return response.StatusCode
		}
		for i := range 4 {
			if status := fetch(spec.DetailsHash); status != http.StatusOK {
				t.Fatalf("fetch %d of the details got status %d", i+1, status)
			}
			if status := fetch(make([]byte, len(spec.DetailsHash))); i > 0 && status != http.StatusTooManyRequests {
				t.Errorf("fetch %d of another blob got status %d", i+1, status)
			}
		}
	})
}
