package browsertest

import (
	"os"
	"os/exec"
	"testing"

	"github.com/quorumglass/quorumglass/internal/lab/bugtest"
)

func needChromium(t testing.TB) string {
	for _, name := range []string{"google-chrome", "chromium", "chromium-browser", "/Applications/Google Chrome.app/Contents/MacOS/Google Chrome"} {
		if path, err := exec.LookPath(name); err == nil {
			return path
		}
	}
	bugtest.Lack(t, "Chromium, for the browser tests")
	return ""
}

func needNode(t testing.TB) string { return bugtest.Tool(t, "node") }

const axePath = "node_modules/axe-core/axe.min.js"

// "make test" repeats the lines of this test that say SKIPPED.
func TestTools(t *testing.T) {
	t.Run("chromium", func(t *testing.T) { needChromium(t) })
	t.Run("node", func(t *testing.T) { needNode(t) })
	t.Run("axe", func(t *testing.T) {
		if _, err := os.Stat(axePath); err != nil {
			bugtest.Lack(t, `axe-core, for the accessibility scan; run "npm ci" in web/browsertest`)
		}
	})
}
