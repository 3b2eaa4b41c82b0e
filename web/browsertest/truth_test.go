package browsertest

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"github.com/quorumglass/quorumglass/api"
	library "github.com/quorumglass/quorumglass/client"
)

// hurried lets a page's waits of 15 s pass in one.
const hurried = `{ const [wait, clock] = [setTimeout, performance.now.bind(performance)];
	let skipped = 0;
	globalThis.setTimeout = (then, ms, ...more) => ms === 15_000 ? wait(() => { skipped += ms; then(...more) }, 1000) : wait(then, ms, ...more);
	performance.now = () => clock() + skipped }`

func TestPagesThatAreLeftOpenStayTrue(t *testing.T) {
	inBrowser(t)
	b, m, code := startBrowser(t), startNetwork(t, "toy", 3, 1).convene(t, 4), library.NewChangeCode()
	poll, links, err := m.chair.Create(t.Context(), m.Treasury, changeableLunch(m.members))
	must(t, err)
	open := func(member int) *tab {
		page := b.incognito(t, "").open(t, phone, "about:blank")
		page.reopen(hurried, links[member])
		return page
	}

	receipt, form := open(0), open(1)
	receipt.wantReceipt("counted", receipt.castOption(0))
	_, err = m.chair.ChangeLast(t.Context(), library.Ballot{Link: links[0], Answers: [][]int{{1}}, Code: receipt.text("#code")})
	must(t, err)
	receipt.await("main[data-screen=replaced] #change-vote", "")

	line := b.newDevice(t, m.gateway)
	line.set("GetJob", tamperWithJob(func(r *api.GetJobResponse) { r.Job.Turnout = &api.Turnout{Ballots: 5} })) // as spare passes can make it
	line.open(phone, fmt.Sprint("/results/", poll)).await("main", "5 of 5 have voted")

	form.await(".dock", "You have not voted yet")
	_, err = m.chair.Cast(t.Context(), library.Ballot{Link: links[1], Answers: [][]int{{0}}, Code: code})
	must(t, err)
	m.close(poll)
	receipt.await("main:not(:has(#change-vote)) #standing", "can no longer be replaced")
	form.awaitScreen("used")

	_, err = m.chair.Result(t.Context(), poll)
	must(t, err)
	open(2).await("main[data-screen=refused]", "No ballot from this link was counted.")

	t.Run("the explorer, while the ledger hangs", func(t *testing.T) {
		page := b.open(t, phone, m.gateway)
		page.await("#connection", "Live")
		resume := pause(t, m.Ledgers...)
		page.await("#trouble", "may be out of date")
		wantAll(t, page.text("#connection"), "Reconnecting")
		resume()
		page.await("#connection", "Live")
	})
}

