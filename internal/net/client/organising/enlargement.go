package organising

import (
	"context"
	"crypto/ed25519"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/protocol/evidence"
	"github.com/quorumglass/quorumglass/internal/sys/sleep"
)

// ErrOvertaken means that another write has come first, so the new voter numbers are its author's.
var ErrOvertaken = errors.New("the voter numbers were taken by somebody else")

// An Enlargement raises a poll's roll from Before to Size, for a registrar who will give
// out the new numbers. The ledger says "done" to all who ask for the same size. The
// log shows whose write did it, and only that one may use the numbers.
type Enlargement struct {
	Poll   uint64 `json:"poll"`
	Before uint32 `json:"before"`
	Size   uint32 `json:"size"`
	// Write is the signed write, once there is one. No leaf before Next has raised the roll.
	Write []byte `json:"write,omitempty"`
	Next  uint64 `json:"next,omitempty"`
}

// Claim returns nil once the log shows that this very enlargement raised the roll. It changes e, and
// calls save before it relies on that. After any error but [ErrOvertaken] or TooLate, call it again with what was saved.
func (c *Client) Claim(ctx context.Context, registrar ed25519.PrivateKey, e *Enlargement, save func() error) error {
	ctx, cancel := context.WithTimeout(ctx, client.WriteTimeout)
	defer cancel()
	own, err := c.settleEnlargement(ctx, registrar, e, save)
	if err != nil || (own && e.Size == e.Before+1) {
		return err
	}
	// That the write is not the one has no proof. If it
	// is, a smaller enlargement may have come just before, and taken the first of these numbers.
	raised, err := c.findRaising(ctx, e)
	if err != nil {
		return errors.Join(err, save()) // the next call need not read those leaves again
	}
	w, err := c.OpenWrite(e.Write)
	if err == nil && !client.IsBehind(raised, w) {
		return ErrOvertaken
	}
	return err
}

// settleEnlargement reports whether e's own write is proved to have raised the roll. It signs one only if no earlier one can be made.
func (c *Client) settleEnlargement(ctx context.Context, registrar ed25519.PrivateKey, e *Enlargement, save func() error) (bool, error) {
	if e.Write != nil {
		if c.onlyTheLogKnows(ctx, e) {
			return false, nil
		}
		own, err := c.SettleEnlarge(ctx, e.Write)
		if api.ReasonOf(err) != api.Reason_REASON_EXPIRED {
			return own, orOvertaken(err)
		}
	}
	if err := c.signEnlargement(ctx, registrar, e); err != nil {
		return false, err
	}
	if err := save(); err != nil {
		return false, err
	}
	own, err := c.SettleEnlarge(ctx, e.Write)
	return own, orOvertaken(err)
}

// onlyTheLogKnows reports whether e's write has expired, and the roll has been raised. If another write did that, the ledger never settles this one.
func (c *Client) onlyTheLogKnows(ctx context.Context, e *Enlargement) bool {
	if w, err := c.OpenWrite(e.Write); err != nil || time.Now().UnixMilli() < w.GetExpiresMs() {
		return false
	}
	roll, err := c.Roll(ctx, e.Poll)
	return err == nil && roll.Size > e.Before
}

// orOvertaken names the refusal of a write for which no spare number was left. It is only for
// the errors of settling, whose refusals Q replicas have signed.
func orOvertaken(err error) error {
	if api.ReasonOf(err) == api.Reason_REASON_INVALID_JOB {
		return ErrOvertaken
	}
	return err
}

func (c *Client) signEnlargement(ctx context.Context, registrar ed25519.PrivateKey, e *Enlargement) error {
	// In this order, whatever raises the roll comes after the leaves that are counted here.
	next, err := c.logSize(ctx)
	if err != nil {
		return err
	}
	roll, err := c.Roll(ctx, e.Poll)
	if err != nil {
		return err
	}
	if roll.Size > e.Before {
		return ErrOvertaken
	}
	write, err := c.Sign(ctx, registrar, &api.Write{Action: &api.Write_Enlarge{Enlarge: &api.Enlarge{Job: e.Poll, RollSize: e.Size}}})
	if err != nil {
		return err
	}
	e.Write, e.Next = write, next
	return nil
}

// findRaising reads on in the log, up to the first leaf that took the roll beyond e.Before.
func (c *Client) findRaising(ctx context.Context, e *Enlargement) (evidence.Event, error) {
	const cosigning = 100 * time.Millisecond
	for {
		size, err := c.logSize(ctx)
		for err == nil && e.Next < size {
			var events []evidence.Event
			events, err = c.eventsFrom(ctx, e.Next)
			if place := slices.IndexFunc(events, e.isRaisedBy); place >= 0 {
				return events[place], nil
			}
			e.Next += uint64(len(events))
		}
		if err != nil {
			return evidence.Event{}, err
		}
		if sleep.For(ctx, cosigning) != nil {
			return evidence.Event{}, client.Interrupted(ctx, nil)
		}
	}
}

// FirstOfEnlargement returns the first voter number that e has paid for, once [Client.Claim] has returned nil.
// That is the one that was planned, unless another copy of the registrar came first with a revocation.
func (c *Client) FirstOfEnlargement(ctx context.Context, job *api.Job, e Enlargement, planned uint32) (uint32, error) {
	return c.firstPaidFor(ctx, job, planned, e.Size-e.Before, func() (uint32, error) {
		raised, err := c.findRaising(ctx, &e)
		return raised.GetEnlarged().GetNumbersUsed(), err
	})
}

func (e *Enlargement) isRaisedBy(event evidence.Event) bool {
	return event.GetJob() == e.Poll && event.GetEnlarged().GetRollSize() > e.Before
}

func (c *Client) eventsFrom(ctx context.Context, index uint64) ([]evidence.Event, error) {
	proof, err := c.Leaves(ctx, index)
	if err != nil {
		return nil, err
	}
	return c.Evidence().Events(proof)
}

// logSize returns the larger of two gateways' checkpoints, since one could give a very old one.
func (c *Client) logSize(ctx context.Context) (uint64, error) {
	var mu sync.Mutex
	var largest uint64
	_, err := client.Ask(ctx, c.Client, client.Question[struct{}]{
		First: rand.Uint64(),
		Grave: true,
		Doubt: func(struct{}) bool { return true },
		Put: func(ctx context.Context, g *client.Gateway) (none struct{}, err error) {
			response, err := g.Ledger.GetCheckpoint(ctx, new(api.GetCheckpointRequest))
			if err != nil {
				return none, err
			}
			tree, err := c.Evidence().Checkpoint(response.GetCheckpoint())
			if err != nil {
				return none, client.FalseAnswer(err)
			}
			mu.Lock()
			defer mu.Unlock()
			largest = max(largest, uint64(tree.N))
			return none, nil
		},
	})
	mu.Lock()
	defer mu.Unlock()
	return largest, err
}
