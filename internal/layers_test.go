// Package internal has only the test of how the packages below it depend on each other.
package internal

import (
	"os/exec"
	"slices"
	"strings"
	"testing"
)

const module = "github.com/quorumglass/quorumglass/"

// layers lists the folders from the top down. A package may import those of its
// own layer and of any layer below.
var layers = [][]string{
	{"cmd", "blackbox", "web/browsertest", "web/moduletest"},
	{"internal/lab", "workloads"},
	{"internal/cli"},
	{"deploy"},
	{"internal/organiser", "internal/resultview"},
	{"audit"},
	{"client"},
	{"internal/node"},
	{"web"},
	{"internal/net"},
	{"internal/sys", "internal/display"},
	{"internal/protocol"},
	{"api"},
	{"internal/crypto"},
	{"internal/count"},
}

// servesHTTP is the one package that stands above its folder's layer.
const servesHTTP = "internal/sys/admin"

func layerOf(path string) int {
	if path == servesHTTP {
		path = "internal/net"
	}
	return slices.IndexFunc(layers, func(folders []string) bool {
		return slices.ContainsFunc(folders, func(folder string) bool { return within(path, folder) })
	})
}

func within(path, folder string) bool { return path == folder || strings.HasPrefix(path, folder+"/") }

// nodeOf returns the kind of node that a package belongs to, if any.
func nodeOf(path string) string {
	rest, ok := strings.CutPrefix(path, "internal/node/")
	if !ok {
		return ""
	}
	node, _, _ := strings.Cut(rest, "/")
	return node
}

// fault says what is wrong with one package importing another, if anything.
func fault(from, to string) string {
	switch {
	case layerOf(from) < 0:
		return "it is in no layer"
	case layerOf(to) < layerOf(from):
		return "imports must run down the layers"
	case nodeOf(from) != "" && nodeOf(to) != "" && nodeOf(from) != nodeOf(to):
		return "no node imports another"
	case within(from, "internal/protocol") && within(to, "api/apiconnect"):
		return "the protocol does no I/O"
	}
	return ""
}

func TestImportsRunOneWay(t *testing.T) {
	out, err := exec.Command("go", "list", "-f", `{{.ImportPath}} {{join .Imports " "}}`, module+"...").Output()
	if err != nil {
		t.Fatal(err)
	}
	checked := 0
	for line := range strings.Lines(string(out)) {
		paths := strings.Fields(line)
		from := strings.TrimPrefix(paths[0], module)
		for _, path := range paths[1:] {
			to, ours := strings.CutPrefix(path, module)
			if !ours {
				continue
			}
			checked++
			if why := fault(from, to); why != "" {
				t.Errorf("%s imports %s: %s", from, to, why)
			}
		}
	}
	if checked == 0 {
		t.Fatal("found no imports to check")
	}
}

func TestWrongImportsAreCaught(t *testing.T) {
	for _, pair := range [][2]string{
		{"internal/crypto/bfv", "internal/protocol/records"},
		{"internal/protocol/rules", "internal/sys/durable"},
		{"internal/node/gateway", "internal/node/ledger/state"},
		{"internal/net/rpc", "client"},
		{"internal/cli", "internal/lab/rogue"},
		{"internal/elsewhere", "api"},
	} {
		if fault(pair[0], pair[1]) == "" {
			t.Errorf("%s may import %s", pair[0], pair[1])
		}
	}
}
