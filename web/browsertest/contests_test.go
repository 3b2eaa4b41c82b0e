package browsertest

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	cdppage "github.com/chromedp/cdproto/page"
	"github.com/chromedp/chromedp"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
)

const contestTitles = "h2.contest bdi"

func TestOneBallotOfSixtyConstituencies(t *testing.T) {
	inBrowser(t)
	const region, seat = 7, firstSeat + 7
	b, u := startBrowser(t), startNetwork(t, "toy", 3, 1).unite(t, 60, 0).launch()
	line := b.newDevice(t, u.gateway)
	page := line.open(phone, u.pathOf(0, region))
	page.wantTexts(contestTitles, "President", "The board", "Seat for Region 7")
	if fetched := len(line.sent("GetBlobs")); fetched > 8 {
		t.Errorf("it fetched the details of %d contests", fetched)
	}
	page.mark(1, president, board)
	page.click("#encrypt")
	page.await(fmt.Sprintf("#c%d-q0-problem", seat), "Please")
	page.do(chromedp.Reload()) // which keeps the answers
	page.mark(0, seat)
	page.inspect("contests-questions")
	page.click(input("c0-q0", 0)) // whose ballot was not made ahead with this answer
	page.mark(1, seat, president)
	page.encrypt()
	wantAll(t, page.text("main"), "Bram", "Eli", "Dara")
	page.inspect("contests-review")
	page.cast()
	page.await("main[data-screen=counted] h1", "Your vote was counted")
	u.wantCounted(page, 0, president, board, seat)
	page.inspect("contests-counted")

	page.click("#to-agenda")
	page.wantTexts(".agenda strong", "Elections 2027")
	wantAll(t, page.text(".agenda"), "You have voted")
	evaluate[string](page, fmt.Sprintf("location.hash = '%d/0'", u.polls[seat+1].Job.Id))
	page.await("h1", "This contest is for other members")
	page.inspect("contests-for-others")

	for _, place := range []int{president, board, seat} {
		u.closeNow(t, u.polls[place])
	}
	u.awaitResult(t, u.polls[president])
	elsewhere := b.incognito(t, "").open(t, phone, u.gateway+u.pathOf(0, region))
	elsewhere.await(".agenda", "Result")
	elsewhere.wantTexts(".agenda strong", "Elections 2027")
	elsewhere.click(".agenda a")
	elsewhere.await("#c0-result", "Chosen: Bram")
	elsewhere.await("#c1-result", "Eli")
	elsewhere.await(fmt.Sprintf("#c%d-result", seat), "Chosen: Dara")
	elsewhere.inspect("contests-results")
}

// leavingOut takes some polls out of a gateway's lists.
func leavingOut(ids ...uint64) fault {
	return func(forward func() []byte) []byte {
		list := new(api.GetAgendaResponse)
		if api.FromJSON(forward(), list) != nil {
			return loseRequest(nil)
		}
		list.Items = slices.DeleteFunc(list.Items, func(item *api.GetAgendaResponse_Item) bool { return slices.Contains(ids, item.Id) })
		return asJSON(list)
	}
}

