package votecmd

import (
	"os"
	"strings"
	"testing"

	"github.com/quorumglass/quorumglass/internal/cli/command"
)

func TestAVoteThatCarriesOnWritesNoNoteUnderJSON(t *testing.T) {
	var notes strings.Builder
	b := booth{dir: t.TempDir(), Session: &command.Session{JSON: true}}
	b.Notes, b.pass.Roll = &notes, 1
	if err := os.WriteFile(b.pendingPath(), []byte("7"), 0o600); err != nil {
		t.Fatal(err)
	}
	if err := b.choosePoll(t.Context()); err != nil || b.id != 7 || notes.Len() > 0 {
		t.Errorf("it chose poll %d, and noted %q: %v", b.id, &notes, err)
	}
}
