package lab

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"github.com/quorumglass/quorumglass/internal/cli/devnet"
	"github.com/quorumglass/quorumglass/internal/lab/plan"
	"github.com/quorumglass/quorumglass/internal/lab/workload"
	"github.com/quorumglass/quorumglass/internal/sys/durable"
)

// workloadFile is in a prepared folder, so that every machine plays the same one.
const workloadFile = "workload.json"

// Placement says which machines keep which nodes. The nodes of each kind are dealt
// out in turn among its hosts, and each host's nodes take ports from FirstPort up.
type Placement struct {
	Hosts     map[devnet.Kind][]string
	FirstPort int
}

// Prepare founds a workload's network in dir, for copying to every machine. The
// folder holds all the network's secrets. No run changes it, so it serves for many.
func Prepare(w *workload.Workload, dir string, placement Placement, options Options) error {
	if entries, _ := os.ReadDir(dir); len(entries) > 0 {
		return fmt.Errorf("%s is not empty", dir)
	}
	placed := map[string]int{}
	err := newSession(plan.New(w), options).open(dir, func(node *devnet.Node) (string, error) {
		hosts := placement.Hosts[node.Kind]
		if len(hosts) == 0 {
			return "", fmt.Errorf("there is no host for %s", node.Name)
		}
		host := hosts[node.Index%len(hosts)]
		port := placement.FirstPort + placed[host]
		placed[host]++
		return net.JoinHostPort(host, strconv.Itoa(port)), nil
	})
	if err != nil {
		return err
	}
	text, err := json.MarshalIndent(w, "", "  ")
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(dir, workloadFile), text, 0o644)
}

// openPrepared returns a session on a prepared folder, with no local nodes.
func openPrepared(dir string, options Options) (*session, error) {
	w, err := workload.Load(filepath.Join(dir, workloadFile))
	if err != nil {
		return nil, fmt.Errorf("%s was not made by prepare: %w", dir, err)
	}
	s := newSession(plan.New(w), options)
	return s, s.open(dir, nil)
}

// Machine is a place for some of a prepared network's nodes.
type Machine struct {
	Host string
	// Data, if set, is a folder in which the nodes' data outlives the lab. If it has
	// been used before, the nodes carry on from what it holds, even after the start:
	// that is how a machine returns from a power cut.
	Data string
}

// Host runs a machine's nodes, and from start on strikes and measures them. Its
// history is whole soon after the last poll ends; it then keeps the nodes up for
// the audits, until ctx ends.
func Host(ctx context.Context, dir string, machine Machine, start time.Time, options Options) (err error) {
	s, err := openPrepared(dir, options)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, s.close()) }()
	resumed, err := s.takeNodes(machine)
	if err != nil {
		return err
	}
	if err := s.connect(); err != nil {
		return err
	}
	s.Progress("starting %d nodes in %s", len(s.local), s.network.Dir)
	for _, node := range s.local {
		if err := node.Start(); err != nil {
			return err
		}
	}
	if resumed {
		s.begin(machine.Host, start)
		s.plan.Strikes = slices.DeleteFunc(s.plan.Strikes, func(strike *plan.Strike) bool { return strike.Expected < s.log.Now() })
	} else if err := s.beginBefore(machine.Host, start); err != nil {
		return err
	}
	s.log.Clock = s.log.Steady() // a jump of this machine's clock may be one of the faults
	if err := s.play(ctx, nil); err != nil {
		return err
	}
	s.Progress("the history is whole; stop this command when the audits are done")
	<-ctx.Done()
	return nil
}

// takeNodes moves the session from the prepared folder to the machine's own copy
// of it, and makes that machine's nodes local.
func (s *session) takeNodes(machine Machine) (resumed bool, err error) {
	elsewhere := func(node *devnet.Node) bool { return hostOf(node) != machine.Host }
	share := map[devnet.Kind]int{}
	for _, node := range slices.DeleteFunc(s.network.Nodes(), elsewhere) {
		share[node.Kind]++
	}
	if len(share) == 0 {
		return false, fmt.Errorf("no node was placed on %q", machine.Host)
	}
	dir := machine.Data
	if dir == "" {
		if err := s.makeScratch(share); err != nil {
			return false, err
		}
		dir = s.scratch.dir
	}
	_, err = os.Stat(filepath.Join(dir, workloadFile))
	if resumed = err == nil; !resumed {
		if err := copyNetwork(s.network, dir); err != nil {
			return false, err
		}
	}
	if err := s.open(dir, nil); err != nil {
		return false, err
	}
	s.local, s.listenAnywhere = slices.DeleteFunc(s.network.Nodes(), elsewhere), !net.ParseIP(machine.Host).IsLoopback()
	if machine.Data != "" && !resumed {
		// A power cut must test the nodes' writes, and not ours.
		return false, syncCopy(s.network, elsewhere)
	}
	return resumed, nil
}

// syncCopy makes a network's folder durable, but for the nodes that run elsewhere.
// Syncing the whole machine would wait for every other program's writes too.
func syncCopy(network *devnet.Network, elsewhere func(*devnet.Node) bool) error {
	unused := map[string]bool{}
	for _, node := range network.Nodes() {
		unused[filepath.Dir(node.KeysDir)] = elsewhere(node)
	}
	return filepath.WalkDir(network.Dir, func(path string, _ fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		if unused[path] {
			return fs.SkipDir
		}
		file, err := os.Open(path)
		if err != nil {
			return err
		}
		return errors.Join(file.Sync(), file.Close())
	})
}

func copyNetwork(network *devnet.Network, dir string) error {
	// Some ways of carrying a folder leave out the empty ones in it, such as this.
	if err := durable.MkdirAll(filepath.Join(dir, "logs")); err != nil {
		return err
	}
	return os.CopyFS(dir, os.DirFS(network.Dir))
}

// Play runs one part of the voters, from start on, against a prepared network that
// is running elsewhere. Each observes and audits some polls, and part 0 also requests them.
func Play(ctx context.Context, dir string, part, parts int, start time.Time, options Options) (err error) {
	if part < 0 || part >= parts {
		return fmt.Errorf("there is no part %d of %d: they count from 0", part, parts)
	}
	s, err := openPrepared(dir, options)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, s.close()) }()
	if err := s.connect(); err != nil {
		return err
	}
	p, err := newPlayer(s, part, parts)
	if err != nil {
		return err
	}
	if p.leads() {
		if err := p.ready(ctx, start); err != nil {
			return err
		}
	}
	if err := s.beginBefore(fmt.Sprintf("voters %d/%d", part, parts), start); err != nil {
		return err
	}
	return s.play(ctx, p)
}

// ready waits for a network that others are starting, and funds the requesters.
func (p *player) ready(ctx context.Context, start time.Time) error {
	ctx, cancel := context.WithDeadline(ctx, start)
	defer cancel()
	p.Progress("waiting for %d operators to register", len(p.network.Operators))
	if err := p.network.AwaitLedger(ctx, len(p.network.Operators)); err != nil {
		return err
	}
	if err := p.fund(ctx); err != nil {
		return err
	}
	p.Progress("the network is ready, %.0f s before the start", time.Until(start).Seconds())
	return nil
}

func (s *session) beginBefore(part string, start time.Time) error {
	if late := time.Since(start); late > 0 {
		return fmt.Errorf("the start was %.1f s ago; allow more time for the network to come up", late.Seconds())
	}
	s.begin(part, start)
	return nil
}
