package main

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/quorumglass/quorumglass/internal/lab/bugtest"
)

func TestTheImageIsReproducibleAndBothItsFormatsAreRead(t *testing.T) {
	made, dir := image([]byte("a program"), "amd64"), t.TempDir()
	if !bytes.Equal(made, image([]byte("a program"), "amd64")) {
		t.Error("two builds differ")
	}
	path := filepath.Join(dir, "image.tar")
	if err := os.WriteFile(path, made, 0o644); err != nil {
		t.Fatal(err)
	}
	run := func(program string, args ...string) string {
		out, err := exec.Command(program, args...).CombinedOutput()
		if err != nil {
			t.Fatalf("%v: %v: %s", args, err, out)
		}
		return string(out)
	}
	skopeo := bugtest.Tool(t, "skopeo")
	for format, source := range map[string]string{"docker": "docker-archive:" + path + ":" + name, "oci": "oci-archive:" + path} {
		// A copy checks every digest.
		copied := filepath.Join(dir, format)
		run(skopeo, "--insecure-policy", "--tmpdir", dir, "copy", source, "dir:"+copied)
		if config := run(skopeo, "inspect", "--config", "dir:"+copied); !strings.Contains(config, `"/quorumglass"`) {
			t.Errorf("%s: its configuration is %s", format, config)
		}
		layer := strings.Trim(run(skopeo, "inspect", "--format", "{{index .Layers 0}}", "dir:"+copied), "\n")
		unpack := func(file string) string {
			return run("tar", "-xOf", filepath.Join(copied, strings.TrimPrefix(layer, "sha256:")), file)
		}
		if unpack("quorumglass") != "a program" || strings.Count(unpack("etc/ssl/certs/ca-certificates.crt"), "BEGIN") < 50 {
			t.Errorf("%s: it lacks the program or the roots", format)
		}
	}
}
