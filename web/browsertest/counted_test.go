package browsertest

import (
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	library "github.com/quorumglass/quorumglass/client"
	"github.com/quorumglass/quorumglass/internal/lab/bugtest"
)

// without has every gateway answer Gone to a METHOD.
const without = `{ const inner = fetch;
	globalThis.fetch = (url, options) => new URL(url, location).pathname.endsWith("/METHOD") ? Promise.resolve(Response.json({ message: "Gone: it is", details: [{}] }, { status: 400 })) : inner(url, options); }`

func TestCountedIsSaidOnlyOfTheseAnswers(t *testing.T) {
	inBrowser(t)
	b, m := startBrowser(t), startNetwork(t, "toy", 3, 2).convene(t, 10)
	poll, links, err := m.chair.Create(t.Context(), m.Treasury, library.Poll{
		Title: "Lunch", Questions: []library.Question{{Options: []string{"Soup", "Salad", "Pie"}}}, Voters: m.members, Committee: 3, MinBallots: 1,
		EarliestClose: time.Now(), Closes: time.Now().Add(time.Hour), Changes: 3,
	})
	must(t, err)
	// vote has a member choose soup, on a device of their own.
	vote := func(t *testing.T, member int) (page *tab, fingerprint string) {
		page = b.incognito(t, "").open(t, phone, links[member])
		fingerprint = page.castOption(0)
		page.wantReceipt("counted", fingerprint)
		return page, fingerprint
	}
	borrow := func(t *testing.T, member int, code string) *tab {
		page := b.incognito(t, "").open(t, phone, links[member])
		page.click("#change-vote")
		page.press("#given-code", code+kb.Enter)
		return page
	}

	t.Run("a change outlasts a reload", func(t *testing.T) {
		page, _ := vote(t, 0)
		page.click("#change-vote", input("q0", 2))
		page.encrypt()
		page.do(chromedp.Reload())
		page.await("main[data-screen=review] .answers", "Pie")
		fingerprint := page.text(".fingerprint code")
		page.cast()
		page.wantReceipt("counted", fingerprint)
		wantAll(t, page.text("h1"), "Your vote was changed")
	})
	t.Run("a change that went with its tab is owned up to", func(t *testing.T) {
		page, first := vote(t, 1)
		page.click("#change-vote", input("q0", 2))
		page.do(chromedp.Navigate("about:blank"))
		page = page.open(t, phone, links[1])
		page.wantReceipt("unchanged", first)
		page.click("#change-vote", "#keep")
		page.wantReceipt("counted", first)
	})
	t.Run("keeping a vote that was changed elsewhere", func(t *testing.T) {
		page, _ := vote(t, 2)
		other := borrow(t, 2, page.text("#code"))
		second := other.castOption(1)
		other.wantReceipt("counted", second)
		page.click("#change-vote", "#keep")
		page.wantReceipt("replaced", second)
	})
	t.Run("a vote stays replaced after the retention", func(t *testing.T) {
		page, _ := vote(t, 9)
		other := borrow(t, 9, page.text("#code"))
		second := other.castOption(1)
		other.wantReceipt("counted", second)
		for _, method := range []string{"GetFates", "GetReceipt"} {
			page.reopen(strings.Replace(without, "METHOD", method, 1), links[9])
			page.wantReceipt("replaced", second)
		}
	})
	t.Run("a typed code is not left behind", func(t *testing.T) {
		page, _ := vote(t, 3)
		code := page.text("#code")
		other := borrow(t, 3, code)
		other.click(input("q0", 1))
		other.encrypt()
		if strings.Contains(other.stored(), code) {
			t.Error("the borrowed device has the code")
		}
		other.do(chromedp.Reload())
		other.press("#given-code", code+kb.Enter)
		other.await("main[data-screen=review] .answers", "Salad")

		for _, isSure := range []string{"false", "true"} {
			evaluate[chromedp.Void](page, "void (window.confirm = () => "+isSure+")")
			page.click("#forget-code")
			if strings.Contains(page.stored(), code) == (isSure == "true") {
				t.Errorf("asked whether to forget the code, the voter said %s, in vain", isSure)
			}
		}
	})
	t.Run("Back leads to no earlier voter's receipt", func(t *testing.T) {
		page, first := vote(t, 4)
		own, other := m.GatewayURLs()[0], m.GatewayURLs()[1]
		if !strings.HasPrefix(links[4], own) {
			own, other = other, own
		}
		openAndGoBack := func(gateway string) {
			evaluate[string](page, "location.href = '"+gateway+links[5][strings.Index(links[5], "/vote#"):]+"'")
			page.awaitScreen("questions")
			evaluate[int](page, `document.body.id = "before"; setTimeout(() => history.back())`)
			page.await("body:not(#before) main[data-screen]", "")
		}
		openAndGoBack(other)
		page.wantReceipt("earlier", first)
		openAndGoBack(own)
		wantAll(t, page.text("h1"), "Lunch")
		page.wantReceipt("counted", page.castOption(1))
	})
	t.Run("it is too late to begin a change", func(t *testing.T) {
		page, _ := vote(t, 6)
		page.click("#change-vote")
		second := page.castOption(1)
		page.wantReceipt("counted", second)
		evaluate[chromedp.Void](page, strings.Replace(without, "METHOD", "GetAgenda", 1)+"undefined") // or the page might hear of the close first
		m.close(poll)
		_, err := m.chair.Result(t.Context(), poll)
		must(t, err)
		evaluate[chromedp.Void](page, `localStorage.removeItem("quorumglass/parents")`) // with which the page would wait only a second for the ledger
		page.click("#change-vote")
		page.wantReceipt("stands", second)
	})
}

