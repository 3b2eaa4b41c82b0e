// Package clitest runs the built command against a network, for tests.
package clitest

import (
	"bytes"
	"context"
	"encoding/csv"
	"errors"
	"flag"
	"fmt"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/cli/command"
	"github.com/quorumglass/quorumglass/internal/cli/devnet"
	"github.com/quorumglass/quorumglass/internal/cli/devnet/devnettest"
	"github.com/quorumglass/quorumglass/internal/cli/mailbox"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
)

// A Shell is an organiser's terminal, in a folder that has members.csv.
type Shell struct {
	*testing.T
	Network     *devnet.Network
	Box         *mailbox.Mailbox
	Binary, Dir string
	Env         []string
	// Input is piped to each command.
	Input []byte
}

func New(t *testing.T) *Shell {
	binary := devnettest.Binary(t)
	network, _ := NetworkEnv(t, binary, 4)
	return On(t, binary, network)
}

func On(t *testing.T, binary string, network *devnet.Network) *Shell {
	s := &Shell{T: t, Binary: binary, Dir: t.TempDir(), Network: network, Env: EnvOf(network, binary)}
	box, err := mailbox.Start(func(mailbox.Message) error { return nil })
	if err != nil {
		t.Fatal(err)
	}
	s.Box = box
	t.Cleanup(func() { box.Close() })
	s.Env = append(s.Env, "QUORUMGLASS_COMMITTEE=3", "QUORUMGLASS_SMTP_HOST=127.0.0.1", "QUORUMGLASS_SMTP_PORT="+strconv.Itoa(box.Port),
		"QUORUMGLASS_SENDER=polls@example.org", "QUORUMGLASS_PER_MINUTE=6000")
	s.Write("members.csv", "name,email,group\nAnn,ann@example.org,North\nBob,bob@example.org,North\nCy,cy@example.org,South\n")
	return s
}

func (s *Shell) Write(name, text string) {
	if err := os.WriteFile(filepath.Join(s.Dir, name), []byte(text), 0o600); err != nil {
		s.Fatal(err)
	}
}

func (s *Shell) Command(ctx context.Context, line string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, s.Binary, strings.Fields(line)...)
	cmd.Dir, cmd.Env, cmd.Stdin = s.Dir, s.Env, bytes.NewReader(s.Input)
	return cmd
}

func (s *Shell) Try(line string) (string, error) {
	output, err := s.Command(s.Context(), line).CombinedOutput()
	return strings.TrimSpace(string(output)), err
}

func (s *Shell) Run(line string) string {
	s.Helper()
	output, err := s.Try(line)
	if err != nil {
		s.Fatalf("%s: %v\n%s", line, err, output)
	}
	return output
}

// Pass returns the first one in a file of them.
func (s *Shell) Pass(name string) string {
	text, _ := os.ReadFile(filepath.Join(s.Dir, name))
	rows, err := csv.NewReader(strings.NewReader(string(text))).ReadAll()
	if err != nil || len(rows) < 2 {
		s.Fatalf("%s has no pass: %v", name, err)
	}
	return rows[1][3]
}

// Refused runs a command that must exit with this code, and say these words.
func (s *Shell) Refused(code int, words, line string) string {
	s.Helper()
	output, err := s.Try(line)
	if exit, ok := errors.AsType[*exec.ExitError](err); !ok || exit.ExitCode() != code || !strings.Contains(output, words) {
		s.Fatalf("%s: got %v, want code %d and %q:\n%s", line, err, code, words, output)
	}
	return output
}

// deafGateway returns one that loses either writes or the network's replies to them, and calls lost each time.
func (s *Shell) deafGateway(passesOn bool, lost func()) *httptest.Server {
	target, _ := url.Parse(s.Network.GatewayURLs()[0])
	proxy := httputil.NewSingleHostReverseProxy(target)
	proxy.ErrorLog = log.New(io.Discard, "", 0)
	return httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !strings.HasSuffix(r.URL.Path, "/Submit") {
			proxy.ServeHTTP(w, r)
			return
		}
		if passesOn {
			proxy.ServeHTTP(httptest.NewRecorder(), r.WithContext(s.Context()))
		}
		lost()
		panic(http.ErrAbortHandler)
	}))
}

// LosingReplies runs a command whose writes reach the network, but whose replies to them are lost.
// It gets longer and longer, until it has had the time to send one.
func (s *Shell) LosingReplies(line string) string {
	s.Helper()
	var sent atomic.Bool
	for timeout := 4 * time.Second; ; timeout *= 2 {
		gateway := s.deafGateway(true, func() { sent.Store(true) })
		output := s.Refused(command.ExitUnavailable, "", fmt.Sprintf("%s --timeout %v --gateway %s", line, timeout, gateway.URL))
		gateway.Close()
		if sent.Load() || timeout > time.Minute {
			return output
		}
	}
}

// KilledOnceSent kills a command when the network has answered its write, and it has yet to hear that.
func (s *Shell) KilledOnceSent(line string) { s.killed(line, true) }

// KilledBeforeSending kills a command whose write never reaches the network.
func (s *Shell) KilledBeforeSending(line string) { s.killed(line, false) }

func (s *Shell) killed(line string, passesOn bool) {
	s.Helper()
	ctx, kill := context.WithCancel(s.Context())
	defer kill()
	gateway := s.deafGateway(passesOn, kill)
	defer gateway.Close()
	output, _ := s.Command(ctx, line+" --gateway "+gateway.URL).CombinedOutput()
	if ctx.Err() == nil {
		s.Fatalf("%s sent no write:\n%s", line, output)
	}
}

