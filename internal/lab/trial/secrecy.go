package trial

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/cli/devnet"
	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
	"github.com/quorumglass/quorumglass/internal/lab"
	"github.com/quorumglass/quorumglass/internal/lab/faults"
	"github.com/quorumglass/quorumglass/internal/lab/relay"
	"github.com/quorumglass/quorumglass/internal/lab/workload"
)

// The polls of Secrecy, in order. They are drawn together, and so pin the same epoch keys.
const (
	brief = iota
	lasting
)

// Secrecy robs a network again and again, and tries in the same way each time to
// open single ballots with what it took. One poll ends soon. The other stays open
// over many epochs, and through a restart of all its members.
func Secrecy(profile string) *Trial {
	t := New("secrecy", profile, Polls(1, 12, 8), Polls(1, 12, 50))
	t.OperatorFlags = []string{"--epoch", "5s", "--log-level", "debug"}
	// The brief poll is kept from ending, and so its secrets from being erased, until they are stolen.
	t.Script.Holds = []relay.Hold{{Job: 1}, {Job: 2}} // it may have either number
	t.Script.Play = func(ctx context.Context, scene *lab.Scene) error {
		keys, err := pinnedKeys(ctx, scene)
		if err != nil {
			return err
		}
		early, err := t.robBriefPoll(ctx, scene, keys[brief])
		if err != nil {
			return err
		}
		return t.robLastingPoll(ctx, scene, keys[lasting], early)
	}
	return t
}

// pinnedKeys copies every epoch key that it sees until both polls are drawn, and
// returns those of their committees. Afterwards would be too late.
func pinnedKeys(ctx context.Context, scene *lab.Scene) (pinned [2][]*bfv.OperatorSecret, err error) {
	seen := make(map[bfv.Digest]*bfv.OperatorSecret)
	err = until(ctx, "both polls are drawn", func() (bool, error) {
		drawn := scene.Tracker.Job(brief).GetDrawn() != nil && scene.Tracker.Job(lasting).GetDrawn() != nil
		for _, node := range scene.Network.Operators {
			ring, err := openRing(scene, node)
			if err != nil {
				return false, err
			}
			for _, epoch := range ring.Epochs() {
				if key := ring.Key(epoch); key != nil {
					seen[key.Digest] = key.Secret
				}
			}
		}
		return drawn, nil
	})
	for poll := range pinned {
		for _, member := range scene.Tracker.Job(poll).GetDrawn().GetCommittee() {
			pinned[poll] = append(pinned[poll], seen[bfv.Digest(member.GetKey().GetDigest())])
		}
		if err == nil && slices.Contains(pinned[poll], nil) {
			err = errors.New("a pinned key was never seen on a disk")
		}
	}
	return pinned, err
}

func (t *Trial) robBriefPoll(ctx context.Context, scene *lab.Scene, keys []*bfv.OperatorSecret) (*thief, error) {
	job, err := Reach(ctx, scene, brief, api.Stage_STAGE_PUBLISHING)
	if err != nil {
		return nil, err
	}
	thief, err := newThief(ctx, scene, brief, job, keys)
	if err != nil {
		return nil, err
	}
	operators := scene.Network.Operators
	few, oneMore := steal(folders(operators[:Threshold-1])...), steal(folders(operators[Threshold-1:Threshold])...)
	for _, hold := range t.Script.Holds {
		if err := scene.Relay.Release(hold); err != nil {
			return nil, err
		}
	}
	if _, err := Reach(ctx, scene, brief, api.Stage_STAGE_COMPLETE); err != nil {
		return nil, err
	}
	// All but the operators' own folders: the replicas' keys and data, and every log.
	rest := slices.DeleteFunc(mustGlob(scene.Network.Dir), func(path string) bool { return slices.Contains(folders(operators), path) })
	few = append(few, steal(rest...)...)
	t.rob(thief, "t-1 members' folders, the ledger's, and all logs", few, Threshold-1)
	t.rob(thief, "the same, and one more member's folders", slices.Concat(few, oneMore), Threshold)
	return thief, nil
}

func (t *Trial) robLastingPoll(ctx context.Context, scene *lab.Scene, keys []*bfv.OperatorSecret, early *thief) error {
	early.awaitErasure(ctx, scene)
	loot := steal(scene.Network.Dir)
	response, err := scene.Ledger.GetJob(ctx, &api.GetJobRequest{Id: scene.Tracker.Job(lasting).GetId()})
	if err != nil {
		return err
	}
	job, shared := response.GetJob(), 0
	for _, key := range keys {
		if slices.Contains(early.secrets, key) {
			shared++
		}
	}
	t.Expect(job.GetStage() == api.Stage_STAGE_VOTING && shared >= Threshold, "a second poll stays open on the same epoch keys",
		"it is %s, and pins %d of the first one's keys", job.GetStage().Name(), shared)
	t.rob(early, "every folder and log, against the finished poll", loot, 0)
	thief, err := newThief(ctx, scene, lasting, job, keys)
	if err != nil {
		return err
	}
	t.rob(thief, "the same, against the open poll", loot, Members)

	for _, fault := range killAll(scene) {
		fault.End()
	}
	if job, err = Reach(ctx, scene, lasting, api.Stage_STAGE_COMPLETE); err != nil {
		return err
	}
	epochs, err := epochsSinceDraw(ctx, scene, job)
	t.Expect(err == nil && epochs >= 3, "the open poll completes after all its members restart", "each has had %d or more keys since%s", epochs, Problem(err))
	thief.job = job
	thief.awaitErasure(ctx, scene)
	t.rob(thief, "every folder and log, once that poll has ended", steal(scene.Network.Dir), 0)
	return nil
}

func killAll(scene *lab.Scene) (kills []*faults.Fault) {
	for _, node := range Operators(scene, 1, Members) {
		kills = append(kills, scene.Begin(workload.Kill, node))
	}
	return kills
}

// epochsSinceDraw returns the fewest times that one of a job's members has changed its key.
func epochsSinceDraw(ctx context.Context, scene *lab.Scene, job *api.Job) (uint64, error) {
	fewest := uint64(math.MaxUint64)
	for _, member := range job.GetDrawn().GetCommittee() {
		operator, err := scene.Client.Operator(ctx, member.GetOperator())
		if err != nil {
			return 0, err
		}
		fewest = min(fewest, operator.GetKey().GetEpoch()-member.GetKey().GetEpoch())
	}
	return fewest, nil
}

// awaitErasure gives up in silence: if the secrets are still there, the theft will show it.
func (t *thief) awaitErasure(ctx context.Context, scene *lab.Scene) {
	ctx, cancel := context.WithTimeout(ctx, 30*time.Second)
	defer cancel()
	until(ctx, "the secrets are erased", func() (bool, error) {
		time.Sleep(200 * time.Millisecond)
		return len(t.keysIn(steal(folders(scene.Network.Operators)...))) == 0, nil
	})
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
		"%d files of %d MB hold %d members' secrets, which open %d of %d ballots%s", len(loot), size>>20, len(keys), opened, len(thief.ballots), Problem(err))
}

// Problem describes an error, if there is one, at the end of a finding.
func Problem(err error) string {
	if err == nil {
		return ""
	}
	return fmt.Sprintf(" (%v)", err)
}
