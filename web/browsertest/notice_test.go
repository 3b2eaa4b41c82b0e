package browsertest

import (
	"bytes"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	library "github.com/quorumglass/quorumglass/client"
	"github.com/quorumglass/quorumglass/internal/crypto/ballot"
)

// castUnseen casts a change whose parent has not come, and waits for its notice's ticket.
func (page *tab) castUnseen(option int) {
	page.t.Helper()
	page.await("main[data-screen=questions]", "You are changing your vote")
	page.click(input("q0", option), "#encrypt")
	page.cast()
	if !eventually(func() bool { return strings.Contains(page.stored(), `tickets\":[\"`) }) {
		page.t.Fatal("the notice got no ticket")
	}
}

func TestThePageGivesNoticeOfAChangeFromAnotherDevice(t *testing.T) {
	inBrowser(t)
	b, m := startBrowser(t), startNetwork(t, "toy", 3, 2).convene(t, 4)
	_, links, err := m.chair.Create(t.Context(), m.Treasury, library.Poll{
		Title: "Lunch", Questions: []library.Question{{Options: []string{"Soup", "Salad"}}}, Voters: m.members, Committee: 3, MinBallots: 1,
		Closes: time.Now().Add(time.Hour), Changes: 2,
	})
	must(t, err)
	code := library.NewChangeCode()
	// elsewhere has a member vote, and open their link on a device that gets no answer to a method.
	elsewhere := func(t *testing.T, member int, method string) (*tab, *wire) {
		_, err := m.chair.Cast(t.Context(), library.Ballot{Link: links[member], Answers: [][]int{{0}}, Code: code})
		must(t, err)
		link := newWire(t, m.gateway)
		link.set(method, loseRequest)
		return b.incognito(t, link.address).open(t, phone, links[member]), link
	}
	wantChangeOfNotice := func(t *testing.T, page *tab, link *wire) {
		page.await("h1", "Your vote was changed")
		notices, changes := link.stubs("stub", ballot.ParseStub), link.stubs("cast", ballot.StubOf)
		if !notices[0].IsNotice() || changes[0].Turn != 1 || changes[0].NoticeDigest() != notices[0].NoticeDigest() {
			t.Error("the change is not that of the first notice")
		}
		if !bytes.Contains(link.everythingSent(), []byte("/cast?ticket=")) {
			t.Error("the change showed no ticket")
		}
	}

	t.Run("with no ledger, and a reload", func(t *testing.T) {
		page, link := elsewhere(t, 0, "GetReceipt")
		page.click("#go-on", "#keep", "#go-on")
		page.press("#given-code", code+kb.Enter)
		page.castUnseen(1)
		page.do(chromedp.Reload())
		page.awaitScreen("sending")
		link.set("GetReceipt", nil)
		wantChangeOfNotice(t, page, link)
	})
	// withNoBoxes casts a change with some code.
	withNoBoxes := func(t *testing.T, member int, code string) (*tab, *wire) {
		page, link := elsewhere(t, member, "GetBallots")
		page.click("#change-vote")
		page.press("#given-code", code+kb.Enter)
		page.click("main[data-screen=unreachable] #go-on")
		page.castUnseen(1)
		link.set("GetBallots", nil)
		return page, link
	}
	t.Run("with no boxes", func(t *testing.T) {
		page, link := withNoBoxes(t, 1, code)
		wantChangeOfNotice(t, page, link)
	})
	t.Run("with a wrong code", func(t *testing.T) {
		page, link := withNoBoxes(t, 2, library.NewChangeCode())
		page.awaitScreen("unchanged")
		if slices.Contains(link.methods(), "cast") {
			t.Error("a ballot was sent")
		}
	})
}

// stubs returns those of a method's requests that came whole.
func (w *wire) stubs(method string, parse func([]byte) (ballot.Stub, error)) (stubs []ballot.Stub) {
	for _, body := range w.sent(method) {
		if stub, err := parse([]byte(body)); err == nil {
			stubs = append(stubs, stub)
		}
	}
	return stubs
}
