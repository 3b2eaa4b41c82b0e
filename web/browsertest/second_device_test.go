package browsertest

import (
	"testing"

	"github.com/quorumglass/quorumglass/internal/net/client/voting"
)

func TestFinishingOnASecondDevice(t *testing.T) {
	inBrowser(t)
	b, n := startBrowser(t), startNetwork(t, "toy", 3, 1)
	u := n.unite(t, 2, 0).launch()
	castElsewhere := func(serial int) {
		made, err := u.polls[president].Make(u.passOf(serial, 0), []voting.Answer{{0}})
		must(t, err)
		_, err = voting.New(n.client).Cast(t.Context(), made.Data)
		must(t, err)
	}

	castElsewhere(0)
	page := b.incognito(t, "").open(t, phone, n.gateway+u.pathOf(0, 0))
	page.await("#c0-fate", "already voted")
	page.mark(0, board, firstSeat)
	page.encrypt()
	page.await("#cast[aria-disabled=false]", "")
	// The second tap comes once the booths are sending, and before the screen says so.
	evaluate[bool](page, `(async () => {
		const button = document.querySelector("#cast");
		button.click();
		for (let i = 0; i < 100; i++) await null;
		button.click();
		return true;
	})()`)
	page.await("main[data-screen=counted]", "a counted vote: 3 of 3")

	late := b.incognito(t, "").open(t, phone, n.gateway+u.pathOf(2, 0))
	late.mark(1, president, board, firstSeat)
	late.encrypt()
	castElsewhere(2)
	late.cast()
	late.await("main[data-screen=mixed] #c0-fate", "The answers that you cast on this device were not counted")
}
