package whole

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/audit"
	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/lab/check"
	"github.com/quorumglass/quorumglass/internal/lab/history"
	"github.com/quorumglass/quorumglass/internal/lab/sim"
	"github.com/quorumglass/quorumglass/internal/lab/sim/judge"
	"github.com/quorumglass/quorumglass/internal/lab/workload"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/follow"
	"github.com/quorumglass/quorumglass/internal/net/hedge"
	"github.com/quorumglass/quorumglass/internal/node/box"
	"github.com/quorumglass/quorumglass/internal/node/box/disktest"
	"github.com/quorumglass/quorumglass/internal/node/gateway"
	"github.com/quorumglass/quorumglass/internal/node/ledger"
	"github.com/quorumglass/quorumglass/internal/protocol/evidence"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

// draw returns what a seed stands for here: the schedule of [sim.Draw], with nobody dishonest, and now and then a rush.
func draw(seed uint64) *sim.Schedule {
	s := sim.Draw(seed)
	s.Lie, s.Workload.Network.RoundTripMs = "", max(s.Workload.Network.RoundTripMs, 1)
	if slices.ContainsFunc(s.Faults, func(f sim.Fault) bool { return f.Whom == sim.Gateways || f.Whom == sim.FirstGateway }) {
		s.Moved = min(s.Moved, 1) // a real request may need seconds to get past a gateway, and must still come before the first close
	}
	if group := &s.Workload.Polls[0]; seed%4 == 0 {
		s.Line, group.Arrival, group.Ballots = 16, workload.Surge, workload.Ballots{Largest: 48 / group.Count, Smallest: 48 / group.Count}
	}
	for i, f := range s.Faults {
		// Goroutines cannot be stopped, and their work takes no time.
		s.Faults[i].Do = cmp.Or(map[sim.Harm]sim.Harm{sim.Pause: sim.Cut, sim.Starve: sim.SlowLink}[f.Do], f.Do)
	}
	return s
}

// A run is one schedule on one network.
type run struct {
	*sim.Schedule
	*bubble.Network
	t     *testing.T
	ctx   context.Context
	clock history.Clock
	names history.Names
	roll  uint64 // the standing one, if any
	// voters all share one client.
	voters *client.Client
	// disks has a [*disktest.Disk] for each node with a box.
	disks sync.Map
	// metrics has the registry of each replica's last process.
	metrics sync.Map
	// isTimed has the organiser go straight to the replicas, and fills firstSeen with the time of each [milestone].
	isTimed   bool
	firstSeen sync.Map
	// opened has each [*voting.Poll], by its number. told counts a liar's lies, which wait until the run has begun.
	opened sync.Map
	told   atomic.Int64
	begun  atomic.Bool

	mu      sync.Mutex
	history history.History
	seen    judge.Run
	trace   strings.Builder
}

// play fails the test if a schedule breaks a promise. It returns the polls as the checker saw them, and the trace.
func play(t *testing.T, s *sim.Schedule) (polls []*check.Poll, trace string) {
	return (&run{Schedule: s}).play(t)
}

