package browsertest

import (
	"fmt"
	"net/http"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"github.com/quorumglass/quorumglass/api"
	library "github.com/quorumglass/quorumglass/client"
	"github.com/quorumglass/quorumglass/internal/net/client"
)

// A meeting is a standing roll, which its chair keeps with the Go client.
type meeting struct {
	*network
	t       testing.TB
	chair   *library.Network
	roll    *library.StandingRoll
	id      uint64
	members []library.Voter
}

func (n *network) convene(t testing.TB, members int) *meeting {
	m := &meeting{network: n, t: t, members: make([]library.Voter, members)}
	var err error
	m.chair, err = library.Connect(n.GenesisPath, n.GatewayURLs()...)
	must(t, err)
	t.Cleanup(m.chair.Close)
	m.id, err = m.chair.CreateRoll(t.Context(), n.Treasury, library.Members{Voters: m.members})
	must(t, err)
	m.roll, err = m.chair.StandingRoll(t.Context(), n.Treasury, m.id)
	must(t, err)
	return m
}

// move opens a motion that can be closed once it has opened.
func (m *meeting) move(poll library.Poll) uint64 {
	poll.Questions, poll.Voters, poll.Committee, poll.MinBallots = []library.Question{{Text: "Is it agreed?", Kind: library.Motion}}, m.members, 3, 1
	poll.EarliestClose, poll.Closes = time.Now(), time.Now().Add(time.Hour)
	if !poll.Opens.IsZero() {
		poll.EarliestClose = poll.Opens.Add(30 * time.Minute)
	}
	number, err := m.roll.Create(m.t.Context(), poll)
	must(m.t, err)
	return number
}

// moveTogether returns once the pages' gateway lists the motions as open. A page that learns of them one by one opens the last, and not the list.
func (m *meeting) moveTogether(polls ...library.Poll) {
	for _, poll := range polls {
		m.move(poll)
	}
	m.awaitListed(m.gateway, len(polls))
}

// moveFirst returns once every gateway lists the motion as open. A page that sees it open asks who is voting.
func (m *meeting) moveFirst(poll library.Poll) uint64 {
	number := m.move(poll)
	for _, url := range m.GatewayURLs() {
		m.awaitListed(url, 1)
	}
	return number
}

func (m *meeting) awaitListed(url string, openPolls int) {
	gateway, err := client.NewGateway(url, http.DefaultClient)
	must(m.t, err)
	if !eventually(func() bool {
		list, _ := gateway.Ballots.GetAgenda(m.t.Context(), &api.GetAgendaRequest{Roll: m.id})
		open := slices.DeleteFunc(list.GetItems(), func(item *api.GetAgendaResponse_Item) bool { return item.Stage != api.Stage_STAGE_VOTING })
		return len(open) == openPolls
	}) {
		m.t.Fatal("the gateway does not list the motions as open")
	}
}

// pathOf returns a member's link without its site.
func (m *meeting) pathOf(place uint32) string {
	link, _, err := m.roll.Link(place, library.Voter{})
	must(m.t, err)
	return link[strings.Index(link, "/vote#"):]
}

func (m *meeting) close(poll uint64) { must(m.t, m.chair.CloseEarly(m.t.Context(), m.Treasury, poll)) }

func (page *tab) castOption(option int) (fingerprint string) {
	page.t.Helper()
	page.click(input("q0", option))
	fingerprint = page.encrypt()
	page.cast()
	return fingerprint
}

