package voting

import (
	"bytes"
	"context"
	"fmt"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/ballot"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/protocol/evidence"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

// Cast sends a ballot, and returns its verified receipt once the ledger has
// counted it. A ballot that came before the close is still counted, so the receipt
// may come after it. Casting the same bytes again, at any time, returns a receipt for the
// same ballot; so after an Unavailable error, do just that.
func (c *Client) Cast(ctx context.Context, data []byte) (*api.Receipt, error) {
	header, err := ballot.PeekHeader(data)
	if err != nil {
		return nil, records.Refusal(err)
	}
	c.LearnRoute(ctx, header.Poll)
	to, err := c.RouteOf(ctx, header.Poll)
	if err != nil {
		return nil, err
	}
	stub, err := ballot.StubOf(data)
	if err != nil {
		return nil, records.Refusal(err)
	}
	receipt, err := c.deliver(ctx, data, stub, to)
	if err != nil {
		return nil, err
	}
	if digest := stub.Digest(); !bytes.Equal(receipt.GetBallotDigest(), digest[:]) {
		return nil, api.Refuse(api.Reason_REASON_ALREADY_VOTED,
			"another ballot with voter number %d was counted in poll %d", header.Credential.Serial, header.Poll)
	}
	return c.WithEras(receipt), nil
}

// A CastTrace follows a ballot on its way. Its functions are optional, and are
// called on the goroutine that called [Client.Cast], with a gateway's URL.
type CastTrace struct {
	// Sent is called for each attempt.
	Sent func(gateway string)
	// InLine is called whenever a gateway says that the ballot came in time. It
	// gives no ticket after the close, or for a ballot that has enough.
	InLine func(gateway string)
	// GaveTicket is called whenever a gateway gives a ticket. It is unchecked.
	GaveTicket func(gateway string)
	// Refused is called with a gateway's own refusal, which may be false.
	Refused func(gateway string, reason api.Reason)
	// Ticketed is called with all the ballot's tickets when it gains one. They show that it
	// came in time. Whoever saves a ballot to cast it again saves them too, and gives them as Tickets.
	Ticketed func(tickets []string)
	Tickets  []string
	// Confirm is called on a goroutine of its own. Until it returns, only the ballot's stub is sent,
	// which gets tickets and cannot be counted. Its error ends the casting.
	Confirm func(context.Context) error
	// IsProvisional is that of the [Poll] which made the ballot. Only the stub is sent until the present era proves the same key.
	IsProvisional bool
	// inDoubt is called whenever a gateway says AlreadyVoted, is out of touch, or holds a ballot that has no ticket as late.
	inDoubt func()
}

type castTraceKey struct{}

// WithCastTrace returns a context with which [Client.Cast] reports to trace.
func WithCastTrace(ctx context.Context, trace CastTrace) context.Context {
	return context.WithValue(ctx, castTraceKey{}, trace)
}

// Receipt looks up the verified receipt of the ballot that was counted for a
// serial, which is its last if the vote was changed. If none was, the error's reason is NotFound.
func (c *Client) Receipt(ctx context.Context, id uint64, serial uint32) (*api.Receipt, error) {
	first, err := client.ReadPresent(ctx, c.Client, func(ctx context.Context, g *client.Gateway) (*api.Receipt, error) {
		return c.receiptFrom(ctx, g, id, serial, 0)
	})
	if err != nil || first.GetRow() == nil {
		return c.WithEras(first), err
	}
	to, err := c.RouteOf(ctx, id)
	switch {
	case err != nil:
		return nil, err
	case to.Request.Spec().GetChanges() > 0:
		last, err := c.lastReceipt(ctx, to.Request, serial)
		return c.WithEras(last), err
	}
	return c.WithEras(first), nil
}

func (c *Client) receiptFrom(ctx context.Context, g *client.Gateway, id uint64, serial, turn uint32) (*api.Receipt, error) {
	response, err := g.Ledger.GetReceipt(ctx, &api.GetReceiptRequest{Job: id, Serial: serial, Turn: turn})
	if err != nil {
		return nil, err
	}
	return response.GetReceipt(), c.checkReceiptOf(response.GetReceipt(), id, serial, turn)
}

func (c *Client) checkReceiptOf(receipt *api.Receipt, id uint64, serial, turn uint32) error {
	if receipt.GetJob() != id || receipt.GetSerial() != serial || receipt.GetRow().GetRow().GetTurn() != turn {
		return client.FalseAnswer(fmt.Errorf("%w: it is another voter's, or another turn's", evidence.ErrWrongReceipt))
	}
	_, err := c.Evidence().Receipt(receipt)
	return client.FalseAnswer(err)
}

// CheckReceipt checks, offline, that the network's log counts a receipt's
// ballot, and returns when and how it was counted. It can tell that a reset has lost
// the ballot, by [client.ErrLost], only if g has that reset's record.
func CheckReceipt(g *client.Genesis, receipt *api.Receipt) (*evidence.Acknowledgement, error) {
	network, err := evidence.NewNetwork(g)
	if err != nil {
		return nil, err
	}
	return network.KeptReceipt(receipt)
}

// BallotDigest returns the digest by which a receipt names a ballot.
func BallotDigest(data []byte) [32]byte { return ballot.Digest(data) }
