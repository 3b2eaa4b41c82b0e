package cli

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/quorumglass/quorumglass/internal/organiser"
)

// makeUnreadable makes a link to itself, which not even root can read.
func makeUnreadable(t *testing.T, path string) string {
	if err := os.Symlink(path, path); err != nil {
		t.Fatal(err)
	}
	return path
}

func TestAFolderOfPaymentsThatCannotBeReadIsNotEmpty(t *testing.T) {
	for other, fails := range map[string]bool{makeUnreadable(t, filepath.Join(t.TempDir(), "failing")): true, filepath.Join(os.DevNull, "impossible"): false} {
		p := &payment{dirs: []string{t.TempDir(), other}}
		_, listing := p.others()
		locking := p.lock(t.Context(), "saved"+paymentSuffix)
		if locking == nil {
			p.unlock()
		}
		if (listing != nil) != fails || (locking != nil) != fails {
			t.Errorf("beside %s, listing gives %v, and locking %v", other, listing, locking)
		}
	}
}

func TestPassesThatCannotBeReadMayBeOut(t *testing.T) {
	if !new(lateIssue).isWritten(&organiser.Issuing{File: makeUnreadable(t, filepath.Join(t.TempDir(), "passes.csv"))}) {
		t.Error("they could be issued to somebody else")
	}
}

func TestAVotersNotesThatCannotBeReadAreNotPassedOver(t *testing.T) {
	b := &booth{dir: t.TempDir(), id: 7}
	makeUnreadable(t, b.pendingPath())
	makeUnreadable(t, b.path(ticketsExtension))
	if b.notePending() == nil {
		t.Error("the note of an earlier poll is replaced")
	}
	if _, err := b.keptTickets(); err == nil {
		t.Error("the ballot would be sent without its tickets")
	}
}
