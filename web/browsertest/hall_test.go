package browsertest

import (
	"fmt"
	"strings"
	"testing"

	library "github.com/quorumglass/quorumglass/client"
)

func TestMovingBetweenARollsPolls(t *testing.T) {
	inBrowser(t)
	b, n := startBrowser(t), startNetwork(t, "toy", 3, 1)

	t.Run("a change that only this page has stays in view", func(t *testing.T) {
		m, code := n.convene(t, 4), library.NewChangeCode()
		m.move(library.Poll{Title: "Buy the boathouse", Changes: 2})
		link := n.gateway + m.pathOf(0)
		_, err := m.chair.Cast(t.Context(), library.Ballot{Link: link, Answers: [][]int{{0}}, Code: code})
		must(t, err)
		_, page, line := changeUnseen(t, b, newWire(t, n.gateway), link, code)
		const toTheList = `new Promise((resolve) => { addEventListener("hashchange", () => resolve(true)); location.hash = location.hash.replace(/\d+/, %d) })`
		evaluate[bool](page, fmt.Sprintf(toTheList, m.id))
		if screen := evaluate[string](page, `document.querySelector("main").dataset.screen`); screen != "sending" {
			t.Fatalf("the page has gone on to %q", screen)
		}
		line.set("GetReceipt", nil)
		page.await("main[data-screen=counted]", "Your vote was changed")
		if stored := page.stored(); strings.Contains(stored, "draft") {
			t.Errorf("the tab still has the answers: %s", stored)
		}
	})

	t.Run("a ballot for a motion that is withdrawn holds up no other", func(t *testing.T) {
		m, line := n.convene(t, 4), b.newDevice(t, n.gateway)
		first := m.move(library.Poll{Title: "Paint it red"})
		line.set("cast", loseRequest)
		page := line.open(phone, m.pathOf(0))
		page.castOption(0)
		page.awaitScreen("retrying")
		must(t, m.chair.Cancel(t.Context(), m.Treasury, first))
		line.set("cast", nil)
		page.awaitScreen("failed")
		m.move(library.Poll{Title: "Adjourn"})
		page.await("h1, #also-open", "Adjourn")
		wantAll(t, page.text("h1"), "Adjourn")
	})

	t.Run("a link that is refused a change is offered no other poll", func(t *testing.T) {
		m := n.convene(t, 4)
		m.moveTogether(library.Poll{Title: "Adjourn"}, library.Poll{Title: "Buy the boathouse", Changes: 2})
		page := b.incognito(t, "").open(t, phone, n.gateway+m.pathOf(0))
		page.await(".agenda li:first-child", "Buy the boathouse")
		page.click(".agenda li:first-child a")
		fingerprint := page.castOption(0)
		page.await("main[data-screen=counted] #also-open", "Adjourn")
		must(t, m.roll.Replace(t.Context(), 0))
		page.click("#change-vote")
		page.wantReceipt("withdrawn", fingerprint)
		if evaluate[bool](page, `!!document.querySelector("#also-open")`) {
			t.Error("it is asked to vote")
		}
	})
}
