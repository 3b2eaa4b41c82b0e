package deploy

import (
	"bufio"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"go.yaml.in/yaml/v3"

	"github.com/quorumglass/quorumglass/internal/cli/devnet/devnettest"
	"github.com/quorumglass/quorumglass/internal/lab/bugtest"
)

// A party is a folder and a loopback address.
type party struct {
	*machine
	name  string
	nodes []*exec.Cmd
}

// guide returns one of the guide's commands, as this party would type it.
func (p *party) guide(verb, invitation string, more ...string) *exec.Cmd {
	line := find(`(?m)^sudo (quorumglass party `+verb+` (?:.*\\\n)*.*)`, read("../docs/parties.md"))
	line = regexp.MustCompile(`--name "[^"]+" --replica \S+ --url \S+`).ReplaceAllLiteralString(line, fmt.Sprintf(
		"--name %s --replica %s:7400 --url %s --bind %[2]s --admin %[2]s:9400 --tls-cert fullchain.pem --tls-key privkey.pem --tls-ca fullchain.pem", p.name, p.host, p.url()))
	line = strings.NewReplacer("/srv/quorumglass", p.root, "/media/stick", p.root, "INVITATION", invitation, "--parties 5", "--profile toy").Replace(line)
	cmd := exec.CommandContext(p.t.Context(), "sh", "-ec", "exec "+line+" "+strings.Join(more, " "))
	cmd.Dir, cmd.Env = p.dir, []string{"PATH=" + filepath.Dir(p.binary) + ":" + os.Getenv("PATH")}
	cmd.Stdin, cmd.SysProcAttr = strings.NewReader("yes\n"), &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	return cmd
}

// begin starts a command. The first function waits for a line that matches, and the second for its success.
func (p *party) begin(cmd *exec.Cmd) (await func(pattern string) string, finish func() string) {
	var said strings.Builder
	output := bufio.NewReader(io.TeeReader(must(cmd.StdoutPipe()), &said))
	cmd.Stderr = cmd.Stdout
	must(0, cmd.Start())
	await = func(pattern string) string {
		for {
			line, err := output.ReadString('\n')
			if found := regexp.MustCompile(pattern).FindString(line); found != "" {
				return found
			} else if err != nil {
				p.t.Fatalf("%s never said %s:\n%s", p.name, pattern, &said)
			}
		}
	}
	return await, func() string {
		io.Copy(io.Discard, output)
		if err := cmd.Wait(); err != nil {
			p.t.Fatalf("%s: %v\n%s", cmd.Args[2], err, &said)
		}
		return said.String()
	}
}

// up runs the commands that Compose reads from the party's file. Each sees only its own volumes.
func (p *party) up() {
	var file struct {
		Services map[string]struct {
			Command     []string
			Environment map[string]string
			Volumes     []any
			WorkingDir  string `yaml:"working_dir"`
		}
	}
	config, err := exec.Command(bugtest.Tool(p.t, "docker-compose"), "-f", p.path("compose.yaml"), "config").Output()
	check(p.t, err)
	check(p.t, yaml.Unmarshal(config, &file))
	for kind, service := range file.Services {
		root := p.t.TempDir()
		must(0, os.MkdirAll(root+service.WorkingDir, 0o700))
		for _, volume := range service.Volumes {
			paths := strings.Split(fmt.Sprint(volume), ":")
			if long, ok := volume.(map[string]any); ok { // as later versions write it
				paths = []string{long["source"].(string), long["target"].(string)}
			}
			must(0, os.Symlink(paths[0], root+paths[1]))
		}
		if unit := find(`(?m)^ExecStart=\S+ (.*)`, read(p.path("systemd/quorumglass-"+kind+".service"))); unit != strings.Join(service.Command, " ") {
			p.t.Errorf("the unit runs %q, and Compose %q", unit, service.Command)
		}
		node := exec.Command(p.binary, service.Command...)
		node.Dir, node.Env = root+service.WorkingDir, []string{}
		for name, value := range service.Environment {
			node.Env = append(node.Env, name+"="+value)
		}
		p.launch(node)
	}
}

