package restage

import (
	"bytes"
	"context"
	"encoding/csv"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"time"

	"go.yaml.in/yaml/v3"
	"golang.org/x/sync/errgroup"

	"github.com/quorumglass/quorumglass/internal/cli/devnet"
	"github.com/quorumglass/quorumglass/internal/organiser/plan"
)

// weightDecimals is how many a survey's weights are rounded to.
const weightDecimals = 4

// A Stage is where an election is held.
type Stage struct {
	Network *devnet.Network
	// Binary is the command, and Dir a folder for its files, which then has result.json.
	Binary, Dir string
	// Committee and CellMinimum are the poll's.
	Committee, CellMinimum uint32
	// Open is how long the voters have. The poll closes as soon as all have voted.
	Open time.Duration
	// Log is told how long each step took.
	Log io.Writer
}

// Hold runs the poll and audits it. It fails unless every total that is released is the sum of the voters' answers.
func (s Stage) Hold(ctx context.Context, e *Election) (*Result, error) {
	number, passes, err := s.create(ctx, e)
	if err != nil {
		return nil, err
	}
	if err := s.vote(ctx, e.Voters, passes); err != nil {
		return nil, err
	}
	closed := time.Now()
	if _, err := s.run(ctx, "poll", "close", number); err != nil { // allowed at any time, since everybody has voted
		return nil, err
	}
	if _, err := s.run(ctx, "results", number, "--wait"); err != nil {
		return nil, err
	}
	fmt.Fprintf(s.Log, "closing, until the result: %.1f s\n", time.Since(closed).Seconds())
	text, err := s.timed(ctx, "results", number, "--json")
	if err != nil {
		return nil, err
	}
	result := new(Result)
	if err := errors.Join(os.WriteFile(filepath.Join(s.Dir, "result.json"), text, 0o644), json.Unmarshal(text, result)); err != nil {
		return nil, err
	}
	_, err = s.timed(ctx, "audit", number)
	return result, errors.Join(err, result.checkTotals(e))
}

// create returns the poll's number, and the passes by their voters' names.
func (s Stage) create(ctx context.Context, e *Election) (number string, passes map[string]string, err error) {
	poll, err := yaml.Marshal(plan.Poll{Questions: e.Questions, Committee: s.Committee, CellMinimum: s.CellMinimum, Closes: s.Open.String(), VotesMayShow: true})
	var roll bytes.Buffer
	rows := [][]string{append([]string{"name", "weight"}, e.Breakdowns...)}
	for i, v := range e.Voters {
		rows = append(rows, append([]string{nameOf(i), fmt.Sprintf("%.9f", v.Weight)}, v.Groups...))
	}
	err = errors.Join(err, csv.NewWriter(&roll).WriteAll(rows),
		os.WriteFile(filepath.Join(s.Dir, "poll.yaml"), poll, 0o644), os.WriteFile(filepath.Join(s.Dir, "roll.csv"), roll.Bytes(), 0o644))
	if err != nil {
		return "", nil, err
	}
	args := []string{"poll", "create", "poll.yaml", "--roll", "roll.csv", "--credentials", "passes.csv", "--weight-decimals", fmt.Sprint(weightDecimals), "--json"}
	for _, name := range e.Breakdowns {
		args = append(args, "--group-column", name)
	}
	text, err := s.timed(ctx, args...)
	if err != nil {
		return "", nil, err
	}
	var created struct{ Poll json.Number }
	if err := json.Unmarshal(text, &created); err != nil {
		return "", nil, err
	}
	file, readErr := os.ReadFile(filepath.Join(s.Dir, "passes.csv"))
	rows, err = csv.NewReader(bytes.NewReader(file)).ReadAll()
	passes = map[string]string{}
	for _, row := range rows {
		passes[row[slices.Index(rows[0], "name")]] = row[slices.Index(rows[0], "credential")]
	}
	return created.Poll.String(), passes, errors.Join(readErr, err)
}

func nameOf(voter int) string { return fmt.Sprint("Voter ", voter+1) }

// vote has the first voter go alone, to time the command.
func (s Stage) vote(ctx context.Context, voters []Voter, passes map[string]string) error {
	began := time.Now()
	booths, ctx := errgroup.WithContext(ctx)
	booths.SetLimit(8 * runtime.GOMAXPROCS(0)) // each mostly waits for its receipt
	for i, v := range voters {
		args := []string{"vote", "--save-in=ballots", "--", passes[nameOf(i)]}
		for _, answer := range v.Answers {
			args = append(args, answer.Text)
		}
		if i > 0 {
			booths.Go(func() error { _, err := s.run(ctx, args...); return err })
		} else if _, err := s.timed(ctx, args...); err != nil {
			return err
		}
	}
	if err := booths.Wait(); err != nil {
		return err
	}
	fmt.Fprintf(s.Log, "%d votes: %.1f s\n", len(voters), time.Since(began).Seconds())
	return nil
}

func (s Stage) timed(ctx context.Context, args ...string) ([]byte, error) {
	began := time.Now()
	output, err := s.run(ctx, args...)
	fmt.Fprintf(s.Log, "%s: %.2f s\n", args[0], time.Since(began).Seconds())
	return output, err
}

func (s Stage) run(ctx context.Context, args ...string) ([]byte, error) {
	cmd := exec.CommandContext(ctx, s.Binary, args...)
	cmd.Dir, cmd.Env = s.Dir, append(s.Network.Env(), "HOME="+s.Dir)
	if args[0] == "vote" {
		// Many short processes share the cores, so spare threads and collections would only get in each other's way.
		cmd.Env = append(cmd.Env, "GOMAXPROCS=1", "GOGC=800")
	}
	output, err := cmd.Output()
	if exit, ok := errors.AsType[*exec.ExitError](err); ok {
		err = fmt.Errorf("quorumglass %s: %w\n%s", args[0], err, exit.Stderr)
	}
	return output, err
}
