package ledger

import (
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/quorumglass/quorumglass/internal/cli/devnet"
	"github.com/quorumglass/quorumglass/internal/cli/devnet/devnettest"
)

// The kernel refuses a real process's writes, much as on a full disk.
func TestAProcessThatCannotWriteStops(t *testing.T) {
	if testing.Short() {
		t.Skip("starts processes")
	}
	t.Parallel()
	network := devnettest.Start(t, devnet.Config{Ledgers: 3})
	b := openBank(worldOf(t, network))
	b.awaitTraffic()
	victim := network.Ledgers[b.settle()]

	// The limit is on offsets, so it must spare the end of the process's own log.
	if err := unix.Prlimit(victim.Pid(), unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: 64 << 10, Max: 64 << 10}, nil); err != nil {
		t.Fatal(err)
	}
	eventually(t, "the replica stops", func() bool { return victim.Crashed() != nil })
	if report := victim.Crashed().Error(); !strings.Contains(report, "disk failure") || !strings.Contains(report, "file too large") || strings.Contains(report, "goroutine ") {
		t.Errorf("the replica did not say clearly why it stopped: %s", report)
	}
	b.awaitTraffic()
	if err := victim.Start(); err != nil {
		t.Fatal(err)
	}
	b.settle()
	b.audit()
}
