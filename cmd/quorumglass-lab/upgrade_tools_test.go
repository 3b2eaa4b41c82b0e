package main

import (
	"context"
	"encoding/csv"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/cli/devnet"
	"github.com/quorumglass/quorumglass/internal/cli/devnet/devnettest"
	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
	"github.com/quorumglass/quorumglass/internal/lab/bugtest"
	"github.com/quorumglass/quorumglass/internal/lab/trial"
	"github.com/quorumglass/quorumglass/internal/net/hedge"
	"github.com/quorumglass/quorumglass/internal/net/ledgerclient"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/protocol/rules"
)

// Of seven operators three stay on the old release, and a poll takes six.
const operators, oldOperators, threshold = 7, 3, 6

// A desk has the commands and the second verifier of an old release.
type desk struct {
	*testing.T
	*devnet.Network
	ledger      *ledgerclient.Client
	source, dir string
	roll        string
}

type oldPoll struct {
	id     uint64
	kind   string
	passes []string
}

var oldKinds = map[string][]string{
	"plain":   {"--option=A", "--option=B", "--voters=3"},
	"locked":  {"--option=A", "--option=B", "--voters=3", "--locked"},
	"changed": {"--option=A", "--option=B", "--voters=3", "--changes=1"},
	"wide":    {"--option=A", "--option=B", "--option=C", "--voters=700", "--kind=stv", "--seats=2"},
	"roll":    {"--option=A", "--option=B"},
}

// Every kind of poll is at every stage as the edition begins, and all is done by the tools of version 3.1.
func TestTheToolsOfVersion31WorkAcrossAnUpgrade(t *testing.T) {
	bugtest.Heavy(t)
	today, source, next := product(t), buildRelease(t, version31), impatient(t)
	for name, shards := range map[string]int{"boxes inside": 0, "boxes apart": 1} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			d := newDesk(t, source, devnet.Config{Shards: shards})
			polls := d.upgradeAmidPolls(next)
			for _, gateway := range d.GatewayURLs() {
				for _, p := range polls {
					d.check(p, gateway, today)
				}
			}
			d.checkLog()
		})
	}
}

