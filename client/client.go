// Package client runs polls on a Quorumglass network: it creates them, makes their
// voters' links, votes, and reads results. Package audit checks every ballot of a finished one.
//
// It trusts the genesis file and nothing else. What gateways say is checked against the
// network's signed log, and one that fails, stalls or lies is passed over. Calls retry until
// they have an answer, so give their context a deadline. No retry casts or pays twice.
package client

import (
	"context"
	"crypto/ed25519"
	"errors"

	"github.com/quorumglass/quorumglass/api"
	inner "github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
)

// A Network is safe for concurrent use.
type Network struct {
	handle
	voter      *voting.Client
	organiser  *organising.Client
	unanswered unanswered
	rolls      rollBooks
}

type handle = inner.Handle

func over(c *inner.Client) *Network {
	return &Network{handle: inner.NewHandle(c), voter: voting.New(c), organiser: organising.New(c)}
}

func (n *Network) client() *inner.Client { return inner.Of(n) }

// Connect trusts a genesis file, and nothing that the gateways at these URLs cannot prove from it.
func Connect(genesisPath string, gateways ...string) (*Network, error) {
	genesis, err := inner.LoadGenesis(genesisPath)
	if err != nil {
		return nil, err
	}
	c, err := inner.New(inner.Config{Genesis: genesis, Gateways: gateways})
	if err != nil {
		return nil, err
	}
	return over(c), nil
}

// Close drops the idle connections.
func (n *Network) Close() { n.client().Close() }

// LoadKey reads a key file made by "quorumglass key new".
func LoadKey(path string) (ed25519.PrivateKey, error) { return inner.LoadKey(path) }

// An UnsettledError says that it is not known yet whether a call took effect, or all of it. Its [Reason] is
// Unavailable. To call again could pay twice: keep its Write, and give that to [Network.Settle].
// Any other error of a write is final.
type UnsettledError = inner.UnsettledError

// Settle finds out what became of the Write of an [UnsettledError], and makes it if it still can be
// made. It may be called at any time, and returns the number of the poll that was made or changed.
// A cancellation or revocation that has expired stays unsettled if another has done the same.
//
// After a change of a standing roll it gives the open contests their sizes too. That takes the key, so after a restart call [Network.StandingRoll] as well.
func (n *Network) Settle(ctx context.Context, write []byte) (uint64, error) {
	if w, _, unread := n.client().ReadWrite(write); unread == nil && w.GetChangeRoll() != nil {
		return n.settleChange(ctx, write, false)
	}
	return n.client().Settle(ctx, write)
}

// Reason names why the network refused a call, such as "AlreadyVoted" or "TooLate". It is empty for any other error.
func Reason(err error) string {
	if _, ok := errors.AsType[*MovedOnError](err); ok {
		return api.Reason_REASON_STALE.Name()
	}
	if reason := api.ReasonOf(err); reason != api.Reason_REASON_UNSPECIFIED {
		return reason.Name()
	}
	return ""
}
