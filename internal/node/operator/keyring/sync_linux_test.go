package keyring

import (
	"errors"
	"os"
	"path/filepath"
	"runtime"
	"testing"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
	"github.com/quorumglass/quorumglass/internal/lab/bugtest"
)

func dirtyPages(t *testing.T, path string) uint64 {
	file := must(os.Open(path))
	defer file.Close()
	var stat unix.Cachestat_t
	if err := unix.Cachestat(uint(file.Fd()), new(unix.CachestatRange), &stat, 0); err != nil {
		bugtest.Lack(t, "the call cachestat: "+err.Error())
	}
	return stat.Dirty
}

// writeUnsynced leaves a file that is only in memory. The kernel may write it out at any time, so that may take some tries.
func writeUnsynced(t *testing.T, path string, data []byte) {
	for range 100 {
		os.Remove(path)
		if err := os.WriteFile(path, data, 0o600); err != nil {
			t.Fatal(err)
		}
		if dirtyPages(t, path) > 0 {
			return
		}
	}
	bugtest.Lack(t, "a file system that shows what has been synced")
}

// The last process wrote a key, and was killed before it synced that. The next one offers it to the ledger.
func TestAKeyFoundAtTheStartIsNotSynced(t *testing.T) {
	made, dir := must(open(t.TempDir()).Generate(bfv.V2, 1, time.Now())), t.TempDir()
	path := filepath.Join(dir, filepath.Base(made.path))
	writeUnsynced(t, path, must(os.ReadFile(made.path)))
	ring := open(dir)
	if err := ring.Secure(seatOf(ring.Key(1), 1)); err != nil {
		t.Fatal(err)
	}
	if dirty := dirtyPages(t, path); dirty > 0 {
		t.Errorf("the key is ready to be registered, and Secure passes, with %d of its pages only in memory", dirty)
	}
}

// withFailing does some work on a thread of its own, on which these system calls fail.
func withFailing(t *testing.T, work func(), calls ...uint32) {
	filter := []unix.SockFilter{{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS}} // the call's number
	for _, call := range calls {
		filter = append(filter,
			unix.SockFilter{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: call, Jf: 1},
			unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ERRNO | uint32(unix.EIO)})
	}
	filter = append(filter, unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ALLOW})
	program := &unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
	done := make(chan unix.Errno)
	go func() {
		runtime.LockOSThread() // for good, so that the thread ends with this goroutine
		unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0)
		_, _, errno := unix.Syscall(unix.SYS_PRCTL, unix.PR_SET_SECCOMP, unix.SECCOMP_MODE_FILTER, uintptr(unsafe.Pointer(program)))
		if errno == 0 {
			work()
		}
		done <- errno
	}()
	if errno := <-done; errno != 0 {
		bugtest.Lack(t, "seccomp filters: "+errno.Error())
	}
}

// A member erases, at a poll's end, what Polls lists.
func TestAPollsSecretIsLeftIfItsSyncFailed(t *testing.T) {
	ring := open(t.TempDir())
	seat := seatOf(must(ring.Generate(bfv.V2, 1, time.Now())), 9)
	var err error
	withFailing(t, func() { err = ring.Keep(seat, testOpening()) }, unix.SYS_FSYNC)
	if err == nil || ring.Keeps(seat) {
		t.Fatal("an opening that was not synced counts as kept")
	}
	for _, job := range ring.Polls() {
		check(t, ring.Forget(job))
	}
	if _, err := os.Stat(ring.path(pollFormat, seat.Job)); err == nil {
		t.Error("the poll's file is still there")
	}
}

// The files are sound. The disk fails for a moment, and the member stops before it has looked again.
func TestAMendingOnAFailingDiskDestroysASoundKey(t *testing.T) {
	ring := open(t.TempDir())
	seat := seatOf(must(ring.Generate(bfv.V2, 1, time.Now())), 9)
	check(t, ring.Keep(seat, testOpening()))
	check(t, ring.Answer(seat, bfv.Digest{1}))
	var err error
	withFailing(t, func() { _, err = ring.Mend() }, unix.SYS_READ, unix.SYS_PREAD64, unix.SYS_FSYNC)
	if err == nil {
		t.Error("files that can be neither read nor synced were called secure")
	}
	again := open(ring.dir)
	if again.Pinned(seat) == nil || !again.Keeps(seat) {
		t.Fatal("a secret has gone")
	}
	if err := again.Answer(seat, bfv.Digest{2}); !errors.Is(err, ErrOtherTotal) {
		t.Errorf("another total got %v", err)
	}
}

// A crash could otherwise leave a sound secret without its answers.
func TestASecretIsWrittenAgainOnlyOnceItsAnswersAreSynced(t *testing.T) {
	ring := open(t.TempDir())
	key := must(ring.Generate(bfv.V2, 1, time.Now()))
	check(t, ring.Answer(seatOf(key, 9), bfv.Digest{1}))
	check(t, os.Remove(key.path))
	withFailing(t, func() { ring.Mend() }, unix.SYS_FSYNC)
	if open(ring.dir).Key(1) != nil {
		t.Error("the secret was written, though no sync has worked")
	}
	must(ring.Mend())
	if err := open(ring.dir).Answer(seatOf(key, 9), bfv.Digest{2}); !errors.Is(err, ErrOtherTotal) {
		t.Errorf("another total got %v", err)
	}
}
