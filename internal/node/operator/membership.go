package operator

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/node/operator/keyring"
	"github.com/quorumglass/quorumglass/internal/sys/sleep"
)

const (
	// heartbeatsPerAway lets two heartbeats be lost before an operator is away.
	heartbeatsPerAway = 3

	// An old key can also be freed by a draw that passes this operator over, of
	// which no watch tells. So it asks, less and less often.
	minRecheck = time.Second
	maxRecheck = 10 * time.Minute
)

var errLeft = errors.New("this operator has left the network")

// A membership keeps the ledger's record of this operator and the keys folder
// in step. It has no state of its own: each round reads both and takes one step.
type membership struct {
	*node
	wake  chan struct{}
	pulse chan struct{}
}

func newMembership(n *node) *membership {
	return &membership{node: n, wake: make(chan struct{}, 1), pulse: make(chan struct{}, 1)}
}

// jobEnded asks for a round, since the job may have been an old key's last.
func (m *membership) jobEnded() { sleep.Wake(m.wake) }

func (m *membership) run(ctx context.Context) error {
	recheck := minRecheck
	for {
		wait, err := m.reconcile(ctx)
		switch {
		case errors.Is(err, errLeft) || ctx.Err() != nil:
			return err
		case err != nil && !m.registered.Load():
			return fmt.Errorf("registering operator %x: %w", m.public, err)
		case err != nil:
			m.metrics.failures.WithLabelValues("Keys").Inc()
			m.log.Error("cannot renew or erase epoch keys", "error", err)
			wait = recheck
		case len(m.keys.Epochs()) > 1:
			wait = min(wait, recheck)
		default:
			recheck = minRecheck
		}
		m.metrics.epochKeys.Set(float64(len(m.keys.Epochs())))
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(wait):
			recheck = min(2*recheck, maxRecheck)
		case <-m.wake:
			// Other jobs may be closing at this moment, and need the ledger more.
			sleep.For(ctx, between(minRecheck, 3*minRecheck))
		}
	}
}

// reconcile takes steps until none is needed, and returns how long it is until
// the next rotation.
func (m *membership) reconcile(ctx context.Context) (time.Duration, error) {
	for {
		// This read is linearizable, which erasing depends on.
		state, err := persist(ctx, func() (*api.GetOperatorResponse, error) {
			return m.ledger.GetOperator(ctx, &api.GetOperatorRequest{Identity: m.public})
		})
		if err != nil && api.ReasonOf(err) != api.Reason_REASON_NOT_FOUND {
			return 0, err
		}
		if err := m.eraseUnused(state); err != nil {
			return 0, err
		}
		wait, err := m.step(ctx, state.GetOperator())
		if api.ReasonOf(err) == api.Reason_REASON_DUPLICATE {
			err = sleep.For(ctx, retryPause) // an earlier try got through
		}
		if wait > 0 || err != nil {
			return wait, err
		}
	}
}

// step makes the one write that is most needed and returns 0, or returns how
// long none will be.
func (m *membership) step(ctx context.Context, me *api.Operator) (time.Duration, error) {
	key := m.keys.Key(me.GetKey().GetEpoch())
	switch {
	case me == nil || me.Left:
		return 0, m.offerKey(ctx, me)
	case me.Leaving:
		m.markRegistered(me)
		return maxRecheck, nil // its last job's end, or a refused heartbeat, comes sooner
	case me.Stake < m.config.Stake && !m.registered.Load():
		register := &api.Register{Stake: max(me.Stake, m.config.Stake)}
		_, err := m.write(ctx, &api.Write{Action: &api.Write_Register{Register: register}}, nil)
		return 0, err
	case key == nil || !bytes.Equal(key.Digest[:], me.Key.Digest):
		m.log.Warn("the registered epoch key is lost; this operator is absent on its open jobs", "epoch", me.Key.GetEpoch())
		return 0, m.offerKey(ctx, me)
	}
	m.markRegistered(me)
	// Up to a tenth is taken off, or all who joined together would rotate together.
	life := m.config.Epoch - m.config.Epoch/2560*time.Duration(key.Digest[0])
	if wait := m.until(key.Created.Add(life).UnixMilli()); wait > 0 {
		return min(wait, maxRecheck), nil
	}
	return 0, m.offerKey(ctx, me)
}

