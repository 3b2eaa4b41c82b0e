//go:build linux

package main

import (
	"bytes"
	"fmt"
	"io"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A disk stands between a node and its syncs, and in some runs its reads. The kernel stops each fsync and asks this process what to do (seccomp_unotify(2)).
// So the product's own binary can be given a disk that hangs or fails, and we know what a power cut may take from it.
type disk struct {
	node          *node
	hung, failing atomic.Bool
	readFault     atomic.Pointer[readFault]
	launches      chan func()

	mu     sync.Mutex
	synced map[fileID]syncedFile
}

// A fileID outlives a rename, and is not that of a deleted file with the same inode.
type fileID struct {
	inode uint64
	born  unix.StatxTimestamp
}

// A syncedFile is a file as it was at its last sync. Of a large one only the size is kept.
type syncedFile struct {
	size int64
	data []byte
}

const smallFile = 64 << 10

// These are the kernel's seccomp_notif and seccomp_notif_resp.
type (
	stoppedCall struct {
		id                   uint64
		thread, _            uint32
		number, _            uint32
		_, descriptor        uint64
		buffer, size, offset uint64 // of a read
		_                    [2]uint64
	}
	ruling struct {
		id    uint64
		value int64
		errno int32
		flags uint32
	}
)

func (call *stoppedCall) file() string {
	return fmt.Sprintf("/proc/%d/fd/%d", call.thread, int32(call.descriptor))
}

func newDisk(n *node) *disk {
	d := &disk{node: n, launches: make(chan func()), synced: map[fileID]syncedFile{}}
	go func() {
		runtime.LockOSThread() // only this thread has the filter, and what it starts inherits it
		go d.serve(stopCalls(n.watchesReads && n.role != "gateway"))
		for launch := range d.launches {
			launch()
		}
	}()
	return d
}

// stopCalls filters this thread's calls, and returns the descriptor on which they are heard.
func stopCalls(readsToo bool) (listener uintptr) {
	calls, flags := []uint32{unix.SYS_FSYNC, unix.SYS_FDATASYNC}, uintptr(unix.SECCOMP_FILTER_FLAG_NEW_LISTENER)
	if readsToo { // no signal may end a read whose buffer we are filling
		calls, flags = append(calls, unix.SYS_READ, unix.SYS_PREAD64), flags|unix.SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV
	}
	filter := []unix.SockFilter{{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS}} // the call's number
	for i, number := range calls {
		filter = append(filter, unix.SockFilter{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: number, Jt: uint8(len(calls) - i)})
	}
	filter = append(filter, unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ALLOW}, unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_USER_NOTIF})
	program := unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
	must(0, unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0))
	listener, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, flags, uintptr(unsafe.Pointer(&program)))
	if errno != 0 {
		panic("faults of a disk need seccomp's listeners: " + errno.Error())
	}
	return listener
}

// launch starts a node on this disk. Whatever its folders hold by then counts as synced.
func (d *disk) launch(n *node, cmd *exec.Cmd) error {
	for _, path := range n.files() {
		d.note(path)
	}
	return d.start(cmd)
}

// output runs a command beside the node, so that a power cut spares just what that command has synced.
func (d *disk) output(cmd *exec.Cmd) (string, int) {
	var said bytes.Buffer
	cmd.Stdout, cmd.Stderr = &said, &said
	must(0, d.start(cmd))
	cmd.Wait()
	return string(bytes.TrimSpace(said.Bytes())), cmd.ProcessState.ExitCode()
}

func (d *disk) start(cmd *exec.Cmd) error {
	done := make(chan error)
	d.launches <- func() { done <- cmd.Start() }
	return <-done
}

func (d *disk) serve(listener uintptr) {
	for {
		call := new(stoppedCall)
		_, _, errno := unix.Syscall(unix.SYS_IOCTL, listener, unix.SECCOMP_IOCTL_NOTIF_RECV, uintptr(unsafe.Pointer(call)))
		switch {
		case errno != 0:
		case call.number == unix.SYS_READ || call.number == unix.SYS_PREAD64:
			d.ruleOnRead(call).send(listener)
		default:
			go func() { d.ruleOnSync(call).send(listener) }()
		}
	}
}

func (d *disk) ruleOnSync(call *stoppedCall) ruling {
	for d.hung.Load() {
		nap(5)
	}
	if d.failing.Load() {
		return ruling{id: call.id, errno: -int32(unix.EIO)}
	}
	d.note(call.file())
	return ruling{id: call.id, flags: unix.SECCOMP_USER_NOTIF_FLAG_CONTINUE}
}

func (r ruling) send(listener uintptr) {
	unix.Syscall(unix.SYS_IOCTL, listener, unix.SECCOMP_IOCTL_NOTIF_SEND, uintptr(unsafe.Pointer(&r))) // it fails if the caller has died
}

// identify is false of a folder.
func identify(f *os.File) (id fileID, size int64, ok bool) {
	var s unix.Statx_t
	err := unix.Statx(int(f.Fd()), "", unix.AT_EMPTY_PATH, unix.STATX_BASIC_STATS|unix.STATX_BTIME, &s)
	return fileID{s.Ino, s.Btime}, int64(s.Size), err == nil && s.Mode&unix.S_IFMT == unix.S_IFREG
}

func (d *disk) note(path string) {
	f, err := os.Open(path)
	if err != nil {
		return
	}
	defer f.Close()
	d.mu.Lock()
	defer d.mu.Unlock()
	id, size, ok := identify(f)
	if !ok {
		return
	}
	file := syncedFile{size: size}
	if size <= smallFile {
		file.data = must(io.ReadAll(io.LimitReader(f, size)))
	}
	d.synced[id] = file
}

// revert puts a file back as it was at its last sync, and reports whether that changed it. Names, and what was overwritten in a large file, stay.
func (d *disk) revert(path string) bool {
	f := must(os.OpenFile(path, os.O_RDWR, 0))
	defer f.Close()
	d.mu.Lock()
	defer d.mu.Unlock()
	id, size, _ := identify(f)
	was := d.synced[id]
	changed := size > was.size || !bytes.Equal(was.data, must(io.ReadAll(io.LimitReader(f, int64(len(was.data))))))
	must(0, f.Truncate(min(size, was.size)))
	must(f.WriteAt(was.data, 0))
	return changed
}

func (n *node) files() (paths []string) {
	for _, folder := range append(n.dataFolders(), "keys") {
		filepath.WalkDir(n.path(folder), func(path string, d fs.DirEntry, err error) error {
			if err == nil && d.Type().IsRegular() {
				paths = append(paths, path)
			}
			return nil
		})
	}
	return paths
}

func hangDisk(s *strike, n *node) (heal func()) {
	return flagged(&n.disk.hung, s.doubt(n))
}

// failDisk fails every sync. A node may stop for that, and is restarted.
func failDisk(s *strike, n *node) (heal func()) {
	n.mayExit.Store(true)
	mend := flagged(&n.disk.failing, s.doubt(n))
	return func() { mend(); nap(1500); n.mayExit.Store(false) }
}

// cutPower kills a node and takes what it had not synced. Its syncs hang for a moment first, so that there is something to take.
func cutPower(s *strike, n *node) (heal func()) {
	mend := hangDisk(s, n)
	nap(300)
	n.kill(syscall.SIGKILL)
	mend()
	for _, path := range n.files() {
		if n.disk.revert(path) {
			s.count("files that lost unsynced writes")
		}
	}
	return n.start
}
