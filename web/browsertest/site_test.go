package browsertest

import (
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

// voteFromAStaticSite has a plain file server give the page from a folder, with no header of ours.
func (w *world) voteFromAStaticSite(t *testing.T) {
	dir := t.TempDir()
	w.cli(t, "pages", "export", filepath.Join(dir, "ballots"))
	server := httptest.NewServer(http.FileServer(http.Dir(dir)))
	defer server.Close()
	w.cli(t, "pages", "check", server.URL+"/ballots")

	pass := w.pass(w.open(t, townMeeting(time.Hour)), 0)
	page := w.browser.incognito(t, "").open(t, phone, server.URL+"/ballots/vote#"+pass.Text())
	page.awaitScreen("questions")
	page.await("#keepers", "founded by one party alone")
	page.answer()
	fingerprint := page.encrypt()
	page.cast()
	page.wantReceipt("counted", fingerprint)
	if address := evaluate[string](page, "location.href"); !strings.HasPrefix(address, server.URL+"/ballots/vote/#") || strings.Contains(address, pass.Text()) {
		t.Errorf("the page ends at %s", address)
	}

	explorer := w.browser.incognito(t, "").open(t, phone, w.gateway+"/network")
	explorer.await("#keepers", "founded alone")
}
