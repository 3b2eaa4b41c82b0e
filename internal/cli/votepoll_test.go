package cli

import (
	"os"
	"strings"
	"testing"
)

func TestAVoteThatCarriesOnWritesNoNoteUnderJSON(t *testing.T) {
	var notes strings.Builder
	b := booth{dir: t.TempDir(), session: &session{json: true}}
	b.notes, b.pass.Roll = &notes, 1
	if err := os.WriteFile(b.pendingPath(), []byte("7"), 0o600); err != nil {
		t.Fatal(err)
	}
	if err := b.choosePoll(t.Context()); err != nil || b.id != 7 || notes.Len() > 0 {
		t.Errorf("it chose poll %d, and noted %q: %v", b.id, &notes, err)
	}
}
