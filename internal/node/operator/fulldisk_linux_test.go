package operator_test

import (
	"io"
	"net"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/quorumglass/quorumglass/internal/cli/devnet"
)

// limitFiles has the kernel refuse a process's writes beyond a size, much as on a full disk.
func limitFiles(n *network, node *devnet.Node, size uint64) {
	n.check(unix.Prlimit(node.Pid(), unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: size, Max: unix.RLIM_INFINITY}, nil))
}

// For three seconds, in which its key is due to be renewed, the operator can make
// files and cannot make them grow. That is how a full disk behaves.
func TestKeysAreRenewedAgainAfterAFullDisk(t *testing.T) {
	n := start(t, devnet.Config{}, 2, "--epoch", "2s")
	node := n.Operators[0]
	n.eventually("it renewed its key", func() bool { return n.record(node).Key.Epoch > 1 })
	var room unix.Rlimit
	n.check(unix.Prlimit(node.Pid(), unix.RLIMIT_FSIZE, nil, &room))
	n.check(unix.Prlimit(node.Pid(), unix.RLIMIT_FSIZE, &unix.Rlimit{Max: room.Max}, nil))
	time.Sleep(3 * time.Second)
	n.check(unix.Prlimit(node.Pid(), unix.RLIMIT_FSIZE, &room, nil))

	last := n.record(node).Key.Epoch
	if !within(30*time.Second, func() bool { return n.record(node).Key.Epoch > last }) {
		files, _ := os.ReadDir(node.KeysDir)
		t.Fatalf("fifteen epochs after there was room again, epoch %d is still in use; the folder has %v", last, files)
	}
}

// The disk is full when a new epoch key is due, and is then freed.
func TestAnOperatorRenewsItsKeyOnceItsFullDiskIsFreed(t *testing.T) {
	n := start(t, devnet.Config{}, 1, "--epoch", "2s")
	node := n.Operators[0]
	limitFiles(n, node, 0)
	time.Sleep(5 * time.Second) // a renewal falls due, and fails
	stuckAt := n.record(node).Key.Epoch
	limitFiles(n, node, unix.RLIM_INFINITY)

	if !within(40*time.Second, func() bool { return n.record(node).Key.Epoch > stuckAt }) {
		t.Fatalf("20 epochs after the disk was freed, the key is still that of epoch %d, and is still on the disk: %v",
			stuckAt, n.ring(node).Key(stuckAt) != nil)
	}
}

// An admin is the address of an operator's endpoints.
type admin string

// withAdmin restarts an operator with its endpoints, and waits until it is ready.
func (n *network) withAdmin(node *devnet.Node) admin {
	// The port is on an address of its own, so that no other test takes it meanwhile.
	listener, err := net.Listen("tcp", "127.0.0.77:0")
	n.check(err)
	n.check(listener.Close())
	a := admin(listener.Addr().String())
	*n.flags = []string{"--admin", string(a)}
	n.restart(func(*devnet.Node) {}, node)
	n.eventually("it was ready", a.isWell)
	return a
}

func (a admin) get(path string) (status int, text string) {
	response, err := (&http.Client{Timeout: patience}).Get("http://" + string(a) + path)
	if err != nil {
		return 0, ""
	}
	defer response.Body.Close()
	body, _ := io.ReadAll(response.Body)
	return response.StatusCode, string(body)
}

func (a admin) isWell() bool {
	status, _ := a.get("/readyz")
	_, metrics := a.get("/metrics")
	return status == http.StatusOK && strings.Contains(metrics, "\nquorumglass_operator_disk_failing 0")
}

// blamesDisk reports whether the operator is not ready for some reason, and has the metric set that the alert watches.
func (a admin) blamesDisk(reason string) func() bool {
	return func() bool {
		status, text := a.get("/readyz")
		_, metrics := a.get("/metrics")
		return status != http.StatusOK && strings.Contains(text, reason) && strings.Contains(metrics, "\nquorumglass_operator_disk_failing 1")
	}
}

func TestAnOperatorWithAFullDiskIsNotReady(t *testing.T) {
	n := start(t, devnet.Config{}, 1)
	node := n.Operators[0]
	admin := n.withAdmin(node)
	limitFiles(n, node, 0)
	n.eventually("it said that its keys folder was full", admin.blamesDisk("the keys folder cannot be written"))
	limitFiles(n, node, unix.RLIM_INFINITY)
	n.eventually("it was ready again", admin.isWell)
}