// impatient returns a build of today's source that does not wait an hour for the nodes that stay behind.
func impatient(t *testing.T) string {
	binary, err := trial.BuildImpatient(t.Context(), t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	return binary
}

// newDesk starts a network of an old release, and makes a standing roll.
func newDesk(t *testing.T, source string, config devnet.Config) *desk {
	config.Binary, config.Profile, config.Ledgers, config.Gateways, config.Stakes = filepath.Join(source, "quorumglass"), "standard", 3, 2, devnet.EqualStakes(operators)
	n := devnettest.Start(t, config)
	d := &desk{T: t, Network: n, ledger: ledgerclient.New(n.Genesis, ledgerclient.Options{}), source: source, dir: t.TempDir()}
	t.Cleanup(d.ledger.Close)
	d.must(os.WriteFile(filepath.Join(d.dir, "club.csv"), []byte("name\nAda\nBo\nCy\n"), 0o600))
	d.roll = fmt.Sprint(d.field(d.run("roll", "create", "club.csv", "--credentials=club-passes.csv", "--json"), "roll"))
	return d
}

func (d *desk) upgradeAmidPolls(next string) []*oldPoll {
	ended, open, decrypting := d.create(), d.create(), d.create()
	d.vote(0, ended, open, decrypting)
	d.vote(1, ended, decrypting)
	d.close(ended)
	d.await(ended, func(job *api.Job) bool { return job.Final != nil })

	for _, node := range slices.Concat(d.Operators[oldOperators:], d.Boxes, d.Ledgers[1:], d.Gateways[1:]) {
		d.restart(node, next)
	}
	absent := d.Operators[:2]
	for _, node := range absent {
		node.Kill()
	}
	keying := d.create()
	d.close(decrypting)
	d.await(keying, func(job *api.Job) bool { return len(job.Dealings) == threshold-1 })
	d.await(decrypting, func(job *api.Job) bool { return len(job.Shares) == threshold-1 })
	if status, err := d.ledger.Status(d.Context()); err != nil || status.Edition == rules.LatestEdition {
		d.Fatalf("the polls did not reach their stages before the edition: %v", err)
	}
	d.restart(d.Ledgers[0], next)
	d.until(func() bool {
		status, _ := d.ledger.Status(d.Context())
		return status.GetEdition() == rules.LatestEdition
	})
	for _, node := range absent {
		d.must(node.Start())
	}
	d.await(keying, func(job *api.Job) bool { return job.Keyed != nil })

	fresh := d.create()
	d.vote(0, keying, fresh)
	d.vote(1, open, keying, fresh)
	d.close(slices.Concat(open, keying, fresh))
	all := slices.Concat(ended, open, decrypting, keying, fresh)
	d.await(all, func(job *api.Job) bool { return job.Final != nil })
	for _, p := range all {
		if p.kind == "locked" {
			d.run("results", fmt.Sprint(p.id))
			d.run("poll", "release", fmt.Sprint(p.id))
		}
	}
	return all
}

func (d *desk) must(err error) {
	if d.Helper(); err != nil {
		d.Fatal(err)
	}
}

func (d *desk) exec(program string, args ...string) string {
	d.Helper()
	var complaints strings.Builder
	cmd := exec.CommandContext(d.Context(), program, args...)
	cmd.Dir, cmd.Env, cmd.Stderr = d.dir, slices.Concat(os.Environ(), d.Env(), []string{"HOME=" + d.dir}), &complaints
	output, err := cmd.Output()
	if err != nil {
		d.Fatalf("%s %q: %v\n%s%s", program, args, err, output, &complaints)
	}
	return string(output)
}

func (d *desk) run(args ...string) string {
	d.Helper()
	return d.exec(filepath.Join(d.source, "quorumglass"), args...)
}

// field finds a number or a text in JSON, at the top or under the same name again.
func (d *desk) field(text, name string) (found any) {
	d.Helper()
	d.must(json.Unmarshal([]byte(text), &found))
	for object, ok := found.(map[string]any); ok; object, ok = found.(map[string]any) {
		found = object[name]
	}
	if found == nil {
		d.Fatalf("there is no %s in %s", name, text)
	}
	return found
}

func (d *desk) until(holds func() bool) {
	d.Helper()
	ctx, cancel := context.WithTimeout(d.Context(), 3*time.Minute)
	defer cancel()
	for ; !holds(); time.Sleep(100 * time.Millisecond) {
		d.must(ctx.Err())
	}
}

func (d *desk) job(p *oldPoll) (job *api.Job) {
	d.until(func() bool {
		response, _ := d.ledger.GetJob(d.Context(), &api.GetJobRequest{Id: p.id})
		job = response.GetJob()
		return job != nil
	})
	return job
}

func (d *desk) await(polls []*oldPoll, holds func(*api.Job) bool) {
	d.Helper()
	d.until(func() bool { return !slices.ContainsFunc(polls, func(p *oldPoll) bool { return !holds(d.job(p)) }) })
}

func (d *desk) restart(node *devnet.Node, binary string) {
	node.Install(binary)
	node.Stop()
	d.must(node.Start())
	if node.Kind == devnet.Ledger {
		d.until(func() bool { return d.isOpen(node) })
	}
}

func (d *desk) isOpen(replica *devnet.Node) bool {
	status, _ := d.ledger.GetStatus(hedge.Pin(d.Context(), replica.Index), new(api.GetStatusRequest))
	return status.GetOpen() && status.Leader != 0
}

// create makes one poll of each kind.
func (d *desk) create() (polls []*oldPoll) {
	for kind, flags := range oldKinds {
		p, passes := &oldPoll{kind: kind}, filepath.Join(d.TempDir(), "passes.csv")
		own := "--credentials=" + passes
		if kind == "roll" {
			own, passes = "--roll-id="+d.roll, filepath.Join(d.dir, "club-passes.csv")
		}
		said := d.run(slices.Concat([]string{"poll", "create", "--title=Which?", "--no-wait", "--json", "--min-ballots=2", "--earliest-close=0s", "--key-window=10m",
			fmt.Sprint("--committee=", operators), fmt.Sprint("--threshold=", threshold), own}, flags)...)
		p.id = uint64(d.field(said, "poll").(float64))
		if params, err := records.Params(bfv.Standard, d.job(p).Spec()); err != nil || records.Wide(params) != (kind == "wide") {
			d.Fatalf("poll %d is not %s: %v", p.id, kind, err)
		}
		text, err := os.ReadFile(passes)
		d.must(err)
		rows, err := csv.NewReader(strings.NewReader(string(text))).ReadAll()
		d.must(err)
		for _, row := range rows[1:] {
			p.passes = append(p.passes, row[slices.IndexFunc(row, func(cell string) bool { return strings.HasPrefix(cell, "qg") })])
		}
		polls = append(polls, p)
	}
	return polls
}

// vote has one voter of each poll choose B, in the end.
func (d *desk) vote(voter int, polls ...[]*oldPoll) {
	all := slices.Concat(polls...)
	d.await(all, func(job *api.Job) bool { return job.Keyed != nil })
	for _, p := range all {
		args := []string{"vote", p.passes[voter], "--json", fmt.Sprint("--poll=", p.id)}
		if p.kind == "changed" {
			args = append(args, fmt.Sprint("--change=", d.field(d.run(append(args, "A")...), "change_code")))
		}
		d.run(append(args, "B")...)
	}
}

func (d *desk) close(polls []*oldPoll) {
	for _, p := range polls {
		d.run("poll", "close", fmt.Sprint(p.id))
	}
}

func (d *desk) checkLog() {
	for _, gateway := range d.GatewayURLs() {
		d.run("audit", "log", "--gateway", gateway)
	}
}

// check reads and audits a poll through one gateway, with each tool of the old release and with today's audit.
func (d *desk) check(p *oldPoll, gateway, today string) {
	id, archive, via := fmt.Sprint(p.id), filepath.Join(d.TempDir(), "poll.zip"), "--gateway="+gateway
	if job := d.job(p); job.Stage != api.Stage_STAGE_COMPLETE || len(job.Final.Absent) > 0 {
		d.Fatalf("poll %s, which is %s, ended as %v", id, p.kind, job.Final)
	}
	d.run("poll", "show", id, via)
	if p.kind == "wide" {
		if ballots := d.run("results", id, "--blt", via); !strings.Contains(ballots, "\n2 2 0\n") {
			d.Errorf("poll %s has the ballots\n%s", id, ballots)
		}
	} else if table := d.run("results", id, "--csv", via); !strings.Contains(table, ",A,0,") || !strings.Contains(table, ",B,2,") {
		d.Errorf("poll %s, which is %s, has the result\n%s", id, p.kind, table)
	}
	d.run("audit", id, via)
	d.run("audit", id, "--quick", via)
	d.run("export", id, "-o", archive, via)
	d.run("audit", archive)
	d.exec(today, "audit", id, via)
	verifier := filepath.Join(d.source, "web", "verifier", "audit.mjs")
	d.exec(bugtest.Tool(d.T, "node"), verifier, archive, "--genesis", d.GenesisPath)
	d.exec(bugtest.Tool(d.T, "node"), verifier, id, "--quick", "--gateway", gateway, "--genesis", d.GenesisPath)
}
