package main

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/internal/cli/devnet/devnettest"
	"github.com/quorumglass/quorumglass/internal/lab/history"
	"github.com/quorumglass/quorumglass/internal/lab/report"
)

const asLab = "QUORUMGLASS_TEST_AS_LAB"

func TestMain(m *testing.M) {
	if os.Getenv(asLab) != "" {
		main()
		return
	}
	os.Exit(m.Run())
}

func command(ctx context.Context, t *testing.T, args ...string) error {
	root := newRoot()
	root.SetArgs(args)
	root.SetOut(t.Output())
	root.SetErr(t.Output())
	return root.ExecuteContext(ctx)
}

func product(t *testing.T) string {
	if testing.Short() || runtime.GOOS != "linux" {
		t.Skip("this plays a workload on real processes, in real time, on Linux")
	}
	return devnettest.Binary(t)
}

func readReport(t *testing.T, path string) (r report.Report) {
	t.Helper()
	text, err := os.ReadFile(path)
	if err := errors.Join(err, json.Unmarshal(text, &r)); err != nil {
		t.Fatal(err)
	}
	return r
}

// leftBehind lists the files in dir, and the processes whose arguments name it.
func leftBehind(dir string) []string {
	left, _ := filepath.Glob(filepath.Join(dir, "*"))
	processes, _ := filepath.Glob("/proc/*/cmdline")
	for _, path := range processes {
		if args, _ := os.ReadFile(path); strings.Contains(string(args), dir) {
			left = append(left, string(args))
		}
	}
	return left
}

func TestSmoke(t *testing.T) {
	bin, data, out := product(t), t.TempDir(), t.TempDir()
	reportPath, historyPath := filepath.Join(out, "smoke.json"), filepath.Join(out, "smoke.history.jsonl")
	run := []string{"run", "../../workloads/smoke.json", "--bin", bin, "--dir", data, "--report", reportPath}
	if err := command(t.Context(), t, run...); err != nil {
		t.Fatal(err)
	}
	if left := leftBehind(data); len(left) > 0 {
		t.Errorf("left behind: %q", left)
	}
	r := readReport(t, reportPath)
	if !r.OK || r.Polls.Complete != 6 || r.Polls.Failed["TooFewBallots"] != 1 || r.Faults.Landed != 4 {
		t.Errorf("the report has %+v and %+v", r.Polls, r.Faults)
	}
	for _, kind := range []string{history.Ledger, history.Operator, history.Gateway, history.Client} {
		if r.CPU[kind] <= 0 || r.PeakPSS[kind] <= 0 {
			t.Errorf("the %s used %v s and %v MB", kind, r.CPU[kind], r.PeakPSS[kind])
		}
	}
	if len(r.Ledger.Returns) == 0 || len(r.Ledger.Growth) == 0 || r.Ledger.Growth[len(r.Ledger.Growth)-1].Leaves == 0 {
		t.Errorf("the report has %+v of the ledger", r.Ledger)
	}
	if page, _ := os.ReadFile(filepath.Join(out, "smoke.html")); !strings.Contains(string(page), "kill ledger-leader") {
		t.Error("the page does not show the faults")
	}

	if err := command(t.Context(), t, "check", historyPath); err != nil {
		t.Errorf("judged again, the history gives: %v", err)
	}
	// Had every operator been dead throughout, no poll could have got this far.
	outside := filepath.Join(out, "faults.jsonl")
	var lines []byte
	for i := range 24 {
		lines = fmt.Appendf(lines, `{"fault": {"do": "kill", "nodes": ["operator-%d"], "from": -1}}`+"\n", i+1)
	}
	if err := os.WriteFile(outside, lines, 0o644); err != nil {
		t.Fatal(err)
	}
	if err := command(t.Context(), t, "check", historyPath, outside); !errors.Is(err, errDoesNotCount) {
		t.Errorf("with a fault log that contradicts it, the history gives: %v", err)
	}
}

