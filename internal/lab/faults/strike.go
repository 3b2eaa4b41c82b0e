package faults

import (
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/lab/history"
	"github.com/quorumglass/quorumglass/internal/lab/plan"
	"github.com/quorumglass/quorumglass/internal/lab/relay"
	"github.com/quorumglass/quorumglass/internal/lab/workload"
)

const (
	// noticeable is the shortest freeze for a snapshot that is logged as a pause.
	noticeable = 20 * time.Millisecond
	// aimAhead is how many seconds early the targets are chosen. Asking who leads takes
	// long enough to miss a close, and another machine may be about to strike the leader.
	aimAhead = 0.1
)

var stages = map[workload.Stage]api.Stage{
	workload.KeyGen:  api.Stage_STAGE_KEYGEN,
	workload.Voting:  api.Stage_STAGE_VOTING,
	workload.Decrypt: api.Stage_STAGE_DECRYPTING,
}

// play takes one strike from its preparations to its end.
func (in *Injector) play(ctx context.Context, s *plan.Strike) {
	f, err := in.deliver(ctx, s)
	if err != nil {
		if ctx.Err() != nil {
			err = errors.New("the run ended first")
		}
		in.Log.Add(history.Event{Fault: &history.Fault{ID: s.ID, Do: s.Do, From: in.Log.Now(), Missed: err.Error()}})
		return
	}
	ofOperators := s.Target.OfPoll() || s.Target == workload.Operators || s.Target == workload.BusiestOperator
	if ofOperators && s.Do == workload.Kill && math.IsInf(s.Duration(), 1) {
		return
	}
	in.Log.Sleep(ctx, f.record.From+s.Duration())
	if s.Do == workload.Replace {
		seat := slices.IndexFunc(in.byKind[history.Ledger], func(node *Node) bool { return slices.Contains(f.record.Nodes, node.Name) })
		in.complain(in.ReplaceKeeper(seat, f.End))
	}
	f.End()
}

func (in *Injector) deliver(ctx context.Context, s *plan.Strike) (*Fault, error) {
	if replicas := in.byKind[history.Ledger]; s.Do == workload.Replace && len(localOf(replicas)) < len(replicas) {
		return nil, errors.New("a keeper can be replaced only if all are on this machine")
	}
	var oldData map[*Node]mirrors
	if s.Do == workload.Rollback {
		oldData = in.snapshots(ctx, s)
		defer func() {
			for _, unused := range oldData {
				go unused.discard()
			}
		}()
	}
	var job uint64
	if s.Target == workload.Combiner {
		var err error
		if job, err = in.holdPublishing(ctx, s.TargetPoll()); err != nil {
			return nil, err
		}
		defer func() { in.complain(in.Relay.Release(relay.Hold{Job: job})) }()
	}
	due, err := in.awaitTime(ctx, s)
	if err != nil {
		return nil, err
	}
	nodes, waited, err := in.targets(ctx, s)
	if err != nil {
		return nil, err
	}
	if waited {
		due = max(due, in.Log.Now())
	}
	if !in.Log.Sleep(ctx, due) {
		return nil, ctx.Err()
	}
	f := in.begin(history.Fault{ID: s.ID, Do: s.Do, Due: due}, nodes, oldData)
	if s.Target == workload.Combiner && s.Do != workload.Slow {
		// A call that the combiner had already made must not do its work for it.
		hold := relay.Hold{Job: job, Signer: string(nodes[0].Identity)}
		in.complain(in.Relay.Hold(hold))
		f.ends = append(f.ends, func() error { return in.Relay.Release(hold) })
	}
	return f, nil
}

// awaitTime waits until a strike is nearly due, and returns when it is.
func (in *Injector) awaitTime(ctx context.Context, s *plan.Strike) (float64, error) {
	due := s.Expected
	if s.On != nil {
		job, err := in.Tracker.Await(ctx, s.On.Poll, stages[s.On.Stage])
		if err != nil {
			return 0, err
		}
		if job.GetStage() == api.Stage_STAGE_FAILED {
			return 0, errors.New("the poll failed first")
		}
		due = in.Log.Now() + float64(s.Repeat)*s.Every
		if s.Repeat > 0 && due > s.RepeatsUntil(in.Plan.Workload) {
			return 0, errors.New("the stage came too late for this repeat")
		}
	}
	in.Log.Sleep(ctx, due-aimAhead)
	return due, ctx.Err()
}

// holdPublishing keeps a poll's members from publishing, from its Voting stage on.
func (in *Injector) holdPublishing(ctx context.Context, poll int) (id uint64, err error) {
	job, err := in.Tracker.Await(ctx, poll, api.Stage_STAGE_VOTING)
	if err != nil {
		return 0, err
	}
	if in.Relay == nil {
		return 0, errors.New("holding back a combiner needs the relay")
	}
	for _, member := range localOf(in.committee(job)) {
		if err := in.Relay.Inspect(member.Name); err != nil {
			return 0, err
		}
	}
	return job.GetId(), in.Relay.Hold(relay.Hold{Job: job.GetId()})
}

