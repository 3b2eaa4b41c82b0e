package browsertest

import (
	"os"
	"os/exec"
	"testing"
)

// lack skips what cannot be tested on this machine, except in CI, which must
// have everything. "make test" repeats the lines that say SKIPPED.
func lack(t testing.TB, what, why string) {
	t.Helper()
	if os.Getenv("CI") == "true" {
		t.Fatalf("cannot run %s: %s", what, why)
	}
	t.Skipf("SKIPPED %s: %s", what, why)
}

func needChromium(t testing.TB) string {
	for _, name := range []string{"google-chrome", "chromium", "chromium-browser", "/Applications/Google Chrome.app/Contents/MacOS/Google Chrome"} {
		if path, err := exec.LookPath(name); err == nil {
			return path
		}
	}
	lack(t, "the browser tests", "Chromium is not installed")
	return ""
}

func needNode(t testing.TB) string {
	path, err := exec.LookPath("node")
	if err != nil {
		lack(t, "the JavaScript module's test", "Node is not installed")
	}
	return path
}

const axePath = "node_modules/axe-core/axe.min.js"

func TestTools(t *testing.T) {
	t.Run("chromium", func(t *testing.T) { needChromium(t) })
	t.Run("node", func(t *testing.T) { needNode(t) })
	t.Run("axe", func(t *testing.T) {
		if _, err := os.Stat(axePath); err != nil {
			lack(t, "the accessibility scan", `axe-core is missing; run "npm ci" in web/browsertest`)
		}
	})
}
