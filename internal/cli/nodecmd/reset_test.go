package nodecmd

import (
	"errors"
	"path/filepath"
	"testing"

	"github.com/quorumglass/quorumglass/internal/node/ledger/reset"
)

// "reset plan floor-*.json" lacks the plan's name.
func TestAPlanIsNotWrittenOverAFloor(t *testing.T) {
	path := filepath.Join(t.TempDir(), "floor-1.json")
	if err := errors.Join(saveIndented(path, reset.Report{}), saveIndented(path, reset.Report{Replica: 1})); err != nil {
		t.Fatal(err)
	}
	if saveIndented(path, reset.Plan{}) == nil {
		t.Error("the floor is gone")
	}
}
