package elections

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"encoding/csv"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"go.yaml.in/yaml/v3"

	"github.com/quorumglass/quorumglass/internal/cli/clitest"
	"github.com/quorumglass/quorumglass/internal/cli/devnet/devnettest"
	"github.com/quorumglass/quorumglass/internal/organiser"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

// commands runs the built program in one folder, which has its key, its register and its record of payments.
type commands struct {
	t           *testing.T
	binary, dir string
	env         []string
	key         ed25519.PrivateKey

	roll   uint64
	launch []uint64
	// steps names each one's files, and written has the latest link from those for each member.
	steps   int
	written map[int]string
}

func newCommands(t *testing.T, s stage, gateways []string) front {
	c := &commands{t: t, binary: devnettest.Binary(t), dir: t.TempDir(), written: map[int]string{}}
	c.key = must(keyfile.Generate(filepath.Join(c.dir, "organiser.key")))
	c.env = []string{
		"QUORUMGLASS_GENESIS=" + s.genesisPath, "QUORUMGLASS_GATEWAY=" + strings.Join(gateways, ","), "QUORUMGLASS_KEY=organiser.key",
		"HOME=" + c.dir, "XDG_CONFIG_HOME=" + t.TempDir(), "QUORUMGLASS_TIMEOUT=" + patience.String(),
	}
	return c
}

func (c *commands) account() ed25519.PublicKey { return keyfile.Public(c.key) }

func (c *commands) write(name string, text []byte) {
	check(os.WriteFile(filepath.Join(c.dir, name), text, 0o600))
}

// run kills the command if ctx ends.
func (c *commands) run(ctx context.Context, format string, args ...any) ([]byte, error) {
	cmd := exec.CommandContext(ctx, c.binary, strings.Fields(fmt.Sprintf(format, args...)+" --json")...)
	var complaints bytes.Buffer
	cmd.Dir, cmd.Env, cmd.Stderr = c.dir, c.env, &complaints
	output, err := cmd.Output()
	if err != nil {
		return output, fmt.Errorf("%w: %s", err, bytes.TrimSpace(complaints.Bytes()))
	}
	return output, nil
}

func (c *commands) prepare(s step) {
	c.steps++
	c.write("members.csv", rollFile(s.after))
	c.write("joiner.csv", rollFile(s.after, s.who))
	if s.action != launch {
		return
	}
	var contests []map[string]any
	for _, seat := range s.seats {
		contest := map[string]any{"title": seat.title, "options": options}
		if seat.region != "" {
			contest["for"] = map[string]string{"region": seat.region}
		}
		if !seat.weighted {
			contest["weight-column"] = "none"
		}
		contests = append(contests, contest)
	}
	c.write("election.yaml", must(yaml.Marshal(map[string]any{
		"title": s.title, "roll": c.roll, "closes": s.closes.Format(time.RFC3339), "earliest-close": "0s", "committee": 3,
		"min-ballots": 1, "votes-may-show": true, "paper": s.paper, "contests": contests,
	})))
}

func (c *commands) linksFile() string { return fmt.Sprintf("links-%d.csv", c.steps) }

func (c *commands) line(s step) string {
	who, links := memberNo(s.who), " --credentials "+c.linksFile()
	change := func(verb, rest string) string { return fmt.Sprint("roll ", verb, " ", c.roll, " ", rest, links) }
	if s.byFile {
		return change("update", "members.csv --many --votes-may-show")
	}
	switch s.action {
	case makeRoll:
		return "roll create members.csv --title Members --member-column no --group-column region --votes-may-show --reference members" + links
	case launch:
		return "election create election.yaml --reference " + s.title
	case join, rejoin:
		return change("add", "joiner.csv --votes-may-show")
	case leave:
		return change("remove", who)
	case move:
		return change("replace", who+" --votes-may-show --group "+s.after[s.who].region)
	case reweigh:
		return change("replace", fmt.Sprint(who, " --votes-may-show --weight ", s.after[s.who].weight))
	case replace:
		return change("replace", who)
	case giveProxy:
		return change("proxy", who+" "+memberNo(s.holder)+" --open-polls-too")
	case withdrawProxy:
		return change("proxy", who+" --withdraw")
	case endProxies:
		return change("proxy", "--end")
	case closeContest:
		return fmt.Sprint("poll close ", c.launch[s.who])
	case cancelContest:
		return fmt.Sprint("poll cancel ", c.launch[s.who])
	case closeElection:
		return fmt.Sprint("election close ", c.launch[0])
	}
	return fmt.Sprint("election cancel ", c.launch[0])
}

func (c *commands) do(ctx context.Context, s step) error {
	output, err := c.run(ctx, "%s", c.line(s))
	if err != nil {
		return err
	}
	var made struct {
		Roll  uint64
		Polls []uint64
	}
	switch s.action {
	case makeRoll:
		check(json.Unmarshal(output, &made))
		c.roll = made.Roll
	case launch:
		check(json.Unmarshal(output, &made))
		c.launch = made.Polls
	}
	c.readLinks()
	return nil
}

func (c *commands) readLinks() {
	text, err := os.ReadFile(filepath.Join(c.dir, c.linksFile()))
	if errors.Is(err, fs.ErrNotExist) {
		return
	}
	rows := must(csv.NewReader(bytes.NewReader(must(text, err))).ReadAll())
	for _, row := range rows[1:] {
		c.written[whoHas(row[slices.Index(rows[0], "member")])] = row[slices.Index(rows[0], "credential")]
	}
}

func (c *commands) restart(context.Context) {}

func (c *commands) resume(ctx context.Context, s step, _ error) error { return c.do(ctx, s) }

func (c *commands) keep() (restore func()) {
	backup := filepath.Join(c.t.TempDir(), "backup")
	check(clitest.CopyFolder(c.dir, backup))
	return func() { check(clitest.CopyFolder(backup, c.dir)) }
}

func (c *commands) polls() []uint64 { return c.launch }

func (c *commands) links([]member) map[int]string { return c.written }

func (c *commands) strike(ctx context.Context, senders []int) ([]int, error) {
	c.write("senders.csv", sendersFile(senders))
	output, err := c.run(ctx, "election strike %d senders.csv", c.launch[0])
	if err != nil {
		return nil, err
	}
	var state organiser.PaperState
	err = json.Unmarshal(output, &state)
	return notSetAside(senders, state), err
}

func (c *commands) results(ctx context.Context, contests []*contest, hasPaper bool) (map[string]outcome, error) {
	line := fmt.Sprint("election results ", c.launch[0], " --wait")
	if hasPaper {
		c.write("count.yaml", must(yaml.Marshal(paperCounts(contests))))
		if _, err := c.run(ctx, "election paper %d count.yaml -o paper.json", c.launch[0]); err != nil {
			return nil, err
		}
		line += " --paper paper.json"
	}
	output, err := c.run(ctx, "%s", line)
	if len(output) == 0 { // with a cancelled contest, it gives the other results and then fails
		return nil, err
	}
	return parseResults(output)
}
