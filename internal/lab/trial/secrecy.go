package trial

import (
	"bytes"
	"context"
	"encoding/base64"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/api/apiconnect"
	"github.com/quorumglass/quorumglass/client"
	"github.com/quorumglass/quorumglass/internal/cli/devnet"
	"github.com/quorumglass/quorumglass/internal/crypto/ballot"
	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
	"github.com/quorumglass/quorumglass/internal/lab"
	"github.com/quorumglass/quorumglass/internal/lab/relay"
	"github.com/quorumglass/quorumglass/internal/net/rpc"
	"github.com/quorumglass/quorumglass/internal/node/operator/keyring"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

// Secrecy robs a network three times, and tries in the same way each time to
// open single ballots with what it took.
func Secrecy(profile string) *Trial {
	t := New("secrecy", profile, Polls(1, 12, 8))
	t.OperatorFlags = []string{"--epoch", "5s", "--log-level", "debug"}
	// The poll is kept from ending, and so its keys from being erased, until they are stolen.
	t.Script.Holds = []relay.Hold{{Job: 1}}
	t.Script.Play = func(ctx context.Context, scene *lab.Scene) error {
		job, err := Reach(ctx, scene, 0, api.Stage_STAGE_PUBLISHING)
		if err != nil {
			return err
		}
		thief, err := newThief(ctx, scene, job)
		if err != nil {
			return err
		}
		operators := scene.Network.Operators
		few, oneMore := steal(folders(operators[:Threshold-1])...), steal(folders(operators[Threshold-1:Threshold])...)
		if err := scene.Relay.Release(t.Script.Holds[0]); err != nil {
			return err
		}
		if _, err := Reach(ctx, scene, 0, api.Stage_STAGE_COMPLETE); err != nil {
			return err
		}
		// All but the operators' own folders: the replicas' keys and data, and every log.
		rest := slices.DeleteFunc(mustGlob(scene.Network.Dir), func(path string) bool { return slices.Contains(folders(operators), path) })
		few = append(few, steal(rest...)...)
		t.rob(thief, "t-1 members' folders, the ledger's, and all logs", few, Threshold-1)
		t.rob(thief, "the same, and one more member's folders", slices.Concat(few, oneMore), Threshold)

		erasing, cancel := context.WithTimeout(ctx, 30*time.Second)
		defer cancel()
		until(erasing, "the keys are erased", func() (bool, error) { // if they are not, the theft will show it
			time.Sleep(200 * time.Millisecond)
			return len(thief.keysIn(steal(folders(operators)...))) == 0, nil
		})
		t.rob(thief, "every folder and log, once the epoch is over", steal(scene.Network.Dir), 0)
		return nil
	}
	return t
}

func mustGlob(dir string) []string {
	paths, _ := filepath.Glob(filepath.Join(dir, "*")) // fails only for a bad pattern
	return paths
}

func folders(nodes []*devnet.Node) (paths []string) {
	for _, node := range nodes {
		paths = append(paths, filepath.Dir(node.KeysDir))
	}
	return paths
}

// steal reads every file under the paths. Files come and go as it does so.
func steal(paths ...string) (loot [][]byte) {
	for _, root := range paths {
		filepath.WalkDir(root, func(path string, _ fs.DirEntry, _ error) error {
			if data, err := os.ReadFile(path); err == nil {
				loot = append(loot, data)
			}
			return nil
		})
	}
	return loot
}

func (t *Trial) rob(thief *thief, what string, loot [][]byte, wantKeys int) {
	keys, size := thief.keysIn(loot), 0
	for _, file := range loot {
		size += len(file)
	}
	opened, err := thief.open(keys)
	wantOpened := 0
	if wantKeys >= Threshold {
		wantOpened = len(thief.ballots)
	}
	t.Expect(err == nil && len(thief.ballots) > 0 && len(keys) == wantKeys && opened == wantOpened, what,
		"%d files of %d MB hold %d keys, which open %d of %d ballots%s", len(loot), size>>20, len(keys), opened, len(thief.ballots), Problem(err))
}

// Problem describes an error, if there is one, at the end of a finding.
func Problem(err error) string {
	if err == nil {
		return ""
	}
	return fmt.Sprintf(" (%v)", err)
}

// A thief has all that is public of a poll. It also has two gifts, so that it
// cannot fail for want of skill: it knows a member's key on sight, in any file,
// and it knows a voter's vote when it has found it.
type thief struct {
	job     *api.Job
	context *bfv.Job
	slices  [][]byte
	ballots []*ballot.Ballot

	secrets []*bfv.OperatorSecret // by member, from 0
	votes   map[uint32][]uint64
}

func newThief(ctx context.Context, scene *lab.Scene, job *api.Job) (*thief, error) {
	opened, err := scene.Client.Open(ctx, job.GetId())
	if err != nil {
		return nil, err
	}
	crypto := opened.Crypto()
	t := &thief{job: job, context: crypto.Job, votes: map[uint32][]uint64{}}
	request := &api.GetSlicesRequest{Job: job.GetId()}
	for i, m := range job.GetDrawn().GetCommittee() {
		key, err := PinnedKey(scene, m)
		if err != nil {
			return nil, err
		}
		t.secrets, request.Members = append(t.secrets, key), append(request.Members, uint32(i+1))
	}
	response, err := scene.Ledger.GetSlices(ctx, request)
	if err != nil {
		return nil, err
	}
	t.slices = response.GetSlices()

	submissions := scene.Plan.Polls[0].Submissions()
	gateway := apiconnect.NewGatewayServiceClient(http.DefaultClient, scene.Network.GatewayURLs()[0], rpc.ClientOptions())
	for number := range job.GetTurnout().GetBatches() {
		batch, err := gateway.GetBallots(ctx, &api.GetBallotsRequest{Job: job.GetId(), Batch: number})
		if err != nil {
			return nil, err
		}
		for _, data := range batch.GetBallots() {
			b, err := crypto.Verify(data)
			if err != nil {
				return nil, err
			}
			t.ballots = append(t.ballots, b)
			voter, answers := bfv.Voter{Weight: b.Weight, Group: b.Group}, []client.Answer{submissions[b.Serial].Answer}
			t.votes[b.Serial], err = t.context.Params().Counts(voter, answers)
			if err != nil {
				return nil, err
			}
		}
	}
	return t, nil
}

// PinnedKey reads from a member's own folder the epoch key that its job pinned.
func PinnedKey(scene *lab.Scene, m *api.Member) (*bfv.OperatorSecret, error) {
	network, err := records.NewNetwork(scene.Network.Genesis)
	if err != nil {
		return nil, err
	}
	dir := scene.Network.Operator(m.GetOperator()).KeysDir
	ring, err := keyring.Open(dir, network.Profile, network.ID)
	if errors.Is(err, fs.ErrNotExist) { // the member erased another epoch's key between the listing and the reading
		ring, err = keyring.Open(dir, network.Profile, network.ID)
	}
	if err != nil {
		return nil, err
	}
	key := ring.Key(m.GetKey().GetEpoch())
	if key == nil {
		return nil, errors.New("a member no longer has the key that its job pinned")
	}
	return key.Secret, nil
}

// keysIn returns the members whose keys are in the loot, as bytes or as text.
func (t *thief) keysIn(loot [][]byte) (members []int) {
	for i, secret := range t.secrets {
		seed := secret.Seed()
		forms := []string{
			string(seed), hex.EncodeToString(seed), fmt.Sprint(seed),
			base64.RawStdEncoding.EncodeToString(seed), base64.RawURLEncoding.EncodeToString(seed),
		}
		if slices.ContainsFunc(loot, func(file []byte) bool {
			return slices.ContainsFunc(forms, func(form string) bool { return bytes.Contains(file, []byte(form)) })
		}) {
			members = append(members, i+1)
		}
	}
	return members
}

// open decrypts each ballot with the given members' keys, and counts those that
// it gets right. It tries the keys alone, and with the others' published shares
// of the total to make up a threshold.
func (t *thief) open(members []int) (opened int, err error) {
	for _, b := range t.ballots {
		var values []bfv.MemberValue
		for _, number := range members {
			prover, err := t.context.PrepareShare(bfv.Digest(t.job.GetKeyed().GetKeyDigest()), number, t.secrets[number-1], t.slices[number-1])
			if err != nil {
				return 0, err
			}
			share, err := prover.Finish(b.Ciphertext, nil)
			if err != nil {
				return 0, err
			}
			values = append(values, bfv.MemberValue{Member: number, Value: share.Value})
		}
		alone := len(values)
		for _, share := range t.job.GetShares() {
			if number := int(share.GetMember()); len(values) < Threshold && !slices.Contains(members, number) {
				values = append(values, bfv.MemberValue{Member: number, Value: share.GetValue()})
			}
		}
		if slices.ContainsFunc([][]bfv.MemberValue{values[:alone], values}, func(values []bfv.MemberValue) bool {
			params := *t.context.Params()
			params.Threshold = len(values)                            // or it would not even try
			counts, _ := params.Tally(b.Ciphertext.C0(), nil, values) // what it cannot decode it has not opened
			return slices.Equal(counts, t.votes[b.Serial])
		}) {
			opened++
		}
	}
	return opened, nil
}
