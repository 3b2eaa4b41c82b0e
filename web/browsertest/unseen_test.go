package browsertest

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	library "github.com/quorumglass/quorumglass/client"
)

func changeableLunch(voters []library.Voter) library.Poll {
	return library.Poll{
		Title: "Lunch", Questions: []library.Question{{Options: []string{"Soup", "Salad"}}}, Voters: voters, Committee: 3, MinBallots: 1,
		Closes: time.Now().Add(time.Hour), EarliestClose: time.Now(), Changes: 2,
	}
}

// changeUnseen casts a change on a device that is shown no receipt.
func changeUnseen(t *testing.T, b *browser, link *wire, url, code string) (*browser, *tab, *wire) {
	link.set("GetReceipt", loseRequest)
	device := b.incognito(t, link.address)
	page := device.open(t, phone, url)
	page.click("#go-on")
	page.press("#given-code", code+kb.Enter)
	page.await("main[data-screen=questions]", "You are changing your vote")
	page.click(input("q0", 1), "#encrypt")
	page.cast()
	if !eventually(func() bool { return strings.Contains(page.stored(), "digest") }) {
		t.Fatalf("no notice was kept; the page says: %s", page.text("body"))
	}
	return device, page, link
}

func TestAChangeOfAnUnseenBallotReplacesNoLaterVoteAndItsLossIsTold(t *testing.T) {
	inBrowser(t)
	// With one gateway, the page is never behind what the test has seen.
	b, m := startBrowser(t), startNetwork(t, "toy", 3, 1).convene(t, 6)
	lunch := changeableLunch(m.members)
	poll, links, err := m.chair.Create(t.Context(), m.Treasury, lunch)
	must(t, err)
	code := library.NewChangeCode()
	vote := func(t *testing.T, member int) {
		_, err := m.chair.Cast(t.Context(), library.Ballot{Link: links[member], Answers: [][]int{{0}}, Code: code})
		must(t, err)
	}
	change := func(t *testing.T, member int) {
		_, err := m.chair.ChangeLast(t.Context(), library.Ballot{Link: links[member], Answers: [][]int{{0}}, Code: code})
		must(t, err)
	}
	goOn := func(t *testing.T, member int) (*browser, *tab, *wire) {
		return changeUnseen(t, b, newWire(t, m.gateway), links[member], code)
	}
	wantAsked := func(t *testing.T, page *tab, link *wire, why string) {
		page.await("main[data-screen=review]", why)
		wantAll(t, page.text("main"), "Salad")
		if slices.Contains(link.methods(), "cast") {
			t.Error("a ballot was sent")
		}
	}
	leave := func(page *tab) { page.do(chromedp.Navigate("about:blank")) }
	comeBack := func(page *tab, link *wire, member int) {
		link.set("GetReceipt", nil)
		page.do(chromedp.Navigate(links[member]))
	}

	t.Run("a tab that was left", func(t *testing.T) {
		vote(t, 0)
		_, page, link := goOn(t, 0)
		leave(page)
		change(t, 0)
		comeBack(page, link, 0)
		wantAsked(t, page, link, "may be newer")
		page.click("#keep")
		page.awaitScreen("used")
	})
	t.Run("a tab that stays open", func(t *testing.T) {
		vote(t, 1)
		_, page, link := goOn(t, 1)
		change(t, 1)
		link.set("GetReceipt", nil)
		wantAsked(t, page, link, "may be newer")
		page.cast()
		page.await("h1", "Your vote was changed")
	})
	t.Run("a link that has not voted", func(t *testing.T) {
		_, page, link := goOn(t, 2)
		link.set("GetReceipt", nil)
		wantAsked(t, page, link, "has not voted")
		page.cast()
		page.awaitScreen("counted")
	})
	t.Run("a first ballot that comes later", func(t *testing.T) {
		_, page, link := goOn(t, 5)
		leave(page)
		vote(t, 5)
		comeBack(page, link, 5)
		wantAsked(t, page, link, "may be newer")
	})
	t.Run("a standing link", func(t *testing.T) {
		_, err := m.roll.Create(t.Context(), lunch)
		must(t, err)
		member := len(links)
		links = append(links, m.gateway+m.pathOf(0))
		vote(t, member)
		_, page, link := goOn(t, member)
		change(t, member)
		link.set("GetReceipt", nil)
		wantAsked(t, page, link, "may be newer")
		page.cast()
		page.await("h1", "Your vote was changed")
	})
	t.Run("after the seal", func(t *testing.T) {
		vote(t, 3)
		change(t, 3)
		device, page, link := goOn(t, 3)
		leave(page)
		_, unvoted, unvotedLink := goOn(t, 4)
		must(t, m.chair.CloseEarly(t.Context(), m.Treasury, poll))
		_, err := m.chair.Result(t.Context(), poll)
		must(t, err)

		comeBack(page, link, 3)
		page.awaitScreen("unchanged")
		device.open(t, phone, links[3]).awaitScreen("unchanged")
		unvotedLink.set("GetReceipt", nil)
		unvoted.awaitScreen("refused")
	})
}

