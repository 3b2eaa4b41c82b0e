package client

import (
	"bytes"
	"context"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

// A PaidBeforeError refuses a write as Duplicate, since the log shows an earlier one of the same [records.PaymentName].
type PaidBeforeError struct {
	*api.Refusal
	// First is that write, as [Client.Sign] gave it. It has been made, so it needs no attachment.
	First []byte
	// Job is the poll or the roll that it made or changed, if any.
	Job uint64
	// IsAlike says that it has the same nonce, and not just the same name.
	IsAlike bool
}

func (e *PaidBeforeError) Unwrap() error { return e.Refusal }

// withFirst has a gateway prove the write that a final refusal names. The replicas do not sign which that is.
func (c *Client) withFirst(ctx context.Context, g *Gateway, w openWrite, refusal *api.Refusal) (settlement, error) {
	event, err := c.leafFrom(ctx, g, refusal.GetFirstLeaf())
	if err != nil {
		return settlement{}, unproved(err)
	}
	first, err := c.writeIn(event)
	if name := records.PaymentName(w.Signed.Signer, w.Write); err != nil || name == nil || !bytes.Equal(records.PaymentName(first.Signed.Signer, first.Write), name) {
		return settlement{}, errNotLogged
	}
	paid := &PaidBeforeError{Refusal: refusal, Job: max(event.Job, event.GetRollMade().GetRoll().GetId()), IsAlike: bytes.Equal(first.Nonce, w.Nonce)}
	paid.First, err = proto.Marshal(first.Signed)
	return settlement{refusal: paid}, err
}

func (c *Client) writeIn(event *api.Event) (openWrite, error) {
	signed, err := records.WriteBehind(c.network.ID, event)
	if err != nil {
		return openWrite{}, err
	}
	w, err := records.OpenWrite(signed, c.network.ID)
	return openWrite{Write: w, Signed: signed}, err
}
