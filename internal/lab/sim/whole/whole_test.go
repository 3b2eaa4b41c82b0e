package whole

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/cryptotest"

	"golang.org/x/sync/errgroup"

	"github.com/quorumglass/quorumglass/internal/lab/check"
	"github.com/quorumglass/quorumglass/internal/lab/sim"
	"github.com/quorumglass/quorumglass/internal/lab/sim/overlay"
)

var (
	// A sweep finds what a few seeds do not, and replays exactly (journal/simulation.md). It is off because it needs
	// a build of its own, and seconds for each seed. Turn it on after a change to a node or to the client.
	count = flag.Uint64("seeds", 0, "how many seeds TestSweep runs")
	first = flag.Uint64("seed", 1, "the first of those")
	// This shows that a sweep can fail. It is off because each mutant needs a build. Turn it on after a change to this package.
	runMutants = flag.Bool("mutants", false, "build and sweep each mutant, which takes some minutes")
)

// TestSchedules runs on Go's own scheduler, and so does not replay exactly. TestSweep does.
func TestSchedules(t *testing.T) {
	for _, seed := range []uint64{2, 3, 4, 5, 6, 8} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			play(t, draw(seed))
		})
	}
}

// TestOneSeed is what each process of a sweep runs.
func TestOneSeed(t *testing.T) {
	cryptotest.SetGlobalRandom(t, *first)
	s := draw(*first)
	if polls, trace := play(t, s); !t.Failed() {
		complete := slices.DeleteFunc(polls, func(p *check.Poll) bool { return !p.Complete() })
		t.Logf("%v%scomplete: %d", s, trace, len(complete))
	}
}

func TestALoneReplicaThatIsCutOffLosesNobody(t *testing.T) {
	t.Parallel()
	s := sim.Quiet(1, 1, 1, 10, 10)
	s.Faults = []sim.Fault{{At: 4, For: 7, Do: sim.Cut, Whom: sim.Leader, Count: 1}}
	if polls, trace := play(t, s); !t.Failed() && (polls[0].Lost > 0 || polls[0].Record.Warns() || *polls[0].Record.Sealed < 11) {
		t.Errorf("%d voters were lost, or the seal did not wait, or warns:\n%s", polls[0].Lost, trace)
	}
}

func TestSweep(t *testing.T) {
	edits := repeatable(t)
	if overlay.Flag(t, edits...); *count == 0 {
		return
	}
	binary, failed, complete, full := build(t, edits), 0, 0, 0
	sweep(t.Context(), t, binary, *first, *count, func(seed uint64, output, violation string) {
		if *count == 1 {
			t.Log(output)
		}
		if violation != "" {
			failed++
			t.Errorf("seed %d: %s", seed, violation)
		} else if !strings.Contains(output, "complete: 0") {
			complete++
		}
		if strings.Contains(output, ": Overloaded") {
			full++
		}
		if seed%replayEvery == 0 && traceOf(output) != traceOf(runSeed(t.Context(), t, binary, seed)) {
			t.Errorf("seed %d gave two traces", seed)
		}
	})
	t.Logf("%d schedules, of which %d failed, %d completed a poll, and %d filled a queue", *count, failed, complete, full)
}

// replayEvery is how often a sweep makes sure that seeds still replay.
const replayEvery = 10

var traceLine = regexp.MustCompile(`(?m)^ +\d+\.\d{3}  .*`)

func traceOf(output string) string { return strings.Join(traceLine.FindAllString(output, -1), "\n") }

