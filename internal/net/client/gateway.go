package client

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strings"

	"connectrpc.com/connect"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/api/apiconnect"
	"github.com/quorumglass/quorumglass/internal/net/hedge"
	"github.com/quorumglass/quorumglass/internal/net/rpc"
)

// A Gateway is one of the configured ones.
type Gateway struct {
	URL     string
	Ledger  apiconnect.LedgerServiceClient
	Ballots apiconnect.GatewayServiceClient
	Shares  apiconnect.ShareServiceClient
	silence silence
}

// NewGateway makes no connection yet.
func NewGateway(address string, httpClient connect.HTTPClient) (*Gateway, error) {
	address = strings.TrimRight(address, "/")
	if u, err := url.Parse(address); err != nil || u.Host == "" || (u.Scheme != "http" && u.Scheme != "https") {
		return nil, fmt.Errorf("%q is not a gateway's URL, such as https://vote.example.org", address)
	}
	return &Gateway{
		URL:     address,
		Ledger:  apiconnect.NewLedgerServiceClient(httpClient, address, rpc.ClientOptions()),
		Ballots: apiconnect.NewGatewayServiceClient(httpClient, address, rpc.ClientOptions()),
		Shares:  apiconnect.NewShareServiceClient(httpClient, address, rpc.ClientOptions()),
	}, nil
}

// newHealth can tell a gateway that is paused or cut off from one that is waiting
// for the ledger. The probe is a browser's preflight request, which needs no ledger.
func newHealth(gateways []*Gateway, httpClient *http.Client) *hedge.Health {
	return hedge.NewHealth(len(gateways), func(ctx context.Context, i int) error {
		_, err := gateways[i].preflight(ctx, httpClient)
		if err == nil {
			gateways[i].silence.forget()
		} else if errors.Is(ctx.Err(), context.DeadlineExceeded) {
			gateways[i].silence.note()
		}
		return err
	})
}

func (g *Gateway) preflight(ctx context.Context, httpClient *http.Client) (http.Header, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodOptions, g.URL+rpc.CastPath, nil)
	if err != nil {
		return nil, err
	}
	response, err := httpClient.Do(request)
	if err != nil {
		return nil, err
	}
	return response.Header, response.Body.Close()
}

// Unreached reports whether an error is a failure to reach a gateway, and not its own word.
func Unreached(err error) bool {
	_, unnamed := errors.AsType[*connect.Error](err)
	return unnamed && api.ReasonOf(err) != api.Reason_REASON_TOO_LARGE
}

// Interrupted is the error when ctx ends: Unavailable, whatever was last heard,
// because the request may or may not have taken effect.
func Interrupted(ctx context.Context, lastErr error) error {
	refusal := api.Refuse(api.Reason_REASON_UNAVAILABLE, "no gateway gave an answer")
	if lastErr != nil {
		refusal.Message += fmt.Sprintf(" (the last attempt: %v)", lastErr)
	}
	return fmt.Errorf("%w: %w", refusal, context.Cause(ctx))
}
