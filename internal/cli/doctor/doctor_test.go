package doctor_test

import (
	"errors"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/quorumglass/quorumglass/internal/cli/devnet"
	"github.com/quorumglass/quorumglass/internal/cli/devnet/devnettest"
	"github.com/quorumglass/quorumglass/internal/cli/doctor"
	"github.com/quorumglass/quorumglass/internal/node/ledger/floor"
	"github.com/quorumglass/quorumglass/internal/node/ledger/witnesses"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

func TestExamine(t *testing.T) {
	network := devnettest.Start(t, devnet.Config{Shards: 1, Gateways: 1, Stakes: devnet.EqualStakes(1)})
	operator := network.Operators[0]
	unlisted := t.TempDir()
	if _, err := keyfile.Generate(filepath.Join(unlisted, "identity.key")); err != nil {
		t.Fatal(err)
	}
	impostor := httptest.NewUnstartedServer(nil)
	impostor.EnableHTTP2 = true
	impostor.StartTLS()
	defer impostor.Close()
	for _, test := range []struct {
		want  string // the start of a failed check's name and detail
		spoil func(*doctor.Config)
	}{
		{"", func(*doctor.Config) {}},
		{"clock: wrong clock", func(c *doctor.Config) { c.Now = func() time.Time { return time.Now().Add(time.Hour) } }},
		{"replica 1: unreachable", func(c *doctor.Config) { c.Ledgers = []string{"127.0.0.1:1"} }},
		{"replica 1: wrong genesis", func(c *doctor.Config) { c.Ledgers = []string{impostor.Listener.Addr().String()} }},
		{"replica 1: wrong genesis", func(c *doctor.Config) { c.Genesis.Name = "another" }},
		{"disk /proc: full disk", func(c *doctor.Config) { c.DataDir = "/proc" }}, // which has no free blocks
		{"certificate: unusable", func(c *doctor.Config) { c.CertFile = network.GenesisPath }},
		{"identity: no operator, nor a gateway", func(c *doctor.Config) { c.KeysDir = unlisted }},
		{"identity: no registered operator", func(c *doctor.Config) { c.KeysDir, c.DataDir = unlisted, unlisted }},
		{"log: confirmed writes may be missing", func(c *doctor.Config) {
			c.KeysDir = t.TempDir()
			if err := os.WriteFile(filepath.Join(c.KeysDir, witnesses.ConflictName), nil, 0o600); err != nil {
				t.Fatal(err)
			}
		}},
		{"box 1 of shard 0: takes no ballots", func(*doctor.Config) { network.Boxes[0].Kill() }},
		{"gateway " + network.GatewayURLs()[0] + ": unreachable", func(c *doctor.Config) {
			c.Gateways, c.KeysDir = nil, network.Gateways[0].KeysDir
			network.Gateways[0].Kill()
		}},
	} {
		config := doctor.Config{Genesis: new(*network.Genesis), Gateways: network.GatewayURLs(), KeysDir: operator.KeysDir, Now: time.Now}
		test.spoil(&config)
		var failed []string
		for _, finding := range doctor.Examine(t.Context(), config) {
			if !finding.OK {
				failed = append(failed, finding.Check+": "+finding.Detail)
			}
		}
		found := slices.ContainsFunc(failed, func(f string) bool { return strings.HasPrefix(f, test.want) })
		if found != (test.want != "") {
			t.Errorf("want %q, got %q", test.want, failed)
		}
	}
}

func TestExamineSaysWhyAReplicaDoesNotServe(t *testing.T) {
	network := devnettest.Start(t, devnet.Config{})
	replica := network.Ledgers[0]
	replica.Kill()
	file, _, err := floor.Open(replica.KeysDir)
	if err != nil {
		t.Fatal(err)
	}
	if err := errors.Join(file.Write(tlog.Tree{N: 1000}), file.Close(), replica.Start()); err != nil {
		t.Fatal(err)
	}
	saysWhy := func(f doctor.Finding) bool {
		return !f.OK && f.Check == "replica 1" && strings.Contains(f.Detail, "does not extend the last that it signed")
	}
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(50 * time.Millisecond) {
		findings := doctor.Examine(t.Context(), doctor.Config{Genesis: network.Genesis, Now: time.Now})
		if slices.ContainsFunc(findings, saysWhy) {
			return
		}
		if time.Now().After(deadline) {
			t.Fatalf("got %+v", findings)
		}
	}
}

// One replica's word is not ledger time, and until that is known the client goes by this machine's clock.
func TestAClockIsNotFoundRightOnItsOwnWord(t *testing.T) {
	t.Parallel()
	network := devnettest.Start(t, devnet.Config{Ledgers: 3})
	config := doctor.Config{Genesis: network.Genesis, Now: time.Now}
	ofClock := func(f doctor.Finding) bool { return f.Check == "clock" }
	for deadline := time.Now().Add(time.Minute); !slices.ContainsFunc(doctor.Examine(t.Context(), config), ofClock); time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("the clock is not checked on a sound network")
		}
	}
	config.Ledgers = []string{network.Ledgers[0].Address, "127.0.0.1:1", "127.0.0.1:1"}
	if findings := doctor.Examine(t.Context(), config); slices.ContainsFunc(findings, ofClock) {
		t.Errorf("got %+v", findings)
	}
}