func (r *run) play(t *testing.T) (polls []*check.Poll, trace string) {
	s, size := r.Schedule, r.Workload.Network
	config := bubble.Config{
		Replicas: size.Ledgers, Gateways: size.Gateways, Operators: size.Operators, Shards: size.Shards,
		RoundTrip: history.Duration(size.RoundTripMs / 1000), Time: time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC),
		Genesis: func(g *genesis.Genesis) { g.Signers, g.MinWindowMs = size.Quorum(), 1000 },
		Stopped: true,
		Replica: func(node *bubble.Node, c *ledger.Config) {
			if r.metrics.Store(node.Name, c.Metrics); node == r.liar() {
				c.Listener = r.maskAnswers(node.Index, c.Listener, r.lies)
			}
		},
		Gateway: func(node *bubble.Node, c *gateway.Config) {
			if node == r.liar() {
				c.Network = r.maskCalls(c.Network, r.lies)
			}
			c.Line, c.Tunables.Burst = min(c.Line, s.Line), min(64, s.Line)
		},
		Box: func(node *bubble.Node, c *box.Config) {
			if node == r.liar() && slices.Contains(r.Boxes, node) {
				c.Network = r.maskCalls(c.Network, r.lies)
			}
			// Polls are so small and short that no box would otherwise keep a running sum, or delete anything.
			c.Disk, c.Tunables = r.disk(node), box.Defaults()
			c.Tunables.AddAfter, c.Tunables.TidyEvery, c.Tunables.SegmentAge = 4, time.Second, 2*time.Second
		},
	}
	bubble.Run(t, config, func(t *testing.T, n *bubble.Network) {
		r.t, r.Network = t, n
		n.Start()
		r.ctx = n.Context()
		r.begin()
		var people sync.WaitGroup
		people.Go(r.strike)
		r.runPolls(0)
		if people.Wait(); len(r.jobs()) == 0 {
			asked := len(r.history.Requests)
			sim.AddPolls(r.history.Run.Workload, r.now())
			r.runPolls(asked)
		}
		r.examine()
		r.note(func() {
			judgement, violations := r.seen.Judge()
			if polls, trace = judgement.Polls, r.trace.String(); violations != nil {
				t.Errorf("%v%sVIOLATION: %s", s, trace, strings.Join(violations, "\nVIOLATION: "))
			}
		})
	})
	return polls, trace
}

func (r *run) disk(node *bubble.Node) *disktest.Disk {
	disk, _ := r.disks.LoadOrStore(node.Name, disktest.New())
	return disk.(*disktest.Disk)
}

func (r *run) now() float64 { return r.clock.Of(time.Now()) }

func (r *run) sleepUntil(seconds float64) { time.Sleep(time.Until(r.clock.Time(seconds))) }

func (r *run) note(change func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	change()
}

func (r *run) tracef(who, format string, args ...any) {
	r.note(func() { fmt.Fprintf(&r.trace, "%8.3f  %-11s %s\n", r.now(), who, fmt.Sprintf(format, args...)) })
}

// ok reports whether something that must work has.
func (r *run) ok(err error) bool {
	r.t.Helper()
	if err != nil {
		r.t.Errorf("VIOLATION: at %.3f s: %v", r.now(), err)
	}
	return err == nil
}

func (r *run) jobs() (jobs map[int]*api.Job) {
	r.note(func() { jobs = maps.Clone(r.seen.Jobs) })
	return jobs
}

// begin sets the history's clock to zero, with the balances read and the log followed.
func (r *run) begin() {
	r.names, r.seen = history.Names{string(keyfile.Public(r.Treasury)): "requester"}, judge.Run{History: &r.history, Jobs: map[int]*api.Job{}}
	r.clock = history.NewClock(time.Now())
	r.history.Run = judge.Begin(r.Genesis, r.clock, r.Played(), r.names)
	for i, nodes := range [][]*bubble.Node{r.Replicas, r.Gateways, r.Operators, r.Boxes} {
		for _, node := range nodes {
			logged := history.Node{Name: node.Name, Kind: []string{history.Ledger, history.Gateway, history.Operator, history.Box}[i]}
			if logged.Kind == history.Box {
				logged.Shard = node.Index / len(r.Replicas)
			} else if identity, err := node.Identity(); logged.Kind == history.Operator && r.ok(err) {
				r.names[string(keyfile.Public(identity))] = node.Name
			}
			r.history.Run.Nodes = append(r.history.Run.Nodes, logged)
		}
	}
	go r.followLog()
	r.prepareRegistrar()
	r.voters = r.newVoters()
	if r.isTimed {
		r.warmUp()
		r.followEach()
	}
	r.noteBalances(false)
	r.note(func() {
		r.clock = history.NewClock(time.Now())
		r.history.Run.Start = r.clock.Start
		r.trace.Reset()
		r.beginLie()
	})
	r.begun.Store(true)
}

