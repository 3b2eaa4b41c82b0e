package client

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

const (
	// writeLifetime lies halfway to the most that the ledger allows, which
	// forgives this machine's clock some minutes in either direction.
	writeLifetime = records.MaxLifetime / 2
	// writeTimeout ends retries while the ledger still remembers the write.
	// Later it would say Expired even of a write that it had applied.
	writeTimeout = 2 * time.Minute
)

// LoadKey reads a key file made by "quorumglass key new".
func LoadKey(path string) (ed25519.PrivateKey, error) { return keyfile.Read(path) }

// Balance returns what an account holds, on one gateway's word.
func (c *Client) Balance(ctx context.Context, account ed25519.PublicKey) (uint64, error) {
	return read(ctx, c, func(ctx context.Context, g *gateway) (uint64, error) {
		response, err := g.ledger.GetAccount(ctx, &api.GetAccountRequest{Account: account})
		return response.GetBalance(), err
	})
}

// Operator returns an operator's standing and earnings, on one gateway's word.
func (c *Client) Operator(ctx context.Context, identity ed25519.PublicKey) (*api.Operator, error) {
	return read(ctx, c, func(ctx context.Context, g *gateway) (*api.Operator, error) {
		response, err := g.ledger.GetOperator(ctx, &api.GetOperatorRequest{Identity: identity})
		return response.GetOperator(), err
	})
}

// Transfer moves money from key's account, and returns nil once the log shows it.
// After an Unavailable error the transfer may yet have been made, and calling
// again would make a second one.
func (c *Client) Transfer(ctx context.Context, key ed25519.PrivateKey, to ed25519.PublicKey, amount uint64) error {
	_, err := c.submit(ctx, key, &api.Write{Action: &api.Write_Transfer{Transfer: &api.Transfer{To: to, Amount: amount}}}, c.proveTransfer)
	return err
}

// Leave takes an operator out of all future draws. Its stake returns to its
// account once its polls are final.
func (c *Client) Leave(ctx context.Context, key ed25519.PrivateKey) error {
	_, err := c.submit(ctx, key, &api.Write{Action: &api.Write_Leave{Leave: &api.Leave{}}}, nil)
	return err
}

// Cancel ends a poll that key requested and refunds its fee. It is refused once
// a ballot has been counted.
func (c *Client) Cancel(ctx context.Context, key ed25519.PrivateKey, id uint64) error {
	_, err := c.submit(ctx, key, &api.Write{Action: &api.Write_Cancel{Cancel: &api.Cancel{Job: id}}}, c.proveJob(func(job *api.Job) bool {
		return job.GetId() == id && job.GetFinal().GetFailure() == api.Failure_FAILURE_CANCELLED
	}))
	return err
}

// Enlarge raises a poll's roll to size voters, on the word of two gateways. Call
// it before the close, when passes are issued with spare voter numbers: turnout
// is shown as a part of the roll.
func (c *Client) Enlarge(ctx context.Context, registrar ed25519.PrivateKey, id uint64, size uint32) error {
	_, err := c.submit(ctx, registrar, &api.Write{Action: &api.Write_Enlarge{Enlarge: &api.Enlarge{Job: id, RollSize: size}}}, nil)
	return err
}

// A prover has a gateway prove that the write with this id had the outcome it claims.
type prover func(ctx context.Context, g *gateway, id [32]byte, outcome *api.Outcome) error

var errNotLogged = falseAnswer(errors.New("the log does not show the write that it claims to have made"))

// proveJob looks for a write's effect in the proven record of its job.
func (c *Client) proveJob(shows func(*api.Job) bool) prover {
	return func(ctx context.Context, g *gateway, _ [32]byte, outcome *api.Outcome) error {
		job, err := c.jobFrom(ctx, g, &api.GetJobRequest{Id: outcome.GetJob()})
		if api.ReasonOf(err) == api.Reason_REASON_NOT_FOUND || (err == nil && !shows(job.Record)) {
			return errNotLogged
		}
		return err
	}
}

func (c *Client) proveTransfer(ctx context.Context, g *gateway, id [32]byte, outcome *api.Outcome) error {
	response, err := g.ledger.GetLeaves(ctx, &api.GetLeavesRequest{From: outcome.GetLeaf(), Limit: 1})
	if err != nil {
		return err
	}
	events, err := c.network.Events(response.Proof)
	if err != nil {
		return falseAnswer(err)
	}
	if len(events) != 1 || !bytes.Equal(events[0].GetTransferred().GetWriteId(), id[:]) {
		return errNotLogged
	}
	return nil
}

// submit signs a write once, and offers those bytes to gateways until it is
// known to be applied: by proof or, if prove is nil, on the word of two. It
// returns the number of the job that the write concerns, if any.
func (c *Client) submit(ctx context.Context, key ed25519.PrivateKey, w *api.Write, prove prover) (uint64, error) {
	signed, err := c.sign(key, w)
	if err != nil {
		return 0, err
	}
	return c.offer(ctx, signed, prove)
}

func (c *Client) sign(key ed25519.PrivateKey, w *api.Write) (*api.SignedWrite, error) {
	return records.SignWrite(key, c.network.ID, time.Now().Add(writeLifetime), w)
}

func (c *Client) offer(ctx context.Context, signed *api.SignedWrite, prove prover) (uint64, error) {
	q := question[uint64]{first: rand.Uint64(), doubt: func(uint64) bool { return prove == nil }}
	q.put = func(ctx context.Context, g *gateway) (uint64, error) {
		response, err := g.ledger.Submit(ctx, &api.SubmitRequest{Write: signed})
		if err == nil && prove != nil {
			err = prove(ctx, g, records.WriteID(signed), response.Outcome)
		}
		return response.GetOutcome().GetJob(), err
	}
	ctx, cancel := context.WithTimeout(ctx, writeTimeout)
	defer cancel()
	return ask(ctx, c, q)
}
