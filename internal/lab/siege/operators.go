package siege

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/stream"
	"github.com/quorumglass/quorumglass/internal/sys/sleep"
)

// leavePiecesUnread has five operators ask a gateway to rebuild large pieces, and read nothing. A sixth then needs one.
func (f *fort) leavePiecesUnread(ctx context.Context) error {
	const committee, voters, asks = 5, 128, 16
	poll, err := f.open(ctx, f.spec(committee, committee/2+1))
	if err != nil {
		return err
	}
	voteErr := f.vote(ctx, poll, voters)
	listed, err := f.ledger.ListBatches(ctx, &api.ListBatchesRequest{Job: poll.Job.Id})
	if err := errors.Join(voteErr, err); err != nil {
		return err
	}
	largest := slices.MaxFunc(listed.Batches, func(a, b *api.Batch) int { return len(a.Certificate.Entries) - len(b.Certificate.Entries) })
	rebuild := &api.RebuildRequest{Job: poll.Job.Id, Batch: largest.Number, Seat: 1}
	streams, err := f.dialAsOutsiders(ctx, poll.Job)
	if err != nil {
		return err
	}
	honest, deaf := streams[0], streams[1:]
	go honest.Serve(nil)
	for _, s := range deaf {
		for range asks {
			f.attackers.Go(func() { s.Ask(ctx, stream.Rebuild, rebuild) })
		}
	}
	sleep.For(ctx, headStart)

	repairing, cancel := context.WithTimeout(ctx, patience/2)
	defer cancel()
	began := time.Now()
	_, err = honest.Ask(repairing, stream.Rebuild, rebuild)
	f.ExpectNo(err, "another operator's piece is rebuilt", "in "+time.Since(began).Round(time.Millisecond).String())
	return nil
}

// dialAsOutsiders takes the place of each operator that is not on a poll's committee, at the gateway.
func (f *fort) dialAsOutsiders(ctx context.Context, job *api.Job) (streams []*stream.Stream, err error) {
	gateway := job.Requested.Gateways[0]
	for _, node := range f.Operators {
		if job.MemberNumber(node.Identity) != 0 {
			continue
		}
		node.Kill()
		identity, err := identityOf(node)
		if err != nil {
			return nil, err
		}
		s, err := stream.NewDialer(identity, nil, true).Dial(ctx, gateway)
		if err != nil {
			return nil, err
		}
		context.AfterFunc(ctx, s.Close)
		s.Hello(gateway.Address)
		streams = append(streams, s)
	}
	return streams, nil
}
