package browsertest

import (
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	library "github.com/quorumglass/quorumglass/client"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
)

func TestAnOpenPageLearnsOfProxies(t *testing.T) {
	inBrowser(t)
	b, m := startBrowser(t), startNetwork(t, "toy", 3, 1).convene(t, 4)
	own, device := m.gateway+m.pathOf(0), b.incognito(t, "")
	page := device.open(t, phone, own)
	page.await("main", "No poll is open just now")
	if !eventually(func() bool { return strings.Contains(page.stored(), "oldProxies") }) {
		t.Fatal("the page has not read the roll")
	}

	give := func(giver uint32, name string) (code string) {
		must(t, m.roll.GiveProxy(t.Context(), giver, time.Now().Add(24*time.Hour)))
		link, _, err := m.roll.HolderLink(0, library.Voter{}, library.Giver{Place: giver, Name: name})
		must(t, err)
		_, proxy, _ := strings.Cut(link, organising.ProxyMark)
		return own + organising.ProxyMark + proxy
	}
	codeOfBo := give(1, "Bo")
	give(2, "Cy")
	m.move(library.Poll{Title: "Buy the boathouse"})
	page.await("main[data-screen=questions] #new-proxies", "open your newest link")
	page.inspect("proxies-given")
	page.do(chromedp.Reload())
	page.wantReceipt("counted", page.castOption(0))
	page.await("#new-proxies", "open your newest link")

	// One who opens the old link only now is told too.
	b.incognito(t, "").open(t, phone, own).await("#other-proxies", "open your newest link")

	// So is one who has opened only one of a letter's codes.
	part := device.open(t, phone, codeOfBo)
	part.wantTexts(contestTitles, "Proxy for Bo")
	part.await("#other-proxies", "each code in your letter")
}