func TestNothingSmallStandsInAVotersWay(t *testing.T) {
	inBrowser(t)
	b, m := startBrowser(t), startNetwork(t, "toy", 3, 1).convene(t, 4)
	create := func(question library.Question, voters []library.Voter) (uint64, []string) {
		poll, links, err := m.chair.Create(t.Context(), m.Treasury, library.Poll{
			Title: "The board", Questions: []library.Question{question}, Voters: voters, VotesMayShow: true, Committee: 3, MinBallots: 1, Closes: time.Now().Add(time.Hour),
		})
		must(t, err)
		return poll, links
	}
	const isInView = `{ const { top, bottom } = %s.getBoundingClientRect(); top >= 0 && bottom <= document.querySelector(".dock").getBoundingClientRect().top }`

	t.Run("the keyboard's focus stays in view in a ranking", func(t *testing.T) {
		_, links := create(library.Question{Kind: library.Ranking, Options: strings.Fields("Ada Bo Cy Dee Eli Fay Gus Hal")}, m.members)
		page := b.incognito(t, "").open(t, phone, links[0])
		page.press("#q0-add-0", kb.Enter)
		for range 6 {
			page.do(chromedp.KeyEvent(kb.Enter))
			if !evaluate[bool](page, fmt.Sprintf(isInView, "document.activeElement")) {
				t.Fatalf("the focus is on %q, out of view", page.text(":focus"))
			}
		}
	})

	t.Run("a signed number, and a receipt that is looked up in Arabic digits", func(t *testing.T) {
		poll, links := create(library.Question{Text: "What matters?", Kind: library.Quadratic, Max: 9, Options: []string{"Cars", "Noise"}}, []library.Voter{{Weight: 1}, {Weight: 3}})
		page := b.incognito(t, "").open(t, phone, links[1])
		page.await("main", "The result may show how you voted")
		if !evaluate[bool](page, fmt.Sprintf(isInView, `document.querySelector("#q0-0")`)) {
			t.Error("the first screen has no question")
		}
		page.inspect("first-screen")
		page.press("#q0-0", "+3")
		fingerprint := page.encrypt()
		wantAll(t, page.text(".answers"), "Cars: 3 for")
		page.cast()
		page.wantReceipt("counted", fingerprint)

		_, serial, _ := strings.Cut(evaluate[string](page, "location.hash"), "/")
		inArabic := func(digits string) string {
			return strings.Map(func(r rune) rune { return r - '0' + '٠' }, digits) + " "
		}
		other := b.incognito(t, "").open(t, phone, m.gateway+"/vote")
		other.await("[name=poll]", "")
		evaluate[string](other, fmt.Sprintf("document.forms[0].poll.value = %q; document.forms[0].serial.value = %q", inArabic(fmt.Sprint(poll)), inArabic(serial)))
		other.click("form button")
		other.wantReceipt("found", fingerprint)
	})

	t.Run("trying again with no connection keeps the page", func(t *testing.T) {
		_, links := create(library.Question{Options: []string{"Soup", "Salad"}}, m.members)
		line := b.newDevice(t, m.gateway)
		line.set("worker.js", loseRequest)
		page := line.browser.open(t, phone, links[0])
		page.click(input("q0", 0), "#encrypt")
		page.awaitRefusal("The encryption did not load")
		evaluate[chromedp.Void](page, `void (globalThis.fetch = () => Promise.reject(new TypeError("offline")))`)
		page.click("button.primary")
		page.await("main[data-screen=refused] .notice", "Please check your connection")
	})
}

func TestAResultWithLongNamesAndManyGroupsFits(t *testing.T) {
	inBrowser(t)
	b, m := startBrowser(t), startNetwork(t, "standard", 3, 1).convene(t, 1)
	const long = "The candidate of the Harbour District Residents' and Ratepayers' Association, northern branch"
	const perGroup = 3
	var voters []library.Voter
	for i := range 9 * perGroup {
		voters = append(voters, library.Voter{Group: fmt.Sprint("Neighbourhood ", 1+i/perGroup)})
	}
	hold := func(question library.Question, voters []library.Voter, answer []int) uint64 {
		poll := library.Poll{Title: "The board", Questions: []library.Question{question}, Voters: voters, Committee: 3, MinBallots: 1, Closes: time.Now().Add(time.Hour)}
		if voters[0].Group != "" {
			poll.GroupMinimum = perGroup
		}
		id, links, err := m.chair.Create(t.Context(), m.Treasury, poll)
		must(t, err)
		for _, link := range links {
			_, err := m.chair.Cast(t.Context(), library.Ballot{Link: link, Answers: [][]int{answer}})
			must(t, err)
		}
		m.close(id)
		_, err = m.chair.Result(t.Context(), id)
		must(t, err)
		return id
	}

	page := b.open(t, 1200, fmt.Sprint(m.gateway, "/results/", hold(library.Question{Options: []string{"The harbour office", "The old boathouse"}}, voters, []int{0}), "/"))
	page.await(".cross-tab", "Neighbourhood 9")
	if evaluate[bool](page, `[...document.querySelectorAll(".cross-tab .scrolls")].some(e => e.scrollWidth > e.clientWidth)`) {
		t.Error("a table of groups is clipped")
	}
	page.inspect("nine-groups")

	report := filepath.Join(t.TempDir(), "report.html")
	ranked := hold(library.Question{Kind: library.STV, Options: []string{long, "Bo", "Cy"}}, make([]library.Voter, 3), placing(3, 0, 1))
	must(t, os.WriteFile(report, []byte(m.cli(t, "results", fmt.Sprint(ranked), "--html")), 0o600))
	page = b.open(t, desktop, "file://"+report)
	page.await(".stages tr:has(td) th[scope=row]", long)
	page.inspect("long-name")
}
