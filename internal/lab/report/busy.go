package report

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"github.com/quorumglass/quorumglass/internal/lab/history"
)

// Role is how the machines that run the same kinds of process spent a stretch of time.
type Role struct {
	Name     string `json:"name"`
	Machines int    `json:"machines"`
	Cores    int    `json:"cores"`
	// These shares of their cores add up to one. Computing is our processes outside the kernel. Sending is
	// the rest of the busy time, so it also has the kernel's other work, and any other program's.
	Computing float64 `json:"computing"`
	Sending   float64 `json:"sending"`
	Disk      float64 `json:"disk"`
	Waiting   float64 `json:"waiting"`
	Stolen    float64 `json:"stolen"`
	// WaitingFor divides Waiting by the steps that the closed polls were at meanwhile.
	WaitingFor [len(steps)]float64 `json:"waiting_for,omitzero"`
	// Busiest is the machine that was least idle, Busy its share, and Mbit the most that any sent in a second, on average.
	Busiest string  `json:"busiest"`
	Busy    float64 `json:"busy"`
	Mbit    float64 `json:"mbit_s"`
}

// Stretch is where the processors' time went between two moments.
type Stretch struct {
	Name  string  `json:"name"`
	From  float64 `json:"from"`
	To    float64 `json:"to"`
	Roles []Role  `json:"roles"`
	// Cores is how many each kind of process kept busy, and Nodes the same for each replica, box and gateway.
	Cores map[string]float64 `json:"cores"`
	Nodes map[string]float64 `json:"nodes,omitempty"`
	// Awaiting counts the polls at each step, half way through.
	Awaiting [len(steps)]int `json:"awaiting"`
}

// A fleet is the machines of a run, and what they measured.
type fleet struct {
	intervals []history.Interval
	// kinds is by the names in an interval, and roles by part.
	kinds, roles map[string]string
	atStep       [len(steps)]spans
}

func fleetOf(h *history.History, courses []course) *fleet {
	f := &fleet{intervals: h.Intervals, kinds: map[string]string{history.Operator: history.Operator, history.Client: history.Client}, roles: map[string]string{}}
	for _, node := range h.Run.Nodes {
		f.kinds[node.Name] = node.Kind
	}
	for _, interval := range h.Intervals {
		if f.roles[interval.Part] == "" {
			kinds := map[string]bool{}
			for name := range interval.Used {
				kinds[f.kinds[name]] = true
			}
			delete(kinds, history.Client)
			f.roles[interval.Part] = cmp.Or(strings.Join(slices.Sorted(maps.Keys(kinds)), "+"), history.Client)
		}
	}
	for step := range steps {
		for _, c := range courses {
			f.atStep[step].add(c.began(step), max(c.began(step), c.ends[step]))
		}
		slices.Sort(f.atStep[step].begins)
		slices.Sort(f.atStep[step].ends)
	}
	return f
}

func (f *fleet) awaiting(at float64) (polls [len(steps)]int, all int) {
	for step := range steps {
		polls[step] = f.atStep[step].touching(at, at)
		all += polls[step]
	}
	return polls, all
}

// spent is one machine's core-seconds in a stretch.
type spent struct {
	cores                                   int
	all, computing, disk, idle, stolen, bit float64
	idleFor                                 [len(steps)]float64
}

func (f *fleet) stretch(name string, from, to float64) Stretch {
	s := Stretch{Name: name, From: round(from), To: round(to), Cores: map[string]float64{}, Nodes: map[string]float64{}}
	s.Awaiting, _ = f.awaiting((from + to) / 2)
	machines := map[string]*spent{}
	for _, interval := range f.intervals {
		within := min(to, interval.To) - max(from, interval.From)
		if within <= 0 {
			continue
		}
		seconds := func(ms int) float64 { return float64(ms) / 1000 * within / (interval.To - interval.From) }
		m := cmp.Or(machines[interval.Part], &spent{cores: interval.Cores})
		machines[interval.Part] = m
		m.all += within * float64(interval.Cores)
		m.idle, m.disk, m.stolen = m.idle+seconds(interval.Idle-interval.Disk), m.disk+seconds(interval.Disk), m.stolen+seconds(interval.Stolen)
		m.bit += 8 * float64(interval.Sent) * within / (interval.To - interval.From)
		polls, all := f.awaiting((interval.From + interval.To) / 2)
		for step, n := range polls {
			m.idleFor[step] += seconds(interval.Idle-interval.Disk) * float64(n) / float64(max(1, all))
		}
		for name, used := range interval.Used {
			m.computing += seconds(used.CPU - used.Kernel)
			s.Cores[f.kinds[name]] += seconds(used.CPU) / (to - from)
			if name != f.kinds[name] {
				s.Nodes[name] += seconds(used.CPU) / (to - from)
			}
		}
	}
	byRole := map[string]map[string]*spent{}
	for part, m := range machines {
		if byRole[f.roles[part]] == nil {
			byRole[f.roles[part]] = map[string]*spent{}
		}
		byRole[f.roles[part]][part] = m
	}
	for _, role := range slices.Sorted(maps.Keys(byRole)) {
		s.Roles = append(s.Roles, roleOf(role, byRole[role], to-from))
	}
	return s
}

func roleOf(name string, machines map[string]*spent, seconds float64) Role {
	r, all := Role{Name: name, Machines: len(machines)}, 0.0
	for _, m := range machines {
		r.Cores, all = r.Cores+m.cores, all+m.all
	}
	for _, part := range slices.Sorted(maps.Keys(machines)) {
		m := machines[part]
		r.Computing, r.Disk, r.Waiting, r.Stolen = r.Computing+m.computing/all, r.Disk+m.disk/all, r.Waiting+m.idle/all, r.Stolen+m.stolen/all
		for step, idle := range m.idleFor {
			r.WaitingFor[step] += idle / all
		}
		if busy := round(1 - (m.idle+m.disk)/m.all); busy > r.Busy {
			r.Busiest, r.Busy = part, busy
		}
		r.Mbit = max(r.Mbit, round(m.bit/seconds/1e6))
	}
	r.Computing = min(r.Computing, max(0, 1-r.Disk-r.Waiting-r.Stolen)) // a process's clock may count what was stolen
	r.Sending = max(0, 1-r.Computing-r.Disk-r.Waiting-r.Stolen)
	return r
}

// keeperOfBallots returns the kind of node that has the boxes.
func keeperOfBallots(h *history.History) string {
	if h.Run.Workload.Network.Shards == 0 {
		return history.Ledger
	}
	return history.Box
}
