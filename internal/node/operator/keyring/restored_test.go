package keyring

import (
	"os"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
	"github.com/quorumglass/quorumglass/internal/lab/bugtest"
)

// Only a ledger that has forked proves two totals of one poll.
func TestBugRestoredKeysAnswerASecondTotal(t *testing.T) {
	if bugtest.Open(t) {
		return
	}
	dir, backup := t.TempDir(), t.TempDir()
	ring := open(dir)
	seat := seatOf(must(ring.Generate(bfv.V3, 1, time.Now())), 1)
	check(t, os.CopyFS(backup, os.DirFS(dir)))
	check(t, ring.Answer(seat, bfv.Digest{1}))
	if open(backup).Answer(seat, bfv.Digest{2}) == nil {
		t.Error("both totals were answered")
	}
}
