package operator_test

import (
	"bytes"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/internal/cli/devnet"
	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
	"github.com/quorumglass/quorumglass/internal/lab/bugtest"
)

// fastBinary builds the product for a machine whose clock is 40 days fast. The
// first time takes a few minutes, since nearly all the library depends on package time.
func fastBinary(t *testing.T) string {
	root, err := exec.Command("go", "env", "GOROOT").Output()
	original := filepath.Join(strings.TrimSpace(string(root)), "src", "time", "time.go")
	source, _ := os.ReadFile(original)
	const now = "sec, nsec, mono := runtimeNow()\n"
	if err != nil || !bytes.Contains(source, []byte(now)) {
		t.Fatalf("%s does not read the clock as this test expects (%v); change the test to suit this Go", original, err)
	}
	dir := t.TempDir()
	changed, overlay, binary := filepath.Join(dir, "time.go"), filepath.Join(dir, "overlay.json"), filepath.Join(dir, "quorumglass")
	os.WriteFile(changed, bytes.Replace(source, []byte(now), []byte(now+"sec += 40 * 86400\n"), 1), 0o600)
	text, _ := json.Marshal(map[string]any{"Replace": map[string]string{original: changed}})
	os.WriteFile(overlay, text, 0o600)
	build := exec.Command("go", "build", "-trimpath", "-overlay", overlay, "-o", binary, "github.com/quorumglass/quorumglass/cmd/quorumglass")
	build.Env = append(os.Environ(), "CGO_ENABLED=0")
	if output, err := build.CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
	return binary
}

// Every replica is honest. A member starts with a wrong clock, and for its first
// five seconds reaches only one replica of the three.
func TestAWrongClockAloneStopsNoRenewal(t *testing.T) {
	bugtest.Heavy(t)
	fast := fastBinary(t)
	n := start(t, devnet.Config{Ledgers: 3}, 2)
	p := n.open(2, 2, briefly, patience)
	p.vote(1, 2)
	p.expectTally()

	var shut atomic.Bool
	*n.flags = []string{"--epoch", "2s", "--ledgers", strings.Join([]string{
		n.Ledgers[0].Address, n.serveAs(1, relay{n.replicaClient(1)}, &shut), n.serveAs(2, relay{n.replicaClient(2)}, &shut),
	}, ",")}
	for i, member := range p.members {
		shut.Store(i == 1) // the first member, which reaches all three, is the control
		n.restart(func(*devnet.Node) { member.Install(fast) }, member)
		time.Sleep(5 * time.Second)
		shut.Store(false)
		last := n.record(member).Key.Epoch
		if !within(30*time.Second, func() bool { return n.record(member).Key.Epoch > last+2 }) {
			ring := n.ring(member)
			t.Errorf("member %d has stopped renewing its key, which is dated %v ahead", i+1, time.Until(ring.Key(ring.Latest()).Created).Round(time.Hour))
		}
	}
}

func TestAKeyDatedByAFastClockIsRenewed(t *testing.T) {
	n := start(t, devnet.Config{}, 1)
	node := n.Operators[0]
	n.restart(func(*devnet.Node) {
		_, err := n.ring(node).Generate(bfv.V2, 2, time.Now().Add(40*24*time.Hour))
		n.check(err)
		*n.flags = []string{"--epoch", "1s"}
	}, node)
	n.eventually("the key from the future was replaced", func() bool { return n.record(node).Key.Epoch > 2 })
}
