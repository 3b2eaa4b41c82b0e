package cli

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestCSVWithAccentsIsMarkedForExcel(t *testing.T) {
	t.Parallel()
	s := newShell(t)
	s.write("members.csv", "name,email\nZoë,zoe@example.org\nBob,\nCy,cy@example.org\n")
	s.run("poll create --title Ferry --option Yes --option No --roll members.csv --closes 1h")
	s.run("poll voters 1 --links merge.csv")
	s.write("voters.csv", s.run("poll voters 1 --csv"))
	for _, name := range []string{"poll-1-credentials.csv", "merge.csv", "voters.csv"} {
		text, err := os.ReadFile(filepath.Join(s.dir, name))
		if !strings.HasPrefix(string(text), "\ufeff") || !strings.Contains(string(text), "Zoë") {
			t.Errorf("%s begins %.20q: %v", name, text, err)
		}
	}
	if ascii := s.run("poll voters 1 --only no-address --csv"); !strings.HasPrefix(ascii, "number,") {
		t.Errorf("plain ASCII begins %.20q", ascii)
	}
}