func (p *party) launch(node *exec.Cmd) {
	log := must(os.OpenFile(filepath.Join(p.dir, p.name+".log"), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600))
	defer log.Close()
	node.Stderr, node.SysProcAttr = log, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	must(0, node.Start())
	p.nodes = append(p.nodes, node)
	p.t.Cleanup(func() { p.down(syscall.SIGTERM) })
}

func (p *party) down(signal syscall.Signal) {
	for _, node := range p.nodes {
		node.Process.Signal(signal)
	}
	for _, node := range p.nodes {
		node.Wait()
	}
	if log := read(filepath.Join(p.dir, p.name+".log")); p.t.Failed() && p.nodes != nil {
		p.t.Logf("%s:\n%s", p.name, log[max(0, len(log)-4000):])
	}
	p.nodes = nil
}

func (p *party) check() string {
	_, finish := p.begin(p.guide("check", "", "--wait 5m"))
	return finish()
}

func (p *party) organise(args ...string) string {
	return p.run(append(args, "--config", p.path("client.conf"), "--timeout", "5m")...)
}

// openPoll names no committee, and has the first of its two voters vote.
func (p *party) openPoll(reference string, flags ...string) (lastPass string) {
	p.organise(append([]string{"poll", "create", "--title", "Lunch?", "--option", "Soup", "--option", "Salad", "--voters", "2", "--spare", "0", "--min-ballots", "1",
		"--closes", "1h", "--reference", reference, "--credentials", reference + ".csv"}, flags...)...)
	rows := strings.Split(strings.TrimSpace(read(filepath.Join(p.dir, reference+".csv"))), "\n")
	p.organise("vote", rows[len(rows)-2], "Soup")
	return rows[len(rows)-1]
}

// serve starts the party's nodes without Compose.
func (p *party) serve() { p.launch(exec.Command(p.binary, "party", "run", p.root)) }

const invitation = `\S+:7400/\w+`

// foundParties has so many of the named parties found a network, and start their nodes. It also returns what the host said.
func foundParties(t *testing.T, founders int, start func(*party), names ...string) (parties []*party, said string) {
	if testing.Short() {
		t.Skip("this follows the guide on real processes")
	}
	s := &site{t: t, binary: devnettest.Binary(t), dir: t.TempDir(), subnet: fmt.Sprintf("127.%d.%d.", 1+rand.IntN(254), rand.IntN(256))}
	for i, name := range names {
		s.gateways = append(s.gateways, &machine{site: s, host: fmt.Sprint(s.subnet, i+1), root: t.TempDir()})
		parties = append(parties, &party{machine: s.gateways[i], name: name})
	}
	s.certify()
	host := parties[0]
	await, finish := host.begin(host.guide("found", "", fmt.Sprint("--parties ", founders)))
	invited, finishes := await(invitation), []func() string{}
	for _, p := range parties[1:founders] {
		_, finish := p.begin(p.guide("join", invited))
		finishes = append(finishes, finish)
		await(p.name) // so that seats are in this order
	}
	said = finish()
	id := find(`Founded network (\w+)`, said)
	for _, finish := range finishes {
		find(`(Founded network `+id+`)`, finish())
	}
	for _, p := range parties[:founders] {
		start(p)
	}
	for _, p := range parties[:founders] {
		p.check()
	}
	s.run("genesis", "fetch", id, "--gateway", host.url())
	return parties, said
}

// replace gives this party a seat. It returns what the last of those who stay said.
func (p *party) replace(seat int, staying []*party, flags ...string) (said string) {
	await, finish := p.begin(p.guide("replace", "", append(flags, fmt.Sprint("--seat ", seat))...))
	invited, finishes := await(invitation), []func() string{}
	for _, stayer := range staying {
		_, finish := stayer.begin(stayer.guide("admit", invited, "--wait 10m"))
		finishes = append(finishes, finish)
	}
	era := find(`Era (\w+)`, finish())
	p.serve()
	for _, finish := range finishes {
		said = finish()
		find(`(?s)(Era `+era+`.*Every party is level)`, said)
	}
	return said
}

