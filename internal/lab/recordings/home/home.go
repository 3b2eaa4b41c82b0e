// Package home plays a user's computer beside a network on simulated time: it runs the command line
// inside the test. The recorder is built with it inside old commits, so it uses only cli.Main.
package home

import (
	"context"
	"encoding/csv"
	"errors"
	"net"
	"net/http"
	"net/url"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/quorumglass/quorumglass/internal/cli"
	"github.com/quorumglass/quorumglass/internal/lab/bubble"
)

// These are in the home folder, which is inside the network's.
const (
	Folder     = "home"
	KeyFile    = "organiser.key"
	ConsoleDB  = "console/console.sqlite"
	BackupFile = "console.age"
)

// Passphrase is that of the console, and of its backup.
const Passphrase = "guards nothing"

// A Home takes over the process's folder, environment and default HTTP transport, so its test cannot be parallel.
type Home struct {
	// Mute, while it is set, loses every ballot and write on its way out. Reads go through.
	Mute atomic.Bool

	t *testing.T
}

// Enter moves into the home folder until the test ends.
func Enter(t *testing.T, n *bubble.Network) *Home {
	h, dir := &Home{t: t}, filepath.Join(n.Dir, Folder)
	h.check(os.MkdirAll(dir, 0o700))
	t.Chdir(dir)
	var gateways []string
	for _, g := range n.Genesis.Gateways {
		gateways = append(gateways, g.URL)
	}
	t.Setenv("QUORUMGLASS_GATEWAY", strings.Join(gateways, ","))
	t.Setenv("QUORUMGLASS_GENESIS", filepath.Join(n.Dir, "genesis.json"))
	t.Setenv("QUORUMGLASS_KEY", KeyFile)
	t.Setenv("QUORUMGLASS_PASSPHRASE", Passphrase)
	t.Setenv("QUORUMGLASS_NO_GRACE", "1") // signals cannot be awaited on simulated time
	t.Setenv("XDG_CONFIG_HOME", filepath.Join(dir, "settings"))

	host, usual := n.Net.NewHost(), http.DefaultTransport
	t.Cleanup(func() { http.DefaultTransport = usual })
	http.DefaultTransport = &http.Transport{
		DialContext: func(ctx context.Context, _, address string) (net.Conn, error) { return host.Dial(ctx, address) },
		Proxy:       h.refuseIfMute, // clients clone the transport, so it cannot be wrapped
	}
	return h
}

func (h *Home) refuseIfMute(r *http.Request) (*url.URL, error) {
	if h.Mute.Load() && r.Method == http.MethodPost && slices.Contains([]string{"cast", "stub", "Submit"}, path.Base(r.URL.Path)) {
		return nil, errors.New("the link is down")
	}
	return nil, nil
}

func (h *Home) check(err error) {
	if h.t.Helper(); err != nil {
		h.t.Fatal(err)
	}
}

// Run runs a command that must succeed, and returns all that it printed.
func (h *Home) Run(args ...string) string {
	h.t.Helper()
	return h.Exits(0, args...)
}

// Exits runs a command that must end with this code, and returns all that it printed.
func (h *Home) Exits(want int, args ...string) string {
	h.t.Helper()
	output, err := os.CreateTemp(h.t.TempDir(), "output")
	h.check(err)
	defer output.Close()
	usualArgs, stdout, stderr := os.Args, os.Stdout, os.Stderr
	os.Args, os.Stdout, os.Stderr = append([]string{"quorumglass"}, args...), output, output
	code := cli.Main()
	os.Args, os.Stdout, os.Stderr = usualArgs, stdout, stderr
	printed, err := os.ReadFile(output.Name())
	h.check(err)
	if code != want {
		h.t.Fatalf("%q exited with %d, want %d:\n%s", args, code, want, printed)
	}
	return string(printed)
}

// Passes reads a file of credentials, and returns its passes by address.
func (h *Home) Passes(file string) map[string]string {
	h.t.Helper()
	data, err := os.ReadFile(file)
	h.check(err)
	rows, err := csv.NewReader(strings.NewReader(string(data))).ReadAll()
	h.check(err)
	passes := map[string]string{}
	for _, row := range rows[1:] {
		passes[row[slices.Index(rows[0], "email")]] = row[slices.Index(rows[0], "credential")]
	}
	return passes
}
