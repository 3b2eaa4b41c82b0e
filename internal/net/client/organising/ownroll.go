package organising

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"sync"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

// maxOwnRolls bounds the rolls that are remembered.
const maxOwnRolls = 4096

// ownRolls lets a client's changes to one roll take turns, each beginning from the roll as the last
// had read it. Side by side, all but one would be refused as Stale, again and again.
type ownRolls struct {
	mu sync.Mutex
	// Each channel holds its roll, or nil, while nobody has the turn.
	turns map[ownRoll]chan *VoterRoll
}

// An ownRoll has the registrar too, since a reset can give a number to another poll.
type ownRoll struct {
	id        uint64
	registrar string
}

func (o *ownRolls) turnOf(job *api.Job) chan *VoterRoll {
	o.mu.Lock()
	defer o.mu.Unlock()
	key := ownRoll{job.GetId(), string(job.Spec().GetRegistrar())}
	if o.turns[key] == nil {
		if o.turns == nil || len(o.turns) == maxOwnRolls {
			o.turns = map[ownRoll]chan *VoterRoll{}
		}
		o.turns[key] = make(chan *VoterRoll, 1)
		o.turns[key] <- nil
	}
	return o.turns[key]
}

// CheckOwnRoll refuses a poll of a standing roll. A member whose number was revoked there
// may have voted with it in another poll, and would be counted again with a spare.
func CheckOwnRoll(job *api.Job) error {
	if job.RollID() != job.GetId() {
		return fmt.Errorf("poll %d has no roll of its own: its voters are those of standing roll %d", job.GetId(), job.RollID())
	}
	return nil
}

// changeOwnRoll is for a change that is never undone, which plan can tell from any revision that has it.
func (c *Client) changeOwnRoll(ctx context.Context, registrar ed25519.PrivateKey, job *api.Job, plan func(*VoterRoll) (*api.ChangeRoll, error)) (err error) {
	if err := CheckOwnRoll(job); err != nil {
		return err
	}
	var roll *VoterRoll
	turn := c.ownRolls.turnOf(job)
	select {
	case roll = <-turn:
		defer func() { turn <- roll }()
	case <-ctx.Done():
		return client.Interrupted(ctx, nil)
	}
	if roll == nil {
		roll, err = c.GetRoll(ctx, job.GetId())
	} else {
		roll, err = c.UpdateRoll(ctx, roll)
	}
	if err == nil {
		roll, err = c.ChangeRoll(ctx, registrar, registrar, roll, plan)
	}
	return err
}

// withdraw is [Client.Revoke] in version 3.
func (c *Client) withdraw(ctx context.Context, registrar ed25519.PrivateKey, job *api.Job, serial uint32) error {
	return c.changeOwnRoll(ctx, registrar, job, func(roll *VoterRoll) (*api.ChangeRoll, error) {
		switch {
		case !records.Admits(job.Spec(), roll.Size, serial):
			return nil, api.Refuse(api.Reason_REASON_INELIGIBLE, "poll %d has no voter number %d", job.GetId(), serial)
		case roll.Generations[serial] == Withdrawn:
			return nil, nil
		}
		return &api.ChangeRoll{ListDigest: roll.ListDigest, Generations: []*api.Generation{{Serial: serial, Generation: Withdrawn}}}, nil
	})
}

// grow is [Client.Enlarge] in version 3.
func (c *Client) grow(ctx context.Context, registrar ed25519.PrivateKey, job *api.Job, size uint32) error {
	return c.changeOwnRoll(ctx, registrar, job, func(roll *VoterRoll) (*api.ChangeRoll, error) {
		switch most := job.Spec().GetMaxVoters(); {
		case size <= roll.Size:
			return nil, nil
		case size > most:
			return nil, api.Refuse(api.Reason_REASON_INVALID_JOB, "poll %d has room for %d voters, not %d", job.GetId(), most, size)
		}
		return &api.ChangeRoll{ListDigest: roll.ListDigest, Size: size}, nil
	})
}

// ofVersion3 returns a poll's record if it has a roll on the ledger, and otherwise nil.
func (c *Client) ofVersion3(ctx context.Context, id uint64) (*api.Job, error) {
	job, err := c.AnyRecord(ctx, id)
	if job.Spec().GetVersion() == 0 {
		return nil, err
	}
	return job, nil
}

// Enlarge raises a poll's roll to size voters, on the word of two gateways. Call
// it before the close, when passes are issued with spare voter numbers: turnout
// is shown as a part of the roll.
func (c *Client) Enlarge(ctx context.Context, registrar ed25519.PrivateKey, id uint64, size uint32) error {
	switch job, err := c.ofVersion3(ctx, id); {
	case err != nil:
		return err
	case job != nil:
		return c.grow(ctx, registrar, job, size)
	}
	return c.Submit(ctx, registrar, &api.Write{Action: &api.Write_Enlarge{Enlarge: &api.Enlarge{Job: id, RollSize: size}}})
}

// Revoke withdraws a pass, in public, so that its voter can be given another. It
// returns once the log shows that. A pass that has voted is refused as AlreadyVoted,
// and any after the close as TooLate.
func (c *Client) Revoke(ctx context.Context, registrar ed25519.PrivateKey, id uint64, serial uint32) error {
	switch job, err := c.ofVersion3(ctx, id); {
	case err != nil:
		return err
	case job != nil:
		return c.withdraw(ctx, registrar, job, serial)
	}
	return c.Submit(ctx, registrar, &api.Write{Action: &api.Write_Revoke{Revoke: &api.Revoke{Job: id, Serials: []uint32{serial}}}})
}
