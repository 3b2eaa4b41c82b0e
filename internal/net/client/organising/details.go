package organising

import (
	"context"
	"crypto/ed25519"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

// Describe names options' descriptions and links in a spec that has its questions. It returns
// them encoded, for [Client.RequestWithDetails] or [Client.Attach]. Call it before the quote.
func Describe(spec *api.JobSpec, details *api.Details) ([]byte, error) {
	filled := withBreakdowns(spec)
	encoded, err := records.Describe(filled, details)
	if spec.DetailsHash, spec.DetailsSize = filled.DetailsHash, filled.DetailsSize; err != nil {
		return nil, err
	}
	return encoded, checkOptionsDiffer(filled, details)
}

// Attach returns a signed request with its details, if it names any, to be saved and settled as one.
func (c *Client) Attach(request, details []byte) ([]byte, error) {
	w, err := c.OpenWrite(request)
	if err != nil || len(details)+len(w.GetRequest().GetDetailsHash()) == 0 {
		return request, err
	}
	if _, err := records.ParseDetails(w.GetRequest(), details); err != nil {
		return nil, err
	}
	w.Signed.SavedAttachment = details
	return proto.Marshal(w.Signed)
}

// SignDescribed is [Client.SignRequestWith] for a poll whose options may have details. It names them and attaches them.
func (c *Client) SignDescribed(ctx context.Context, key ed25519.PrivateKey, spec *api.JobSpec, details *api.Details, nonce client.Nonce) ([]byte, error) {
	return c.SignOnRoll(ctx, key, key, spec, details, nonce)
}

// SignOnRoll is [Client.SignDescribed] for a request that names a standing roll, and so needs its registrar's word.
func (c *Client) SignOnRoll(ctx context.Context, payer, registrar ed25519.PrivateKey, spec *api.JobSpec, details *api.Details, nonce client.Nonce) ([]byte, error) {
	spec = WithDefaults(c.Genesis(), spec)
	encoded, err := Describe(spec, details)
	if err != nil {
		return nil, err
	}
	request, err := c.Countersign(ctx, payer, registrar, nonce, &api.Write{Action: &api.Write_Request{Request: spec}})
	if err != nil {
		return nil, err
	}
	return c.Attach(request, encoded)
}
