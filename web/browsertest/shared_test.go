package browsertest

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	library "github.com/quorumglass/quorumglass/client"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
)

// follow opens a link in a tab that already has a page, as a tap on it would.
func (page *tab) follow(link string) {
	evaluate[int](page, fmt.Sprintf("document.body.id = 'before'; setTimeout(() => location.href = %q)", link))
	page.await("body:not(#before) main[data-screen]", "")
}

// numberOf returns what the page calls a member whose name it lacks.
func (m *meeting) numberOf(place uint32) string {
	pass, err := client.ParsePass(strings.TrimPrefix(m.pathOf(place), organising.VotePath))
	must(m.t, err)
	return fmt.Sprint("Voter number ", pass.Serial)
}

func (page *tab) wantAsked(holder string) {
	page.t.Helper()
	page.await("main[data-screen=who] #it-is-me", holder)
	if evaluate[bool](page, `!!document.querySelector("#code, #change-vote, #encrypt, #cast, .agenda")`) {
		page.t.Errorf("the page does not wait for the answer: %s", page.text("main"))
	}
}

func TestASharedPhoneSaysWhoseVoteItIs(t *testing.T) {
	inBrowser(t)
	b, n := startBrowser(t), startNetwork(t, "toy", 3, 2)
	own, other := n.GatewayURLs()[0], n.GatewayURLs()[1]
	b.noAutoAnswer = true

	for name, script := range map[string]string{
		"Back from another gateway's link, to a page that was kept":      "",
		"Back from another gateway's link, to one that is loaded afresh": `addEventListener("unload", () => {})`,
	} {
		t.Run(name, func(t *testing.T) {
			m := n.convene(t, 4)
			m.moveFirst(library.Poll{Title: "Buy the boathouse", Changes: 2})
			page := b.incognito(t, "").open(t, phone, "about:blank")
			page.reopen(script, organising.NamedLink(own+m.pathOf(0), "Gus"))
			page.wantReceipt("counted", page.castOption(0))
			page.await("#code", "")
			page.follow(organising.NamedLink(other+m.pathOf(1), "Dan"))
			page.await("main[data-screen=questions] .holder", "Dan")
			evaluate[int](page, `setTimeout(() => history.back())`)
			page.wantAsked("Gus")
			page.do(chromedp.Reload())
			page.wantAsked("Gus")
			page.click("#it-is-me")
			page.await("main[data-screen=counted]:has(#code) .holder", "Gus")
		})
	}

	t.Run("Back to the receipt of a single poll", func(t *testing.T) {
		m := n.convene(t, 4)
		_, links, err := m.chair.Create(t.Context(), m.Treasury, changeableLunch(m.members))
		must(t, err)
		path := func(member int) string { return links[member][strings.Index(links[member], organising.VotePath):] }
		page := b.incognito(t, "").open(t, phone, organising.NamedLink(own+path(0), "Gus"))
		page.wantReceipt("counted", page.castOption(0))
		page.follow(other + path(1))
		evaluate[int](page, `setTimeout(() => history.back())`)
		page.await("main[data-screen=earlier]:not(:has(#code, #change-vote)) .holder", "Gus")
	})

	t.Run("the next motion, on a phone that two have used", func(t *testing.T) {
		m, line := n.convene(t, 4), b.newDevice(t, own)
		first := m.moveFirst(library.Poll{Title: "Paint it red"})
		const ida = "Ida <b>Åberg</b> & co"
		page := line.open(phone, organising.NamedLink(m.pathOf(0), "Hal"))
		page.wantReceipt("counted", page.castOption(0))
		page.follow(organising.NamedLink(own+m.pathOf(1), ida))
		page.click(input("q0", 1))
		page.encrypt()
		wantAll(t, page.text(".dock"), ida, m.numberOf(1))
		page.inspect("shared-review")
		page.cast()
		page.await("main[data-screen=counted] .holder", ida)
		m.close(first)

		m.move(library.Poll{Title: "Adjourn"})
		page.wantAsked(ida)
		page.inspect("shared-who")
		page.follow(organising.NamedLink(own+m.pathOf(0), "Hal"))
		page.await("h1", "Adjourn")
		page.wantReceipt("counted", page.castOption(0))
		wantAll(t, page.text(".holder"), "Hal", m.numberOf(0))
		if sent := line.everythingSent(); bytes.Contains(sent, []byte("berg")) {
			t.Error("a name has left the device")
		}
	})

	t.Run("the next motion, after plain links of two gateways", func(t *testing.T) {
		m := n.convene(t, 4)
		first := m.moveFirst(library.Poll{Title: "Paint it red", Changes: 1})
		page := b.incognito(t, "").open(t, phone, own+m.pathOf(0))
		page.wantReceipt("counted", page.castOption(0))
		page.follow(other + m.pathOf(1))
		page.wantReceipt("counted", page.castOption(1))
		page.click("#change-vote")
		page.wantAsked("Only I vote on this device")
		page.click("#it-is-me", "#keep")
		m.close(first)

		m.move(library.Poll{Title: "Adjourn"})
		page.wantAsked("Only I vote on this device")
		page.inspect("shared-routine")
		page.do(chromedp.Reload())
		page.wantAsked("Only I vote on this device")
		page.follow(own + m.pathOf(0))
		page.await("main[data-screen=questions] .holder", m.numberOf(0))
		page.wantReceipt("counted", page.castOption(0))
	})

	t.Run("tabs of two gateways, opened before the first motion", func(t *testing.T) {
		m, device := n.convene(t, 4), b.incognito(t, "")
		hal, ida := device.open(t, phone, own+m.pathOf(0)), device.open(t, phone, organising.NamedLink(other+m.pathOf(1), "Ida"))
		hal.await("main", "No poll is open just now")
		ida.await("main", "No poll is open just now")
		m.move(library.Poll{Title: "Paint it red"})
		hal.wantAsked("Only I vote on this device")
		ida.wantAsked("Ida")
		ida.click("#it-is-me", input("q0", 1))
		// A tab that has been out of view asks again, and keeps the answers.
		evaluate[bool](ida, `Object.defineProperty(document, "hidden", {value: true, configurable: true}); document.dispatchEvent(new Event("visibilitychange"));
			delete document.hidden; document.dispatchEvent(new Event("visibilitychange"))`)
		ida.wantAsked("Ida")
		ida.click("#it-is-me")
		fingerprint := ida.encrypt()
		ida.cast()
		ida.wantReceipt("counted", fingerprint)
	})

	t.Run("two tabs, with links that have no names", func(t *testing.T) {
		m, device := n.convene(t, 4), b.incognito(t, "")
		m.moveFirst(library.Poll{Title: "Paint it red"})
		hal := device.open(t, phone, own+m.pathOf(0))
		hal.await("main[data-screen=questions] .holder", m.numberOf(0))
		hal.inspect("shared-unnamed")
		ida := device.open(t, phone, own+m.pathOf(1))
		ida.await("#given-name", "")
		ida.inspect("shared-name")
		ida.press("#given-name", "Ida"+kb.Enter)
		ida.await("main[data-screen=questions] .holder", "Ida")

		hal.await("main[data-screen=who]:not(:has(#it-is-me, #encrypt)) #whose", m.numberOf(0))
		hal.inspect("shared-who-unnamed")
		hal.follow(own + m.pathOf(0))
		hal.press("#given-name", "Hal"+kb.Enter)
		hal.wantReceipt("counted", hal.castOption(0))
		wantAll(t, hal.text(".holder"), "Hal")

		ida.prefer("ar")
		ida.do(chromedp.Reload())
		ida.wantAsked("Ida")
		ida.inspect("shared-who-arabic")
		ida.click("#leave")
		ida.awaitScreen("lookup")
		if _, pass, _ := strings.Cut(m.pathOf(1), "#"); strings.Contains(ida.stored(), pass) || strings.Contains(ida.stored(), "Ida") {
			t.Errorf("the device still has %s", ida.stored())
		}
	})
}

