package siege

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/lab/trial"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/node/gateway/members"
	"github.com/quorumglass/quorumglass/internal/protocol/price"
	"github.com/quorumglass/quorumglass/internal/sys/sleep"
)

const (
	// Each of the filler's voters has more different ballots than a member will store alone.
	fillerVoters, fillerVersions = 8, 6
	// fillPace is the mean time between batches to one member.
	fillPace = 500 * time.Millisecond
	// lastBatches go to each member after the siege, so that even a short one sends far more than was paid for.
	lastBatches = 200
)

// A filler is the requester with a poll and a gateway of its own, which sends the
// members the same voters' ballots in batch after batch.
type filler struct {
	*spender
	hub     *members.Hub
	poll    *client.Poll
	ballots [fillerVoters][fillerVersions][]byte
}

// newFiller's gateway serves until ctx ends.
func (r *spender) newFiller(ctx context.Context) (*filler, error) {
	gateway, hub, err := ownHub(ctx)
	if err != nil {
		return nil, err
	}
	f := &filler{spender: r, hub: hub}
	spec := r.junk(2 * time.Hour)
	spec.Threshold, spec.MaxVoters = trial.Threshold, fillerVoters
	spec.Gateways = []*api.Gateway{gateway}
	id, err := r.scene.Client.Request(ctx, r.key, spec)
	if err == nil {
		f.poll, err = r.scene.Client.Open(ctx, id)
	}
	for i := 0; err == nil && i < fillerVoters*fillerVersions; i++ {
		pass := r.scene.Client.Issue(r.key, id, uint32(i%fillerVoters), 1)
		f.ballots[i%fillerVoters][i/fillerVoters], _, err = f.poll.Crypto().Make(pass, []client.Answer{{0}})
	}
	return f, err
}

func (f *filler) start(ctx context.Context) {
	for _, member := range f.poll.Job.Drawn.Committee {
		f.attackers.Go(func() {
			for sleep.For(ctx, about(fillPace)) == nil {
				f.send(ctx, member.Operator)
			}
		})
	}
}

// send offers a member one ballot or two, most likely in a batch that it has not seen.
func (f *filler) send(ctx context.Context, operator []byte) {
	const attack = "a requester: its own ballots, to fill the members' disks"
	var batch [][]byte
	for _, serial := range slices.Sorted(slices.Values(rand.Perm(fillerVoters)[:1+rand.IntN(2)])) {
		batch = append(batch, f.ballots[serial][rand.IntN(fillerVersions)])
	}
	f.count(attack, 1, 0)
	_, err := f.hub.Certify(ctx, operator, f.poll.Job.Id, batch)
	if api.ReasonOf(err) == api.Reason_REASON_OVERLOADED {
		f.count(attack, 0, 1)
	}
}

// review weighs the poll's file at each member against one gateway's part of the room that was charged for.
func (f *filler) review(ctx context.Context) (err error) {
	job := f.poll.Job
	gateways, committee := len(job.Requested.Gateways), job.Drawn.Committee
	paid := int64(price.RoomOf(job.Spec(), f.poll.Crypto().Job.Params(), gateways, 0).Members) / int64(gateways*len(committee))
	var most int64
	for _, member := range committee {
		for range lastBatches {
			f.send(ctx, member.Operator)
		}
		size, failure := sizeOf(f.scene.Network.Operator(member.Operator).DataDir, fmt.Sprint(job.Id, ".pieces"))
		most, err = max(most, size), errors.Join(err, failure)
	}
	f.Expect(most > paid/4 && most <= paid, "no member stores more than was paid for", "%d of %d KiB", most>>10, paid>>10)
	return err
}

// sizeOf adds up the files of some name under a folder.
func sizeOf(dir, name string) (size int64, err error) {
	err = filepath.WalkDir(dir, func(_ string, entry fs.DirEntry, err error) error {
		if err != nil || entry.Name() != name {
			return err
		}
		info, err := entry.Info()
		if err == nil {
			size += info.Size()
		}
		return err
	})
	return size, err
}
