package rogue

import (
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"path/filepath"
	"sync"
	"sync/atomic"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
	"github.com/quorumglass/quorumglass/internal/lab"
	"github.com/quorumglass/quorumglass/internal/lab/trial"
	"github.com/quorumglass/quorumglass/internal/lab/workload"
	"github.com/quorumglass/quorumglass/internal/node/gateway/members"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

// A gang has taken over some operators: their keys and their streams, and one gateway. The
// history has them as dead, so the checker counts on the honest members alone.
type gang struct {
	*trial.Trial
	scene      *lab.Scene
	network    records.Network
	identities []ed25519.PrivateKey
	hub        *members.Hub

	stopServing func()
	// These are by poll.
	attempts, falsePieces [len(conducts)]atomic.Int64
	captured              [len(conducts)]atomic.Bool
	// pieces holds what the rogues keep, by pieceKey, and the others are by poll.
	pieces, targets, firstVoter sync.Map
	// seen has a ballot that they overheard.
	seen [len(conducts) + 1]chan []byte
}

func newGang(ctx context.Context, t *trial.Trial, scene *lab.Scene) (_ *gang, err error) {
	g := &gang{Trial: t, scene: scene, stopServing: func() {}}
	scene.Begin(workload.Kill, trial.Operators(scene, 1, rogues)...)
	for _, operator := range scene.Network.Operators[:rogues] {
		key, err := keyfile.Read(filepath.Join(operator.KeysDir, "identity.key"))
		if err != nil {
			return nil, err
		}
		g.identities = append(g.identities, key)
	}
	for i := range g.seen {
		g.seen[i] = make(chan []byte, 1)
	}
	g.hub, err = poseAsGateway(ctx, scene)
	if err != nil {
		return nil, err
	}
	g.network, err = records.NewNetwork(scene.Network.Genesis)
	return g, err
}

func (g *gang) target(ctx context.Context, poll int) (*target, error) {
	if t, ok := g.targets.Load(poll); ok {
		return t.(*target), nil
	}
	t, err := newTarget(ctx, g.scene, g.hub, poll)
	if err == nil {
		g.targets.Store(poll, t)
	}
	return t, err
}

func (g *gang) write(ctx context.Context, key ed25519.PrivateKey, w *api.Write, attachment []byte) error {
	_, err := g.scene.Ledger.Write(ctx, key, w, attachment)
	return err
}

func (g *gang) sendDealing(ctx context.Context, key ed25519.PrivateKey, job *api.Job, dealing []byte) error {
	hash := sha256.Sum256(dealing)
	return g.write(ctx, key, &api.Write{Action: &api.Write_Deal{Deal: &api.Deal{Job: job.GetId(), Hash: hash[:]}}}, dealing)
}

func (g *gang) sendShare(ctx context.Context, key ed25519.PrivateKey, job *api.Job, share bfv.Share) error {
	hash := sha256.Sum256(share.Proof)
	give := &api.GiveShare{Job: job.GetId(), Value: share.Value, ProofHash: hash[:]}
	return g.write(ctx, key, &api.Write{Action: &api.Write_GiveShare{GiveShare: give}}, share.Proof)
}

func (g *gang) sendResult(ctx context.Context, job *api.Job, counts []uint64) error {
	return g.write(ctx, g.identities[0], &api.Write{Action: &api.Write_Publish{Publish: &api.Publish{Job: job.GetId(), Counts: counts}}}, nil)
}

// deal makes a rogue's true dealing.
func (g *gang) deal(ctx context.Context, job *api.Job, rogue int) ([]byte, error) {
	request := new(api.GetBlobsRequest)
	for _, m := range job.GetDrawn().GetCommittee() {
		request.Hashes = append(request.Hashes, m.GetKey().GetHash())
	}
	response, err := g.scene.Ledger.GetBlobs(ctx, request)
	if err != nil {
		return nil, err
	}
	keys := make([]*bfv.OperatorKey, len(response.GetBlobs()))
	for i, blob := range response.GetBlobs() {
		if keys[i], err = bfv.ParseOperatorKey(g.network.Profile, blob); err != nil {
			return nil, err
		}
	}
	context, err := g.network.Job(job)
	if err != nil {
		return nil, err
	}
	return context.Deal(job.MemberNumber(keyfile.Public(g.identities[rogue])), keys)
}

// share makes a rogue's share of any ciphertext, with a true proof.
func (g *gang) share(ctx context.Context, job *api.Job, rogue int, of *bfv.Ciphertext) (bfv.Share, error) {
	return g.shareAs(ctx, job, keyfile.Public(g.identities[rogue]), of)
}

func (g *gang) shareAs(ctx context.Context, job *api.Job, identity []byte, of *bfv.Ciphertext) (bfv.Share, error) {
	context, err1 := g.network.Job(job)
	number, secret, slice, err2 := g.seatOf(ctx, job, identity)
	if err := errors.Join(err1, err2); err != nil {
		return bfv.Share{}, err
	}
	prover, err := context.PrepareShare(bfv.Digest(job.GetKeyed().GetKeyDigest()), number, secret, slice)
	if err != nil {
		return bfv.Share{}, err
	}
	return prover.Finish(of, job.GetClosed().GetWithheld())
}

// seatOf returns what a member needs to open its key share.
func (g *gang) seatOf(ctx context.Context, job *api.Job, identity []byte) (number int, secret *bfv.OperatorSecret, slice []byte, err error) {
	number = job.MemberNumber(identity)
	secret, err1 := trial.PinnedKey(g.scene, job.GetDrawn().GetCommittee()[number-1])
	response, err2 := g.scene.Ledger.GetSlices(ctx, &api.GetSlicesRequest{Job: job.GetId(), Members: []uint32{uint32(number)}})
	if err := errors.Join(err1, err2); err != nil {
		return 0, nil, nil, err
	}
	return number, secret, response.GetSlices()[0], nil
}
