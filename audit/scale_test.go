package audit_test

import (
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/quorumglass/quorumglass/internal/cli/devnet"
	"github.com/quorumglass/quorumglass/internal/cli/devnet/devnettest"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/client/observing"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
)

var (
	// Times an audit at full size: 3.8 s for 50,000 ballots (journal/audit-archive.md). Off, because it takes
	// minutes and gigabytes. Turn it on after a change to how an audit fetches or checks.
	scaleBallots = flag.Int("ballots", 0, "run TestScale with this many ballots")
	scaleVoting  = flag.Duration("voting", time.Minute, "how long TestScale's poll is open")
)

// TestScale reports what the audit and export commands take for a large poll at
// the standard profile. It needs about 170 KB of disk for each ballot.
//
//	go test ./audit -run Scale -v -ballots 50000
func TestScale(t *testing.T) {
	if *archivesToTime != "" {
		writeArchivesToTime(t)
		return
	}
	if *scaleBallots == 0 {
		t.Skip("no -ballots")
	}
	ctx, binary := t.Context(), devnettest.Binary(t)
	network := devnettest.Start(t, devnet.Config{Binary: binary, Profile: "standard", Gateways: 2, Stakes: devnet.EqualStakes(10)})
	f := &fixture{network: network, client: must(client.New(client.Config{Genesis: network.Genesis, Gateways: network.GatewayURLs()}))}
	f.id = must(organising.New(f.client).Request(ctx, network.Treasury, spec(network, 10, uint32(*scaleBallots), *scaleVoting)))
	poll := must(voting.New(f.client).Open(ctx, f.id))

	var voters errgroup.Group
	voters.SetLimit(400)
	for serial := range uint32(*scaleBallots) {
		voters.Go(func() error {
			_, err := voting.New(f.client).Cast(ctx, must(poll.Make(organising.New(f.client).Issue(network.Treasury, f.id, serial, 1), []voting.Answer{{0}})).Data)
			return err
		})
	}
	must(0, voters.Wait())
	observer := observing.New(f.client).NewObserver()
	defer observer.Close()
	t.Log(must(observer.Await(ctx, f.id)).Job.GetTurnout())

	archive := filepath.Join(t.TempDir(), "poll.zip")
	for _, args := range [][]string{{"audit", "1"}, {"audit", "1", "--quick"}, {"export", "1", "-o", archive}, {"audit", archive}} {
		command := exec.CommandContext(ctx, binary, args...)
		command.Env = append(os.Environ(),
			"QUORUMGLASS_GENESIS="+network.GenesisPath, "QUORUMGLASS_GATEWAY="+strings.Join(network.GatewayURLs(), ","))
		start := time.Now()
		if output, err := command.CombinedOutput(); err != nil {
			t.Fatalf("%v: %v\n%s", args, err, output)
		}
		state := command.ProcessState
		t.Logf("%v: %.2f s, %.1f CPU-s, peak %d MB", args, time.Since(start).Seconds(), (state.UserTime() + state.SystemTime()).Seconds(), peakMB(state))
	}
}

// peakMB is never below what the test itself held when it started the process,
// since Linux carries the peak across exec. So it overstates a quick audit.
func peakMB(state *os.ProcessState) int64 {
	peak := int64(state.SysUsage().(*syscall.Rusage).Maxrss)
	if runtime.GOOS == "darwin" {
		return peak / 1e6 // in bytes there, and in KiB elsewhere
	}
	return peak * 1024 / 1e6
}
