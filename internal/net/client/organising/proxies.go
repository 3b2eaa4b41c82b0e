package organising

import (
	"context"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

// A ProxiesEndError refuses a close beyond the end of a roll's proxies. Their holders would lose their votes in mid-poll.
type ProxiesEndError struct {
	Roll  uint64
	EndMs int64
}

func (e ProxiesEndError) Error() string { return e.Unwrap().Error() }

func (e ProxiesEndError) Unwrap() error {
	return api.Refuse(api.Reason_REASON_INVALID_JOB, "the proxies of roll %d end at %s, before that close, so nothing was changed; first move their end, or withdraw them", e.Roll, zoned(e.EndMs))
}

// CutsProxiesOff reports whether proxies that have yet to end would do so before a close. web/module/organising/closing.js has the same rule.
func CutsProxiesOff(endMs, closesMs, nowMs int64) bool { return nowMs < endMs && endMs < closesMs }

// EndsProxiesWithin reports whether a new end would cut off proxies that were to last until a poll's close. The module's rule is in the same file.
func EndsProxiesWithin(lastEndMs, endMs, closesMs int64) bool {
	return endMs < closesMs && closesMs <= lastEndMs
}

// CheckProxiesLast comes before a poll of a standing roll is extended. It does nothing for roll 0.
func (c *Client) CheckProxiesLast(ctx context.Context, roll uint64, closes time.Time) error {
	if roll == 0 {
		return nil
	}
	cuts := func(endMs int64) bool { return CutsProxiesOff(endMs, closes.UnixMilli(), time.Now().UnixMilli()) }
	// A roll's changes can be many, so they are read only if a gateway gives a reason to.
	mayCut, err := client.Ask(ctx, c.Client, client.OfTwo(func(ctx context.Context, g *client.Gateway) (bool, error) {
		response, err := g.Ledger.GetRoll(ctx, &api.GetRollRequest{Id: roll, AfterRevision: math.MaxInt64})
		return cuts(response.GetRoll().GetProxiesEndMs()), err
	}, func(a, b bool) bool { return a || b }))
	if err != nil || !mayCut {
		return err
	}
	proved, err := c.GetRoll(ctx, roll)
	if err == nil && cuts(proved.ProxiesEndMs) && slices.ContainsFunc(slices.Collect(maps.Values(proved.Generations)), records.IsProxy) {
		return ProxiesEndError{roll, proved.ProxiesEndMs}
	}
	return err
}
