package pollcmd

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/quorumglass/quorumglass/internal/cli/clitest"
)

func TestCSVWithAccentsIsMarkedForExcel(t *testing.T) {
	t.Parallel()
	s := clitest.New(t)
	s.Write("members.csv", "name,email\nZoë,zoe@example.org\nBob,\nCy,cy@example.org\n")
	s.Run("poll create --title Ferry --option Yes --option No --roll members.csv --closes 1h")
	s.Run("poll voters 1 --links merge.csv")
	s.Write("voters.csv", s.Run("poll voters 1 --csv"))
	for _, name := range []string{"poll-1-credentials.csv", "merge.csv", "voters.csv"} {
		text, err := os.ReadFile(filepath.Join(s.Dir, name))
		if !strings.HasPrefix(string(text), "\ufeff") || !strings.Contains(string(text), "Zoë") {
			t.Errorf("%s begins %.20q: %v", name, text, err)
		}
	}
	if ascii := s.Run("poll voters 1 --only no-address --csv"); !strings.HasPrefix(ascii, "number,") {
		t.Errorf("plain ASCII begins %.20q", ascii)
	}
}
