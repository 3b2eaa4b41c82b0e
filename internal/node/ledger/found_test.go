package ledger

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/internal/node/ledger/restored"
)

func TestACopyOfNewlyFoundedFoldersIsSeenWithoutTheirTimes(t *testing.T) {
	t.Parallel()
	original, copied := foundCluster(t, 3, nil).replicas[0].dir, t.TempDir()
	time.Sleep(20 * time.Millisecond) // files that are made in one tick of the kernel's clock have one birth
	err := os.CopyFS(copied, os.DirFS(original))
	for _, home := range []string{original, copied} {
		folders := restored.Folders{Keys: filepath.Join(home, "keys"), Data: filepath.Join(home, "data")}
		if err := errors.Join(err, folders.Check()); err != nil || folders.Marked() != (home == copied) {
			t.Errorf("copied: %t, marked: %t, %v", home == copied, folders.Marked(), err)
		}
	}
}