// TestPartiesGuide founds a network of four, loses one party with a poll open, and replaces it.
func TestPartiesGuide(t *testing.T) {
	t.Parallel()
	parties, said := foundParties(t, 4, (*party).up, "North", "South", "West", "Centre", "East")
	find(`(?s)(committee is 2 of 3. It takes 2 of the parties.*Founded network)`, said)
	host, lost, newcomer := parties[0], parties[2], parties[4]
	host.checkPackaging()
	find(`(kept by “North”, “South”, “West”, “Centre”. Any 2 of them)`, host.organise("poll", "create", "--title", "x", "--option", "a", "--option", "b", "--voters", "9", "--quote"))
	before := host.openPoll("before")

	lost.down(syscall.SIGKILL)
	newcomer.replace(3, []*party{host, parties[1], parties[3]})
	find(`(3  "East")`, newcomer.check())
	newcomer.organise("settings", "propose", "change.json", "--capacity", "5000")
	newcomer.run("settings", "sign", "change.json", "--key", newcomer.path("keeper.key"), "--genesis", newcomer.path("genesis.json"))

	for poll, pass := range []string{before, newcomer.openPoll("after")} {
		newcomer.organise("vote", pass, "Salad")
		organiser := []*party{host, newcomer}[poll]
		organiser.organise("poll", "close", fmt.Sprint(poll+1))
		find(`(?s)(Soup +1 .*Salad +1 )`, organiser.organise("results", fmt.Sprint(poll+1), "--wait"))
		organiser.organise("audit", fmt.Sprint(poll+1))
	}
	find(`(Calls itself +"Shed")`, host.organise("operator", "name", "Shed", "--keys", host.path("operator/keys")))
	host.organise("audit", "log")
	for _, p := range []*party{host, newcomer} { // whose pages must name the newcomer
		find(`(files match)`, host.organise("pages", "check", p.url()))
	}
}

// checkPackaging has the real tools read the party's files, and finds each of the dashboard's metrics where Prometheus would look.
func (p *party) checkPackaging() {
	for _, path := range must(filepath.Glob(p.path("systemd/*"))) {
		checkUnit(p.t, filepath.Base(path), read(path))
	}
	var dashboard struct {
		Panels []struct{ Targets []struct{ Expr string } }
	}
	check(p.t, yaml.Unmarshal([]byte(read(p.path("monitoring/dashboard.json"))), &dashboard))
	queries := "groups:\n- name: dashboard\n  rules:\n"
	for _, panel := range dashboard.Panels {
		queries += fmt.Sprintf("  - {record: panel%d, expr: %q}\n", len(queries), panel.Targets[0].Expr)
	}
	write(filepath.Join(p.dir, "queries.yml"), queries)
	promtool := bugtest.Tool(p.t, "promtool")
	for _, cmd := range [][]string{
		{promtool, "check", "config", p.path("monitoring/prometheus.yml")}, {promtool, "check", "rules", filepath.Join(p.dir, "queries.yml")}, {"sh", "-n", p.path("install.sh")},
	} {
		if out, err := exec.Command(cmd[0], cmd[1:]...).CombinedOutput(); err != nil {
			p.t.Errorf("%v: %v: %s", cmd, err, out)
		}
	}
	var served []byte
	for _, target := range regexp.MustCompile(`[\d.]+:\d+`).FindAllString(read(p.path("monitoring/prometheus.yml")), -1) {
		response := must(http.Get("http://" + target + "/metrics"))
		served = append(served, must(io.ReadAll(response.Body))...)
		response.Body.Close()
	}
	for _, name := range regexp.MustCompile(`(quorumglass|process)_\w+`).FindAllString(queries, -1) {
		find(`(?m)^(`+name+`)[ {]`, string(served))
	}
}
