package browsertest

import (
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	cdppage "github.com/chromedp/cdproto/page"
	"github.com/chromedp/chromedp"

	"github.com/quorumglass/quorumglass/internal/net/client/organising"
)

// reopen loads an address on a device that runs a script before any page's.
func (page *tab) reopen(script, url string) {
	call(page, cdppage.AddScriptToEvaluateOnNewDocument, cdppage.AddScriptToEvaluateOnNewDocumentParams{Source: script})
	page.do(chromedp.Navigate("about:blank"), chromedp.Navigate(url))
}

func TestOddDevicesAndOneLiar(t *testing.T) {
	inBrowser(t)
	b, n := startBrowser(t), startNetwork(t, "toy", 5, 2)
	poll := n.open(t, townMeeting(time.Hour))
	own, other := n.GatewayURLs()[0], n.GatewayURLs()[1]

	for serial, script := range []string{
		`Storage.prototype.setItem = () => { throw new DOMException("full", "QuotaExceededError") }`,
		`for (const name of ["localStorage", "sessionStorage"]) Object.defineProperty(window, name, { get() { throw new DOMException("denied", "SecurityError") } })`,
	} {
		t.Run("trying again sends a ballot that could not be saved", func(t *testing.T) {
			var isMended atomic.Bool
			pass, reasons := n.pass(poll, uint32(serial)), map[string]string{own: "OverWeight", other: "Ineligible"}
			page := meddledBooth(t, b, own, pass, func(gateway, call string, w http.ResponseWriter) bool {
				return call == "cast" && !isMended.Load() && sayRefusal(w, reasons[gateway])
			})
			page.await("[name=q0]", "") // so that leaving it notes a doubt, which the device then cannot clear
			page.reopen(script, own+"/vote#"+pass.Text())
			page.answer()
			fingerprint := page.encrypt()
			page.cast()
			page.awaitRefusal("There is no sure answer yet")
			isMended.Store(true)
			page.click("button.primary")
			page.wantReceipt("counted", fingerprint)
		})
	}

	t.Run("a gateway that always says to try again hides no proved refusal", func(t *testing.T) {
		pass := n.pass(poll, 2)
		page := meddledBooth(t, b, own, pass, func(gateway, _ string, w http.ResponseWriter) bool {
			return gateway == other && sayRefusal(w, "Unavailable")
		})
		page.answer()
		page.encrypt()
		must(t, organising.New(n.client).Revoke(t.Context(), n.Treasury, pass.RollID(), pass.Serial))
		page.cast()
		page.awaitRefusal("This link has been withdrawn")
	})

	t.Run("nor the end of the poll, after a refusal that has no proof", func(t *testing.T) {
		brief := n.open(t, townMeeting(time.Hour))
		var looks atomic.Int64
		page := meddledBooth(t, b, own, n.pass(brief, 0), func(gateway, call string, w http.ResponseWriter) bool {
			if gateway == own && call == "GetFates" && looks.Add(1) == 1 {
				organising.New(n.client).Cancel(t.Context(), n.Treasury, brief.Job.Id)
				return sayRefusal(w, "NotFound")
			}
			return (gateway == other && sayRefusal(w, "Unavailable")) || (call == "cast" && sayRefusal(w, "OverWeight"))
		})
		page.answer()
		page.encrypt()
		page.cast()
		page.await("main[data-screen=failed]", "cancelled it")
	})

	t.Run("a fast clock closes no poll", func(t *testing.T) {
		page := b.incognito(t, "").open(t, phone, "about:blank")
		page.reopen(`const now = Date.now; Date.now = () => now() + 86_400_000`, fmt.Sprint(own, "/results/", poll.Job.Id))
		page.await(".notice", "No result yet")
		wantAll(t, page.text(".heading"), "Closes ")
	})
}

// The page's own gateway gives the result, and is then without a ledger. The other says that there is none.
func TestOneGatewaysWordRefusesNoResult(t *testing.T) {
	inBrowser(t)
	b, n := startBrowser(t), startNetwork(t, "toy", 5, 2)
	poll := n.open(t, chaired())
	n.voteInTownMeeting(t, poll)
	n.closeNow(t, poll)
	n.awaitResult(t, poll)
	var isChecking atomic.Bool
	reasons := map[string]string{n.GatewayURLs()[0]: "Unavailable", n.GatewayURLs()[1]: "TooEarly"}
	page := meddledBooth(t, b, n.gateway, n.pass(poll, 0), func(gateway, call string, w http.ResponseWriter) bool {
		return call == "GetJob" && isChecking.Load() && sayRefusal(w, reasons[gateway])
	})
	page.do(chromedp.Navigate(fmt.Sprint(n.gateway, "/results/", poll.Job.Id)))
	page.await("#verify", "")
	isChecking.Store(true)
	page.click("#verify")
	page.await("#verdict .notice:not(.busy)", "")
	wantAll(t, page.text("#verdict"), "The check could not be finished")
}
