package doctor

import (
	"strings"
	"testing"
	"testing/synctest"
)

func TestAStuckDiskIsAFinding(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		hang := func(string) Finding {
			<-t.Context().Done()
			return Finding{OK: true}
		}
		if found := unlessStuck("data", hang); found.OK || !strings.HasPrefix(found.Detail, "stuck disk") {
			t.Errorf("got %+v", found)
		}
	})
}
