// Package lab plays a workload against a network of real processes, and records
// a history for package check to judge.
//
// A run has two kinds of work. A site keeps some of the nodes, and strikes and
// measures them. A player is some of the voters; each observes and audits some polls,
// and player 0 is also the requester. [Run] does all of it on one machine, and [Prepare],
// [Host] and [Play] spread it over many.
package lab

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/quorumglass/quorumglass/internal/cli/devnet"
	"github.com/quorumglass/quorumglass/internal/lab/plan"
	"github.com/quorumglass/quorumglass/internal/lab/usage"
	"github.com/quorumglass/quorumglass/internal/lab/workload"
)

// lead is the time that a run on one machine allows for its last preparations.
const lead = 500 * time.Millisecond

// Options are the settings of a run that are not in its workload.
type Options struct {
	// Binary is the product to test.
	Binary string
	// Dir is where the nodes' folders are made; by default, the temporary directory.
	Dir string
	// KeepLogs, if set, is a folder to which the nodes' logs are copied at the end.
	KeepLogs string
	// Retention, if set, replaces the network's default.
	Retention time.Duration
	// Flags, if set, returns further flags for a node.
	Flags func(*devnet.Node) []string
	// RealLatency leaves the workload's round trip to the real network.
	RealLatency bool
	// ClockJumps says that setting this machine's clock is one of the run's faults,
	// and so no sign that the machine was suspended.
	ClockJumps bool

	// Audits, if set, is how many polls are audited, drawn at random. Otherwise all are.
	Audits int

	// Script, if set, acts beside the workload.
	Script *Script

	History io.Writer
	// Progress, if set, is told how the run is going.
	Progress func(format string, args ...any)
}

// Run starts a network on this machine, plays a workload, writes its history and
// cleans up. An error means that there is no whole history; whether the run counts
// is for package check to say.
func Run(ctx context.Context, w *workload.Workload, options Options) (err error) {
	s := newSession(plan.New(w), options)
	defer func() { err = errors.Join(err, s.close()) }()
	if n := w.Network.NodeCores; n > 0 {
		var takeBack func()
		s.nodeCores, takeBack, err = usage.SetAside(n + w.Network.GatewayCores)
		if err != nil {
			return err
		}
		defer takeBack()
		if w.Network.GatewayCores > 0 {
			s.nodeCores, s.gatewayCores = s.nodeCores[:n], s.nodeCores[n:]
		}
	} else if s.crowd() > 0 {
		s.nodeNiceness = crowdNiceness
	}
	n := w.Network
	if err := s.makeScratch(map[devnet.Kind]int{devnet.Ledger: n.Ledgers, devnet.Box: n.Shards * n.Ledgers, devnet.Operator: n.Operators}); err != nil {
		return err
	}
	if err := s.open(s.scratch.dir, nil); err != nil {
		return err
	}
	s.local = s.network.Nodes()
	if err := s.connect(); err != nil {
		return err
	}
	s.Progress("starting %d nodes in %s", len(s.local), s.network.Dir)
	if err := s.network.Start(ctx); err != nil {
		return fmt.Errorf("%w; --keep keeps the nodes' logs", err)
	}
	p, err := newPlayer(s, 0, 1)
	if err != nil {
		return err
	}
	if err := p.fund(ctx); err != nil {
		return err
	}
	if err := p.prepareScript(); err != nil {
		return err
	}
	defer s.warmHeap()()
	s.begin("run", time.Now().Add(lead))
	return s.play(ctx, p)
}
