package faults

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/internal/lab/workload"
)

type fakeProcess struct{ state string }

func (p *fakeProcess) Start() error { p.state = "running"; return nil }
func (p *fakeProcess) Kill()        { p.state = "dead" }
func (p *fakeProcess) Pid() int     { return 0 }

func (p *fakeProcess) Signal(signal syscall.Signal) {
	if p.state != "dead" {
		p.state = map[syscall.Signal]string{syscall.SIGSTOP: "frozen", syscall.SIGCONT: "running"}[signal]
	}
}

func newNode(t *testing.T) (*Node, *fakeProcess) {
	process := &fakeProcess{"running"}
	node := &Node{Process: process, DataDir: filepath.Join(t.TempDir(), "data")}
	if err := os.MkdirAll(filepath.Join(node.DataDir, "sub"), 0o700); err != nil {
		t.Fatal(err)
	}
	return node, process
}

func begin(t *testing.T, node *Node, do workload.Action, oldData mirrors) func() error {
	t.Helper()
	end, err := node.begin(do, oldData)
	if err != nil {
		t.Fatal(err)
	}
	return end
}

func TestOverlappingFaultsCompose(t *testing.T) {
	stateUnder := map[workload.Action]string{workload.Kill: "dead", workload.Wipe: "dead", workload.Pause: "frozen"}
	for _, brief := range []workload.Action{workload.Kill, workload.Wipe, workload.Pause, workload.Slow} {
		for lasting, want := range stateUnder {
			node, process := newNode(t)
			endBrief := begin(t, node, brief, nil)
			endLasting := begin(t, node, lasting, nil)
			if endBrief(); process.state != want {
				t.Errorf("after a %s ends within a %s, the node is %s", brief, lasting, process.state)
			}
			if endLasting(); process.state != "running" {
				t.Errorf("after a %s and a %s, the node is %s", brief, lasting, process.state)
			}
		}
	}
}

func snapshotOf(node *Node) (mirrors, error) {
	m, err := node.mirror()
	if err != nil {
		return nil, err
	}
	m.warm()
	_, err = node.snapshot(m)
	return m, err
}

// A mirror is begun before its snapshot, and other faults may come between.
func TestASnapshotKeepsNothingOfWhatItsMirrorSawEarlier(t *testing.T) {
	node, _ := newNode(t)
	put := func(name, text string) { os.WriteFile(filepath.Join(node.DataDir, name), []byte(text), 0o600) }
	put("sub/log", "early")
	put("sub/gone", "early")
	time.Sleep(2 * clockGrain)
	m, _ := node.mirror()
	m.warm()
	begin(t, node, workload.Wipe, nil)()
	os.Mkdir(filepath.Join(node.DataDir, "sub"), 0o700)
	put("sub/log", "later")

	_, err := node.snapshot(m)
	paths, _ := filepath.Glob(filepath.Join(m[node.DataDir].to, "sub", "*"))
	if text, _ := os.ReadFile(filepath.Join(m[node.DataDir].to, "sub/log")); err != nil || len(paths) != 1 || string(text) != "later" {
		t.Errorf("the snapshot has %v, and the log says %q; the error is %v", paths, text, err)
	}
}

func TestRollbackAndWipe(t *testing.T) {
	node, process := newNode(t)
	put := func(name, text string) { os.WriteFile(filepath.Join(node.DataDir, name), []byte(text), 0o600) }
	contents := func() (all []string) {
		paths, _ := filepath.Glob(filepath.Join(node.DataDir, "sub", "*"))
		for _, path := range paths {
			text, _ := os.ReadFile(path)
			all = append(all, string(text))
		}
		return all
	}
	put("sub/log", "old")
	old, err := snapshotOf(node)
	if err != nil || process.state != "running" {
		t.Fatalf("after a snapshot the node is %s; the error is %v", process.state, err)
	}
	put("sub/log", "new")
	put("sub/more", "newer")

	begin(t, node, workload.Rollback, old)()
	if got := contents(); !slices.Equal(got, []string{"old"}) {
		t.Errorf("after a rollback the folder holds %q", got)
	}
	begin(t, node, workload.Wipe, nil)()
	if entries, err := os.ReadDir(node.DataDir); err != nil || len(entries) > 0 {
		t.Errorf("after a wipe the folder holds %v; the error is %v", entries, err)
	}
}

