package client

import (
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/era"
	"github.com/quorumglass/quorumglass/internal/protocol/evidence"
)

// ErrLost means that a receipt or a checkpoint was truly signed, and that a reset of the ledger has since taken it away.
var ErrLost = evidence.ErrLost

// NetworkID is the same in every era.
func (c *Client) NetworkID() [32]byte { return c.network.ID }

// Genesis returns the file that the client trusts, with the records of all the eras that it has learned of. Do not change it.
func (c *Client) Genesis() *Genesis {
	if eras := c.network.Eras(); len(eras.All()) > 1 {
		return eras.Published()
	}
	return c.genesis
}

// Evidence returns what checks proofs for this client, and so shares its eras.
func (c *Client) Evidence() *evidence.Network { return c.network }

// Era returns the network's present era. A gateway can only hide one, so it asks two.
func (c *Client) Era(ctx context.Context) (*era.Era, error) {
	_, err := c.Settings(ctx) // after era 0, these are always proved under the present one's checkpoint
	return c.network.Era(), err
}

// inPresentEra keeps one gateway from hiding a reset with loss, by repeating what it could prove before.
// Two are asked for the eras beside get, which is called again if they show one.
func inPresentEra[T any](ctx context.Context, c *Client, get func() (T, error)) (T, error) {
	began, known := time.Now(), c.LastReset()
	if len(c.gateways) == 1 || began.Sub(time.UnixMilli(c.erasHeardMs.Load())).Abs() < DefaultPatience {
		return get()
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	heard := make(chan error, 1)
	go func() { heard <- c.hearEras(ctx) }()
	value, err := get()
	if err != nil {
		return value, err
	}
	if err := <-heard; err != nil {
		return value, err
	}
	c.erasHeardMs.Store(began.UnixMilli())
	if !c.LastReset().Equal(known) {
		return get()
	}
	return value, nil
}

// hearEras asks two gateways. If the second is late, Q replicas' signatures on a challenge
// will do in its place, so that one gateway which hangs keeps no result waiting.
func (c *Client) hearEras(ctx context.Context) error {
	prompt := OfTwo(func(ctx context.Context, g *Gateway) ([]*Gateway, error) {
		return []*Gateway{g}, c.erasFrom(ctx, g)
	}, func(a, b []*Gateway) []*Gateway { return slices.Concat(a, b) })
	prompt.Thorough = false
	if heard, err := Ask(ctx, c, prompt); err != nil || c.witnesses.suffice(heard, c.gateways) {
		return unlessRefused(err)
	}
	patient := OfTwo(c.provesEraPresent, func(a, b bool) bool { return a || b })
	patient.Doubt = func(isProved bool) bool { return !isProved }
	_, err := Ask(ctx, c, patient)
	return unlessRefused(err)
}

func (c *Client) provesEraPresent(ctx context.Context, g *Gateway) (bool, error) {
	if err := c.erasFrom(ctx, g); err != nil {
		return false, err
	}
	ctx, cancel := context.WithTimeout(ctx, DefaultPatience+2*c.link.Estimate(0).RoundTrip)
	defer cancel()
	shown, _ := c.ShowSettings(ctx, g, NewChallenge()) // the ledger may be out
	return shown.Signed, nil
}

func (c *Client) erasFrom(ctx context.Context, g *Gateway) error {
	response, err := g.Ledger.GetEras(ctx, new(api.GetErasRequest))
	_, _ = c.network.Eras().Take(response.GetRecords()...) // whatever rests on a false one fails its own check
	return err
}

// unlessRefused drops a final refusal to list the eras, which says no more than an empty list.
func unlessRefused(err error) error {
	if Unreached(err) || api.ReasonOf(err).Retryable() {
		return err
	}
	return nil
}

// NeedWitness fails with [ErrNoWitness] if the client has several gateways, and reaches only one.
func (c *Client) NeedWitness(ctx context.Context) error {
	put := func(ctx context.Context, g *Gateway) (struct{}, error) { return struct{}{}, c.erasFrom(ctx, g) }
	_, err := Ask(ctx, c, Question[struct{}]{Grave: true, Put: put, Doubt: Always[struct{}]})
	return err
}

// LastReset returns when the ledger was last reset with loss, as far as the client has learned. It is zero if never.
func (c *Client) LastReset() time.Time {
	if ms := c.network.Eras().LossMs(c.network.Era()); ms != 0 {
		return time.UnixMilli(ms)
	}
	return time.Time{}
}

// KeepsEnd reports whether a record that was once proved is final, and the known resets have spared all of it.
func (c *Client) KeepsEnd(job *api.Job) bool {
	if !job.GetStage().Final() || len(job.Leaves) == 0 {
		return false
	}
	// A poll is numbered on from the last loss before it, and ends at the next.
	eras := c.network.Eras().All()
	began := eras[0]
	for _, e := range eras {
		if e.IsLoss() && uint64(e.TimeMs()) < job.Id {
			began = e
		}
	}
	return c.network.Lost(began, slices.Max(job.Leaves)) == nil
}

var errEarlierEra = api.Refuse(api.Reason_REASON_UNAVAILABLE, "its answer is from an earlier era of the network")

// Learning runs a check of a gateway's answer. If that meets an era which the client
// does not know, it asks the same gateway for the records, and runs it again.
func (c *Client) Learning(ctx context.Context, url string, check func() error) error {
	err := check()
	if errors.Is(err, era.ErrUnknown) {
		if err = c.learnEras(ctx, url); err == nil {
			err = check()
		}
	}
	if errors.Is(err, evidence.ErrOtherEra) && !errors.Is(err, era.ErrUnknown) { // an honest gateway may be a moment behind
		return errEarlierEra
	}
	return err
}

func (c *Client) learnEras(ctx context.Context, url string) error {
	g, err := NewGateway(url, c.link)
	if err != nil {
		return err
	}
	return unlessRefused(c.erasFrom(ctx, g))
}

// WithEras makes a receipt fit to be kept: it can then be checked with any copy of the genesis.
func (c *Client) WithEras(receipt *api.Receipt) *api.Receipt {
	if receipt != nil {
		receipt.Eras = c.network.Eras().Records()
	}
	return receipt
}

// oldCheckpoint opens one of any era.
func (c *Client) oldCheckpoint(ctx context.Context, signed string) (tlog.Tree, error) {
	then, err := c.network.Then(signed)
	if errors.Is(err, era.ErrUnknown) {
		if _, err = c.Era(ctx); err == nil {
			then, err = c.network.Then(signed)
		}
	}
	if err != nil {
		return tlog.Tree{}, err
	}
	return then.Checkpoint(signed)
}

func (c *Client) isPresent(signed string) bool {
	e, _ := c.network.Eras().Of(signed)
	return e == c.network.Era()
}

// compareAcrossEras ties each of two checkpoints to the present log.
func (c *Client) compareAcrossEras(ctx context.Context, a, b string) error {
	_, err := c.Checkpoint(ctx, a)
	if err == nil {
		_, err = c.Checkpoint(ctx, b)
	}
	return err
}
