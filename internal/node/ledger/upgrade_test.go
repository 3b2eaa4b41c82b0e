package ledger_test

import (
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"
	"unique"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/lab/recordings"
	"github.com/quorumglass/quorumglass/internal/node/ledger"
	"github.com/quorumglass/quorumglass/internal/node/ledger/floor"
)

// A crash is what all the replicas would have left at one moment: their data folders, and their floors.
type crash struct{ data, floors files }

// files are by path. Most are the same from one crash to the next, and so are shared.
type files map[string]unique.Handle[string]

// read adds a file, or all those in a folder.
func (f files) read(disk vfs.FS, path string) {
	if must(disk.Stat(path)).IsDir() {
		for _, name := range must(disk.List(path)) {
			f.read(disk, filepath.Join(path, name))
		}
		return
	}
	file := must(disk.Open(path))
	defer file.Close()
	data := make([]byte, must(file.Stat()).Size())
	must(io.ReadFull(file, data))
	f[path] = unique.Make(string(data))
}

func (f files) writeTo(disk vfs.FS) {
	for path, data := range f {
		must(0, disk.MkdirAll(filepath.Dir(path), 0o700))
		file := must(disk.Create(path, vfs.WriteCategoryUnspecified))
		must(io.WriteString(file, data.Value()))
		must(0, file.Close())
	}
}

func (c crash) equal(other crash) bool {
	return maps.Equal(c.data, other.data) && maps.Equal(c.floors, other.floors)
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// The replicas are killed before each write, and lose power before each sync.
func TestTheUpgradeSurvivesACrashAtEachWrite(t *testing.T) {
	t.Parallel()
	recording := recordings.Unpack(t, "2.0-edition1-stopped")
	crashes := crashesOfUpgrade(t, recording)
	if len(crashes) < 30 {
		t.Fatalf("the upgrade made only %d writes", len(crashes))
	}
	for i, crash := range crashes {
		if testing.Short() && i%15 != 0 {
			continue
		}
		t.Run(fmt.Sprint(i), func(t *testing.T) {
			disk := vfs.NewMem()
			crash.data.writeTo(disk)
			crash.floors.writeTo(vfs.Default)
			bubble.Run(t, lateOn(disk, recording), func(t *testing.T, n *bubble.Network) { upgrade(t, n, recording) })
		})
	}
}

// lateOn resumes a recording when a single tick under the old rules would fail two of its polls.
func lateOn(disk vfs.FS, recording *recordings.Recording) bubble.Config {
	config := recording.Config()
	config.Time, config.Stopped = config.Time.Add(2*time.Minute), true
	config.Replica = func(_ *bubble.Node, c *ledger.Config) { c.UseDisk(disk) }
	return config
}

func upgrade(t *testing.T, n *bubble.Network, recording *recordings.Recording) {
	for _, replica := range n.Replicas {
		replica.Wipe() // of its box, since its own data is on the test's disk
		replica.Start()
	}
	for _, replica := range n.Replicas {
		replica.AwaitReady()
	}
	for _, p := range recording.Polls {
		was := api.Stage(api.Stage_value[p.Stage])
		job := n.AwaitStage(p.ID, was)
		carried, ballots := job.Carried != nil, int(job.GetTurnout().GetBallots())
		if carried != (was <= api.Stage_STAGE_VOTING) || ballots != len(p.Counted) || job.GetFinal().GetFailure().String() != p.Failure {
			t.Errorf("%s is at %v with %d ballots and %v; carried: %v", p.Name, job.Stage, ballots, job.GetFinal().GetFailure(), carried)
		}
	}
}

// crashesOfUpgrade begins once the databases are open, which takes no simulated time.
func crashesOfUpgrade(t *testing.T, recording *recordings.Recording) (crashes []crash) {
	disk := vfs.NewCrashableMem()
	var mu sync.Mutex
	var replicas []*bubble.Node
	var began time.Time
	watched := errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		mu.Lock()
		defer mu.Unlock()
		if op.Kind.ReadOrWrite() != errorfs.OpIsWrite || replicas == nil || !time.Now().After(began) {
			return nil
		}
		left := crash{files{}, files{}}
		for _, replica := range replicas { // first, since a floor is never ahead of the data
			left.floors.read(vfs.Default, filepath.Join(replica.KeysDir, floor.Name))
		}
		kept := vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(0, 0))}
		if op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData {
			kept = vfs.CrashCloneCfg{}
		}
		after := disk.CrashClone(kept)
		for _, replica := range replicas {
			left.data.read(after, replica.DataDir)
		}
		if !slices.ContainsFunc(crashes, left.equal) {
			crashes = append(crashes, left)
		}
		return nil
	}))
	bubble.Run(t, lateOn(watched, recording), func(t *testing.T, n *bubble.Network) {
		for _, replica := range n.Replicas {
			ledger.CopyDurably(disk, replica.DataDir)
		}
		replicas, began = n.Replicas, time.Now()
		upgrade(t, n, recording)
		mu.Lock()
		defer mu.Unlock()
		replicas = nil
	})
	return crashes
}
