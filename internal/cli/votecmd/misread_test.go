package votecmd

import (
	"testing"

	"github.com/quorumglass/quorumglass/internal/cli/clitest"
)

func TestAVotersNotesThatCannotBeReadAreNotPassedOver(t *testing.T) {
	b := &booth{dir: t.TempDir(), id: 7}
	clitest.MakeUnreadable(t, b.pendingPath())
	clitest.MakeUnreadable(t, b.path(ticketsExtension))
	if b.notePending() == nil {
		t.Error("the note of an earlier poll is replaced")
	}
	if _, err := b.keptTickets(); err == nil {
		t.Error("the ballot would be sent without its tickets")
	}
}