func TestABallotOfContests(t *testing.T) {
	inBrowser(t)
	b, n := startBrowser(t), startNetwork(t, "toy", 3, 2)
	own := []int{president, board, firstSeat}
	castAll := func(page *tab) {
		page.mark(0, own...)
		page.encrypt()
		page.cast()
	}
	shared := n.unite(t, 2, 0).launch()
	seatsMark := shared.polls[firstSeat].Job.Drawn.JobDigest
	awaitTwoOfThree := func(page *tab) {
		page.await("main[data-screen=retrying] #c0-fate", "Your vote was counted")
		page.await("#c1-fate", "Your vote was counted")
		wantAll(page.t, page.text("#c2-fate"), "Not counted yet")
	}

	t.Run("the rest is sent again after a reload and from a new tab", func(t *testing.T) {
		line := b.newDevice(t, n.gateway)
		line.setFor("cast", seatsMark, loseRequest)
		page := line.open(phone, shared.pathOf(0, 0))
		castAll(page)
		awaitTwoOfThree(page)
		page.inspect("contests-retrying")
		page.do(chromedp.Reload())
		page.await("main", "The very same ballot is being sent again")
		page.do(chromedp.Navigate("about:blank"))
		line.set("cast", nil)
		page = line.open(phone, shared.pathOf(0, 0))
		page.awaitScreen("counted")
		shared.wantCounted(page, 0, own...)
	})

	t.Run("a device with no storage is told to stay", func(t *testing.T) {
		line := b.newDevice(t, n.gateway)
		line.setFor("cast", seatsMark, loseRequest)
		page := line.browser.open(t, phone, "about:blank")
		const deny = `for (const name of ["localStorage", "sessionStorage"]) Object.defineProperty(window, name, { get() { throw new DOMException("denied", "SecurityError") } })`
		call(page, cdppage.AddScriptToEvaluateOnNewDocument, cdppage.AddScriptToEvaluateOnNewDocumentParams{Source: deny})
		page.do(chromedp.Navigate(n.gateway + shared.pathOf(1, 0)))
		castAll(page)
		awaitTwoOfThree(page)
		wantAll(t, page.text("main"), "This browser cannot save your ballot")
		line.set("cast", nil)
		page.awaitScreen("counted")
		shared.wantCounted(page, 1, own...)
	})

	t.Run("a contest that the lists leave out is found", func(t *testing.T) {
		line := b.newDevice(t, n.gateway)
		line.set("GetAgenda", leavingOut(shared.polls[president].Job.Id, shared.polls[firstSeat].Job.Id))
		line.open(phone, shared.pathOf(2, 0)).wantTexts(contestTitles, "President", "The board", "Seat for Region 0")
	})

	t.Run("without their details the contests can be voted in one by one", func(t *testing.T) {
		line := b.newDevice(t, n.gateway)
		line.set("GetBlobs", loseRequest)
		page := line.open(phone, shared.pathOf(3, 1))
		page.await(".agenda", "President")
		if titles := slices.Sorted(slices.Values(page.texts(".agenda strong"))); !slices.Equal(titles, []string{"President", "Seat for Region 1", "The board"}) {
			t.Errorf("it offers %q", titles)
		}
	})

	t.Run("one that is missing is named, and joins the ballot; one that closes first is not counted", func(t *testing.T) {
		u := n.unite(t, 2, 0).launch(firstSeat)
		page := b.incognito(t, "").open(t, phone, n.gateway+u.pathOf(0, 0))
		page.await("#c2-fate", "cannot be found yet")
		page.mark(0, president, board)
		page.encrypt()
		u.launch()
		page.mark(0, firstSeat)
		page.encrypt()
		made, err := u.polls[board].Make(u.passOf(1, 0), []voting.Answer{{1, 2, 3}})
		must(t, err)
		_, err = voting.New(n.client).Cast(t.Context(), made.Data)
		must(t, err)
		u.closeNow(t, u.polls[board])
		if !eventually(func() bool {
			job, _ := n.client.Job(t.Context(), u.polls[board].Job.Id)
			return job.GetStage().Final()
		}) {
			t.Fatal("the contest has not ended")
		}
		page.cast()
		page.await("main[data-screen=partly]", "2 of 3")
		u.wantCounted(page, 0, president, firstSeat)
		if evaluate[bool](page, `!!document.querySelector(".seal, #c1-fate.good")`) {
			t.Error("it looks finished")
		}
		page.inspect("contests-partly")
		for _, language := range []string{"es", "fr", "de", "pt", "ar"} {
			page.speak(language)
			if text := page.text("main"); strings.Contains(text, "counted") {
				t.Errorf("in %s it says: %s", language, text)
			}
		}
		page.inspect("contests-partly-ar")
	})

	t.Run("a motion stands apart, even with the title of another region's seat", func(t *testing.T) {
		u := n.unite(t, 2, 0).launch()
		u.move("Seat for Region 1")
		page := b.incognito(t, "").open(t, phone, n.gateway+u.pathOf(0, 0))
		page.wantTexts(".agenda strong", "Seat for Region 1", "Elections 2027")
		page.click(".agenda li:last-child a")
		page.await("#also-open", "Seat for Region 1")
		page.speak("ar")
		page.inspect("contests-questions-ar")
		castAll(page)
		page.awaitScreen("counted")
		page.click("#also-open")
		page.wantReceipt("counted", page.castOption(0))
	})

	t.Run("one code changes them, here and elsewhere", func(t *testing.T) {
		u := n.unite(t, 2, 2).launch()
		page := b.incognito(t, "").open(t, phone, n.gateway+u.pathOf(0, 0))
		page.mark(0, own...)
		page.encrypt()
		page.click("summary", "#c2-challenge", "#again")
		page.mark(0, firstSeat) // only its answer has gone
		page.encrypt()
		page.cast()
		page.awaitScreen("counted")
		codes := page.texts(".change-code")
		if len(codes) != 1 {
			t.Fatalf("it shows the codes %v", codes)
		}
		page.click("#change-vote", "#c1-keep")
		page.wantTexts(contestTitles, "President", "Seat for Region 0")
		page.inspect("contests-changing")
		page.mark(1, president, firstSeat)
		page.encrypt()
		page.cast()
		page.await("h1", "Your vote was changed")
		u.wantCounted(page, 0, own...)

		other := b.incognito(t, "").open(t, phone, n.gateway+u.pathOf(0, 0))
		other.awaitScreen("used")
		other.click("#change-vote")
		other.press("#given-code", "AAAAA-AAAAA-AAAAA-AAAAA\r")
		other.await("#wrong-code", "does not fit")
		evaluate[string](other, fmt.Sprintf("document.querySelector('#given-code').value = %q", codes[0]))
		other.press("#use-code[aria-disabled=false]", "\r")
		castAll(other)
		other.await("h1", "Your vote was changed")
		u.wantCounted(other, 0, own...)
	})
}

func (page *tab) speak(language string) {
	page.t.Helper()
	evaluate[bool](page, fmt.Sprintf(`{ const list = document.querySelector("#language select"); list.value = %q; list.dispatchEvent(new Event("change")) }`, language))
	page.await(fmt.Sprintf("html[lang=%s] h1", language), "")
}
