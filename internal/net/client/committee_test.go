package client_test

import (
	"net/http"
	"net/http/httptest"
	"path"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
)

func TestTheDefaultCommitteeGrowsWithTheNetwork(t *testing.T) {
	inThirdEdition(t, 2, func(t *testing.T, n *bubble.Network) {
		all := n.Genesis.Gateways
		for _, test := range []struct {
			saidBy          []genesis.Gateway
			operators, away uint32
			given, want     [2]uint32
		}{
			{all, 29, 0, [2]uint32{}, [2]uint32{6, 11}},
			{all, 30, 0, [2]uint32{}, [2]uint32{11, 21}},
			{all, 40, 11, [2]uint32{}, [2]uint32{6, 11}},
			{all[:1], 30, 0, [2]uint32{}, [2]uint32{11, 21}}, // one gateway cannot talk it down
			{all[1:], 30, 0, [2]uint32{}, [2]uint32{11, 21}},
			{all, 30, 0, [2]uint32{0, 5}, [2]uint32{3, 5}},
			{all, 30, 0, [2]uint32{7, 0}, [2]uint32{7, 11}},
		} {
			counts := altering(test.saidBy, "GetStatus", func(r *api.GetStatusResponse) { r.Operators, r.OperatorsAway = test.operators, test.away })
			c := tap(func(r *http.Request, passOn func() (*http.Response, error)) (*http.Response, error) {
				if path.Base(r.URL.Path) != "GetQuote" { // which the ledger would refuse, for lack of operators
					return counts(r, passOn)
				}
				w := httptest.NewRecorder()
				reply(w, new(api.GetQuoteResponse))
				return w.Result(), nil
			}).client(t, n)
			spec := n.Spec(time.Hour)
			spec.Threshold, spec.Committee = test.given[0], test.given[1]
			quote, err := organising.New(c).Quote(n.Context(), spec)
			if noError(t, err); [2]uint32{quote.Spec.Threshold, quote.Spec.Committee} != test.want {
				t.Errorf("%+v gives %d of %d", test, quote.Spec.Threshold, quote.Spec.Committee)
			}
		}
	})
}
