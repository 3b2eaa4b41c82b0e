package client_test

import (
	"crypto/ed25519"
	"fmt"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
)

func TestAnOrganisersGatewaysTurnNoVoterAway(t *testing.T) {
	t.Parallel()
	bubble.Run(t, bubble.Config{Gateways: 1}, func(t *testing.T, n *bubble.Network) {
		spec := n.Spec(time.Hour)
		var urls []string
		for i := range 4 {
			key, _, _ := ed25519.GenerateKey(nil)
			urls = append(urls, fmt.Sprintf("http://own-%d.example", i))
			spec.Gateways = append(spec.Gateways, &api.Gateway{Key: key, Url: urls[i]})
		}
		p := n.Request(spec)
		for serial := range uint32(6) {
			reason := []api.Reason{api.Reason_REASON_INELIGIBLE, api.Reason_REASON_TOO_LATE}[serial%2]
			if _, err := voting.New(refusingAs(reason).at(urls...).client(t, n)).Cast(n.Context(), ballotOf(t, n, p, serial, 0)); err != nil {
				t.Errorf("voter %d: %v", serial, err)
			}
		}
	})
}
