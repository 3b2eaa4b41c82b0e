package faults

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"
)

const (
	// clockGrain is more than the error in a file's modification time.
	clockGrain = 100 * time.Millisecond
	// warmPasses are made while the node runs. Each leaves less for the next.
	warmPasses = 3
	// A replica's folder takes seconds to copy, so that begins warmLead seconds early.
	warmLead = 15
	// warmingAtOnce is all the replicas that there can be.
	warmingAtOnce = 5
	// stopWithin bounds the wait for a process that is in the middle of a write.
	stopWithin = 2 * time.Second
)

// mirror begins a copy of the node's data folder.
func (n *Node) mirror() (*mirror, error) {
	to, err := n.folderBeside("old-")
	return &mirror{from: n.DataDir, to: to, copied: map[string]version{}}, err
}

// warm copies while the node runs. Files come and go under it, and the snapshot makes that good.
func (m *mirror) warm() {
	for range warmPasses {
		m.pass()
	}
}

// snapshot makes a mirror of the node's data folder what a crash at this instant
// would have left. The node is frozen meanwhile, for the time that is returned,
// which is short if the mirror is warm.
func (n *Node) snapshot(m *mirror) (frozen time.Duration, err error) {
	start := time.Now()
	n.freeze()
	defer n.thaw()
	awaitStopped(n.Process.Pid())
	n.mu.Lock() // another fault must not swap the folder now
	defer n.mu.Unlock()
	err = m.pass()
	return time.Since(start), err
}

// awaitStopped waits until every thread has acted on a SIGSTOP.
func awaitStopped(pid int) {
	for deadline := time.Now().Add(stopWithin); time.Now().Before(deadline); time.Sleep(200 * time.Microsecond) {
		threads, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/stat", pid))
		running := false
		for _, path := range threads {
			stat, err := os.ReadFile(path)
			running = running || err == nil && !strings.Contains(string(stat), ") T ") && !strings.Contains(string(stat), ") Z ")
		}
		if !running {
			return
		}
	}
}

type mirror struct {
	from, to string
	copied   map[string]version
}

// A version is a file as it was when its copying began.
type version struct {
	info fs.FileInfo
	at   time.Time
}

// pass brings the copy up to date.
func (m *mirror) pass() error {
	present := map[string]bool{}
	var errs []error
	fs.WalkDir(os.DirFS(m.from), ".", func(name string, entry fs.DirEntry, err error) error {
		if err == nil {
			present[name] = true
			err = m.update(name, entry)
		}
		if name != "." { // a node that has stored nothing may have no folder yet
			errs = append(errs, err)
		}
		return nil
	})
	for name := range m.copied {
		if !present[name] {
			delete(m.copied, name)
			errs = append(errs, os.RemoveAll(filepath.Join(m.to, name)))
		}
	}
	return errors.Join(errs...)
}

func (m *mirror) update(name string, entry fs.DirEntry) error {
	now := time.Now()
	info, err := entry.Info()
	if err != nil {
		return err
	}
	last, have := m.copied[name]
	if have && os.SameFile(last.info, info) && info.ModTime().Before(last.at.Add(-clockGrain)) {
		return nil
	}
	if entry.IsDir() {
		err = os.MkdirAll(filepath.Join(m.to, name), 0o700)
	} else {
		err = copyFile(filepath.Join(m.from, name), filepath.Join(m.to, name))
	}
	if err == nil {
		m.copied[name] = version{info, now}
	}
	return err
}

func copyFile(from, to string) error {
	source, err := os.Open(from)
	if err != nil {
		return err
	}
	defer source.Close()
	target, err := os.OpenFile(to, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	_, err = io.Copy(target, source)
	return errors.Join(err, target.Close())
}
