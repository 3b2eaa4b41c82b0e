package whole

import (
	"cmp"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/lab/history"
	"github.com/quorumglass/quorumglass/internal/lab/memnet"
	"github.com/quorumglass/quorumglass/internal/lab/sim"
)

// rollbackAge is how old a backup is when it is restored.
const rollbackAge = 2.0

// strike delivers the schedule's faults, and returns once all have healed.
func (r *run) strike() {
	type step struct {
		at float64
		do func()
	}
	var steps []step
	random, struck := rand.New(rand.NewPCG(r.Seed, 2)), map[string]bool{}
	for _, f := range r.Faults {
		var logged history.Fault
		var mends []func()
		backups := r.t.TempDir()
		if f.Do == sim.Rollback {
			steps = append(steps, step{f.At - rollbackAge, func() { r.backUp(backups) }})
		}
		steps = append(steps, step{f.At, func() {
			logged = f.Logged(r.now())
			victims := slices.DeleteFunc(r.targets(f), func(node *bubble.Node) bool { return struck[node.Name] })
			random.Shuffle(len(victims), func(i, j int) { victims[i], victims[j] = victims[j], victims[i] })
			victims = victims[:min(len(victims), f.Count)]
			if len(victims) > 0 && slices.Contains(r.Replicas, victims[0]) && f.Do != sim.SlowLink {
				logged.AtGate = r.atGate()
			}
			var harming sync.WaitGroup // a node takes a moment to end, and all are struck at once
			mends = make([]func(), len(victims))
			for i, node := range victims {
				r.tracef(node.Name, "FAULT: %s for %.3f s", f.Do, f.For)
				struck[node.Name], logged.Nodes = true, append(logged.Nodes, node.Name)
				harming.Go(func() { mends[i] = r.harm(node, f.Do, backups) })
			}
			harming.Wait()
		}}, step{f.At + f.For, func() {
			for i, name := range logged.Nodes {
				r.tracef(name, "HEALED")
				mends[i]()
				delete(struck, name)
			}
			logged.To = new(r.now())
			r.note(func() { r.history.Faults = append(r.history.Faults, logged) })
		}})
	}
	slices.SortStableFunc(steps, func(a, b step) int { return cmp.Compare(a.at, b.at) })
	for _, s := range steps {
		r.sleepUntil(s.at)
		s.do()
	}
}

// gauge reads one of a replica's metrics, which takes no time and works across a cut.
func (r *run) gauge(node *bubble.Node, name string) float64 {
	registry, _ := r.metrics.Load(node.Name)
	families, err := registry.(prometheus.Gatherer).Gather()
	r.ok(err)
	for _, family := range families {
		if family.GetName() == "quorumglass_ledger_"+name {
			return family.Metric[0].GetGauge().GetValue()
		}
	}
	return 0
}

func (r *run) atGate() (names []string) {
	for _, node := range r.Replicas {
		if r.gauge(node, "ready") == 0 {
			names = append(names, node.Name)
		}
	}
	return names
}

func (r *run) targets(f sim.Fault) []*bubble.Node {
	if f.Whom == sim.Leader {
		return slices.DeleteFunc(slices.Clone(r.Replicas), func(node *bubble.Node) bool { return r.gauge(node, "leader") == 0 })
	}
	nodes := slices.Clone(map[sim.Target][]*bubble.Node{
		sim.Replicas: r.Replicas, sim.Gateways: r.Gateways, sim.Members: r.Operators, sim.Boxes: r.Boxes,
		sim.FirstGateway: {r.Gateways[int(r.roll+1)%len(r.Gateways)]},
	}[f.Whom])
	if f.Number > 0 {
		return nodes[f.Number-1:][:1]
	}
	return nodes
}

// backUp copies every replica's data folder, at a moment when nothing runs.
func (r *run) backUp(into string) {
	synctest.Wait()
	for _, node := range r.Replicas {
		if err := os.CopyFS(filepath.Join(into, node.Name), os.DirFS(node.DataDir)); !errors.Is(err, os.ErrNotExist) {
			r.ok(err)
		}
	}
}

// harm strikes a node, and returns what mends it. A power cut loses what a box has not synced, but no other node's writes.
func (r *run) harm(node *bubble.Node, harm sim.Harm, backups string) (mend func()) {
	switch harm {
	case sim.Cut:
		node.Cut()
		return node.Heal
	case sim.Pause: // its timers go on
		node.Host.SetPaused(true)
		return func() { node.Host.SetPaused(false) }
	case sim.Split:
		var replicas []*memnet.Host
		for _, replica := range r.Replicas {
			replicas = append(replicas, replica.Host)
		}
		node.Host.Shun(replicas...)
		return func() { node.Host.Shun() }
	case sim.SlowLink:
		node.Host.SetLag(40 * time.Millisecond)
		return func() { node.Host.SetLag(0) }
	case sim.PowerCut:
		node.Cut()
		r.disks.Store(node.Name, r.disk(node).AfterCrash(vfs.CrashCloneCfg{}))
		node.Kill()
		return func() { node.Heal(); node.Start() }
	case sim.Wipe, sim.Rollback:
		node.Wipe()
		r.disks.Delete(node.Name)
		if err := os.Rename(filepath.Join(backups, node.Name), node.DataDir); !errors.Is(err, os.ErrNotExist) {
			r.ok(err)
		}
	default:
		node.Kill()
	}
	return node.Start
}
