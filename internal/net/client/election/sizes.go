package election

import (
	"cmp"
	"context"
	"crypto/ed25519"

	"golang.org/x/sync/errgroup"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

// A change of a roll is one write, and each open contest's size is another. So the sizes are worked out first, and are kept
// with the change until the ledger has them. web/module/organising/sizes.js does the same.

// Sizes says how many voters some contests have at a revision of their roll, with those who have left it since their launch.
type Sizes struct {
	Revision uint64 `json:"revision"`
	// Voters is by poll.
	Voters map[uint64]uint32 `json:"voters"`
	// MayFall says that members have been moved out. Otherwise a size that is too low only confirms the last, as zero always does.
	MayFall bool `json:"may_fall,omitempty"`
}

// Owed returns what to tell a contest, given the last that it was told and its roll's present revision. It returns nil for nothing.
// Least is as far as the size may fall.
func Owed(wanted, last *api.ElectorateSet, present uint64, least uint32) *api.ElectorateSet {
	switch present = max(present, wanted.RollRevision); {
	case last.RollRevision >= present:
		return nil
	case present > wanted.RollRevision && wanted.Size <= last.Size: // it is for the later change to say that the size still holds
		return nil
	}
	return &api.ElectorateSet{RollRevision: present, Size: max(cmp.Or(wanted.Size, last.Size), least)}
}

// mostTries is how often a size is offered while other writers keep changing the roll.
const mostTries = 8

// Set tells the ledger, so that each contest's turnout is of the right number, and it can still close early. It is free, and safe to repeat.
func (s Sizes) Set(ctx context.Context, c *organising.Client, payer, registrar ed25519.PrivateKey) error {
	var all errgroup.Group
	all.SetLimit(AtOnce)
	for id, size := range s.Voters {
		all.Go(func() error {
			wanted := &api.ElectorateSet{RollRevision: s.Revision, Size: size}
			err := setSize(ctx, c, payer, registrar, id, wanted, s.MayFall)
			for try := 1; try < mostTries && api.ReasonOf(err) == api.Reason_REASON_STALE; try++ {
				err = setSize(ctx, c, payer, registrar, id, wanted, s.MayFall)
			}
			switch api.ReasonOf(err) {
			case api.Reason_REASON_STALE, api.Reason_REASON_TOO_LATE, api.Reason_REASON_NOT_FOUND:
				return nil // it is set already, or a later change sets it, or the contest is not open
			}
			return err
		})
	}
	return all.Wait()
}

func setSize(ctx context.Context, c *organising.Client, payer, registrar ed25519.PrivateKey, id uint64, wanted *api.ElectorateSet, mayFall bool) error {
	job, err := c.Job(ctx, id)
	if err == nil {
		job, err = awaitKey(ctx, c.Client, job) // before which the ledger takes no size
	}
	if err != nil || job.Stage > api.Stage_STAGE_VOTING {
		return err
	}
	size, last := job.ElectorateNow().Size, job.ElectorateLeft()
	least := last.Size
	if mayFall {
		least = records.FewestLeft(size, job.GetRoll().GetEndedLinks())
	}
	owed := Owed(wanted, last, job.GetRoll().GetRevision(), least)
	if owed == nil {
		return nil
	}
	return c.SetElectorate(ctx, payer, registrar, id, owed.RollRevision, max(size, owed.Size), owed.Size)
}
