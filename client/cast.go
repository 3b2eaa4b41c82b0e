package client

import (
	"bytes"
	"context"
	"fmt"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/ballot"
	"github.com/quorumglass/quorumglass/internal/protocol/evidence"
)

const (
	// serialsPerGateway is how many of a poll's serials share a home gateway.
	serialsPerGateway = 4096
	// castPatience allows for the time that a gateway spends gathering a batch.
	// Two gateways that hold the same ballot spoil each other's batches.
	castPatience = 2 * time.Second
)

// Cast sends a ballot, and returns its verified receipt once the ledger has
// added it to the poll's sum. Casting the same bytes again, even after the
// close, returns the same receipt; so after an Unavailable error, do just that.
func (c *Client) Cast(ctx context.Context, data []byte) (*api.Receipt, error) {
	// What is not even a credential goes out like the rest, for gateways to refuse.
	credential, _ := ballot.Peek(data)
	digest := ballot.Digest(data)
	ours := func(receipt *api.Receipt) bool { return bytes.Equal(receipt.GetBallotDigest(), digest[:]) }

	var holders holders
	receipt, err := ask(ctx, c, question[*api.Receipt]{
		first:    credential.Job + uint64(credential.Serial/serialsPerGateway),
		patience: castPatience,
		put: func(ctx context.Context, g *gateway) (*api.Receipt, error) {
			response, err := holders.cast(ctx, g, data)
			if api.ReasonOf(err) == api.Reason_REASON_ALREADY_VOTED {
				return c.earlierReceipt(ctx, g, credential)
			}
			if err != nil {
				return nil, err
			}
			return response.GetReceipt(), c.checkReceiptOf(response.GetReceipt(), credential.Job, credential.Serial)
		},
	})
	if err != nil {
		return nil, err
	}
	if !ours(receipt) {
		return nil, api.Refuse(api.Reason_REASON_ALREADY_VOTED,
			"another ballot with serial %d was counted in poll %d", credential.Serial, credential.Job)
	}
	return receipt, nil
}

// earlierReceipt makes a gateway prove its claim that a credential was used.
func (c *Client) earlierReceipt(ctx context.Context, g *gateway, credential ballot.Credential) (*api.Receipt, error) {
	receipt, err := c.receiptFrom(ctx, g, credential.Job, credential.Serial)
	if api.ReasonOf(err) == api.Reason_REASON_NOT_FOUND {
		return nil, falseAnswer(fmt.Errorf("it says that serial %d has voted, and cannot show it", credential.Serial))
	}
	return receipt, err
}

// Receipt looks up the verified receipt of the ballot that was counted for a
// serial. If none was, the error's reason is NotFound.
func (c *Client) Receipt(ctx context.Context, id uint64, serial uint32) (*api.Receipt, error) {
	return read(ctx, c, func(ctx context.Context, g *gateway) (*api.Receipt, error) {
		return c.receiptFrom(ctx, g, id, serial)
	})
}

func (c *Client) receiptFrom(ctx context.Context, g *gateway, id uint64, serial uint32) (*api.Receipt, error) {
	response, err := g.ledger.GetReceipt(ctx, &api.GetReceiptRequest{Job: id, Serial: serial})
	if err != nil {
		return nil, err
	}
	return response.GetReceipt(), c.checkReceiptOf(response.GetReceipt(), id, serial)
}

func (c *Client) checkReceiptOf(receipt *api.Receipt, id uint64, serial uint32) error {
	if receipt.GetJob() != id || receipt.GetSerial() != serial {
		return falseAnswer(fmt.Errorf("%w: it is another voter's", evidence.ErrWrongReceipt))
	}
	_, err := c.network.Receipt(receipt)
	return falseAnswer(err)
}

// CheckReceipt checks, offline, that the network's log counts a receipt's
// ballot, and returns the batch in which it was counted.
func CheckReceipt(g *Genesis, receipt *api.Receipt) (*api.Batch, error) {
	network, err := evidence.NewNetwork(g)
	if err != nil {
		return nil, err
	}
	return network.Receipt(receipt)
}

// BallotDigest returns the digest by which a receipt names a ballot.
func BallotDigest(data []byte) [32]byte { return ballot.Digest(data) }