func (r *run) followLog() {
	network, err := evidence.NewNetwork(r.Genesis)
	if !r.ok(err) {
		return
	}
	follower := follow.New(follow.Config{Ledger: r.Ledger, Network: network, Patience: 600 * time.Millisecond})
	err = follower.Run(r.t.Context(), tlog.Tree{}, func(run *evidence.Run) error {
		for _, l := range run.Leaves {
			leaf := judge.Leaf{Event: l.Event, Rows: l.Rows}
			r.tracef("log", "leaf %d, job %d: %s", l.Index, l.Job, leaf)
			r.note(func() { r.seen.Log = append(r.seen.Log, leaf) })
		}
		return nil
	})
	if r.t.Context().Err() == nil {
		r.ok(err)
	}
}

// awaitLeaf returns the log's first of some kind, or nil if none has come by some time.
func (r *run) awaitLeaf(until float64, wanted func(judge.Leaf) bool) (event *api.Event) {
	for ; event == nil && r.now() < until; time.Sleep(20 * time.Millisecond) {
		r.note(func() {
			if at := slices.IndexFunc(r.seen.Log, wanted); at >= 0 {
				event = r.seen.Log[at].Event.Event
			}
		})
	}
	return event
}

func (r *run) noteBalances(final bool) {
	var balances sync.Map
	var reading sync.WaitGroup
	for key := range r.names {
		reading.Go(func() {
			balance, err := r.Client.Balance(r.ctx, []byte(key))
			r.ok(err)
			balances.Store(key, balance)
		})
	}
	reading.Wait()
	r.note(func() {
		of := func(account []byte) uint64 { balance, _ := balances.Load(string(account)); return balance.(uint64) }
		r.history.Balances = append(r.history.Balances, judge.Balances(r.seen.Log, r.names, of, final))
	})
}

func (r *run) sight(poll int, source string, round int, at float64, job *api.Job) {
	r.note(func() {
		r.seen.Jobs[poll] = job
		r.history.Sightings = append(r.history.Sightings, history.Sighting{Poll: poll, At: at, Source: source, Round: round, Record: history.NewRecord(job, r.clock, r.names)})
	})
}

// examine demands that every node has come back by itself, asks every replica for every poll, and audits every ballot.
func (r *run) examine() {
	for _, node := range r.Nodes() {
		node.AwaitReady()
	}
	r.ctx = r.Context()
	var asking sync.WaitGroup
	for poll, job := range r.jobs() {
		for _, replica := range r.Replicas {
			asking.Go(func() {
				for round := 1; round <= 2; round++ {
					response, err := persist(r.ctx, func() (*api.GetJobResponse, error) {
						return r.Ledger.GetJob(hedge.Pin(r.ctx, replica.Index), &api.GetJobRequest{Id: job.Id})
					})
					if r.ok(err) {
						r.sight(poll, replica.Name, round, r.now(), response.Job)
					}
				}
			})
		}
		asking.Go(func() { r.audit(poll, job.Id) })
	}
	asking.Wait()
	r.noteBalances(true)
}

// audit excuses no missing ballot, since no schedule loses Q boxes' disks.
func (r *run) audit(poll int, job uint64) {
	record := history.Audit{Poll: poll, Verdict: history.AuditOK}
	if report, err := audit.Live(r.ctx, r.Client, job, audit.Options{Depth: audit.Full}); err != nil {
		record.Verdict, record.Detail = history.AuditError, err.Error()
	} else if report.Verdict != audit.OK {
		record.Verdict, record.Detail = history.AuditFraud, fmt.Sprint(report.Verdict, report.Findings)
	}
	r.note(func() { r.history.Audits = append(r.history.Audits, record) })
}

// persist calls again for as long as the answer is "send it again".
func persist[T any](ctx context.Context, call func() (T, error)) (T, error) {
	for {
		if value, err := call(); !api.ReasonOf(err).Retryable() || ctx.Err() != nil {
			return value, err
		}
		time.Sleep(100 * time.Millisecond)
	}
}
