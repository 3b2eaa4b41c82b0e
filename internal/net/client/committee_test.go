package client_test

import (
	"io"
	"net/http"
	"net/http/httptest"
	"path"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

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

func TestALongPollGetsALargerCommitteeWhereItCan(t *testing.T) {
	const day = 24 * time.Hour
	inThirdEdition(t, 2, func(t *testing.T, n *bubble.Network) {
		for name, test := range map[string]struct {
			closes, latest time.Duration
			operators      uint32
			maxCharge      uint64
			// most is the largest committee for which the ledger gives a quote.
			most, want uint32
			window     time.Duration
		}{
			"a week":                    {7 * day, 14 * day, 45, 0, 31, 21, 12 * time.Hour},
			"over a week":               {8 * day, 8 * day, 45, 0, 31, 31, day},
			"a day that may be a month": {day, 30 * day, 45, 0, 31, 31, day},
			"too few operators":         {8 * day, 8 * day, 44, 0, 31, 21, day},
			"too large for it":          {8 * day, 8 * day, 45, 0, 30, 21, day},
			"too dear":                  {8 * day, 8 * day, 45, 30, 31, 21, day},
		} {
			counts := altering(n.Genesis.Gateways, "GetStatus", func(r *api.GetStatusResponse) { r.Operators, r.OperatorsAway = test.operators, 0 })
			c := tap(func(r *http.Request, passOn func() (*http.Response, error)) (*http.Response, error) {
				if path.Base(r.URL.Path) != "GetQuote" {
					return counts(r, passOn)
				}
				asked, w := new(api.GetQuoteRequest), httptest.NewRecorder()
				must(0, proto.Unmarshal(must(io.ReadAll(r.Body)), asked))
				if asked.Spec.Committee > test.most {
					r.Body = io.NopCloser(strings.NewReader("")) // a request with no poll is refused alike
					r.ContentLength = 0
					return passOn()
				}
				reply(w, &api.GetQuoteResponse{Charge: uint64(asked.Spec.Committee)})
				return w.Result(), nil
			}).client(t, n)
			spec := n.Spec(test.closes)
			spec.LatestCloseMs, spec.MaxCharge = time.Now().Add(test.latest).UnixMilli(), test.maxCharge
			spec.Threshold, spec.Committee, spec.DecryptWindowMs = 0, 0, 0
			quote, err := organising.New(c).Quote(n.Context(), spec)
			if err != nil {
				t.Fatalf("%s: %v", name, err)
			}
			if got := quote.Spec; got.Committee != test.want || got.Threshold != test.want/2+1 || got.DecryptWindowMs != test.window.Milliseconds() {
				t.Errorf("%s: %d of %d, with %d ms to decrypt", name, got.Threshold, got.Committee, got.DecryptWindowMs)
			}
		}
	})
}
