package trial

// The product as it is but for one constant. Making it needs the go command, and to be run within the source.

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"

	"github.com/quorumglass/quorumglass/internal/protocol/rules"
)

const module = "github.com/quorumglass/quorumglass"

// BuildNextEdition builds in dir a product that can run one more edition of the rules.
func BuildNextEdition(ctx context.Context, dir string) (binary string, err error) {
	return buildWith(ctx, dir, "internal/protocol/rules", "latest.go", func([]byte) []byte {
		return fmt.Appendf(nil, "package rules\n\nconst LatestEdition = %d\n", rules.LatestEdition+1)
	})
}

// BuildImpatient builds in dir a product whose replicas wait half a minute, and not an hour, for nodes that are not upgraded.
func BuildImpatient(ctx context.Context, dir string) (binary string, err error) {
	return buildWith(ctx, dir, "internal/node/ledger/edition", "edition.go", func(source []byte) []byte {
		return bytes.Replace(source, []byte("Patience = time.Hour"), []byte("Patience = 30 * time.Second"), 1)
	})
}

func buildWith(ctx context.Context, dir, pkg, file string, patch func([]byte) []byte) (binary string, err error) {
	folder, err := exec.CommandContext(ctx, "go", "list", "-f", "{{.Dir}}", module+"/"+pkg).Output()
	if err != nil {
		return "", fmt.Errorf("finding the source, from which the next build is made: %w", err)
	}
	original := filepath.Join(strings.TrimSpace(string(folder)), file)
	source, err := os.ReadFile(original)
	if err != nil {
		return "", err
	}
	if bytes.Equal(source, patch(source)) {
		return "", fmt.Errorf("%s no longer has what the next build changes", original)
	}
	binary, patched, overlay := filepath.Join(dir, "quorumglass"), filepath.Join(dir, file), filepath.Join(dir, "overlay.json")
	replace, _ := json.Marshal(map[string]any{"Replace": map[string]string{original: patched}})
	for path, data := range map[string][]byte{overlay: replace, patched: patch(source)} {
		if err := os.WriteFile(path, data, 0o600); err != nil {
			return "", err
		}
	}
	build := exec.CommandContext(ctx, "go", "build", "-trimpath", "-overlay", overlay, "-o", binary, module+"/cmd/quorumglass")
	build.Env = append(os.Environ(), "CGO_ENABLED=0")
	if output, err := build.CombinedOutput(); err != nil {
		return "", fmt.Errorf("making the next build: %w\n%s", err, output)
	}
	return binary, nil
}
