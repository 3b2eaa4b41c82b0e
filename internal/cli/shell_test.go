package cli

import (
	"bytes"
	"context"
	"encoding/csv"
	"errors"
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
	"github.com/quorumglass/quorumglass/internal/cli/devnet"
	"github.com/quorumglass/quorumglass/internal/cli/devnet/devnettest"
	"github.com/quorumglass/quorumglass/internal/cli/mailbox"
)

// A shell is an organiser's terminal, in a folder that has members.csv.
type shell struct {
	*testing.T
	network     *devnet.Network
	box         *mailbox.Mailbox
	binary, dir string
	env         []string
	// input is piped to each command.
	input []byte
}

func newShell(t *testing.T) *shell {
	binary := devnettest.Binary(t)
	network, _ := networkEnv(t, binary, 4)
	return shellOn(t, binary, network)
}

func shellOn(t *testing.T, binary string, network *devnet.Network) *shell {
	s := &shell{T: t, binary: binary, dir: t.TempDir(), network: network, env: envOf(network, binary)}
	box, err := mailbox.Start(func(mailbox.Message) error { return nil })
	if err != nil {
		t.Fatal(err)
	}
	s.box = box
	t.Cleanup(func() { box.Close() })
	s.env = append(s.env, "QUORUMGLASS_COMMITTEE=3", "QUORUMGLASS_SMTP_HOST=127.0.0.1", "QUORUMGLASS_SMTP_PORT="+strconv.Itoa(box.Port),
		"QUORUMGLASS_SENDER=polls@example.org", "QUORUMGLASS_PER_MINUTE=6000")
	s.write("members.csv", "name,email,group\nAnn,ann@example.org,North\nBob,bob@example.org,North\nCy,cy@example.org,South\n")
	return s
}

func (s *shell) write(name, text string) {
	if err := os.WriteFile(filepath.Join(s.dir, name), []byte(text), 0o600); err != nil {
		s.Fatal(err)
	}
}

func (s *shell) command(ctx context.Context, line string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, s.binary, strings.Fields(line)...)
	cmd.Dir, cmd.Env, cmd.Stdin = s.dir, s.env, bytes.NewReader(s.input)
	return cmd
}

func (s *shell) try(line string) (string, error) {
	output, err := s.command(s.Context(), line).CombinedOutput()
	return strings.TrimSpace(string(output)), err
}

func (s *shell) run(line string) string {
	s.Helper()
	output, err := s.try(line)
	if err != nil {
		s.Fatalf("%s: %v\n%s", line, err, output)
	}
	return output
}

// pass returns the first one in a file of them.
func (s *shell) pass(name string) string {
	text, _ := os.ReadFile(filepath.Join(s.dir, name))
	rows, err := csv.NewReader(strings.NewReader(string(text))).ReadAll()
	if err != nil || len(rows) < 2 {
		s.Fatalf("%s has no pass: %v", name, err)
	}
	return rows[1][3]
}

// refused runs a command that must exit with this code, and say these words.
func (s *shell) refused(code int, words, line string) string {
	s.Helper()
	output, err := s.try(line)
	if exit, ok := errors.AsType[*exec.ExitError](err); !ok || exit.ExitCode() != code || !strings.Contains(output, words) {
		s.Fatalf("%s: got %v, want code %d and %q:\n%s", line, err, code, words, output)
	}
	return output
}

// deafGateway returns one that loses either writes or the network's replies to them, and calls lost each time.
func (s *shell) deafGateway(passesOn bool, lost func()) *httptest.Server {
	target, _ := url.Parse(s.network.GatewayURLs()[0])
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

// losingReplies runs a command whose writes reach the network, but whose replies to them are lost.
// It gets longer and longer, until it has had the time to send one.
func (s *shell) losingReplies(line string) string {
	s.Helper()
	var sent atomic.Bool
	for timeout := 4 * time.Second; ; timeout *= 2 {
		gateway := s.deafGateway(true, func() { sent.Store(true) })
		output := s.refused(exitUnavailable, "", fmt.Sprintf("%s --timeout %v --gateway %s", line, timeout, gateway.URL))
		gateway.Close()
		if sent.Load() || timeout > time.Minute {
			return output
		}
	}
}

// killedOnceSent kills a command when the network has answered its write, and it has yet to hear that.
func (s *shell) killedOnceSent(line string) { s.killed(line, true) }

// killedBeforeSending kills a command whose write never reaches the network.
func (s *shell) killedBeforeSending(line string) { s.killed(line, false) }

func (s *shell) killed(line string, passesOn bool) {
	s.Helper()
	ctx, kill := context.WithCancel(s.Context())
	defer kill()
	gateway := s.deafGateway(passesOn, kill)
	defer gateway.Close()
	output, _ := s.command(ctx, line+" --gateway "+gateway.URL).CombinedOutput()
	if ctx.Err() == nil {
		s.Fatalf("%s sent no write:\n%s", line, output)
	}
}

// serial returns the voter number of a row of poll 1's first passes, from 0.
func (s *shell) serial(row int) string {
	lines := strings.Split(s.read("poll-1-credentials.csv"), "\n")
	serial, _, _ := strings.Cut(lines[1+row], ",")
	return serial
}

func (s *shell) read(name string) string {
	text, err := os.ReadFile(filepath.Join(s.dir, name))
	if err != nil {
		s.Fatal(err)
	}
	return string(text)
}

// register returns the name of a poll's register file.
func (s *shell) register(poll int) string {
	paths, _ := filepath.Glob(filepath.Join(s.dir, fmt.Sprintf("poll-%d-register-*.json", poll)))
	if len(paths) != 1 {
		s.Fatalf("poll %d's registers are %v", poll, paths)
	}
	return filepath.Base(paths[0])
}

// loseRegister deletes a poll's register file and its store.
func (s *shell) loseRegister(poll int) {
	paths, _ := filepath.Glob(filepath.Join(s.dir, fmt.Sprintf("poll-%d-register-*", poll)))
	for _, path := range paths {
		os.Remove(path)
	}
}

// backUpRegister returns a function that leaves only poll 1's register file, as it is now. That is what another machine would have.
func (s *shell) backUpRegister() (restore func()) {
	name := s.register(1)
	text := s.read(name)
	return func() {
		s.loseRegister(1)
		s.write(name, text)
	}
}

// editRegister leaves only poll 1's register file, with some fields set.
func (s *shell) editRegister(fields string) {
	name := s.register(1)
	text := strings.TrimSuffix(s.read(name), "}\n") + "," + fields + "}"
	s.loseRegister(1)
	s.write(name, text)
}

// proxy stands for the first gateway. It holds each call for a while, and can change the answers to GetJob.
func (s *shell) proxy(delay time.Duration, change func(*api.Job)) string {
	target, _ := url.Parse(s.network.GatewayURLs()[0])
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

const createPoll = "poll create --option For --option Against --roll members.csv --min-ballots 1 --closes 3h "
