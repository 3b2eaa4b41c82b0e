package browsertest

import (
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp/kb"

	library "github.com/quorumglass/quorumglass/client"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
)

// olderBrowser takes away what Chrome 93, Safari 15.4 or Firefox 114 lacks, of all that a page might be tempted by.
const olderBrowser = `for (const [owner, names] of [
	[AbortSignal, "any timeout"], [AbortSignal.prototype, "throwIfAborted reason"], [Element.prototype, "ariaBusy ariaCurrent ariaDisabled checkVisibility"],
	[Array.prototype, "findLast findLastIndex toSorted toReversed toSpliced with"], [Array, "fromAsync"], [Object, "groupBy"], [Map, "groupBy"],
	[Promise, "withResolvers try"], [URL, "parse canParse"], [Set.prototype, "union intersection difference"], [globalThis, "structuredClone requestIdleCallback"],
	[Iterator.prototype, "map filter find some every reduce toArray forEach flatMap take drop"],
]) for (const name of names.split(" ")) delete owner[name];`

func TestAMeetingOnOddDevices(t *testing.T) {
	inBrowser(t)
	b, n := startBrowser(t), startNetwork(t, "toy", 3, 2)
	openWith := func(t *testing.T, script, link string) *tab {
		page := b.incognito(t, "").open(t, phone, "about:blank")
		page.reopen(script, link)
		return page
	}

	t.Run("an older browser changes a vote that was cast elsewhere", func(t *testing.T) {
		m := n.convene(t, 4)
		link := n.gateway + m.pathOf(0)
		first := openWith(t, olderBrowser, link)
		first.await("main", "No poll is open just now")
		poll := m.move(library.Poll{Title: "Buy the boathouse", Changes: 2})
		first.wantReceipt("counted", first.castOption(0))
		second := openWith(t, olderBrowser, link)
		second.click("#change-vote")
		second.press("#given-code", first.text("#code")+kb.Enter)
		second.wantReceipt("counted", second.castOption(1))
		m.close(poll)
		second.await("#result", "Not carried")
	})

	t.Run("with no storage, a member votes in each of two polls", func(t *testing.T) {
		m := n.convene(t, 4)
		m.moveTogether(library.Poll{Title: "Paint it red"}, library.Poll{Title: "Adjourn"})
		page := openWith(t, `for (const name of ["localStorage", "sessionStorage"]) Object.defineProperty(window, name, { value: null })`, n.gateway+m.pathOf(0))
		page.await(".agenda li:nth-child(2) .button", "Vote")
		page.await(".agenda li:nth-child(1) .button", "Vote")
		for _, entry := range []string{".agenda li:nth-child(1) a", ".agenda li:nth-child(2) a"} {
			page.click(entry)
			page.wantReceipt("counted", page.castOption(0))
			page.click("#to-agenda")
		}
	})

	t.Run("a slow clock hides no motion", func(t *testing.T) {
		m := n.convene(t, 4)
		page := openWith(t, `const now = Date.now; Date.now = () => now() - 3_600_000`, n.gateway+m.pathOf(0))
		m.move(library.Poll{Title: "Adjourn", Opens: time.Now().Add(5 * time.Second)})
		page.await("main[data-screen=questions]", "Adjourn")
		if text := page.text("main"); strings.Contains(text, "not open yet") {
			t.Errorf("the page says: %s", text)
		}
		page.wantReceipt("counted", page.castOption(0))
	})

	t.Run("a link that a mail filter has mangled", func(t *testing.T) {
		m := n.convene(t, 4)
		m.move(library.Poll{Title: "Adjourn"})
		link := organising.NamedLink(n.gateway+m.pathOf(0), "Zoë Berg")
		site, rest, _ := strings.Cut(link, "#")
		whole := url.QueryEscape(rest)
		for _, mangled := range []string{"%23" + rest, "/#" + rest, "/%23" + rest, "%2523" + rest, "%23" + whole, "#" + whole, "%2523" + url.QueryEscape(whole)} {
			page := openWith(t, "", site+mangled)
			page.await("main[data-screen=questions] .holder", "Zoë Berg")
			if address := evaluate[string](page, "location.href"); strings.Contains(address, "qg3") {
				t.Errorf("the address is still %s", address)
			}
		}
	})
}