func TestAReplacedLinksVoteStands(t *testing.T) {
	inBrowser(t)
	b, m := startBrowser(t), startNetwork(t, "toy", 3, 1).convene(t, 4)
	m.move(library.Poll{Title: "Buy the boathouse", Changes: 2})
	device := b.incognito(t, "")
	old := device.open(t, phone, m.gateway+m.pathOf(0))
	first := old.castOption(0)
	old.wantReceipt("counted", first)
	idle := b.incognito(t, "").open(t, phone, m.gateway+m.pathOf(1))
	idle.wantReceipt("counted", idle.castOption(0))
	must(t, m.roll.Replace(t.Context(), 0))
	must(t, m.roll.Replace(t.Context(), 1))

	old.click("#change-vote")
	old.wantReceipt("withdrawn", first)
	for _, window := range []*browser{device, b.incognito(t, "")} {
		page := window.open(t, phone, m.gateway+m.pathOf(0))
		if window == device { // which knows that the member has voted
			page.click(".agenda a")
		}
		page.wantReceipt("relinked", first)
		if evaluate[bool](page, `!!document.querySelector("#code, #change-vote")`) {
			t.Error("the new link is offered a change")
		}
		page.inspect("relinked")
	}

	// A page that was left open learns of it at the first answer, and not once the ballot is cast.
	m.move(library.Poll{Title: "Adjourn"})
	idle.await("h1", "Adjourn")
	idle.click(input("q0", 0))
	idle.awaitRefusal("This link has been withdrawn")
}
