package client

import (
	"context"
	"crypto/ed25519"
	"iter"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
)

// A Status says how far a poll has come. Until it has ended, Voted is one gateway's word.
type Status struct {
	Number        uint64
	Title         string
	Closes        time.Time
	Voters, Voted uint32
	// Ended is set once [Network.Result] has nothing to wait for.
	Ended bool
}

// A Move says At what time the organiser changed a poll's close, From one time To another.
type Move = organising.Move

func statusOf(job *api.Job, err error) (Status, error) {
	if err != nil {
		return Status{}, err
	}
	return Status{
		Number: job.GetId(), Title: job.Spec().GetTitle(), Closes: time.UnixMilli(job.ClosesMs()),
		Voters: job.Voters(), Voted: job.GetTurnout().GetBallots(), Ended: job.GetStage().Final(),
	}, nil
}

// statusesOf leaves out a record that says nothing new.
func statusesOf(jobs iter.Seq2[*api.Job, error]) iter.Seq2[Status, error] {
	return func(yield func(Status, error) bool) {
		var last Status
		for job, err := range jobs {
			status, err := statusOf(job, err)
			if (err != nil || status != last) && !yield(status, err) {
				return
			}
			last = status
		}
	}
}

// Status does not wait for anything to happen.
func (n *Network) Status(ctx context.Context, number uint64) (Status, error) {
	return statusOf(n.client().Job(ctx, number))
}

// Watch gives a poll's status now and whenever it changes, until it has ended. An error is the last value.
func (n *Network) Watch(ctx context.Context, number uint64) iter.Seq2[Status, error] {
	return statusesOf(n.client().Follow(ctx, number))
}

// Polls lists those that a key has paid for, newest first, on one gateway's word. An error is the last value.
func (n *Network) Polls(ctx context.Context, key ed25519.PrivateKey) iter.Seq2[Status, error] {
	return statusesOf(n.client().Jobs(ctx, &api.ListJobsRequest{Requester: key.Public().(ed25519.PublicKey), Brief: true}))
}

// Extend puts off a poll's close, as far as its LatestClose. It is safe to repeat.
func (n *Network) Extend(ctx context.Context, key ed25519.PrivateKey, number uint64, closes time.Time) error {
	_, err := n.organiser.Extend(ctx, key, number, closes)
	return err
}

// CloseEarly closes a poll some three seconds from now. It must have its MinBallots, and before its
// EarliestClose everybody's. With none, that is its present close. It is safe to repeat.
func (n *Network) CloseEarly(ctx context.Context, key ed25519.PrivateKey, number uint64) error {
	_, err := n.organiser.CloseNow(ctx, key, number)
	return err
}

// Cancel ends a poll in which nobody has voted, and has its fee refunded, but not its charge.
func (n *Network) Cancel(ctx context.Context, key ed25519.PrivateKey, number uint64) error {
	return n.organiser.Cancel(ctx, key, number)
}