func TestAMeeting(t *testing.T) {
	inBrowser(t)
	b, m := startBrowser(t), startNetwork(t, "toy", 3, 2).convene(t, 10)
	// They have no wire, whose error page for a dead gateway would make the browser complain.
	seat := func(place uint32) *tab { return b.incognito(t, "").open(t, phone, m.gateway+m.pathOf(place)) }
	keen, idle := seat(0), seat(1)
	keen.await("main", "No poll is open just now")
	keen.do(chromedp.Reload())
	keen.await("main", "No poll is open just now")
	keen.inspect("meeting-empty")

	first := m.move(library.Poll{Title: "Buy the boathouse"})
	idle.await("h1", "Buy the boathouse")
	keen.await("main", "Please vote without delay")
	keen.click(input("q0", 0))
	must(t, m.chair.Extend(t.Context(), m.Treasury, first, time.Now().Add(90*time.Minute)))
	keen.await("main", "The closing time has changed")
	keen.inspect("meeting-motion")
	fingerprint := keen.encrypt() // the news has left the answer alone
	keen.cast()
	keen.wantReceipt("counted", fingerprint)
	keen.do(chromedp.Reload())
	keen.wantReceipt("counted", fingerprint)

	// The pages outlive the gateway that served them.
	m.Gateways[0].Kill()
	m.close(first)
	keen.await("#result", "Carried")
	idle.await("#result", "Votes cast: 1 of 10")
	wantAll(t, idle.text("h1"), "This poll has closed")
	keen.inspect("meeting-result")
	must(t, m.Gateways[0].Start())

	// A motion takes no voter from their answers, and is shown once they have cast.
	m.move(library.Poll{Title: "Paint it red"})
	keen.await("h1", "Paint it red")
	keen.click(input("q0", 1))
	idle.await("h1", "Paint it red")
	idle.click("#to-agenda")
	idle.awaitScreen("agenda")
	m.move(library.Poll{Title: "Adjourn", Opens: time.Now().Add(5 * time.Second)})
	idle.await("h1", "Adjourn")
	wantAll(t, idle.text("main"), "Vote by")
	wantAll(t, keen.text("h1"), "Paint it red")
	keen.castOption(1)
	keen.await("h1", "Adjourn")
	keen.prefer("ar")
	keen.click("#to-agenda")
	keen.awaitScreen("agenda")
	keen.do(chromedp.Reload())
	keen.await("[dir=rtl] .agenda", "لقد صوّتّ")
	wantAll(t, keen.text(".agenda"), "Buy the boathouse") // which this gateway has forgotten
	keen.inspect("meeting-list-arabic")
	keen.click("#leave")
	keen.awaitScreen("lookup")
	if _, pass, _ := strings.Cut(m.pathOf(0), "#"); strings.Contains(keen.stored(), pass) {
		t.Error("the tab still has the pass")
	}

	lost := m.pathOf(2)
	must(t, m.roll.Replace(t.Context(), 2))
	thief := b.incognito(t, "").open(t, phone, m.gateway+lost)
	thief.click(".agenda a")
	thief.awaitRefusal("This link has been withdrawn")
	b.incognito(t, "").open(t, phone, fmt.Sprintf("%s/vote#%d/0", m.gateway, m.id)).awaitRefusal("Please open your voting link again")

	explorer := b.open(t, phone, m.gateway)
	explorer.await("section:last-of-type tbody", "Adjourn")
	explorer.press("section:last-of-type [type=search]", "BOATH")
	if width := evaluate[int](explorer, `[...document.querySelectorAll("[type=search]")].at(-1).offsetWidth`); width < phone/2 {
		t.Errorf("the box for the search is %d px wide", width)
	}
	explorer.click("section:last-of-type tbody tr:only-child a")
	explorer.await("h1", "Buy the boathouse")
	for _, page := range []*tab{explorer, b.open(t, phone, fmt.Sprint(m.gateway, "/results/", first))} {
		page.await("#verify", "")
		wantAll(t, page.text("#moves"), "extended", "brought forward")
		page.click("#verify")
		page.await("#verdict .good", "")
		page.inspect("meeting-moves")
	}
}

