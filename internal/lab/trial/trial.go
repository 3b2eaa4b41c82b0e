// Package trial stages the failures that random faults would seldom or never
// bring about. A trial is a workload, a script that forces the failure, and what
// must then be seen. It passes if all of that is seen and the checker finds no
// violation in its history.
package trial

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"text/tabwriter"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/cli/devnet"
	"github.com/quorumglass/quorumglass/internal/crypto/ballot"
	"github.com/quorumglass/quorumglass/internal/lab"
	"github.com/quorumglass/quorumglass/internal/lab/check"
	"github.com/quorumglass/quorumglass/internal/lab/faults"
	"github.com/quorumglass/quorumglass/internal/lab/history"
	"github.com/quorumglass/quorumglass/internal/lab/workload"
)

// Every staged poll has the same committee: all the operators there are.
const Members, Threshold = 11, 6

const lookAgain = 20 * time.Millisecond

// A Trial is good for one run.
type Trial struct {
	Workload *workload.Workload
	Script   *lab.Script
	// OperatorFlags are given to every operator.
	OperatorFlags []string
	// Flags, if set, returns further flags for any node.
	Flags func(*devnet.Node) []string
	// Review, if set, adds the findings that need the judged history.
	Review func(*check.Judgement)

	mu       sync.Mutex
	findings []Finding
}

// A Finding is one thing that was tried or looked for.
type Finding struct {
	OK         bool
	What, Seen string
}

// Expect adds a finding. It is safe for concurrent use.
func (t *Trial) Expect(ok bool, what, format string, args ...any) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.findings = append(t.findings, Finding{ok, what, fmt.Sprintf(format, args...)})
}

// ExpectNo adds a finding that holds if there was no error, and otherwise shows the beginning of that.
func (t *Trial) ExpectNo(err error, what, seen string) {
	if err != nil {
		seen = fmt.Sprintf("%.300s", strings.ReplaceAll(err.Error(), "\n", "; "))
	}
	t.Expect(err == nil, what, "%s", seen)
}

// ExpectRefusal adds the finding that an attempt was refused for the given reason.
// Any other reason would mean that it never reached the check that it was aimed at.
func (t *Trial) ExpectRefusal(what string, err error, want api.Reason) {
	switch got := api.ReasonOf(err); {
	case err == nil:
		t.Expect(false, what, "ACCEPTED")
	case got == want:
		t.Expect(true, what, "refused: %s", got.Name())
	default:
		t.Expect(false, what, "expected %s, and got: %v", want.Name(), err)
	}
}

// Run plays the trial.
func (t *Trial) Run(ctx context.Context, w *workload.Workload, options lab.Options) error {
	given := options.Flags
	options.Script, options.Flags = t.Script, func(node *devnet.Node) (flags []string) {
		if node.Kind == devnet.Operator {
			flags = t.OperatorFlags
		}
		if t.Flags != nil {
			flags = slices.Concat(flags, t.Flags(node))
		}
		return slices.Concat(flags, given(node))
	}
	return lab.Run(ctx, w, options)
}

// Conclude writes the findings for people, and reports whether all are as they must be.
func (t *Trial) Conclude(w io.Writer, j *check.Judgement) bool {
	if t.Review != nil {
		t.Review(j)
	}
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	defer table.Flush()
	for _, f := range t.findings {
		fmt.Fprintf(table, "%s\t%s\t%s\n", map[bool]string{true: "ok", false: "FAIL"}[f.OK], f.What, f.Seen)
	}
	return len(t.findings) > 0 && !slices.ContainsFunc(t.findings, func(f Finding) bool { return !f.OK })
}

// New returns a trial with these polls, on three replicas and two gateways.
func New(name, profile string, polls ...workload.Group) *Trial {
	return &Trial{Script: new(lab.Script), Workload: &workload.Workload{
		Name: name, Seed: 1, Profile: profile, Polls: polls,
		Network: workload.Network{Ledgers: 3, Gateways: 2, Operators: Members},
	}}
}

// Polls returns a group of polls that are requested at one second. Their windows
// are long, so that a script can hold a stage open on a busy machine.
func Polls(count, voters int, closes float64) workload.Group {
	return workload.Group{
		Count: count, Committee: Members, Threshold: Threshold, MinBallots: 3,
		Question:  workload.Question{Kind: workload.Approval, Options: 10, Max: 5},
		Requested: workload.Range{1, 1}, Closes: workload.Range{closes, closes},
		Windows: workload.Windows{KeyGen: 30, Decrypt: 30},
		Ballots: workload.Ballots{Largest: voters, Smallest: voters}, Arrival: workload.Opening,
	}
}

// Reach waits until a poll is in a stage, and fails if it has gone past.
func Reach(ctx context.Context, scene *lab.Scene, poll int, stage api.Stage) (*api.Job, error) {
	job, err := scene.Tracker.Await(ctx, poll, stage)
	if err == nil && job.GetStage() != stage {
		err = fmt.Errorf("poll %d is in stage %s, where %s was awaited", poll, job.GetStage().Name(), stage.Name())
	}
	return job, err
}

// until asks again and again until the answer is yes.
func until(ctx context.Context, what string, done func() (bool, error)) error {
	for ; ctx.Err() == nil; time.Sleep(lookAgain) {
		if ok, err := done(); ok || err != nil {
			return err
		}
	}
	return fmt.Errorf("waiting until %s: %w", what, ctx.Err())
}

// Operators returns the nodes of the operators from first to last, counted from 1.
func Operators(scene *lab.Scene, first, last int) (nodes []*faults.Node) {
	for _, operator := range scene.Network.Operators[first-1 : last] {
		nodes = append(nodes, scene.Operator(operator.Identity))
	}
	return nodes
}

func member(scene *lab.Scene, job *api.Job, number uint32) *faults.Node {
	return scene.Operator(job.GetDrawn().GetCommittee()[number-1].GetOperator())
}

// Ballots fetches and verifies those that a small poll has taken so far, as anybody may.
func Ballots(ctx context.Context, scene *lab.Scene, poll *ballot.Poll, job *api.Job) (all []*ballot.Ballot, err error) {
	rows, err := scene.Client.Rows(ctx, job, time.Minute)
	if err != nil {
		return nil, err
	}
	for _, row := range rows {
		data, err := scene.Client.BallotsOf(ctx, []*api.Row{row.Row})
		if err != nil {
			return nil, err
		}
		verified, err := poll.Verify(data[0])
		if err != nil {
			return nil, err
		}
		all = append(all, verified)
	}
	return all, nil
}

func outcome(p *check.Poll) string {
	if p.Record == nil {
		return "never began"
	}
	return cmp.Or(p.Record.Failure, p.Record.Stage)
}

// Verdict is that of the lab's own audit of a poll, if it made one.
func Verdict(p *check.Poll) (verdict history.Verdict) {
	if p.Audit != nil {
		verdict = p.Audit.Verdict
	}
	return verdict
}
