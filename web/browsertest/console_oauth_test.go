package browsertest

import (
	"fmt"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/quorumglass/quorumglass/internal/cli/devnet"
	"github.com/quorumglass/quorumglass/internal/lab/mailtest"
)

func TestTheConsoleSendsByOAuth(t *testing.T) {
	o := newSmallOffice(t, devnet.Config{})
	provider := mailtest.Start(t)
	at := provider.Server
	o.launchAsItIs()
	o.fill("mail-from", at.From, "mail-host", at.Host, "mail-port", fmt.Sprint(at.Port), "mail-user", at.User, "mail-per_minute", "6000", "mail-per_day", "3",
		"oauth-provider", "other", "oauth-client_id", "desk", "oauth-auth_url", at.OAuth.AuthURL, "oauth-token_url", at.OAuth.TokenURL, "test-to", "clerk@example.org")
	o.await("#authorised", "not signed in")
	evaluate[chromedp.Void](o.tab, `window.open = (url) => { document.body.dataset.opened = url }; undefined`)
	o.click("#authorise")
	o.await("body[data-opened]", "")
	o.browser.open(t, desktop, evaluate[string](o.tab, "document.body.dataset.opened")).await("body", "may now send your mail")
	o.await("#authorised", "You are signed in")
	o.inspectAtBothWidths("console-oauth")
	o.click("#send-test", "#invite.primary", "#confirm")
	o.await("#sent", "3 of 5 sent")
	o.await("main", "3 messages a day is used up")

	o.kill()
	o.startConsole()
	o.visit("#/settings")
	o.fill("mail-per_day", "5")
	o.click("#save-mail")
	if !eventually(func() bool { return len(provider.Taken()) == 1+5 }) {
		t.Errorf("%d messages went", len(provider.Taken()))
	}
}
