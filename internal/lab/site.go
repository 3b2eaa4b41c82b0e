package lab

import (
	"context"
	"fmt"
	"os"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/cli/devnet"
	"github.com/quorumglass/quorumglass/internal/lab/faults"
	"github.com/quorumglass/quorumglass/internal/lab/history"
	"github.com/quorumglass/quorumglass/internal/lab/usage"
	"github.com/quorumglass/quorumglass/internal/lab/workload"
	"github.com/quorumglass/quorumglass/internal/net/hedge"
	"github.com/quorumglass/quorumglass/internal/node/ledger/eras"
)

const sampleEvery, intervalLength = time.Second, 250 * time.Millisecond

// A site strikes and measures one session's processes.
type site struct {
	*session
	meter    usage.Meter
	injector *faults.Injector
	watched  []*process

	relayedBefore uint64
	lastLook      time.Time
}

// A process is a local node that accounts for itself before it is killed.
type process struct {
	*devnet.Node
	site     *site
	metered  *usage.Process
	reported sync.Once
}

func (p *process) Kill() {
	p.reportCrash()
	p.site.meter.Retire(p.metered)
	p.Node.Kill()
}

// reportCrash spoils the run if the node stopped unbidden. Otherwise a crash would
// pass for one more fault that the others got by without.
func (p *process) reportCrash() {
	if err := p.Crashed(); err != nil {
		p.reported.Do(func() { p.site.log.Troublef("%v", err) })
	}
}

func newSite(s *session) *site {
	site := &site{session: s}
	site.meter.NodeCores, site.meter.GatewayCores = s.nodeCores, s.gatewayCores
	local := map[*devnet.Node]*process{}
	for _, node := range s.local {
		metered := &usage.Process{Name: node.Name, Kind: string(node.Kind), DataDir: node.DataDir, BoxDir: s.boxDir(node), Pid: node.Pid, PastCPU: node.PastCPU}
		local[node] = &process{Node: node, site: site, metered: metered}
		site.meter.Add(metered)
		site.watched = append(site.watched, local[node])
	}
	pids := append([]int{os.Getpid()}, s.children.pids()...)
	if s.relay != nil {
		pids = slices.Concat(pids, s.relay.Pids())
	}
	for i, pid := range pids {
		name := s.log.Part
		if i > 0 {
			name += fmt.Sprintf(" child-%d", i)
		}
		site.meter.Add(&usage.Process{Name: name, Kind: history.Client, Pid: func() int { return pid }})
	}

	config := faults.Config{Plan: s.plan, Relay: s.relay, Replicas: s.direct, Tracker: s.tracker, Log: s.log, ReplaceKeeper: s.replaceKeeper}
	for _, node := range s.network.Nodes() {
		target := &faults.Node{Name: node.Name, Kind: string(node.Kind), Address: node.Address, Identity: node.Identity, DataDir: node.DataDir, BoxDir: s.boxDir(node)}
		if local[node] != nil {
			target.Process = local[node]
		}
		config.Nodes = append(config.Nodes, target)
	}
	site.injector = faults.New(config)
	return site
}

