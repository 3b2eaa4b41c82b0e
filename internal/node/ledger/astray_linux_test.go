package ledger

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/cli/doctor"
	"github.com/quorumglass/quorumglass/internal/net/hedge"
	"github.com/quorumglass/quorumglass/internal/node/ledger/floor"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

// readiness returns what a process says on /readyz.
func readiness(admin string) (ready bool, why string) {
	response, err := http.Get("http://" + admin + "/readyz")
	if err != nil {
		return false, ""
	}
	defer response.Body.Close()
	body, _ := io.ReadAll(response.Body)
	return response.StatusCode == http.StatusOK, string(body)
}

func TestAProcessThatHasGoneAstraySaysWhyAndIsMendedByTheRunbook(t *testing.T) {
	const stray, reason = 2, "does not extend the last that it signed"
	k := newKeepers(t, 3, 2)
	node := k.nodes[stray]
	node.Kill()
	file, head, err := floor.Open(node.KeysDir)
	k.check(err)
	k.check(file.Write(tlog.Tree{N: head.N + 1, Hash: tlog.RecordHash([]byte("another history"))}))
	k.check(file.Close())
	// The port is on an address of its own, so that no other test takes it meanwhile.
	listener := must(net.Listen("tcp", fmt.Sprintf("127.78.%d.%d:0", os.Getpid()%250, os.Getpid()/250%250+1)))
	k.check(listener.Close())
	admin := listener.Addr().String()
	k.flags = []string{"--admin", admin}
	k.start(stray)

	eventually(t, "/readyz and doctor say why", func() bool {
		ready, why := readiness(admin)
		finding := doctor.Examine(k.ctx, doctor.Config{Genesis: k.genesis, Now: time.Now})[stray]
		return !ready && strings.Contains(why, reason) && !finding.OK && strings.Contains(finding.Detail, reason)
	})
	_, err = k.client.GetAccount(hedge.Pin(k.ctx, stray), &api.GetAccountRequest{Account: keyfile.Public(k.treasury)})
	wantRefusal(t, "a balance", err, api.Reason_REASON_UNAVAILABLE)
	k.awaitTraffic()

	node.Stop()
	k.wipe(node)
	k.check(os.Remove(filepath.Join(node.KeysDir, floor.Name)))
	k.start(stray)
	eventually(t, "it is ready", func() bool {
		ready, _ := readiness(admin)
		return ready
	})
	k.settle()
	k.audit()
}

func TestAReplicaThatMayOpenFewFilesReachesItsPeersAndSaysSo(t *testing.T) {
	k := newKeepers(t, 5, 3)
	k.close()
	node, starved := k.nodes[0], filepath.Join(k.dir, "starved")
	k.check(os.WriteFile(starved, fmt.Appendf(nil, "#!/bin/sh\nulimit -n 128\nexec %q \"$@\"\n", k.binary), 0o700))
	node.Kill()
	node.Install(starved)
	eventually(t, "the script starts", func() bool { return node.Start() == nil }) // another test's child may hold it open
	k.settle()
	if log := string(must(os.ReadFile(node.LogPath))); !strings.Contains(log, "ulimit -n") {
		t.Errorf("its log does not name the limit:\n%s", log)
	}
}
