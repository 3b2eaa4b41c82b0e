package doctor_test

import (
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/internal/cli/devnet"
	"github.com/quorumglass/quorumglass/internal/cli/devnet/devnettest"
	"github.com/quorumglass/quorumglass/internal/cli/doctor"
)

func TestExamine(t *testing.T) {
	network := devnettest.Start(t, devnet.Config{Gateways: 1, Stakes: devnet.EqualStakes(1)})
	operator := network.Operators[0]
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
		{"stream 1: unreachable", func(*doctor.Config) { network.Gateways[0].Kill() }},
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
