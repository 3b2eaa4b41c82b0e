package rules_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
	"github.com/quorumglass/quorumglass/internal/protocol/rules"
	"github.com/quorumglass/quorumglass/internal/protocol/rules/rulespb"
)

// BenchmarkRush takes 300 jobs of 6 of 10, among 10,000 operators, through every
// stage together. It reports the time of each kind of entry, with the taking of
// its changes. "close" is the one entry that closes all 300, and
// "request-changed" a request that follows a change to the registry.
func BenchmarkRush(b *testing.B) {
	g := newGenesis(bfv.Standard, 10_000)
	g.Accounts[0].Balance = 1 << 60
	state, err := rules.Restore(g, rules.Saved{})
	if err != nil {
		b.Fatal(err)
	}
	r := &rush{b: b, state: state, commands: commands{profile: bfv.Standard, now: epoch}}
	r.spent, r.entries = make(map[string]time.Duration), make(map[string]int)
	for i := range 10_000 {
		r.time("register", r.register(fmt.Sprint("op", i+1), uint64(5+i%90), 1))
	}
	for b.Loop() {
		r.play()
	}
	for kind, spent := range r.spent {
		b.ReportMetric(float64(spent.Microseconds())/float64(r.entries[kind]), "µs/"+kind)
	}
}

type rush struct {
	commands
	b       *testing.B
	state   *rules.State
	spent   map[string]time.Duration
	entries map[string]int
}

func (r *rush) time(kind string, command *rulespb.Command) {
	start := time.Now()
	result := r.state.Apply(rules.Entry{Time: r.now, Command: command})
	r.state.TakeChanges()
	r.spent[kind] += time.Since(start)
	r.entries[kind]++
	if result.Err != nil {
		r.b.Fatalf("%s: %v", kind, result.Err)
	}
}

func (r *rush) play() {
	spec := r.spec()
	spec.Committee, spec.Threshold, spec.MaxVoters, spec.MaxWeight = 10, 6, 50_000, 50_000
	r.time("presence", r.away("op1"))
	r.time("presence", r.heartbeat("op1"))
	r.time("request-changed", r.request("alice", spec))
	for range 299 {
		r.time("request", r.request("alice", spec))
	}
	for _, j := range r.state.AwaitingBeacon() {
		r.time("draw", draw(j.Id))
	}
	jobs := r.state.OpenJobs()
	for _, j := range jobs {
		for _, member := range j.Drawn.Committee[:6] {
			r.time("deal", r.deal(member.Operator, j.Id, 1))
		}
		for first := uint64(0); first < 30; first += 3 {
			r.time("batch", r.batch(j.Id, spec, []uint64{first, first + 1, first + 2}, nil, []uint64{1, 2, 3, 4, 5, 6}))
		}
	}
	r.now = r.state.NextDeadline()
	r.time("close", nil)
	for _, j := range jobs {
		for _, member := range j.Drawn.Committee[:6] {
			r.time("share", r.share(member.Operator, j.Id, 1))
		}
		r.time("publish", r.publish("op1", j.Id, []uint64{10, 10, 10}))
	}
}
