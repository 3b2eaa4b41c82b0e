package client

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"github.com/quorumglass/quorumglass/api"
)

const (
	// maxClockError leaves a write a minute to be made in, at the least.
	maxClockError = WriteLifetime - time.Minute
	// clockTrustedFor spares a run of writes a look at the time for each.
	clockTrustedFor = 10 * time.Second
)

// A ClockError says that this computer's clock is too far off to date a write by.
type ClockError struct {
	// Fast is how far it is ahead of the network's, and is negative if it is behind.
	Fast time.Duration
}

func (e *ClockError) Error() string {
	way := "fast"
	if e.Fast < 0 {
		way = "slow"
	}
	return fmt.Sprintf("this computer's clock is %v %s, so nothing was sent; set its time and time zone, and try again", e.Fast.Abs().Round(time.Second), way)
}

// A clockCheck holds when the clock was last found right, in Unix milliseconds,
// so that it lapses if the clock is set.
type clockCheck struct{ atomic.Int64 }

// CheckClock keeps a wrong clock from dating a write. One that expires too far
// ahead is not taken now, and yet anybody who has seen it could have it made later.
// One gateway that agrees with the clock is witness enough.
func (c *Client) CheckClock(ctx context.Context) error {
	if time.Since(time.UnixMilli(c.clock.Load())).Abs() < clockTrustedFor {
		return nil
	}
	isOff := func(fast time.Duration) bool { return fast.Abs() > maxClockError }
	fast, err := Ask(ctx, c, Question[time.Duration]{First: rand.Uint64(), Put: c.clockErrorFrom, Doubt: isOff})
	switch {
	case err != nil:
		return fmt.Errorf("%w; nothing was sent", err)
	case isOff(fast):
		return &ClockError{fast}
	}
	c.clock.Store(time.Now().UnixMilli())
	return nil
}

// clockErrorFrom returns how fast this computer's clock is. All gateways may have
// ledger time from the same replica, so that alone does not condemn a clock: the
// gateway's own must agree.
func (c *Client) clockErrorFrom(ctx context.Context, g *Gateway) (time.Duration, error) {
	status, err := g.Ledger.GetStatus(ctx, new(api.GetStatusRequest))
	if err == nil && !bytes.Equal(status.GetNetwork(), c.network.ID[:]) {
		err = c.checkNetwork(ctx, g)
	}
	if api.ReasonOf(err) == api.Reason_REASON_WRONG_NETWORK {
		return 0, err
	}
	fast := time.Since(time.UnixMilli(status.GetTimeMs()))
	if err == nil && fast.Abs() <= maxClockError {
		return fast, nil
	}
	header, _ := g.preflight(ctx, c.http)
	date, noDate := http.ParseTime(header.Get("Date"))
	if noDate == nil && time.Since(date).Abs() <= maxClockError {
		return time.Since(date), nil
	}
	return fast, err
}

// checkNetwork tells a wrong genesis file before a write is sent, since no replica
// can sign that it refuses another network's.
func (c *Client) checkNetwork(ctx context.Context, g *Gateway) error {
	theirs, err := g.genesis(ctx)
	if err != nil || theirs.ID() == c.network.ID {
		return err
	}
	return api.Refuse(api.Reason_REASON_WRONG_NETWORK, "this is network %x; check your genesis file", theirs.ID())
}

// Arrivals asks for [Client.arrivalFrom] of two gateways, unless this computer's clock bears one out.
func (c *Client) Arrivals(isBorneOut func(ahead time.Duration) bool) Question[[]time.Duration] {
	put := func(ctx context.Context, g *Gateway) ([]time.Duration, error) {
		ahead, err := c.arrivalFrom(ctx, g)
		return []time.Duration{ahead}, err
	}
	q := OfTwo(put, func(a, b []time.Duration) []time.Duration { return slices.Concat(a, b) })
	q.Doubt = func(ahead []time.Duration) bool { return !isBorneOut(ahead[0]) }
	return q
}

// arrivalFrom returns what to add to this computer's clock for the ledger time at which a write would arrive.
// The time that a gateway gives has aged on its way here, and the write must go all the way back.
func (c *Client) arrivalFrom(ctx context.Context, g *Gateway) (time.Duration, error) {
	asked := time.Now()
	fast, err := c.clockErrorFrom(ctx, g)
	return time.Since(asked) - fast, err
}

// A skew is the least and the most that a gateway's ledger time can be ahead of this computer's clock.
type skew struct{ least, most time.Duration }

// IsLater reports whether a ledger time is later than a time of this computer's. That clock must do, unless all the
// gateways that answer rule its verdict out. It also returns how far the first of them is surely ahead, or behind.
func (c *Client) IsLater(ctx context.Context, ledgerMs int64, than time.Time) (isLater bool, ahead time.Duration) {
	verdict := func(ahead time.Duration) bool { return ledgerMs > than.Add(ahead).UnixMilli() }
	allows := func(s skew) bool { return verdict(s.least) == verdict(0) || verdict(s.most) == verdict(0) }
	q := OfTwo(func(ctx context.Context, g *Gateway) ([]skew, error) {
		asked := time.Now()
		fast, err := c.clockErrorFrom(ctx, g)
		return []skew{{-fast, time.Since(asked) - fast}}, err
	}, func(a, b []skew) []skew { return slices.Concat(a, b) })
	q.Doubt = func(heard []skew) bool { return !allows(heard[0]) }

	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer time.AfterFunc(WitnessWait, cancel).Stop() // a deadline would halve a witness's time
	heard, _ := Ask(ctx, c, q)
	if len(heard) == 0 {
		return verdict(0), 0
	}
	return verdict(0) == slices.ContainsFunc(heard, allows), min(max(0, heard[0].least), heard[0].most)
}
