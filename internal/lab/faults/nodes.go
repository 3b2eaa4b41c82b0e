// Package faults strikes nodes as a plan says, and logs what it did.
//
// On several machines, each runs the whole plan and comes to the same targets. It
// signals only its own nodes, and cuts the others off only from its own relay.
package faults

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"time"

	"github.com/quorumglass/quorumglass/internal/lab/workload"
)

// A slow node runs for slowRun out of every slowPeriod.
const (
	slowPeriod = 200 * time.Millisecond
	slowRun    = slowPeriod / 10
)

// Process is a node's process, over all of its restarts.
type Process interface {
	Start() error
	// Kill returns once the process is gone.
	Kill()
	Signal(syscall.Signal)
	// Pid is 0 while there is no process.
	Pid() int
}

// Node is something to strike. Faults on it may overlap: it runs only while none
// of them says otherwise.
type Node struct {
	Name, Kind, Address string
	Identity            []byte
	// Process is nil for a node on another machine.
	Process Process
	DataDir string
	// BoxDir, if set, is the folder of the box inside a replica. It shares DataDir's fate.
	BoxDir string

	mu           sync.Mutex
	dead, frozen int // how many faults keep it so
	killedAt     time.Time
}

// begin puts a local node under a fault, other than a cut, and returns what ends
// it. A rollback needs the snapshot to go back to.
func (n *Node) begin(do workload.Action, oldData mirrors) (end func() error, err error) {
	switch {
	case do.EndsProcess():
		return n.revive, n.kill(do, oldData)
	case do == workload.Pause:
		n.freeze()
		return func() error { n.thaw(); return nil }, nil
	default:
		return n.slow(), nil
	}
}

func (n *Node) kill(do workload.Action, oldData mirrors) error {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.dead++
	n.killedAt = time.Now()
	n.Process.Kill()
	if !do.LosesData() {
		return nil
	}
	var errs []error
	for _, folder := range n.folders() {
		errs = append(errs, lose(folder, do, oldData[folder]))
	}
	return errors.Join(errs...)
}

func (n *Node) folders() []string {
	if n.BoxDir == "" {
		return []string{n.DataDir}
	}
	return []string{n.DataDir, n.BoxDir}
}

// lose empties a dead node's folder, or rolls it back.
func lose(folder string, do workload.Action, oldData *mirror) error {
	// Deleting gigabytes takes a while, so the folder is only set aside here.
	trash, err := folderBeside(folder, "lost-")
	if err != nil {
		return err
	}
	lost := filepath.Join(trash, "data")
	if err := os.Rename(folder, lost); err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	go os.RemoveAll(trash)
	switch {
	case do != workload.Rollback:
		return os.Mkdir(folder, 0o700)
	case oldData == nil:
		return errors.New("there is no snapshot to go back to")
	}
	return oldData.restore(lost)
}

// lastKilled returns when the node was last sent SIGKILL. That is when it stopped
// answering; the kernel can take a tenth of a second more to clear it away.
func (n *Node) lastKilled() time.Time {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.killedAt
}

// folderBeside makes a folder from or to which another can be renamed.
func folderBeside(folder, prefix string) (string, error) {
	parent := filepath.Dir(folder)
	if err := os.MkdirAll(parent, 0o700); err != nil { // a gateway has no folder at all
		return "", err
	}
	return os.MkdirTemp(parent, prefix)
}

func (n *Node) revive() error {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.dead--; n.dead > 0 {
		return nil
	}
	err := n.Process.Start()
	if n.frozen > 0 {
		n.Process.Signal(syscall.SIGSTOP)
	}
	return err
}

func (n *Node) freeze() {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.frozen++; n.frozen == 1 {
		n.Process.Signal(syscall.SIGSTOP)
	}
}

func (n *Node) thaw() {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.frozen--; n.frozen == 0 {
		n.Process.Signal(syscall.SIGCONT)
	}
}

func (n *Node) slow() (end func() error) {
	ctx, cancel := context.WithCancel(context.Background())
	var throttle sync.WaitGroup
	sleep := func(d time.Duration) {
		select {
		case <-ctx.Done():
		case <-time.After(d):
		}
	}
	throttle.Go(func() {
		for ctx.Err() == nil {
			n.freeze()
			sleep(slowPeriod - slowRun)
			n.thaw()
			sleep(slowRun)
		}
	})
	return func() error {
		cancel()
		throttle.Wait()
		return nil
	}
}
