package devnettest

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/quorumglass/quorumglass/internal/cli/devnet"
)

// HangWrites blocks a replica's writes in the kernel, for 45 s or until the test ends. It takes
// a lease on PROMISES. The next scrub waits to open that, and every write waits for the scrub.
// So the replica needs a short --scrub-rest.
func HangWrites(t *testing.T, replica *devnet.Node) {
	t.Helper()
	file, err := os.Create(filepath.Join(replica.DataDir, "leased"))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { file.Close() })
	if _, err := unix.FcntlInt(file.Fd(), unix.F_SETLEASE, unix.F_WRLCK); err != nil {
		t.Fatal("cannot take a lease on a file:", err)
	}
	if err := os.Rename(file.Name(), filepath.Join(replica.DataDir, "PROMISES")); err != nil {
		t.Fatal(err)
	}
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(25 * time.Millisecond) {
		lease, err := unix.FcntlInt(file.Fd(), unix.F_GETLEASE, 0)
		if err == nil && lease != unix.F_WRLCK {
			return
		}
	}
	t.Fatal("the replica never waited for the file")
}
