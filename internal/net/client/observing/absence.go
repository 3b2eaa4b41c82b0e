package observing

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
)

// triesForProofs is how often each gateway must fail before the proofs count as away. Each try outlasts a box's restart.
const triesForProofs = 2

// A ProofsAwayError says that a poll is complete, and that its shard's boxes do not give the proofs of its result. Its reason is Unavailable.
type ProofsAwayError struct {
	Poll  uint64
	Shard uint32
}

func (e ProofsAwayError) Error() string { return e.Unwrap().Error() }

func (e ProofsAwayError) Unwrap() error {
	return api.Refuse(api.Reason_REASON_UNAVAILABLE, "%s", e.Sentence())
}

// Sentence is the error without its reason.
func (e ProofsAwayError) Sentence() string {
	return fmt.Sprintf("poll %d is complete, but its result cannot be checked now: the keepers' ballot boxes of shard %d have its proofs, and are down or have lost them", e.Poll, e.Shard)
}

// An absence finds out, from the tries for one result, that its proofs are away.
type absence struct {
	gateways []*client.Gateway
	tell     func(ProofsAwayError)

	mu       sync.Mutex
	failures map[*client.Gateway]int
}

func (c *Client) newAbsence(tell func(ProofsAwayError)) *absence {
	return &absence{gateways: c.Peers(), tell: tell, failures: map[*client.Gateway]int{}}
}

// note takes the end of one try, and the poll's record if it got that far.
func (a *absence) note(g *client.Gateway, job *api.Job, err error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.tell == nil || err == nil {
		return
	}
	a.failures[g]++
	lacksProofs := job.GetEdition() >= genesis.FifthEdition && api.ReasonOf(err) == api.Reason_REASON_UNAVAILABLE && !client.Unreached(err)
	if lacksProofs && !slices.ContainsFunc(a.gateways, func(g *client.Gateway) bool { return a.failures[g] < triesForProofs }) {
		a.tell(ProofsAwayError{job.Id, job.Requested.Shard})
		a.tell = nil
	}
}

// ResultUnlessAway is [Client.ResultFor], except that it does not wait out boxes that are down: it gives a [ProofsAwayError].
func (c *Client) ResultUnlessAway(ctx context.Context, key ed25519.PrivateKey, id uint64) (*Result, error) {
	ctx, giveUp := context.WithCancelCause(ctx)
	defer giveUp(nil)
	impatient := *c
	impatient.OnProofsAway = func(away ProofsAwayError) { giveUp(away) }
	result, err := impatient.ResultFor(ctx, key, id)
	if away, isAway := errors.AsType[ProofsAwayError](context.Cause(ctx)); isAway && err != nil {
		return nil, away
	}
	return result, err
}
