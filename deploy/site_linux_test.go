package deploy

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	crand "crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/internal/cli/devnet/devnettest"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func read(path string) string { return string(must(os.ReadFile(path))) }

func write(path, text string) { must(0, os.WriteFile(path, []byte(text), 0o600)) }

// find returns what the pattern's first group first matches.
func find(pattern, text string) string {
	match := regexp.MustCompile(pattern).FindStringSubmatch(text)
	if match == nil {
		panic(fmt.Sprintf("nothing matches %q", pattern))
	}
	return match[1]
}

// A site is a network set up by the runbook. Each machine is a folder and a
// loopback address, with the runbook's settings and the unit's command line.
type site struct {
	t                            *testing.T
	clock                        *clock
	binary, dir, subnet          string
	prepared                     int
	ledgers, gateways, operators []*machine
	// isQuiet says that nothing else uses the machine, so no allowance is made for it.
	isQuiet bool
}

type machine struct {
	*site
	kind, host, root string
	process          *exec.Cmd
}

func newSite(t *testing.T, operators int) *site {
	const ledgers, gateways = 7, 2 // as in the runbook's plan
	s := &site{t: t, binary: devnettest.Binary(t), dir: t.TempDir(), subnet: fmt.Sprintf("127.%d.%d.", 1+rand.IntN(254), rand.IntN(256))}
	s.clock = startClock(t)
	for range ledgers {
		s.ledgers = append(s.ledgers, s.prepare("ledger"))
	}
	for range gateways {
		s.gateways = append(s.gateways, s.prepare("gateway"))
	}
	for range operators {
		s.operators = append(s.operators, s.prepare("operator"))
	}
	s.found()
	s.certify()
	for _, m := range s.gateways {
		m.start()
		m.awaitReady()
	}
	for _, m := range s.operators {
		must(0, os.Mkdir(m.path("keys"), 0o700))
		account := s.run("key", "new", m.path("keys/identity.key"))
		s.run("transfer", account, "1010", "--key", "treasury.key", "--genesis", "founding/genesis.json", "--gateway", s.gateways[0].url())
		m.start()
		m.awaitReady()
	}
	s.changeSettings()
	return s
}

// run returns what a command, which must succeed, prints.
func (s *site) run(args ...string) string {
	s.t.Helper()
	var complaints strings.Builder
	cmd := exec.Command(s.binary, args...)
	cmd.Dir, cmd.Stderr, cmd.Env = s.dir, &complaints, []string{"SSL_CERT_FILE=fullchain.pem"}
	output, err := cmd.Output()
	if err != nil {
		s.t.Fatalf("quorumglass %v: %v\n%s%s", args, err, output, &complaints)
	}
	return strings.TrimSpace(string(output))
}

// certify gives the gateways one self-signed certificate.
func (s *site) certify() {
	key := must(ecdsa.GenerateKey(elliptic.P256(), crand.Reader))
	template := &x509.Certificate{NotAfter: time.Now().Add(time.Hour)}
	for _, m := range s.gateways {
		template.IPAddresses = append(template.IPAddresses, net.ParseIP(m.host))
	}
	save := func(name, kind string, der []byte) {
		write(filepath.Join(s.dir, name), string(pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: der})))
	}
	save("fullchain.pem", "CERTIFICATE", must(x509.CreateCertificate(crand.Reader, template, template, key.Public(), key)))
	save("privkey.pem", "PRIVATE KEY", must(x509.MarshalPKCS8PrivateKey(key)))
}

// prepare makes a machine, with the settings that the runbook gives and any others.
func (s *site) prepare(kind string, settings ...string) *machine {
	s.prepared++
	m := &machine{site: s, kind: kind, host: fmt.Sprint(s.subnet, s.prepared), root: s.t.TempDir()}
	config := find("(?s)`/etc/quorumglass/"+kind+"\\.conf`[^`]*(?:`quorumglass-gateway`[^`]*)?```ini\n(.*?)```", read("../docs/runbook.md"))
	write(m.path(kind+".conf"), m.adapt(config+strings.Join(settings, "\n")))
	s.t.Cleanup(func() {
		m.kill()
		if log, _ := os.ReadFile(m.path("log")); s.t.Failed() {
			s.t.Logf("%s:\n%s", m, log[max(0, len(log)-2000):])
		}
	})
	return m
}