func TestAChangeThatIsGivenUpIsNotCastAndLeavesNoWarning(t *testing.T) {
	inBrowser(t)
	b, m, code := startBrowser(t), startNetwork(t, "toy", 3, 1).convene(t, 4), library.NewChangeCode()
	hold := func(t *testing.T) (poll uint64, ballot library.Ballot) {
		poll, links, err := m.chair.Create(t.Context(), m.Treasury, changeableLunch(m.members))
		must(t, err)
		ballot = library.Ballot{Link: links[0], Answers: [][]int{{0}}, Code: code}
		_, err = m.chair.Cast(t.Context(), ballot)
		must(t, err)
		return poll, ballot
	}
	goOn := func(t *testing.T, ballot library.Ballot) (*browser, *tab, *wire) {
		device, page, link := changeUnseen(t, b, newWire(t, m.gateway), ballot.Link, code)
		page.awaitNoticesTicket()
		return device, page, link
	}
	wantSoup := func(t *testing.T, poll uint64, link *wire) *library.Result {
		m.close(poll)
		result, err := m.chair.Result(t.Context(), poll)
		if must(t, err); slices.Contains(link.methods(), "cast") || result.Questions[0].Totals[0] != 1 {
			t.Errorf("the change was cast: the totals are %v", result.Questions[0].Totals)
		}
		return result
	}

	t.Run("the vote is kept in another tab", func(t *testing.T) {
		poll, ballot := hold(t)
		device, page, link := goOn(t, ballot)
		device.open(t, phone, ballot.Link).click("#go-on", "#keep")
		page.await("main:not([data-screen=sending])", "")
		link.set("GetReceipt", nil)
		page.awaitScreen("used")
		if result := wantSoup(t, poll, link); len(result.ShutOut) > 0 {
			t.Errorf("the result warns: %v", result.ShutOut)
		}
	})
	t.Run("it is kept while the tab is away", func(t *testing.T) {
		poll, ballot := hold(t)
		device, page, link := goOn(t, ballot)
		page.do(chromedp.Navigate("about:blank"))
		device.open(t, phone, ballot.Link).click("#go-on", "#keep")
		link.set("GetReceipt", nil)
		page.do(chromedp.Navigate(ballot.Link))
		page.awaitScreen("used")
		wantSoup(t, poll, link)
	})
	t.Run("it is kept at the question, after a reload", func(t *testing.T) {
		poll, ballot := hold(t)
		_, page, link := goOn(t, ballot)
		_, err := m.chair.ChangeLast(t.Context(), ballot)
		must(t, err)
		link.set("GetReceipt", nil)
		page.await("main[data-screen=review]", "may be newer")
		evaluate[string](page, `document.body.id = "before"`)
		page.do(chromedp.Reload())
		page.await("body:not(#before) main[data-screen=review]", "may be newer")
		page.click("#keep")
		page.awaitScreen("used")
		if result := wantSoup(t, poll, link); len(result.ShutOut) > 0 {
			t.Errorf("the result warns: %v", result.ShutOut)
		}
	})
	t.Run("a later change is not called uncounted", func(t *testing.T) {
		_, ballot := hold(t)
		device, page, link := goOn(t, ballot)
		page.do(chromedp.Navigate("about:blank"))
		_, err := m.chair.ChangeLast(t.Context(), ballot)
		must(t, err)
		link.set("GetReceipt", nil)
		device.open(t, phone, ballot.Link).await("h1", "A later ballot stands")
	})
}

func TestAChangeAfterAnOlderOneElsewhereNeedsNoSecondClick(t *testing.T) {
	inBrowser(t)
	b, m, code := startBrowser(t), startNetwork(t, "toy", 3, 1).convene(t, 6), library.NewChangeCode()
	_, links, err := m.chair.Create(t.Context(), m.Treasury, changeableLunch(m.members))
	must(t, err)
	ballot := library.Ballot{Link: links[0], Answers: [][]int{{0}}, Code: code}
	_, err = m.chair.Cast(t.Context(), ballot)
	must(t, err)
	_, err = m.chair.ChangeLast(t.Context(), ballot)
	must(t, err)

	_, page, link := changeUnseen(t, b, newWire(t, m.gateway), links[0], code)
	link.set("GetReceipt", nil)
	wasSent := func() bool { return slices.Contains(link.methods(), "cast") }
	if eventually(func() bool { return wasSent() || strings.Contains(page.text("main"), "may be newer") }); !wasSent() {
		t.Errorf("the voter's latest answers were not sent; the page says: %s", page.text("main"))
	}
}

func TestAChangeThatIsCountedAfterAnOutageLeavesNoWarning(t *testing.T) {
	inBrowser(t)
	b, m, code := startBrowser(t), startNetwork(t, "toy", 3, 2).convene(t, 4), library.NewChangeCode()
	poll, links, err := m.chair.Create(t.Context(), m.Treasury, changeableLunch(m.members))
	must(t, err)
	_, err = m.chair.Cast(t.Context(), library.Ballot{Link: links[0], Answers: [][]int{{0}}, Code: code})
	must(t, err)
	_, page, link := changeUnseen(t, b, newWire(t, m.gateway), links[0], code)
	page.awaitNoticesTicket()
	// Another voter goes on with a change, and thinks better of it.
	keepersLink := newWire(t, m.gateway)
	keepersLink.set("GetReceipt", loseRequest)
	b.incognito(t, keepersLink.address).open(t, phone, links[1]).click("#go-on", "#keep")

	m.close(poll)
	resume := pause(t, m.Ledgers...)
	link.set("GetReceipt", nil)
	keepersLink.set("GetReceipt", nil)
	time.Sleep(6 * time.Second) // past the close
	resume()
	page.await("h1", "Your vote was changed")
	result, err := m.chair.Result(t.Context(), poll)
	if must(t, err); len(result.ShutOut) > 0 {
		t.Errorf("the result warns: %v", result.ShutOut)
	}
}

func (page *tab) awaitNoticesTicket() {
	page.t.Helper()
	if !eventually(func() bool { return strings.Contains(page.stored(), `tickets\":[\"`) }) {
		page.t.Fatal("the notice got no ticket")
	}
}
