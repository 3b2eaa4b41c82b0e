package client

import (
	"bytes"
	"context"
	"crypto/ed25519"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

// Request asks for a poll, paying its fee from key's account, and returns the
// poll's number once the log shows the request. After an Unavailable error the
// poll may yet exist: look for it with [Client.Jobs] before asking again.
// What the spec leaves at zero is filled in as by [Client.Quote]. With a fee and
// both windows it needs no quote, and then pays any charge up to its MaxCharge.
func (c *Client) Request(ctx context.Context, key ed25519.PrivateKey, spec *api.JobSpec) (uint64, error) {
	if spec.GetFee() == 0 || spec.KeygenWindowMs == 0 || spec.DecryptWindowMs == 0 {
		quote, err := c.Quote(ctx, spec)
		if err != nil {
			return 0, err
		}
		spec = quote.Spec
	}
	request, err := c.SignRequest(key, spec)
	if err != nil {
		return 0, err
	}
	return c.SubmitRequest(ctx, request)
}

// SignRequest is the first half of [Client.Request], for a program that must
// survive a crash: it stores the request before it submits it. Give it the Spec of a [Quote].
func (c *Client) SignRequest(key ed25519.PrivateKey, spec *api.JobSpec) ([]byte, error) {
	signed, err := c.sign(key, &api.Write{Action: &api.Write_Request{Request: WithDefaults(c.Genesis(), spec)}})
	if err != nil {
		return nil, err
	}
	return proto.Marshal(signed)
}

// SubmitRequest is the second half. However often it is called, one request makes
// at most one poll. After some minutes the request is refused as Expired, whether
// or not it made one: from then on [Client.Jobs] has the last word.
func (c *Client) SubmitRequest(ctx context.Context, request []byte) (uint64, error) {
	signed := new(api.SignedWrite)
	if err := proto.Unmarshal(request, signed); err != nil {
		return 0, err
	}
	write, err := records.OpenWrite(signed, c.network.ID)
	if err != nil {
		return 0, err
	}
	return c.offer(ctx, signed, c.proveJob(func(job *api.Job) bool {
		return bytes.Equal(job.GetRequested().GetRequester(), signed.GetSigner()) && proto.Equal(job.Spec(), write.GetRequest())
	}))
}
