package client

import (
	"context"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

// Details fetches the descriptions and links of a proved poll's options. After the retention they are Gone.
func (c *Client) Details(ctx context.Context, job *api.Job) (*api.Details, error) {
	if len(job.Spec().GetDetailsHash()) == 0 {
		return new(api.Details), nil
	}
	blob, err := c.Blob(ctx, job.Spec().DetailsHash)
	if err != nil {
		return nil, err
	}
	return records.ParseDetails(job.Spec(), blob)
}
