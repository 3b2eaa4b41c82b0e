package party

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/quorumglass/quorumglass/internal/cli/command"
	"github.com/quorumglass/quorumglass/internal/cli/doctor"
	"github.com/quorumglass/quorumglass/internal/node/ledger/home"
	"github.com/quorumglass/quorumglass/internal/protocol/era"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/sys/durable"
	"github.com/quorumglass/quorumglass/internal/sys/sleep"
)

// As in the units.
const restartAfter, stopTimeout = 2 * time.Second, 45 * time.Second

// run keeps the folder's nodes running until ctx ends.
func (f folder) run(ctx context.Context, logs io.Writer) error {
	program, err := os.Executable()
	if err != nil {
		return err
	}
	var mu sync.Mutex
	log := func(kind, line string) {
		mu.Lock()
		defer mu.Unlock()
		fmt.Fprintf(logs, "%-8s  %s\n", kind, line)
	}
	var running sync.WaitGroup
	for _, kind := range kinds {
		if left := f.path(operator, "keys", "left"); kind == operator && home.Exists(left) { // as in its unit
			log(kind, "has left the network; to stake again, remove "+left)
			continue
		}
		running.Go(func() {
			// An operator that has left exits with 0, and must not join again.
			for err := f.runNode(ctx, program, kind, log); ctx.Err() == nil && (err != nil || kind != operator); err = f.runNode(ctx, program, kind, log) {
				log(kind, fmt.Sprintf("ended (%v); starting it again", err))
				_ = sleep.For(ctx, restartAfter) // then it is not started
			}
		})
	}
	running.Wait()
	return nil
}

func (f folder) runNode(ctx context.Context, program, kind string, log func(kind, line string)) error {
	node := exec.CommandContext(ctx, program, kind, "--config", kind+".conf")
	node.Dir, node.WaitDelay, node.SysProcAttr = string(f), stopTimeout, diesWithParent()
	// An organiser's settings, such as a genesis, would outrank the files.
	node.Env = slices.DeleteFunc(node.Environ(), func(variable string) bool { return strings.HasPrefix(variable, "QUORUMGLASS_") })
	node.Cancel = func() error { return node.Process.Signal(syscall.SIGTERM) }
	stderr, err := node.StderrPipe()
	if err != nil {
		return err
	}
	if err := node.Start(); err != nil {
		return err
	}
	for lines := bufio.NewReader(stderr); ; {
		line, _, err := lines.ReadLine()
		if err != nil {
			return node.Wait()
		}
		log(kind, string(line))
	}
}

// check examines all three nodes, until they are well or ctx ends.
func (f folder) check(ctx context.Context, w io.Writer, g *genesis.Genesis, patience time.Duration) error {
	isIll := func(finding doctor.Finding) bool { return !finding.OK }
	for deadline := time.Now().Add(patience); ; {
		findings := f.examine(ctx, g)
		var n network
		if slices.ContainsFunc(findings, func(finding doctor.Finding) bool { return finding.Check == "identity" && finding.OK }) { // so a replica serves
			if n, _ = readNetwork(ctx, g); len(n.inForce.Parties) == 0 {
				findings = append(findings, doctor.Finding{Check: "names", Detail: "not known to be in force", Advice: "a founder's gateway submits them once the ledger is open; see its log"})
			}
		}
		if n.eras != nil {
			findings = append(findings, f.updateGenesis(g, n.eras))
		}
		isWell := !slices.ContainsFunc(findings, isIll)
		if !isWell && time.Now().Before(deadline) && sleep.For(ctx, time.Second) == nil {
			continue
		}
		doctor.Write(w, findings)
		if len(n.inForce.Parties) > 0 {
			writeParties(w, n.present(), n.inForce.Settings)
		}
		if !isWell {
			return command.CheckError{Err: errors.New("something is wrong; see above")}
		}
		return nil
	}
}

// updateGenesis gives the folder's file the eras that have begun since it was written. A newcomer's
// lacks the very one that seats it, and a keeper signs by that file alone.
func (f folder) updateGenesis(g *genesis.Genesis, eras *era.Chain) doctor.Finding {
	if published := eras.Published(); len(published.Eras) > len(g.Eras) {
		if err := durable.WriteFile(f.path(genesisFile), published.Marshal(), 0o644); err != nil {
			return doctor.Finding{Check: genesisFile, Detail: "it lacks an era: " + err.Error(), Advice: "run this as a user who can write the folder"}
		}
	}
	return doctor.Finding{Check: genesisFile, OK: true, Detail: "it has the present era"}
}

// examine gives what all three nodes find of the network only once.
func (f folder) examine(ctx context.Context, g *genesis.Genesis) (all []doctor.Finding) {
	configs := []doctor.Config{
		{KeysDir: f.keys(ledger), DataDir: f.path(ledger, "data")},
		{KeysDir: f.keys(operator), DataDir: f.path(operator, "data")},
		{KeysDir: f.keys(gateway)},
	}
	found := make([][]doctor.Finding, len(configs))
	var examining sync.WaitGroup
	for i, config := range configs {
		config.Genesis, config.Now = g, time.Now
		examining.Go(func() { found[i] = doctor.Examine(ctx, config) })
	}
	examining.Wait()
	for _, finding := range slices.Concat(found...) {
		if finding.Check == "identity" || !slices.ContainsFunc(all, func(other doctor.Finding) bool { return other.Check == finding.Check }) {
			all = append(all, finding)
		}
	}
	return all
}