func TestShardsApart(t *testing.T) {
	reportPath := filepath.Join(t.TempDir(), "shards.json")
	if err := command(t.Context(), t, "run", "testdata/shards.json", "--bin", product(t), "--dir", t.TempDir(), "--report", reportPath); err != nil {
		t.Fatal(err)
	}
	if r := readReport(t, reportPath); r.Polls.Complete != 2 || r.Faults.Landed != 4 || r.CPU[history.Box] <= 0 || r.Bytes.Kept[history.Box] == 0 {
		t.Errorf("the report has %+v, %+v and %+v", r.Polls, r.Faults, r.Resources)
	}
}

func TestVotesAreChangedAndACloseMoved(t *testing.T) {
	reportPath := filepath.Join(t.TempDir(), "changes.json")
	if err := command(t.Context(), t, "run", "testdata/changes.json", "--bin", product(t), "--dir", t.TempDir(), "--report", reportPath); err != nil {
		t.Fatal(err)
	}
	if r := readReport(t, reportPath); r.Polls.Complete != 1 || r.Ballots.Sent["change"] <= 20 {
		t.Errorf("the report has %+v and %+v", r.Polls, r.Ballots)
	}
}

func TestAKilledLabLeavesNothing(t *testing.T) {
	data := t.TempDir()
	cmd := exec.Command(os.Args[0], "run", "testdata/brief.json", "--bin", product(t), "--dir", data)
	cmd.Env = append(os.Environ(), asLab+"=1")
	progress, err := cmd.StderrPipe()
	if err := errors.Join(err, cmd.Start()); err != nil {
		t.Fatal(err)
	}
	for lines := bufio.NewScanner(progress); lines.Scan() && !strings.HasPrefix(lines.Text(), "playing"); {
	}
	if len(leftBehind(data)) < 11 {
		t.Error("the network is not running")
	}
	cmd.Process.Kill()
	cmd.Wait()
	for deadline := time.Now().Add(time.Minute); len(leftBehind(data)) > 0; time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("left behind: %q", leftBehind(data))
		}
	}
}

func TestManyMachines(t *testing.T) {
	bin, out := product(t), t.TempDir()
	subnet := fmt.Sprintf("127.%d.%d.", 1+rand.IntN(254), rand.IntN(256))
	east, west := subnet+"1", subnet+"2"
	both, folder := east+","+west, filepath.Join(out, "network")
	if err := command(t.Context(), t, "prepare", "testdata/brief.json", folder, "--bin", bin, "--ledgers", both, "--gateways", both, "--operators", both); err != nil {
		t.Fatal(err)
	}

	start := fmt.Sprint(time.Now().Add(10 * time.Second).Unix())
	check := []string{"check", "--report", filepath.Join(out, "report.json")}
	machine := func(ctx context.Context, group *sync.WaitGroup, args ...string) {
		path := filepath.Join(out, fmt.Sprintf("%d.jsonl.zst", len(check)))
		check = append(check, path)
		group.Go(func() {
			if err := command(ctx, t, append(args, "--start", start, "--history", path)...); err != nil {
				t.Errorf("%v: %v", args, err)
			}
		})
	}
	var hosts, players sync.WaitGroup
	hosting, stopHosts := context.WithCancel(t.Context())
	machine(hosting, &hosts, "host", folder, east, "--bin", bin)
	machine(hosting, &hosts, "host", folder, west, "--bin", bin, "--data", filepath.Join(out, "west"))
	machine(t.Context(), &players, "play", folder, "--part", "0/2")
	machine(t.Context(), &players, "play", folder, "--part", "1/2")
	players.Wait()
	stopHosts()
	hosts.Wait()

	if err := command(t.Context(), t, check...); err != nil {
		t.Fatal(err)
	}
	if r := readReport(t, check[2]); r.Polls.Complete != 2 || r.Ballots.Valid != 45 || r.Faults.Landed != 4 {
		t.Errorf("the report has %+v, %+v and %+v", r.Polls, r.Ballots, r.Faults)
	}
}