// replaceKeeper also has the lab's own clients follow. Some replica has the new era's record by then.
func (s *session) replaceKeeper(index int, start func()) error {
	if err := s.network.ReplaceKeeper(index, start); err != nil {
		return err
	}
	for _, replica := range s.network.Ledgers {
		chain, err := eras.Known(s.network.Genesis, replica.KeysDir)
		if err == nil {
			err = s.eras.Take(chain.Records()...)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// boxDir returns the folder of the box inside a node, if there is one.
func (s *session) boxDir(node *devnet.Node) string {
	if len(s.network.Boxes) > 0 {
		return ""
	}
	return node.BoxDir
}

// run delivers faults and measures until ctx ends, and then heals the network.
func (s *site) run(ctx context.Context) {
	s.relayedBefore = s.relayed()
	s.meter.Start()
	// Healing comes after the last measurement, since restarts are not part of the workload.
	striking, heal := context.WithCancel(context.WithoutCancel(ctx))
	var injector sync.WaitGroup
	injector.Go(func() { s.injector.Run(striking) })
	var following sync.WaitGroup
	following.Go(func() { s.sampleIntervals(ctx) })
	for _, node := range s.local {
		if node.Kind == devnet.Ledger {
			following.Go(func() { s.follow(ctx, node) })
		}
	}

	for next := max(0, s.log.Now()); s.log.Sleep(ctx, next); next += sampleEvery.Seconds() {
		s.noticeSuspension()
		s.sample()
		s.reportCrashes()
		s.log.Flush() // in case the machine is about to fail; an error comes again at the end
	}
	s.sample()
	total := s.meter.Total()
	total.Relayed = s.relayed() - s.relayedBefore
	s.log.Add(history.Event{Usage: &total})
	following.Wait()
	heal()
	injector.Wait()
	s.injector.Finish()
}

// follow records how far a replica has got, whenever it will say.
func (s *site) follow(ctx context.Context, replica *devnet.Node) {
	for s.log.Sleep(ctx, s.log.Now()+sampleEvery.Seconds()) {
		asking, cancel := context.WithTimeout(hedge.Pin(ctx, replica.Index), sampleEvery)
		status, err := s.direct.Present().GetStatus(asking, &api.GetStatusRequest{})
		cancel()
		if err == nil {
			s.log.Add(history.Event{Replica: &history.Replica{
				Name: replica.Name, At: s.log.Now(), Open: status.Open,
				Revision: status.Revision, Leaves: status.Head.GetSize(), Kept: usage.FolderSize(replica.DataDir),
			}})
		}
	}
}

// noticeSuspension spoils the run if the wall clock has jumped, as it does when a
// virtual machine is frozen. The pause is logged too, so that the nodes are not
// blamed for what they missed.
func (s *site) noticeSuspension() {
	last, now := s.lastLook, time.Now()
	s.lastLook = now
	jump := now.Round(0).Sub(last.Round(0)) - now.Sub(last)
	if last.IsZero() || jump < sampleEvery || s.ClockJumps {
		return
	}
	s.log.Troublef("the machine was suspended, or its clock set forward, by %.1f s", jump.Seconds())
	pause := history.Fault{Do: workload.Pause, From: s.log.Of(last), To: new(s.log.Of(now))}
	for _, node := range s.local {
		pause.Nodes = append(pause.Nodes, node.Name)
	}
	s.log.Add(history.Event{Fault: &pause})
}

func (s *site) sample() {
	sample := s.meter.Sample()
	sample.Part, sample.At = s.log.Part, s.log.Now()
	s.log.Add(history.Event{Sample: &sample})
}

// sampleIntervals records how the machine's cores are spent, finely enough to divide a close.
func (s *site) sampleIntervals(ctx context.Context) {
	s.meter.Interval()
	for from, more := s.log.Now(), true; more; {
		more = s.log.Sleep(ctx, from+intervalLength.Seconds())
		interval := s.meter.Interval()
		interval.Part, interval.From, interval.To = s.log.Part, from, s.log.Now()
		s.log.Add(history.Event{Interval: &interval})
		from = interval.To
	}
}

func (s *site) reportCrashes() {
	for _, p := range s.watched {
		p.reportCrash()
	}
}

func (s *site) relayed() uint64 {
	if s.relay == nil {
		return 0
	}
	bytes, err := s.relay.Relayed()
	if err != nil {
		s.log.Troublef("the relay failed: %v", err)
	}
	return bytes
}

// forEach calls do for every item, up to limit of them at a time.
func forEach[T any](items []T, limit int, do func(T)) {
	var group errgroup.Group
	group.SetLimit(limit)
	for _, item := range items {
		group.Go(func() error { do(item); return nil })
	}
	group.Wait()
}