// adapt moves a real machine's paths and addresses to this one's.
func (m *machine) adapt(text string) string {
	return strings.NewReplacer(
		"/usr/local/bin/quorumglass", m.binary,
		"/etc/quorumglass/genesis.json", filepath.Join(m.dir, "founding/genesis.json"),
		"/etc/quorumglass/"+m.kind+".conf", m.path(m.kind+".conf"),
		"/etc/quorumglass", m.dir,
		"/var/lib/quorumglass-"+m.kind, m.root,
		"= :443", "= "+m.host+":8443",
		"= :", "= "+m.host+":",
		"127.0.0.1", m.host,
		"new.example.org", m.host,
	).Replace(text)
}

func (m *machine) String() string          { return m.kind + " at " + m.host }
func (m *machine) path(name string) string { return filepath.Join(m.root, name) }
func (m *machine) url() string             { return "https://" + m.host + ":8443" }

func (m *machine) start() {
	unit := read("quorumglass-" + m.kind + ".service")
	command := strings.Fields(m.adapt(find("(?m)^ExecStart=(.*)", unit)))
	log := must(os.OpenFile(m.path("log"), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600))
	defer log.Close()
	m.process = exec.Command(command[0], command[1:]...)
	m.process.Stderr, m.process.Env = log, []string{"QUORUMGLASS_LOG_FORMAT=json"}
	for _, setting := range regexp.MustCompile("(?m)^Environment=(.*)").FindAllStringSubmatch(unit, -1) {
		m.process.Env = append(m.process.Env, setting[1])
	}
	m.process.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	must(0, m.process.Start())
}

// stop does as systemd does, and expects a clean exit.
func (m *machine) stop() {
	process := m.process.Process
	process.Signal(syscall.SIGTERM)
	defer time.AfterFunc(90*time.Second, func() { process.Kill() }).Stop()
	if err := m.process.Wait(); err != nil {
		m.t.Errorf("stopping the %s: %v", m, err)
	}
}

func (m *machine) kill() {
	if m.process != nil && m.process.ProcessState == nil {
		m.process.Process.Kill()
		m.process.Wait()
		// A kill can cut a write short, and the next run would go on in the same line.
		if log, err := os.ReadFile(m.path("log")); err == nil {
			must(0, os.Truncate(m.path("log"), int64(strings.LastIndex(string(log), "\n")+1)))
		}
	}
}

// admin returns a page from the admin address, or else why it could not be had.
func (m *machine) admin(page string) string {
	address := find("(?m)^admin = (.*)", read(m.path(m.kind+".conf")))
	response, err := (&http.Client{Timeout: 10 * time.Second}).Get("http://" + address + page)
	if err != nil {
		return err.Error()
	}
	defer response.Body.Close()
	body, _ := io.ReadAll(response.Body)
	return string(body)
}

// hung is far more than a blank replica needs to replay the log, even with a tenth of a core.
func (s *site) hung() time.Duration {
	if s.isQuiet {
		return time.Minute
	}
	return 5 * time.Minute
}

const ready = "^ready\n"

// awaitReady is for a node that has its data, and whose peers are up.
func (m *machine) awaitReady() { m.awaitReadiness(ready, time.Minute) }

func (m *machine) awaitReadiness(pattern string, limit time.Duration) {
	m.t.Helper()
	want := regexp.MustCompile(pattern)
	for deadline := m.clock.now() + limit; ; time.Sleep(50 * time.Millisecond) {
		if got := m.admin("/readyz"); want.MatchString(got) {
			return
		} else if m.clock.now() > deadline {
			m.t.Fatalf("the %s says %q, not %q", m, got, pattern)
		}
	}
}

// computed returns the processor time that the node's own code has had since it started.
func (m *machine) computed() time.Duration {
	const userTime, unit = 11, 10 * time.Millisecond // the field's place after the name
	_, fields, _ := strings.Cut(read(fmt.Sprintf("/proc/%d/stat", m.process.Process.Pid)), ") ")
	return time.Duration(must(strconv.Atoi(strings.Fields(fields)[userTime]))) * unit
}