func (m *membership) markRegistered(me *api.Operator) {
	if !m.registered.Swap(true) {
		m.log.Info("registered", "operator", fmt.Sprintf("%x", m.public), "stake", me.Stake, "epoch", me.Key.GetEpoch())
		sleep.Wake(m.pulse)
	}
}

// offerKey registers or rotates, with a key that is on disk before it is sent.
func (m *membership) offerKey(ctx context.Context, me *api.Operator) error {
	key, err := m.nextKey(ctx, me.GetKey().GetEpoch())
	if err != nil {
		return err
	}
	public := key.Secret.Public().Bytes()
	hash := sha256.Sum256(public)
	named := &api.EpochKey{Epoch: key.Epoch, Digest: key.Digest[:], Hash: hash[:]}
	w := &api.Write{Action: &api.Write_Rotate{Rotate: &api.Rotate{Key: named}}}
	if me == nil || me.Left {
		w.Action = &api.Write_Register{Register: &api.Register{Stake: m.config.Stake, Key: named}}
	}
	m.governor.Stir()
	_, err = m.write(ctx, w, public)
	return err
}

// nextKey returns a key later than the registered one. If an interrupted round
// left one, the ledger may yet take it, so that is the one to offer.
func (m *membership) nextKey(ctx context.Context, registered uint64) (*keyring.Key, error) {
	last := slices.Max(append(m.keys.Epochs(), registered))
	if key := m.keys.Key(last); last > registered && key != nil {
		return key, nil
	}
	// The key's age is counted in ledger time, which this call learns.
	if _, err := persist(ctx, func() (*api.GetStatusResponse, error) { return m.ledger.Status(ctx) }); err != nil {
		return nil, err
	}
	return m.keys.Generate(last+1, m.ledger.Now())
}

// eraseUnused erases the keys that no job can name any more. If that is all of
// them, because the operator has left, it fails with errLeft; an operator that
// is started again after that joins afresh.
func (m *membership) eraseUnused(state *api.GetOperatorResponse) error {
	me := state.GetOperator()
	leaving := me.GetLeft() && m.registered.Load()
	for _, epoch := range m.keys.Epochs() {
		current := me.GetKey().GetEpoch()
		if me.GetLeft() && epoch <= current {
			leaving = true
		} else if epoch >= current || slices.Contains(state.GetEpochsInUse(), epoch) {
			continue
		}
		if err := m.keys.Erase(epoch); err != nil {
			return err
		}
		m.log.Info("erased an epoch key", "epoch", epoch)
	}
	if leaving {
		m.log.Info("left the network; the stake is back in the account")
		return errLeft
	}
	return nil
}

// heartbeat keeps the operator in the draw, and does the chores that share its pace.
func (m *membership) heartbeat(ctx context.Context) error {
	select {
	case <-m.pulse:
	case <-ctx.Done():
		return ctx.Err()
	}
	interval := time.Duration(m.config.Genesis.AwayAfterMs) * time.Millisecond / heartbeatsPerAway
	for wait := between(0, interval); ctx.Err() == nil; wait = interval {
		_, err := m.write(ctx, &api.Write{Action: &api.Write_Heartbeat{Heartbeat: &api.Heartbeat{}}}, nil)
		if err != nil {
			sleep.Wake(m.wake) // it may have left
		}
		m.saveHead()
		sleep.For(ctx, wait)
		// A ledger that has lost its history may never reach the watch's revision.
		if !m.following() {
			if err := m.checkLedger(ctx); err != nil {
				return err
			}
		}
	}
	return ctx.Err()
}
