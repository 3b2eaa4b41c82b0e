package cli

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/quorumglass/quorumglass/internal/cli/clitest"
	"github.com/quorumglass/quorumglass/internal/cli/command"
)

func TestSettings(t *testing.T) {
	apply := func(file string) (func(string) string, error) {
		path := filepath.Join(t.TempDir(), "node.conf")
		if err := os.WriteFile(path, []byte(file), 0o600); err != nil {
			t.Fatal(err)
		}
		cmd, _, _ := newRoot().Find([]string{"gateway"})
		if err := cmd.ParseFlags([]string{"--config", path, "--listen", "flag"}); err != nil {
			t.Fatal(err)
		}
		return func(name string) string { return cmd.Flag(name).Value.String() }, command.ApplySettings(cmd)
	}
	t.Setenv("QUORUMGLASS_LISTEN", "environment")
	t.Setenv("QUORUMGLASS_LOG_LEVEL", "environment")

	get, err := apply("# a comment\nlisten = file\nlog-level = file\nadmin = file\nledgers = a\nledgers = b\nstake = 5\n")
	if err != nil {
		t.Fatal(err)
	}
	for name, want := range map[string]string{"listen": "flag", "log-level": "environment", "admin": "file", "ledgers": "[a,b]"} {
		if got := get(name); got != want {
			t.Errorf("%s is %q, want %q", name, got, want)
		}
	}
	if _, err := apply("\nlisen = x\n"); err == nil || !strings.Contains(err.Error(), "node.conf:2") {
		t.Errorf("a misspelt setting gave %v", err)
	}
}

func TestAGatewayIsNamedByItsKeyAndURL(t *testing.T) {
	t.Parallel()
	s := clitest.New(t)
	old := s.Network.Genesis.Gateways[0]
	replace := fmt.Sprintf("settings propose change.json --drop-gateway %s --add-gateway %x,https://new.example.org", old.URL, []byte(old.Key))
	s.Refused(command.ExitUsage, "want KEY,URL", replace+",a,b")
	s.Run(replace)
	s.Run(strings.Replace(replace, "change.json", "as-in-version-2.json", 1) + ",new.example.org:7402")
}

// A node does not start on a settings file that names what it does not know.
func TestNodesTakeEverySettingOfVersion2sManual(t *testing.T) {
	for node, own := range map[string]string{
		"ledger":   "advertise bar data listen log-mib scrub-rest",
		"gateway":  "advertise client-header line listen listen-members rate tls-cert tls-key",
		"operator": "backup-delay data epoch repair-every spare-delay stake",
	} {
		cmd, _, _ := newRoot().Find([]string{node})
		for name := range strings.FieldsSeq(own + " admin genesis keys ledgers log-format log-level proxy") {
			if cmd.Flag(name) == nil {
				t.Errorf("%s has lost --%s; if it has no use now, mark it deprecated", node, name)
			}
		}
	}
}
