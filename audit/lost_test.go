package audit_test

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/cli/devnet"
	"github.com/quorumglass/quorumglass/internal/cli/devnet/devnettest"
	"github.com/quorumglass/quorumglass/internal/net/ledgerclient"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

// "poll show" and the console warn of a poll whose members have lost their keys. Nobody lies here.
func TestTheClientDropsTheMembersThatLostTheirKeys(t *testing.T) {
	t.Parallel()
	binary := devnettest.Binary(t)
	s := startSite(t, devnet.Config{Binary: binary, Gateways: 1, Stakes: devnet.EqualStakes(3)})
	id, _ := s.vote(spec(s.Network, 3, 10, time.Hour), 0, 0)

	// Two of the three lose their keys, so the poll, at 2 of 3, can never be decrypted.
	for _, node := range s.Operators[:2] {
		node.Kill()
		must(0, os.Remove(filepath.Join(node.KeysDir, "epoch-1.key")))
		must(0, os.RemoveAll(filepath.Join(node.KeysDir, "poll-1.key"))) // which it may not have stored yet
		must(0, node.Start())
	}
	ledger := ledgerclient.New(s.Genesis, ledgerclient.Options{})
	defer ledger.Close()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	for records.PresenceOf(must(ledger.GetJob(ctx, &api.GetJobRequest{Id: id})).GetJob(), nil).Danger != records.Doomed {
		time.Sleep(100 * time.Millisecond)
	}
	time.Sleep(2 * time.Second) // so that no gateway is behind

	if job := must(s.honest.Job(ctx, id)); records.PresenceOf(job, nil).Danger != records.Doomed {
		t.Errorf("the ledger says that the poll is doomed, and the console's record has lost = %v", job.GetLost())
	}
	show := exec.CommandContext(ctx, binary, "poll", "show", fmt.Sprint(id))
	show.Env = append(os.Environ(), "QUORUMGLASS_GENESIS="+s.GenesisPath, "QUORUMGLASS_GATEWAY="+s.GatewayURLs()[0])
	if text := string(must(show.Output())); !strings.Contains(text, "Warning") {
		_, members, _ := strings.Cut(text, "Members")
		line, _, _ := strings.Cut(members, "\n")
		t.Errorf("poll show gives no warning, and says %q", strings.TrimSpace(line))
	}
}
