// Package usage measures what processes use, as the operating system counts it.
package usage

import (
	"os"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/quorumglass/quorumglass/internal/lab/history"
)

// Process is something to measure, over all the times that it is started.
type Process struct {
	Name, Kind, DataDir string
	// BoxDir, if set, is the folder of the box inside a replica.
	BoxDir string
	// Pid returns 0 while there is no process.
	Pid func() int
	// PastCPU, if set, returns the CPU time of the processes that have ended.
	PastCPU func() time.Duration

	lastInterval        clocks
	cpuBefore           time.Duration
	before, past        traffic
	peakPSS, measuredAt uint64 // and the resident size at which it was last measured
}

func (p *Process) cpu() time.Duration {
	// In this order a process that ends in between is missed once, never counted twice.
	var past time.Duration
	if p.PastCPU != nil {
		past = p.PastCPU()
	}
	return past + cpuTime(p.Pid())
}

// Meter is safe for concurrent use.
type Meter struct {
	// NodeCores are the cores that the nodes run on, if not this process's own. The gateways may have others.
	NodeCores, GatewayCores []int

	mu         sync.Mutex
	processes  []*Process
	started    time.Time
	sentBefore uint64
	// These are of all the cores that we use, at the start; and of each set, at the last sample.
	ticksBefore, nodeTicks, gatewayTicks, labTicks ticks
	lastInterval                                   counters
}

// Add has a process measured. Call it before Start.
func (m *Meter) Add(p *Process) { m.processes = append(m.processes, p) }

// Start begins the measured time.
func (m *Meter) Start() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.started, m.sentBefore = time.Now(), bytesSent()
	m.ticksBefore = ticksOf(m.allCores())
	m.sampleCores()
	for _, p := range m.processes {
		p.cpuBefore, p.before = p.cpu(), trafficOf(p.Pid())
	}
}

// Retire saves the counts that a process is about to take with it.
func (m *Meter) Retire(p *Process) {
	last := trafficOf(p.Pid())
	m.mu.Lock()
	defer m.mu.Unlock()
	p.past, p.measuredAt = p.past.plus(last), 0
}

// Sample returns each kind's CPU so far and its largest process, whose
// proportional size it measures if that process has grown.
func (m *Meter) Sample() history.Sample {
	sample := history.Sample{CPU: map[string]float64{}, RSS: map[string]uint64{}}
	largest := map[string]*Process{}
	for _, p := range m.processes {
		sample.CPU[p.Kind] += (p.cpu() - p.cpuBefore).Seconds()
		if size := ResidentSize(p.Pid()); size > sample.RSS[p.Kind] {
			sample.RSS[p.Kind], largest[p.Kind] = size, p
		}
	}
	for kind, p := range largest {
		m.measureIfGrown(p, sample.RSS[kind])
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	sample.Busy, sample.LabBusy = m.sampleCores()
	return sample
}

// sampleCores returns how busy the nodes' cores and the lab's have been since it was last called.
func (m *Meter) sampleCores() (nodes, lab float64) {
	busy := func(last *ticks, cores []int) float64 {
		before := *last
		*last = ticksOf(cores)
		share, _ := last.since(before)
		return share
	}
	if m.NodeCores != nil {
		lab = busy(&m.labTicks, ownCores())
	}
	return max(busy(&m.nodeTicks, m.nodeCores()), busy(&m.gatewayTicks, m.GatewayCores)), lab
}

func (m *Meter) allCores() []int { return slices.Concat(ownCores(), m.NodeCores, m.GatewayCores) }

func (m *Meter) nodeCores() []int {
	if m.NodeCores == nil {
		return ownCores()
	}
	return m.NodeCores
}

func (m *Meter) measureIfGrown(p *Process, size uint64) {
	m.mu.Lock()
	grown := size > p.measuredAt+p.measuredAt/50
	m.mu.Unlock()
	if !grown {
		return
	}
	pss := proportionalSize(p.Pid())
	m.mu.Lock()
	defer m.mu.Unlock()
	p.peakPSS, p.measuredAt = max(p.peakPSS, pss), size
}

// Total returns what was used since Start.
func (m *Meter) Total() history.Usage {
	m.mu.Lock()
	defer m.mu.Unlock()
	machine, _ := os.Hostname()
	total := history.Usage{
		Machine: machine,
		Cores:   runtime.NumCPU(),
		Seconds: time.Since(m.started).Seconds(),
		Network: bytesSent() - m.sentBefore,
	}
	_, total.Steal = ticksOf(m.allCores()).since(m.ticksBefore)
	for _, p := range m.processes {
		now := p.past.plus(trafficOf(p.Pid()))
		since := func(now, before uint64) uint64 { return now - min(now, before) }
		total.Processes = append(total.Processes, history.Process{
			Name:    p.Name,
			Kind:    p.Kind,
			CPU:     (p.cpu() - p.cpuBefore).Seconds(),
			PeakPSS: p.peakPSS,
			Read:    since(now.read, p.before.read),
			Written: since(now.written, p.before.written),
			Disk:    since(now.disk, p.before.disk),
			Kept:    FolderSize(p.DataDir) + FolderSize(p.BoxDir),
		})
	}
	return total
}