func TestAStandingLinkTellsWhatItCanVoteIn(t *testing.T) {
	inBrowser(t)
	b, m := startBrowser(t), startNetwork(t, "toy", 3, 2).convene(t, 6)
	seat := func(path string) *tab { return b.incognito(t, "").open(t, phone, m.gateway+path) }
	old := m.pathOf(2)
	must(t, m.roll.Replace(t.Context(), 2))
	withdrawn := seat(old)
	withdrawn.await("main[data-screen=agenda]", "This link has been withdrawn")

	_, err := m.roll.Create(t.Context(), library.Poll{
		Title: "The week's survey", Questions: []library.Question{{Options: []string{"Soup", "Salad"}}}, Voters: m.members, Committee: 3, MinBallots: 1, Closes: time.Now().Add(7 * 24 * time.Hour),
	})
	must(t, err)
	idle, busy, renewed := seat(m.pathOf(0)), seat(m.pathOf(1)), seat(m.pathOf(2))
	renewed.wantReceipt("counted", renewed.castOption(0))
	withdrawn.click(".agenda a")
	withdrawn.awaitRefusal("This link has been withdrawn")

	idle.await("h1", "The week's survey")
	busy.click(input("q0", 1))
	m.move(library.Poll{Title: "Adjourn"})
	idle.await("h1", "Adjourn")
	busy.await("#also-open", "Adjourn")
	busy.inspect("meeting-also-open")
	busy.click("#also-open")
	busy.await("h1", "Adjourn")
	busy.wantReceipt("counted", busy.castOption(0))
	busy.click("#also-open")
	busy.await("main:has("+input("q0", 1)+":checked)", "The week's survey")
}

func TestBugADeviceThatReturnsAfterTheReceiptsShowsAReplacedBallot(t *testing.T) {
	if bugtest.Open(t, `the page calls a ballot counted that was replaced`) {
		return
	}
	inBrowser(t)
	b, m := startBrowser(t), startNetwork(t, "toy", 3, 2).convene(t, 3)
	_, links, err := m.chair.Create(t.Context(), m.Treasury, library.Poll{
		Title: "Lunch", Questions: []library.Question{{Options: []string{"Soup", "Salad"}}}, Voters: m.members, Committee: 3, MinBallots: 1,
		Closes: time.Now().Add(time.Hour), Changes: 3,
	})
	must(t, err)
	page := b.incognito(t, "").open(t, phone, links[0])
	first := page.castOption(0)
	page.wantReceipt("counted", first)
	other := b.incognito(t, "").open(t, phone, links[0])
	other.click("#change-vote")
	other.press("#given-code", page.text("#code")+kb.Enter)
	other.wantReceipt("counted", other.castOption(1))

	page.reopen(strings.Replace(without, "METHOD", "GetReceipt", 1), links[0])
	page.awaitScreen("counted")
	time.Sleep(time.Second) // for it to ask what became of the ballot
	if page.text(".fingerprint code") == first && evaluate[string](page, "document.querySelector('main').dataset.screen") == "counted" {
		t.Error("the page calls a ballot counted that was replaced")
	}
}
