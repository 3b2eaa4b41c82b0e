package operator

// In a rush a member hears of a poll's total and its end from a box. No box is believed: its leaves must be under
// cosigned checkpoints and follow those that the seat has, and the total is checked against its leaf as ever.

import (
	"context"
	"errors"
	"fmt"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/boxclient"
	"github.com/quorumglass/quorumglass/internal/node/operator/seat"
	"github.com/quorumglass/quorumglass/internal/protocol/evidence"
)

// These leave a quarter of the calls that one connection can have under way to shares.
const maxListening, maxStanding = 1000, 500

var errManyStanding = errors.New("this operator stands by for too many polls")

func (d *driver) listen(ctx context.Context, task seat.Action) error {
	room := d.seats.listening
	if task.StandBy {
		if room = d.seats.standing; !room.TryAcquire(1) {
			return errManyStanding
		}
	} else if err := room.Acquire(ctx, 1); err != nil {
		return err
	}
	defer room.Release(1)
	job := task.Job
	request := &api.FollowCloseRequest{Job: job.Id, AfterLeaf: job.Leaves[len(job.Leaves)-1], WithTotal: task.Stage == api.Stage_STAGE_DECRYPTING, StandBy: task.StandBy}
	hear := func(response *api.FollowCloseResponse) (bool, error) { return d.hearBox(response, task.StandBy) }
	return d.seats.courier.FollowClose(ctx, job, boxclient.Following{Request: request, Overdue: d.overdue, Hear: hear})
}

func (d *driver) hearBox(response *api.FollowCloseResponse, stoodBy bool) (ended bool, err error) {
	n := d.seats.node
	record, err := n.readOn(d.proved(), response.Proofs)
	if err != nil {
		return false, err
	}
	d.step(d.worker.take(seat.News{Proved: record, Wanted: stoodBy}, response.Total))
	return record.Stage.Final(), nil
}

// mostProofs are those of a seal, a total, an end and a payment.
const mostProofs = 4

// readOn adds a box's leaves to a record, if they bring it to its total or its end.
func (n *node) readOn(earlier *api.Job, proofs []*api.LogProof) (*api.Job, error) {
	if len(proofs) == 0 || len(proofs) > mostProofs {
		return nil, fmt.Errorf("%w: a box gave %d proofs", evidence.ErrWrongJob, len(proofs))
	}
	record, err := n.network.ReadOn(earlier, proofs...)
	if fork := n.network.Fork(); fork != nil {
		return nil, n.refuseProof(fmt.Sprint("job ", earlier.Id), fork)
	}
	if err != nil {
		return nil, err // an honest box's too, if it has restarted since the seal
	}
	if record.Stage == api.Stage_STAGE_VOTING {
		return nil, fmt.Errorf("%w: a box proved neither a total nor an end", evidence.ErrWrongJob)
	}
	return record, n.noteCheckpoint(proofs[len(proofs)-1])
}
