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

	give := func(giver uint32, name string) (pass, code string) {
		must(t, m.roll.GiveProxy(t.Context(), giver, time.Now().Add(24*time.Hour)))
		link, _, err := m.roll.HolderLink(0, library.Voter{}, library.Giver{Place: giver, Name: name})
		must(t, err)
		_, proxy, _ := strings.Cut(link, organising.ProxyMark)
		return strings.TrimSuffix(proxy, "~"+name), own + organising.ProxyMark + proxy
	}
	passOfBo, codeOfBo := give(1, "Bo")
	_, codeOfCy := give(2, "Cy")
	m.move(library.Poll{Title: "Buy the boathouse"})
	page.await("main[data-screen=questions] #new-proxies", "open your newest link")
	page.inspect("proxies-given")
	page.do(chromedp.Reload())
	page.wantReceipt("counted", page.castOption(0))
	page.await("#new-proxies", "open your newest link")

	// One who opens the old link only now is told too.
	b.incognito(t, "").open(t, phone, own).await("#other-proxies", "open your newest link")

	// A letter's codes each open a tab.
	device.open(t, phone, codeOfBo).await("#other-proxies", "each code in your letter")
	device.open(t, phone, codeOfCy).wantTexts(contestTitles, "Proxy for Cy", "Proxy for Bo")
	page.wantTexts(contestTitles, "Proxy for Cy", "Proxy for Bo")
	page.click(input("c1-q0", 0), input("c2-q0", 1))
	page.encrypt()
	page.cast()
	page.await("main[data-screen=counted]:not(:has(#new-proxies, #other-proxies)) #proxies", "Cy · Bo")
	if kept := evaluate[string](page, "JSON.stringify(localStorage)"); strings.Contains(kept, passOfBo) {
		t.Errorf("a proxy outlasts the tab in the clear: %s", kept)
	}
}