// snapshots copies, age seconds ahead of a rollback, the data folder of every
// local node that it may strike.
func (in *Injector) snapshots(ctx context.Context, s *plan.Strike) map[*Node]mirrors {
	if !in.Log.Sleep(ctx, max(0, s.Expected-s.Age)) {
		return nil
	}
	copies := in.warm(localOf(in.candidates(s)))
	// One at a time, so that the copying never costs the ledger its quorum.
	for node, m := range copies {
		if ctx.Err() != nil {
			break
		}
		frozen, err := node.snapshot(m)
		in.complain(err)
		if now := in.Log.Now(); frozen > noticeable {
			in.Log.Add(history.Event{Fault: &history.Fault{Do: workload.Pause, Nodes: []string{node.Name}, From: now - frozen.Seconds(), To: &now}})
		}
	}
	return copies
}

// warm makes mirrors of the nodes that are nearly up to date.
func (in *Injector) warm(nodes []*Node) map[*Node]mirrors {
	copies := map[*Node]mirrors{}
	var group errgroup.Group
	group.SetLimit(warmingAtOnce)
	for _, node := range nodes {
		m, err := node.mirror()
		if err != nil {
			in.complain(err)
			continue
		}
		copies[node] = m
		group.Go(func() error { m.warm(); return nil })
	}
	group.Wait()
	return copies
}

// candidates returns the nodes that a strike may come to choose.
func (in *Injector) candidates(s *plan.Strike) []*Node {
	switch s.Target {
	case workload.Operators:
		return draw(s, in.byKind[history.Operator], s.Size(in.Plan.Workload.Network))
	case workload.BusiestOperator:
		return in.byKind[history.Operator][:1]
	case workload.Gateway:
		return draw(s, in.byKind[history.Gateway], s.Size(in.Plan.Workload.Network))
	case workload.Box:
		return draw(s, in.byKind[history.Box], s.Size(in.Plan.Workload.Network))
	case workload.Shard:
		return slices.Concat(draw(s, in.shards(), max(1, s.Count))...)
	case workload.Keeper:
		var nodes []*Node
		// The same draw from each list gives the same keepers.
		for _, list := range append(in.shards(), in.byKind[history.Ledger]) {
			nodes = append(nodes, draw(s, list, max(1, s.Count))...)
		}
		return nodes
	case workload.Committee, workload.Combiner:
		if job := in.Tracker.Job(s.TargetPoll()); job.GetDrawn() != nil {
			return in.committee(job)
		}
		return in.byKind[history.Operator]
	default:
		return in.byKind[history.Ledger]
	}
}

// targets chooses the nodes to strike, and reports whether it had to wait for
// there to be any.
func (in *Injector) targets(ctx context.Context, s *plan.Strike) (nodes []*Node, waited bool, err error) {
	size := s.Size(in.Plan.Workload.Network)
	switch s.Target {
	case workload.Committee:
		waited = in.Tracker.Job(s.TargetPoll()).GetDrawn() == nil
		job, err := in.Tracker.Await(ctx, s.TargetPoll(), api.Stage_STAGE_KEYGEN)
		if err == nil && job.GetStage().Final() {
			err = errors.New("the poll had ended")
		}
		return draw(s, in.committee(job), size), waited, err
	case workload.Combiner:
		job, err := in.Tracker.AwaitShare(ctx, in.Tracker.Job(s.TargetPoll()).GetId())
		if err != nil {
			return nil, true, err
		}
		if job.GetStage().Final() {
			return nil, true, errors.New("the poll had ended")
		}
		return in.committee(job)[job.GetShares()[0].GetMember()-1:][:1], true, nil
	case workload.LedgerLeader, workload.LedgerFollower:
		leader, waited, err := in.leader(ctx)
		if s.Target == workload.LedgerLeader {
			return []*Node{leader}, waited, err
		}
		followers := slices.DeleteFunc(slices.Clone(in.byKind[history.Ledger]), func(node *Node) bool { return node == leader })
		return draw(s, followers, size), waited, err
	default:
		return in.candidates(s), false, nil
	}
}

func (in *Injector) committee(job *api.Job) []*Node {
	var members []*Node
	for _, member := range job.GetDrawn().GetCommittee() {
		node := in.byIdentity[string(member.GetOperator())]
		if node == nil {
			node = new(Node) // an operator that the lab did not start is out of its reach
		}
		members = append(members, node)
	}
	return members
}

// shards returns the boxes of each, in the order of the replicas.
func (in *Injector) shards() [][]*Node {
	return slices.Collect(slices.Chunk(in.byKind[history.Box], len(in.byKind[history.Ledger])))
}

func draw[T any](s *plan.Strike, candidates []T, n int) []T {
	var drawn []T
	for _, i := range s.Draw(len(candidates), n) {
		drawn = append(drawn, candidates[i])
	}
	return drawn
}
