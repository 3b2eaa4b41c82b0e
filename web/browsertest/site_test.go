package browsertest

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/internal/cli/devnet"
	"github.com/quorumglass/quorumglass/internal/cli/mailbox"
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

func TestTheConsolesMailAndSignInLeadToAStaticSite(t *testing.T) {
	o, dir := newSmallOffice(t, devnet.Config{}), t.TempDir()
	o.cli(t, "pages", "export", dir)
	site := httptest.NewServer(http.FileServer(http.Dir(dir)))
	defer site.Close()
	box, err := mailbox.Start(func(mailbox.Message) error { return nil })
	must(t, err)
	defer box.Close()

	o.launchAsItIs()
	invitations := o.hash()
	o.kill()
	o.startConsole("--link-to", site.URL)
	o.visit(invitations)
	o.fill("mail-from", "polls@example.org", "mail-host", "127.0.0.1", "mail-port", fmt.Sprint(box.Port), "mail-per_minute", "6000", "test-to", "clerk@example.org")
	o.click("#send-test")
	o.await("#outcome", "The test message was sent")
	o.click("#invite.primary", "#confirm")
	o.await("#sent", "5 of 5 sent")
	mailed := map[string]string{}
	for _, m := range box.Messages() {
		mailed[m.To] = m.Link()
	}
	e := o.startSignin(t, o.browser, "--console", o.dir, "--poll", "1", "--link-to", site.URL)
	e.restart("QUORUMGLASS_PASSPHRASE=" + o.passphrase())

	for _, link := range []string{mailed[member(0)], e.signIn("bob", member(1), true).givenLink()} {
		if !strings.HasPrefix(link, site.URL+"/vote#") {
			t.Fatalf("a link leads to %q", link)
		}
		page := o.browser.incognito(t, "").open(t, phone, link)
		page.click(input("q0", 1))
		page.encrypt()
		page.cast()
		page.awaitScreen("counted")
	}
}