// repeatable returns the edits that take all chance out of Go's runtime, if it has one processor and collects no garbage.
func repeatable(t *testing.T) []overlay.Edit {
	root, err := exec.Command("go", "env", "GOROOT").Output()
	if err != nil {
		t.Fatal(err)
	}
	edit := func(file, old, new string) overlay.Edit {
		return overlay.Edit{File: filepath.Join(strings.TrimSpace(string(root)), "src", file), Old: old, New: new}
	}
	return []overlay.Edit{
		// Hashes, maps and math/rand draw from one fixed stream, whichever thread asks.
		edit("runtime/rand.go", "globalRand.state.Init(*seed)", "globalRand.state.Init([32]byte{}); oneStream.Init([32]byte{1})"),
		edit("runtime/rand.go", "var readRandomFailed bool", "var readRandomFailed bool\nvar oneStream chacha8rand.State"),
		edit("runtime/rand.go", "c := &mp.chacha8", "c := &oneStream"),
		edit("runtime/rand.go", "mp.cheaprand = rand()", "mp.cheaprand = seed[0]"),
		// So do select, and timers that are due together.
		edit("runtime/select.go", "cheaprandn(uint32(norder + 1))", "randn(uint32(norder + 1))"),
		edit("runtime/time.go", "t.rand = cheaprand()", "t.rand = rand32()"),
		// Addresses differ from run to run, so all hash alike. A map can then hold only some hundreds of them.
		edit("runtime/alg.go", "func alginit() {", "func alginit() {\nfor i := range hashkey { hashkey[i] = uintptr(bootstrapRand()) }\n}\nfunc _() {"),
		edit("runtime/hash64.go", "\ta := r8(p)\n", "a := r8(p)\nif inheap(a) { a = 0 }\n"),
		edit("internal/runtime/maps/map.go", "m.globalDepth++", `if m.globalDepth++; m.globalDepth > 20 { fatal("too many pointers in a map") }`),
		edit("runtime/synctest.go", "func synctestRun(f func()) {", "func synctestRun(f func()) {\ngetg().m.p.ptr().schedtick = 0"),
		// Real time preempts no goroutine, and changes no mutex's order.
		edit("runtime/proc.go", "func retake(now int64) uint32 {", "func retake(now int64) uint32 {\nif now != 0 { return 0 }"),
		edit("internal/sync/mutex.go", "starvationThresholdNs = 1e6", "starvationThresholdNs = 1e18"),
	}
}

func build(t *testing.T, edits []overlay.Edit) (binary string) {
	binary = filepath.Join(t.TempDir(), "whole.test")
	if output, err := exec.CommandContext(t.Context(), "go", "test", "-c", "-vet=off", overlay.Flag(t, edits...), "-o", binary).CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
	return binary
}

// runSeed gives a seed a process of its own, so that nothing that ran before bears on it.
func runSeed(ctx context.Context, t *testing.T, binary string, seed uint64) (output string) {
	dir := filepath.Join(filepath.Dir(binary), fmt.Sprint(seed))
	if err := os.Mkdir(dir, 0o700); err != nil {
		t.Error(err)
	}
	defer os.RemoveAll(dir)
	cmd := exec.CommandContext(ctx, binary, "-test.run=^TestOneSeed$", "-test.v", "-test.timeout=2m", fmt.Sprint("-seed=", seed))
	cmd.Dir, cmd.Env = dir, []string{"GOMAXPROCS=1", "GOGC=off", "GOMEMLIMIT=3GiB", "TMPDIR=."}
	said, _ := cmd.CombinedOutput() // what it says shows how it ended
	return string(said)
}

var complaint = regexp.MustCompile(`(VIOLATION|panic|fatal error|after \dm0s|\S+ ended): .*`)

// sweep reports one seed at a time, in no particular order, until ctx ends.
func sweep(ctx context.Context, t *testing.T, binary string, first, count uint64, report func(seed uint64, output, violation string)) {
	var seeds errgroup.Group
	var reporting sync.Mutex
	seeds.SetLimit(runtime.GOMAXPROCS(0))
	defer seeds.Wait()
	for seed := first; seed < first+count && ctx.Err() == nil; seed++ {
		seeds.Go(func() error {
			output, violation := runSeed(ctx, t, binary, seed), ""
			if !strings.HasSuffix(output, "\nPASS\n") {
				violation = cmp.Or(complaint.FindString(output), "it failed")
			}
			reporting.Lock()
			defer reporting.Unlock()
			if ctx.Err() == nil {
				report(seed, output, violation)
			}
			return nil
		})
	}
}
