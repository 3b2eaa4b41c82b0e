package faults

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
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
	// warmingAtOnce bounds how many folders are being copied.
	warmingAtOnce = 5
	// stopWithin bounds the wait for a process that is in the middle of a write.
	stopWithin = 2 * time.Second
)

// mirrors has a copy of each of a node's folders, by the folder's path.
type mirrors map[string]*mirror

// mirror begins a copy of the node's data.
func (n *Node) mirror() (mirrors, error) {
	m := mirrors{}
	for _, folder := range n.folders() {
		to, err := folderBeside(folder, "old-")
		if err != nil {
			return nil, err
		}
		m[folder] = &mirror{from: folder, to: to, copied: map[string]version{}}
	}
	return m, nil
}

func (m mirrors) pass() error {
	var errs []error
	for _, one := range m {
		errs = append(errs, one.pass())
	}
	return errors.Join(errs...)
}

// discard deletes the copies that were not used. One that was has been renamed.
func (m mirrors) discard() {
	for _, one := range m {
		os.RemoveAll(one.to)
	}
}

// warm copies while the node runs. Files come and go under it, and the snapshot makes that good.
func (m mirrors) warm() {
	for range warmPasses {
		m.pass()
	}
}

// snapshot makes a mirror of the node's data folder what a crash at this instant
// would have left. The node is frozen meanwhile, for the time that is returned,
// which is short if the mirror is warm.
func (n *Node) snapshot(m mirrors) (frozen time.Duration, err error) {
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
	mark *mark // nil if it was copied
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
	from, to, v := filepath.Join(m.from, name), filepath.Join(m.to, name), version{info: info, at: now}
	switch {
	case entry.IsDir():
		err = os.MkdirAll(to, 0o700)
	case onlyGrows(name) && info.Size() >= worthMarking:
		v.mark, err = markFile(from, to, info.Size())
	default:
		err = copyFile(from, to, math.MaxInt64)
	}
	if err == nil {
		m.copied[name] = v
	}
	return err
}

// restore puts the snapshot in place of the data folder, once the node is dead and that has been moved to lost.
func (m *mirror) restore(lost string) error {
	var errs []error
	for name, v := range m.copied {
		if v.mark != nil {
			os.Remove(filepath.Join(lost, name)) // if it stays, the file is only copied
			errs = append(errs, v.mark.rewind(filepath.Join(m.to, name)))
		}
	}
	return errors.Join(append(errs, os.Rename(m.to, m.from))...)
}

// copyFile copies at most so many bytes. What was at the destination is left to its other names, if it has any.
func copyFile(from, to string, most int64) error {
	source, err := os.Open(from)
	if err != nil {
		return err
	}
	defer source.Close()
	os.Remove(to) // if it stays, the next step fails
	target, err := os.OpenFile(to, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	_, err = io.Copy(target, io.LimitReader(source, most))
	return errors.Join(err, target.Close())
}