func TestAReplicasBoxLosesItsDataToo(t *testing.T) {
	node, _ := newNode(t)
	node.BoxDir = node.DataDir + "-box"
	ballots := filepath.Join(node.BoxDir, "ballots")
	os.Mkdir(node.BoxDir, 0o700)
	os.WriteFile(ballots, []byte("old"), 0o600)
	old, err := snapshotOf(node)
	if err != nil {
		t.Fatal(err)
	}
	os.WriteFile(ballots, []byte("newer"), 0o600)

	begin(t, node, workload.Rollback, old)()
	if text, err := os.ReadFile(ballots); string(text) != "old" {
		t.Errorf("after a rollback the box has %q; the error is %v", text, err)
	}
	begin(t, node, workload.Wipe, nil)()
	if entries, err := os.ReadDir(node.BoxDir); err != nil || len(entries) > 0 {
		t.Errorf("after a wipe the box has %v; the error is %v", entries, err)
	}
}

func TestANodeWithNoFolderCanLoseIt(t *testing.T) {
	for _, do := range []workload.Action{workload.Wipe, workload.Rollback} {
		node := &Node{Process: &fakeProcess{"running"}, DataDir: filepath.Join(t.TempDir(), "gateway-1", "data")}
		var old mirrors
		if do == workload.Rollback {
			old, _ = snapshotOf(node)
		}
		begin(t, node, do, old)()
	}
}

func TestMirrorFollowsChangesBetweenPasses(t *testing.T) {
	m := mirror{from: t.TempDir(), to: t.TempDir(), copied: map[string]version{}}
	os.WriteFile(filepath.Join(m.from, "changed"), []byte("one"), 0o600)
	os.WriteFile(filepath.Join(m.from, "deleted"), nil, 0o600)
	m.pass()
	os.WriteFile(filepath.Join(m.from, "changed"), []byte("two"), 0o600)
	os.Remove(filepath.Join(m.from, "deleted"))
	if err := m.pass(); err != nil {
		t.Fatal(err)
	}
	entries, _ := os.ReadDir(m.to)
	if text, _ := os.ReadFile(filepath.Join(m.to, "changed")); string(text) != "two" || len(entries) != 1 {
		t.Errorf("the copy has %v, and the changed file holds %q", entries, text)
	}
}

func TestAReplicasLargeFilesAreNotCopiedUntilTheRollback(t *testing.T) {
	node, _ := newNode(t)
	os.Mkdir(filepath.Join(node.DataDir, "db"), 0o700)
	log, gone := filepath.Join(node.DataDir, "db/log"), filepath.Join(node.DataDir, "db/gone")
	text := bytes.Repeat([]byte("0123456789"), worthMarking)
	early, late := text[:2*worthMarking], text[:3*worthMarking]
	os.WriteFile(gone, early, 0o600)
	os.WriteFile(log, early, 0o600)
	first, _ := snapshotOf(node)
	live, _ := os.Stat(log)
	if kept, _ := os.Stat(filepath.Join(first[node.DataDir].to, "db/log")); !os.SameFile(live, kept) {
		t.Error("the snapshot has a copy")
	}
	os.WriteFile(log, late, 0o600)
	second, _ := snapshotOf(node)
	os.WriteFile(log, text, 0o600)
	os.Remove(gone)

	// Going back to the one must not spoil the other.
	for i, want := range [][]byte{early, late} {
		begin(t, node, workload.Rollback, []mirrors{first, second}[i])()
		grown, _ := os.ReadFile(log)
		deleted, _ := os.ReadFile(gone)
		if !bytes.Equal(grown, want) || !bytes.Equal(deleted, early) {
			t.Errorf("rollback %d left files of %d and %d bytes, not %d and %d", i+1, len(grown), len(deleted), len(want), len(early))
		}
	}
}

func TestAMarkedFileThatIsWrittenOverSpoilsTheRollback(t *testing.T) {
	node, _ := newNode(t)
	os.Mkdir(filepath.Join(node.DataDir, "db"), 0o700)
	log := filepath.Join(node.DataDir, "db/log")
	os.WriteFile(log, make([]byte, worthMarking), 0o600)
	old, _ := snapshotOf(node)
	os.WriteFile(log, bytes.Repeat([]byte{1}, worthMarking), 0o600)
	if _, err := node.begin(workload.Rollback, old); err == nil {
		t.Error("it passed for the file as it was")
	}
}
