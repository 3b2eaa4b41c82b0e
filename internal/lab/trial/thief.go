package trial

import (
	"bytes"
	"context"
	"encoding/base64"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/cli/devnet"
	"github.com/quorumglass/quorumglass/internal/crypto/ballot"
	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
	"github.com/quorumglass/quorumglass/internal/lab"
	"github.com/quorumglass/quorumglass/internal/lab/impostor"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
	"github.com/quorumglass/quorumglass/internal/node/operator/keyring"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

// A thief has all that is public of a poll. It also has two gifts, so that it
// cannot fail for want of skill: it knows a member's secret on sight, in any file,
// and it knows a voter's vote when it has found it.
type thief struct {
	job     *api.Job
	context *bfv.Job
	slices  [][]byte
	ballots []*ballot.Ballot

	// Either of a member's secrets will do. They are by member, from 0.
	secrets  []*bfv.OperatorSecret
	openings []*bfv.Opening
	votes    map[uint32][]uint64
}

func newThief(ctx context.Context, scene *lab.Scene, poll int, job *api.Job, secrets []*bfv.OperatorSecret) (*thief, error) {
	opened, err := voting.New(scene.Client).Open(ctx, job.GetId())
	if err != nil {
		return nil, err
	}
	crypto := opened.Crypto()
	t := &thief{job: job, context: crypto.Job, secrets: secrets, votes: map[uint32][]uint64{}}
	request := &api.GetSlicesRequest{Job: job.GetId()}
	for i := range secrets {
		request.Members = append(request.Members, uint32(i+1))
	}
	response, err := scene.Ledger.GetSlices(ctx, request)
	if err != nil {
		return nil, err
	}
	t.slices = response.GetSlices()
	for _, member := range job.GetDrawn().GetCommittee() {
		opening, err := storedOpening(ctx, scene, job, member)
		if err != nil {
			return nil, err
		}
		t.openings = append(t.openings, opening)
	}

	submissions := scene.Plan.Polls[poll].Submissions()
	if t.ballots, err = Ballots(ctx, scene, crypto, job); err != nil {
		return nil, err
	}
	for _, b := range t.ballots {
		t.votes[b.Serial], err = t.context.Params().Counts(b.Stub.AsVoter(), []voting.Answer{submissions[b.Serial].Answer})
		if err != nil {
			return nil, err
		}
	}
	return t, nil
}

func openRing(scene *lab.Scene, node *devnet.Node) (*keyring.Ring, error) {
	network, err := records.NewNetwork(scene.Network.Genesis)
	if err != nil {
		return nil, err
	}
	ring, err := keyring.Open(node.KeysDir, network.Profile, network.ID)
	if errors.Is(err, fs.ErrNotExist) { // the member erased a secret between the listing and the reading
		return keyring.Open(node.KeysDir, network.Profile, network.ID)
	}
	return ring, err
}

// PinnedKey reads from a member's own folder the epoch key that its job pinned.
func PinnedKey(scene *lab.Scene, m *api.Member) (*bfv.OperatorSecret, error) {
	ring, err := openRing(scene, scene.Network.Operator(m.GetOperator()))
	if err != nil {
		return nil, err
	}
	key := ring.Key(m.GetKey().GetEpoch())
	if key == nil {
		return nil, errors.New("a member no longer has the key that its job pinned")
	}
	return key.Secret, nil
}

// storedOpening waits for the one in a member's own folder. Its secret is random, so it cannot be made again.
func storedOpening(ctx context.Context, scene *lab.Scene, job *api.Job, m *api.Member) (opening *bfv.Opening, err error) {
	ctx, cancel := context.WithTimeout(ctx, 30*time.Second)
	defer cancel()
	seat := keyring.Seat{Job: job.GetId(), Digest: bfv.Digest(job.GetDrawn().GetJobDigest()), Epoch: m.GetKey().GetEpoch(), KeyDigest: bfv.Digest(m.GetKey().GetDigest())}
	err = until(ctx, "a member has stored its opening", func() (bool, error) {
		ring, err := openRing(scene, scene.Network.Operator(m.GetOperator()))
		if err == nil && ring.Keeps(seat) {
			opening, err = ring.Opening(seat)
		}
		return opening != nil, err
	})
	return opening, err
}

// A find is one member's secret: its epoch key, or else its opening.
type find struct {
	member   int
	epochKey bool
}

// keysIn returns a find for each member that has a secret in the loot.
func (t *thief) keysIn(loot [][]byte) (finds []find) {
	for i, secret := range t.secrets {
		epochKey := hasSeed(loot, secret.Seed())
		if epochKey || hasSeed(loot, t.openings[i].Bytes()[:bfv.SeedSize]) {
			finds = append(finds, find{i + 1, epochKey})
		}
	}
	return finds
}

// hasSeed looks for a seed as bytes and as text.
func hasSeed(loot [][]byte, seed []byte) bool {
	forms := []string{
		string(seed), hex.EncodeToString(seed), fmt.Sprint(seed),
		base64.RawStdEncoding.EncodeToString(seed), base64.RawURLEncoding.EncodeToString(seed),
	}
	return slices.ContainsFunc(loot, func(file []byte) bool {
		return slices.ContainsFunc(forms, func(form string) bool { return bytes.Contains(file, []byte(form)) })
	})
}

func (t *thief) prover(f find) (*bfv.ShareProver, error) {
	if !f.epochKey {
		return t.context.ResumeShare(t.openings[f.member-1])
	}
	return t.context.PrepareShare(bfv.Digest(t.job.GetKeyed().GetKeyDigest()), f.member, t.secrets[f.member-1], t.slices[f.member-1])
}

// open decrypts each ballot with the given members' keys, and counts those that
// it gets right. It tries the keys alone, and with the others' published shares
// of the total to make up a threshold.
func (t *thief) open(finds []find) (opened int, err error) {
	finds = finds[:min(len(finds), Threshold)]
	for _, b := range t.ballots {
		total, err := impostor.AsTotal(t.context.Params(), t.job, b.Ciphertext)
		if err != nil {
			return 0, err
		}
		var values []bfv.MemberValue
		for _, f := range finds {
			prover, err := t.prover(f)
			if err != nil {
				return 0, err
			}
			share, err := prover.Answer(total)
			if err != nil {
				return 0, err
			}
			values = append(values, bfv.MemberValue{Member: f.member, Value: share.Value})
		}
		alone := len(values)
		for _, share := range t.job.GetShares() {
			number := int(share.GetMember())
			if len(values) < Threshold && !slices.ContainsFunc(finds, func(f find) bool { return f.member == number }) {
				values = append(values, bfv.MemberValue{Member: number, Value: share.GetValue()})
			}
		}
		if slices.ContainsFunc([][]bfv.MemberValue{values[:alone], values}, func(values []bfv.MemberValue) bool {
			params := *t.context.Params()
			params.Threshold = len(values)                     // or it would not even try
			counts, _ := params.Tally(total.C0(), nil, values) // what it cannot decode it has not opened
			return slices.Equal(counts, t.votes[b.Serial])
		}) {
			opened++
		}
	}
	return opened, nil
}
