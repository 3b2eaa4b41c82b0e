package organising

import (
	"context"
	"errors"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

// inLine returns a spec that will wait for its draw until its close, if a refusal may only mean that the line
// is long. Otherwise it returns nil. Not every spec does so, since the audits of 3.1 refuse one that does.
func inLine(spec *api.JobSpec, refusal error) *api.JobSpec {
	if api.ReasonOf(refusal) != api.Reason_REASON_NETWORK_FULL || spec.DrawWindowMs != 0 {
		return nil
	}
	patient := proto.CloneOf(spec)
	patient.DrawWindowMs = records.MaxDuration.Milliseconds()
	return patient
}

// requestAtQuote asks once more, at a new quote, if the price has risen since the first. That keeps to any fee and charge that the caller has set.
func (c *Client) requestAtQuote(ctx context.Context, spec *api.JobSpec, sign func(*api.JobSpec) ([]byte, error)) (id uint64, err error) {
	for range 2 {
		quote, unquoted := c.Quote(ctx, spec)
		if unquoted != nil {
			return 0, unquoted
		}
		if id, err = c.settleRequest(ctx, quote.Spec, sign); api.ReasonOf(err) != api.Reason_REASON_UNDERPAID {
			break
		}
	}
	return id, err
}

// settleRequest asks once more if the line has grown long since the quote. It does so only after a refusal that is final, and so cannot pay twice.
func (c *Client) settleRequest(ctx context.Context, spec *api.JobSpec, sign func(*api.JobSpec) ([]byte, error)) (uint64, error) {
	request, err := sign(spec)
	if err != nil {
		return 0, err
	}
	id, refusal := c.Settle(ctx, request)
	patient := inLine(spec, refusal)
	if _, unsettled := errors.AsType[*client.UnsettledError](refusal); unsettled || patient == nil {
		return id, refusal
	}
	if _, err := c.Quote(ctx, patient); err != nil {
		return 0, refusal // it was full in some other way
	}
	if request, err = sign(patient); err != nil {
		return 0, err
	}
	return c.Settle(ctx, request)
}
