package paying

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/quorumglass/quorumglass/internal/cli/clitest"
)

func TestAFolderOfPaymentsThatCannotBeReadIsNotEmpty(t *testing.T) {
	for other, fails := range map[string]bool{clitest.MakeUnreadable(t, filepath.Join(t.TempDir(), "failing")): true, filepath.Join(os.DevNull, "impossible"): false} {
		p := &Payment{dirs: []string{t.TempDir(), other}}
		_, listing := p.others()
		locking := p.lock(t.Context(), "saved"+paymentSuffix)
		if locking == nil {
			p.Unlock()
		}
		if (listing != nil) != fails || (locking != nil) != fails {
			t.Errorf("beside %s, listing gives %v, and locking %v", other, listing, locking)
		}
	}
}
