package siege

import (
	"cmp"
	"context"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/cli/devnet"
	"github.com/quorumglass/quorumglass/internal/lab/impostor"
	"github.com/quorumglass/quorumglass/internal/lab/trial"
	"github.com/quorumglass/quorumglass/internal/lab/usage"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
)

const (
	// Each of the filler's voters has several different ballots.
	fillerVoters, fillerVersions = 8, 6
	// fillPace is the mean time between stores to one box.
	fillPace = 140 * time.Millisecond
	// lastStores go to each box after the siege, so that even a short one sends each ballot many times.
	lastStores = 200

	overloaded = api.Reason_REASON_OVERLOADED
)

// A filler is the requester with a poll and a gateway of its own, which sends the boxes the
// same voters' ballots in store after store, and the ledger rows that it has had, and beats.
type filler struct {
	*spender
	gateway *impostor.Gateway
	poll    *voting.Poll
	ballots [][]byte
}

// newFiller's gateway lasts until ctx ends.
func (r *spender) newFiller(ctx context.Context) (*filler, error) {
	f := &filler{spender: r, gateway: impostor.NewStranger(ctx, r.scene.Network.Genesis), ballots: make([][]byte, fillerVoters*fillerVersions)}
	spec := r.junk(2 * time.Hour)
	spec.Threshold, spec.MaxVoters = trial.Threshold, fillerVoters
	spec.Gateways, spec.EarliestCloseMs = []*api.Gateway{f.gateway.Named()}, time.Now().Add(time.Minute).UnixMilli() // so that it may beat
	id, err := organising.New(r.scene.Client).Request(ctx, r.key, spec)
	if err == nil {
		f.poll, err = voting.New(r.scene.Client).Open(ctx, id)
	}
	for i := 0; err == nil && i < len(f.ballots); i++ {
		pass := organising.New(r.scene.Client).Issue(r.key, id, uint32(i%fillerVoters), 1)
		f.ballots[i], _, err = f.poll.Crypto().Make(pass, []voting.Answer{{0}})
	}
	return f, err
}

func (f *filler) start(ctx context.Context) {
	for keeper := range uint32(f.gateway.Boxes.Keepers()) {
		f.keepTrying(ctx, "a requester: its own ballots, to fill the boxes' disks", fillPace, func(ctx context.Context) error { return f.store(ctx, keeper+1) })
	}
	f.keepTrying(ctx, "a requester: bundles of one row, again and again", spendPace, func(ctx context.Context) error {
		bundle, err := f.gateway.Gather(ctx, f.poll.Job, f.ballots[0], 1, 2)
		if err != nil {
			return err
		}
		return f.gateway.Send(ctx, bundle)
	})
	f.keepTrying(ctx, "a requester: beats that each begin a run", insiderPace, func(ctx context.Context) error {
		// They claim to await a voter of an honest poll, which is none of this gateway's.
		return f.gateway.SendBeat(ctx, f.gateway.Beat(f.gateway.Key, rand.Uint64(), time.Now(), &api.Beat_Poll{Job: f.scene.Tracker.Job(0).GetId(), Awaited: 1, GivenUp: 1}))
	})
}

func (f *filler) store(ctx context.Context, keeper uint32) error {
	first := rand.IntN(len(f.ballots) - 1)
	_, err := f.gateway.Store(ctx, keeper, f.ballots[first:first+1+rand.IntN(2)]...)
	return err
}

// review weighs what the last stores add to each box against one copy of every ballot. They bring about six.
func (f *filler) review(ctx context.Context) (err error) {
	once := int64(len(slices.Concat(f.ballots...)))
	var most int64
	for _, node := range f.scene.Network.Ledgers {
		before := ballotsOnDisk(node)
		for range lastStores {
			err = cmp.Or(err, f.store(ctx, uint32(node.Index+1)))
		}
		most = max(most, ballotsOnDisk(node)-before)
	}
	f.Expect(most > 0 && most <= 2*once, "no box keeps a ballot again for each store", "%d KiB more, where one copy of each is %d", most>>10, once>>10)
	return err
}

// ballotsOnDisk returns the size of the segments of the box inside a replica.
func ballotsOnDisk(replica *devnet.Node) int64 {
	return int64(usage.FolderSize(filepath.Join(replica.BoxDir, "segments")))
}
