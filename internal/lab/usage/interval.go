package usage

import (
	"time"

	"github.com/quorumglass/quorumglass/internal/lab/history"
)

// msPerTick is the unit of /proc/stat, on every architecture.
const msPerTick = 10

// counters are a machine's, and only grow.
type counters struct {
	ticks ticks
	sent  uint64
}

// clocks are one process's.
type clocks struct {
	pid         int
	cpu, kernel time.Duration
}

// since returns what the process has used since its clocks were last read. A new one starts from nothing.
func (c *clocks) since(pid int) (cpu, kernel time.Duration) {
	before := *c
	if pid != before.pid {
		before = clocks{}
	}
	if *c = (clocks{pid, cpuTime(pid), before.kernel}); c.cpu <= before.cpu {
		return 0, 0
	}
	c.kernel = readClock(pid, tickClock) - readClock(pid, userClock)
	return c.cpu - before.cpu, max(0, c.kernel-before.kernel)
}

// Interval returns what was used since it was last called. Only one goroutine may call it.
func (m *Meter) Interval() history.Interval {
	cores := m.allCores()
	before, now := m.lastInterval, counters{ticksOf(cores), bytesSent()}
	m.lastInterval = now
	interval := history.Interval{
		Cores:  len(cores),
		Idle:   msPerTick * int(now.ticks.idle-before.ticks.idle),
		Disk:   msPerTick * int(now.ticks.disk-before.ticks.disk),
		Stolen: msPerTick * int(now.ticks.stolen-before.ticks.stolen),
		Sent:   now.sent - min(now.sent, before.sent),
		Used:   map[string]history.Used{},
	}
	sums := map[string]clocks{}
	for _, p := range m.processes {
		name := p.Name
		if p.Kind == history.Operator || p.Kind == history.Client {
			name = p.Kind
		}
		cpu, kernel := p.lastInterval.since(p.Pid())
		sums[name] = clocks{cpu: sums[name].cpu + cpu, kernel: sums[name].kernel + kernel}
	}
	for name, sum := range sums {
		interval.Used[name] = history.Used{CPU: milliseconds(sum.cpu), Kernel: milliseconds(sum.kernel)}
	}
	return interval
}

func milliseconds(d time.Duration) int { return int(d.Round(time.Millisecond).Milliseconds()) }
