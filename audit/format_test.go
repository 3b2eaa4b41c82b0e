package audit_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/fstest"

	"github.com/quorumglass/quorumglass/audit"
	"github.com/quorumglass/quorumglass/internal/lab/recordings"
)

func TestBothVerifiersOpenEarlierVersionsArchives(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"2.0-edition1-stopped", "2.1-edition2-stopped"} {
		r := recordings.Unpack(t, name)
		genesis := filepath.Join(r.Dir, "genesis.json")
		archives := must(filepath.Glob(filepath.Join(r.Dir, "*.zip")))
		if len(archives) == 0 {
			t.Errorf("%s has no archive", name)
		}
		for _, archive := range archives {
			first := must(audit.Archive(t.Context(), must(audit.LoadGenesis(genesis)), openZip(must(os.ReadFile(archive))), audit.Options{}))
			if second := askSecondVerifier(t, genesis, archive); first.Verdict != audit.OK || second.Verdict != "ok" {
				t.Errorf("%s of %s: Go says %s, and web/verifier %s", filepath.Base(archive), name, first.Verdict, second.Verdict)
			}
		}
	}
}

func (f *fixture) testOtherFormatsAreRefused(t *testing.T) {
	for text, want := range map[string]string{
		"4\n":                          "the archive is in format 4, and this verifier reads only up to format",
		"10\n":                         "in format 10,",
		"":                             "not a line with a number",
		"0\n":                          "not a line with a number",
		"01\n":                         "not a line with a number",
		"1\n2\n":                       "not a line with a number",
		strings.Repeat("1", 16) + "\n": "too large",
	} {
		g := f.forge()
		g.write("format", []byte(text))
		g.write("poll.json", []byte(`{"unheardOf": 1}`)) // which must not be what the auditor is told
		unpacked := t.TempDir()
		must(0, os.CopyFS(unpacked, g.files))
		if _, err := g.examine(t, audit.Options{}); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("of %q, Go says %v", text, err)
		}
		if second := askSecondVerifier(t, f.network.GenesisPath, unpacked); !strings.Contains(second.Verdict, want) {
			t.Errorf("of %q, web/verifier says %s", text, second.Verdict)
		}
	}
}

func FuzzArchiveFormat(f *testing.F) {
	g := must(audit.LoadGenesis(filepath.Join(recordings.Unpack(f, "2.1-edition2-stopped").Dir, "genesis.json")))
	f.Add("1\n")
	f.Add("2\n")
	f.Add("4\n")
	f.Fuzz(func(t *testing.T, text string) {
		_, err := audit.Archive(t.Context(), g, fstest.MapFS{"format": {Data: []byte(text)}}, audit.Options{})
		if err == nil || strings.Contains(err.Error(), "poll.json") != (text == "1\n" || text == "2\n" || text == "3\n") {
			t.Errorf("got %v", err)
		}
	})
}