// Serial returns the voter number of a row of poll 1's first passes, from 0.
func (s *Shell) Serial(row int) string {
	lines := strings.Split(s.Read("poll-1-credentials.csv"), "\n")
	serial, _, _ := strings.Cut(lines[1+row], ",")
	return serial
}

func (s *Shell) Read(name string) string {
	text, err := os.ReadFile(filepath.Join(s.Dir, name))
	if err != nil {
		s.Fatal(err)
	}
	return string(text)
}

// Register returns the name of a poll's register file.
func (s *Shell) Register(poll int) string {
	paths, _ := filepath.Glob(filepath.Join(s.Dir, fmt.Sprintf("poll-%d-register-*.json", poll)))
	if len(paths) != 1 {
		s.Fatalf("poll %d's registers are %v", poll, paths)
	}
	return filepath.Base(paths[0])
}

// LoseRegister deletes a poll's register file and its store.
func (s *Shell) LoseRegister(poll int) {
	paths, _ := filepath.Glob(filepath.Join(s.Dir, fmt.Sprintf("poll-%d-register-*", poll)))
	for _, path := range paths {
		os.Remove(path)
	}
}

// BackUpRegister returns a function that leaves only poll 1's register file, as it is now. That is what another machine would have.
func (s *Shell) BackUpRegister() (restore func()) {
	name := s.Register(1)
	text := s.Read(name)
	return func() {
		s.LoseRegister(1)
		s.Write(name, text)
	}
}

// EditRegister leaves only poll 1's register file, with some fields set.
func (s *Shell) EditRegister(fields string) {
	name := s.Register(1)
	text := strings.TrimSuffix(s.Read(name), "}\n") + "," + fields + "}"
	s.LoseRegister(1)
	s.Write(name, text)
}

// Proxy stands for the first gateway. It holds each call for a while, and can change the answers to GetJob.
func (s *Shell) Proxy(delay time.Duration, change func(*api.Job)) string {
	target, _ := url.Parse(s.Network.GatewayURLs()[0])
	proxy := httputil.NewSingleHostReverseProxy(target)
	proxy.ErrorHandler = func(http.ResponseWriter, *http.Request, error) {}
	proxy.ModifyResponse = func(r *http.Response) error {
		if change == nil || path.Base(r.Request.URL.Path) != "GetJob" || r.StatusCode != http.StatusOK {
			return nil
		}
		body, _ := io.ReadAll(r.Body)
		answer := new(api.GetJobResponse)
		if err := proto.Unmarshal(body, answer); err != nil {
			return err
		}
		change(answer.Job)
		body, _ = proto.Marshal(answer)
		r.Body = io.NopCloser(bytes.NewReader(body))
		r.Header.Del("Content-Length")
		return nil
	}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Set("Accept-Encoding", "identity"); r.Method == http.MethodPost {
			time.Sleep(delay)
		}
		proxy.ServeHTTP(w, r)
	}))
	s.Cleanup(server.Close)
	return server.URL
}

const CreatePoll = "poll create --option For --option Against --roll members.csv --min-ballots 1 --closes 3h "

func NewThirdEdition(t *testing.T) *Shell {
	t.Parallel()
	binary := devnettest.Binary(t)
	return On(t, binary, devnettest.Start(t, devnet.Config{Binary: binary, Gateways: 2, Stakes: devnet.EqualStakes(4)}))
}

func (s *Shell) Says(line string, words ...string) string {
	s.Helper()
	output := s.Run(line)
	for _, want := range words {
		if !strings.Contains(output, want) {
			s.Errorf("%s does not say %q:\n%s", line, want, output)
		}
	}
	return output
}

// MakeUnreadable makes a link to itself, which not even root can read.
func MakeUnreadable(t *testing.T, path string) string {
	if err := os.Symlink(path, path); err != nil {
		t.Fatal(err)
	}
	return path
}

// OwnKey makes the paying key a poll's registrar, as version 2 did.
func (s *Shell) OwnKey() string { return "--registrar " + s.Network.TreasuryPath + " " }

// Closes is how long the tests' polls stay open: enough for a few dozen commands
// on a slow machine.
const Closes = "1m"

// NetworkEnv starts a network, and returns the settings with which commands reach it.
func NetworkEnv(t testing.TB, binary string, operators int) (*devnet.Network, []string) {
	network := devnettest.Start(t, devnet.Config{Binary: binary, Gateways: 2, Stakes: devnet.EqualStakes(operators)})
	if err := network.AwaitEdition(t.Context(), genesis.FifthEdition); err != nil {
		t.Fatal(err)
	}
	return network, EnvOf(network, binary)
}

func EnvOf(network *devnet.Network, binary string) []string {
	return append(network.Env(), "PATH="+filepath.Dir(binary)+string(os.PathListSeparator)+os.Getenv("PATH"))
}

func CopyFolder(from, to string) error {
	return errors.Join(os.RemoveAll(to), exec.Command("cp", "-Rp", from, to).Run())
}

// Main is a TestMain for tests of commands.
func Main(m *testing.M) {
	// These tests mostly wait for polls to close, so overlap them even on two cores.
	flag.Set("test.parallel", "12")
	os.Exit(m.Run())
}
