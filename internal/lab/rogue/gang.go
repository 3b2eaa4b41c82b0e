package rogue

import (
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
	"github.com/quorumglass/quorumglass/internal/lab"
	"github.com/quorumglass/quorumglass/internal/lab/impostor"
	"github.com/quorumglass/quorumglass/internal/lab/trial"
	"github.com/quorumglass/quorumglass/internal/net/boxclient"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

// A gang has taken over some operators.
type gang struct {
	*trial.Trial
	scene      *lab.Scene
	network    records.Network
	identities []ed25519.PrivateKey
	// toBoxes has dealings and shares go straight to the boxes. Otherwise a replica relays them.
	toBoxes bool
}

func newGang(t *trial.Trial, scene *lab.Scene) (_ *gang, err error) {
	g := &gang{Trial: t, scene: scene}
	for _, operator := range scene.Network.Operators[:rogues] {
		key, err := seize(scene, operator)
		if err != nil {
			return nil, err
		}
		g.identities = append(g.identities, key)
	}
	g.network, err = records.NewNetwork(scene.Network.Genesis)
	return g, err
}

func (g *gang) write(ctx context.Context, key ed25519.PrivateKey, w *api.Write, attachment []byte) error {
	if !g.toBoxes {
		_, err := g.scene.Ledger.Write(ctx, key, w, attachment)
		return err
	}
	signed, err := records.SignWrite(key, g.network.ID, time.Now().Add(records.MaxLifetime/2), w)
	if err != nil {
		return err
	}
	job, _ := records.ContributionJob(w)
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	return impostor.NewGateway(ctx, g.scene.Network.Genesis, key).Boxes.Carry(ctx, boxclient.Delivery{Job: job, Write: signed, Attachment: attachment})
}

// atBoxes returns the gang as it sends work straight to the boxes.
func (g gang) atBoxes() *gang {
	g.toBoxes = true
	return &g
}

// eitherWay has every second rogue go straight to the boxes.
func (g *gang) eitherWay(rogue int) *gang {
	if rogue%2 == 1 {
		return g.atBoxes()
	}
	return g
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
		if keys[i], err = bfv.ParseOperatorKeyFor(bfv.V3, g.network.Profile, blob); err != nil {
			return nil, err
		}
	}
	context, err := g.network.Job(job)
	if err != nil {
		return nil, err
	}
	return context.Deal(job.MemberNumber(keyfile.Public(g.identities[rogue])), keys)
}

// share makes a rogue's share of any total, with a true proof.
func (g *gang) share(ctx context.Context, job *api.Job, rogue int, of *bfv.Total) (bfv.Share, error) {
	return g.shareAs(ctx, job, keyfile.Public(g.identities[rogue]), of)
}

func (g *gang) shareAs(ctx context.Context, job *api.Job, identity []byte, of *bfv.Total) (bfv.Share, error) {
	context, err1 := g.network.Job(job)
	number, secret, slice, err2 := g.seatOf(ctx, job, identity)
	if err := errors.Join(err1, err2); err != nil {
		return bfv.Share{}, err
	}
	prover, err := context.PrepareShare(bfv.Digest(job.GetKeyed().GetKeyDigest()), number, secret, slice)
	if err != nil {
		return bfv.Share{}, err
	}
	return prover.Answer(of)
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
