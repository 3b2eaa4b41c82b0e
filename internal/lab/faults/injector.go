package faults

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"

	"github.com/quorumglass/quorumglass/internal/lab/history"
	"github.com/quorumglass/quorumglass/internal/lab/plan"
	"github.com/quorumglass/quorumglass/internal/lab/relay"
	"github.com/quorumglass/quorumglass/internal/lab/track"
	"github.com/quorumglass/quorumglass/internal/lab/workload"
)

// Config is what an Injector works with.
type Config struct {
	Plan *plan.Plan
	// Nodes are all those of the network, each kind in its order.
	Nodes []*Node
	// Relay is needed for cuts and combiners.
	Relay *relay.Relay
	// Replicas must be reached without the relay: they are asked who leads.
	Replicas *track.Ledger
	Tracker  *track.Tracker
	Log      *history.Log
	// ReplaceKeeper hands over the seat of a keeper who is dead and wiped, and calls start on the way.
	ReplaceKeeper func(index int, start func()) error
}

// Injector delivers faults. It is safe for concurrent use.
type Injector struct {
	Config
	byKind     map[string][]*Node
	byIdentity map[string]*Node

	mu     sync.Mutex
	cuts   map[string]int // how many faults cut each of the relay's ends
	active map[*Fault]bool
}

// New returns an injector that has done nothing yet.
func New(config Config) *Injector {
	in := &Injector{
		Config:     config,
		byKind:     map[string][]*Node{},
		byIdentity: map[string]*Node{},
		cuts:       map[string]int{},
		active:     map[*Fault]bool{},
	}
	for _, node := range config.Nodes {
		in.byKind[node.Kind] = append(in.byKind[node.Kind], node)
		in.byIdentity[string(node.Identity)] = node
	}
	return in
}

// Named returns the node with a name, such as "replica-1".
func (in *Injector) Named(name string) *Node {
	return in.Nodes[slices.IndexFunc(in.Nodes, func(node *Node) bool { return node.Name == name })]
}

// Operator returns the operator with the given identity, or nil.
func (in *Injector) Operator(identity []byte) *Node { return in.byIdentity[string(identity)] }

// Fault is a fault in force.
type Fault struct {
	injector *Injector
	record   history.Fault
	ends     []func() error
}

// Begin strikes nodes now, outside the plan, with any action but a rollback. The
// fault is logged when it ends, or by Finish.
func (in *Injector) Begin(do workload.Action, nodes ...*Node) *Fault {
	return in.begin(history.Fault{Do: do}, nodes, nil)
}

func (in *Injector) begin(record history.Fault, nodes []*Node, oldData map[*Node]mirrors) *Fault {
	f := &Fault{injector: in, record: record}
	local := localOf(nodes)
	for _, node := range local {
		f.record.Nodes = append(f.record.Nodes, node.Name)
	}
	if record.Do.Cuts() {
		ends := in.endsOf(record.Do, nodes)
		in.complain(in.cut(ends, +1))
		f.ends = []func() error{func() error { return in.cut(ends, -1) }}
	} else {
		f.ends = make([]func() error, len(local))
		in.complain(together(len(local), func(i int) (err error) {
			f.ends[i], err = local[i].begin(record.Do, oldData[local[i]])
			return err
		}))
	}
	f.record.From = in.Log.Now()
	if record.Do.EndsProcess() && len(local) > 0 {
		last := slices.MaxFunc(local, func(a, b *Node) int { return a.lastKilled().Compare(b.lastKilled()) })
		f.record.From = in.Log.Of(last.lastKilled())
	}
	in.mu.Lock()
	defer in.mu.Unlock()
	in.active[f] = true
	return f
}

// End lifts the fault, if it is still in force.
func (f *Fault) End() {
	if f.retire() {
		f.record.To = new(f.injector.Log.Now())
		f.injector.complain(together(len(f.ends), func(i int) error { return f.ends[i]() }))
		f.log()
	}
}

func (f *Fault) retire() (wasActive bool) {
	f.injector.mu.Lock()
	defer f.injector.mu.Unlock()
	wasActive = f.injector.active[f]
	delete(f.injector.active, f)
	return wasActive
}

func (f *Fault) log() {
	if len(f.record.Nodes) > 0 {
		f.injector.Log.Add(history.Event{Fault: &f.record})
	}
}

// Finish logs the faults that never ended.
func (in *Injector) Finish() {
	in.mu.Lock()
	defer in.mu.Unlock()
	for f := range in.active {
		f.log()
	}
	clear(in.active)
}

// endsOf returns what the relay must block for a cut or a split.
func (in *Injector) endsOf(do workload.Action, nodes []*Node) (ends []string) {
	for _, node := range nodes {
		if do == workload.Cut {
			ends = append(ends, node.Name, node.Address)
			continue
		}
		for _, peer := range in.byKind[history.Ledger] {
			ends = append(ends, relay.Path(node.Name, peer.Address), relay.Path(peer.Name, node.Address))
		}
	}
	return ends
}

func (in *Injector) cut(ends []string, step int) error {
	if in.Relay == nil {
		return errors.New("a cut needs the relay")
	}
	in.mu.Lock()
	defer in.mu.Unlock()
	for _, end := range ends {
		in.cuts[end] += step
	}
	maps.DeleteFunc(in.cuts, func(_ string, faults int) bool { return faults == 0 })
	return in.Relay.SetCut(slices.Collect(maps.Keys(in.cuts)))
}

func (in *Injector) complain(err error) {
	if err != nil {
		in.Log.Troublef("a fault went wrong: %v", err)
	}
}

func localOf(nodes []*Node) []*Node {
	var local []*Node
	for _, node := range nodes {
		if node.Process != nil {
			local = append(local, node)
		}
	}
	return local
}

// together runs do for every index below n at the same time.
func together(n int, do func(i int) error) error {
	errs := make([]error, n)
	var group sync.WaitGroup
	for i := range n {
		group.Go(func() { errs[i] = do(i) })
	}
	group.Wait()
	return errors.Join(errs...)
}

// Run delivers the plan's strikes, and returns when all have ended. The end of
// ctx ends them early, so that every replica can be asked. Only operators that
// were killed for good stay dead: the audit must do without them.
func (in *Injector) Run(ctx context.Context) {
	var strikes sync.WaitGroup
	for _, strike := range in.Plan.Strikes {
		strikes.Go(func() { in.play(ctx, strike) })
	}
	strikes.Wait()
}