func TestChangingAVote(t *testing.T) {
	inBrowser(t)
	b, m := startBrowser(t), startNetwork(t, "toy", 3, 2).convene(t, 3)
	poll, links, err := m.chair.Create(t.Context(), m.Treasury, library.Poll{
		Title: "Lunch", Questions: []library.Question{{Options: []string{"Soup", "Salad", "Pie"}}}, Voters: m.members, Committee: 3, MinBallots: 1,
		EarliestClose: time.Now(), Closes: time.Now().Add(time.Hour), Changes: 4,
	})
	must(t, err)
	path := links[0][strings.Index(links[0], "/vote#"):]
	home, work := b.newDevice(t, m.gateway), b.newDevice(t, m.gateway)
	// crash casts an option, and closes the page while a fault keeps the receipt from it.
	crash := func(d *device, page *tab, option int, f fault) (fingerprint string) {
		d.set("cast", f)
		d.set("stub", loseRequest)
		fingerprint = page.castOption(option)
		page.awaitScreen("retrying")
		page.do(chromedp.Navigate("about:blank"))
		d.set("cast", nil)
		d.set("stub", nil)
		return fingerprint
	}

	first := crash(home, home.open(phone, path), 0, loseReply)
	page := home.open(phone, path)
	page.wantReceipt("counted", first)
	page.inspect("change-code")
	code, name := page.text("#code"), "poll-"+strings.Replace(evaluate[string](page, "location.hash.slice(1)"), "/", "-serial-", 1)
	replaced := page.download("#save", name+".receipt.json")
	page.click("#change-vote", "#keep", "#change-vote")
	crash(home, page, 0, loseRequest) // a change that nobody has seen

	other := work.open(phone, path)
	other.wantReceipt("used", first)
	other.click("#change-vote")
	other.press("#given-code", "AAAAA-AAAAA-AAAAA-AAAAA"+kb.Enter)
	other.await("#wrong-code", "does not fit")
	other.inspect("change-ask")
	evaluate[string](other, `document.querySelector("#given-code").value = ""`)
	other.press("#given-code", strings.ToLower(code)+kb.Enter)
	other.await("main", "You are changing your vote")
	other.inspect("change-form")
	second := crash(work, other, 1, loseReply)
	other = work.open(phone, path)
	other.wantReceipt("counted", second)
	other.click("#change-vote")
	last := other.castOption(2)
	other.wantReceipt("counted", last)
	counted := other.download("#save", name+"-change-2.receipt.json")

	// The old change is sent at last, and undoes nothing.
	home.open(phone, path).wantReceipt("unchanged", last)
	page = home.open(phone, path)
	page.wantReceipt("replaced", last)
	page.inspect("change-replaced")
	page.click("#change-vote", input("q0", 0))
	page.encrypt()
	m.close(poll)
	page.await("main[data-screen=review]", "This poll has closed")
	page.cast()
	page.wantReceipt("unchanged", last)
	work.open(phone, path).await("#standing", "can no longer be replaced")
	if sent := string(home.everythingSent()) + string(work.everythingSent()); strings.Contains(sent, code) {
		t.Error("the code has left the device")
	}

	result, err := m.chair.Result(t.Context(), poll)
	if must(t, err); fmt.Sprint(result.Questions[0].Totals) != "[0 0 1]" {
		t.Errorf("the totals are %v", result.Questions[0].Totals)
	}
	archive := filepath.Join(t.TempDir(), "poll.zip")
	m.cli(t, "export", fmt.Sprint(poll), "--output", archive)
	for receipt, want := range map[string][3]string{
		replaced: {"was replaced by a later one", "was replaced: it is change 2", "later changed"},
		counted:  {"no other can follow", "and so in the result", "among those that were counted"},
	} {
		wantAll(t, m.cli(t, "receipt", "check", receipt), want[0])
		wantAll(t, m.cli(t, "audit", archive, "--receipt", receipt, "--json"), want[1])
		report, err := exec.CommandContext(t.Context(), needNode(t), "../verifier/audit.mjs", archive, "--genesis", m.GenesisPath, "--receipt", receipt).CombinedOutput()
		wantAll(t, string(report), want[2])
		must(t, err)
	}
}

// The reply to each write's first sending is lost, and the backend takes its first roll for unsettled.
func TestABackendInJavaScript(t *testing.T) {
	inBrowser(t)
	n := startNetwork(t, "toy", 3, 2)
	m := n.convene(t, 10)
	must(t, m.roll.Replace(t.Context(), 4))
	link, _, err := m.roll.Link(4, library.Voter{})
	must(t, err)
	n.organise(t, n.gateway, false, fmt.Sprintf(`await (await import("./testdata/backend.test.mjs")).run(organiser, { genesis: %q, roll: %d, link: %q });`, n.Genesis.Marshal(), m.id, link))
}

func TestAMeetingWithProxiesInJavaScript(t *testing.T) {
	inBrowser(t)
	n := startNetwork(t, "toy", 3, 2)
	m := n.convene(t, 5)
	const name = "Zoë O'Neil (& Co) #1"
	must(t, m.roll.GiveProxy(t.Context(), 1, time.Now().Add(time.Hour)))
	link, _, err := m.roll.HolderLink(0, library.Voter{}, library.Giver{Place: 1, Name: name})
	must(t, err)
	n.organise(t, n.gateway, false, fmt.Sprintf(`await (await import("./testdata/proxies.test.mjs")).run(organiser, { genesis: %q, roll: %d, link: %q, name: %q });`, n.Genesis.Marshal(), m.id, link, name))
}
