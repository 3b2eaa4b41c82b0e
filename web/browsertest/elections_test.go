package browsertest

import (
	"archive/zip"
	"encoding/csv"
	"encoding/json"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/chromedp/cdproto/emulation"
	"github.com/chromedp/chromedp"
	"github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"

	"github.com/quorumglass/quorumglass/internal/cli/devnet"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
)

// council is wide, for its spare voter numbers, and has two precincts.
const council = `const options = Array.from({ length: 20 }, (_, i) => "Candidate Fotheringay-" + (i + 1));
	options[3] = { text: "Zoë Lind", description: "<b>Ferries</b> for all", link: "https://example.org/zoe" };
	const voters = Array(202).fill({});
	const asked = { title: "The council", maxVoters: 700, quorum: "50%", tieBreak: "lot", shuffle: true, questions: [
		{ text: "Change the rules?", kind: "motion", majority: "2/3" },
		{ text: "Who should sit?", kind: "stv", seats: 3, options },
	] };`

// district is wide for its groups, one of which is withheld. Its odd projects are parks.
const district = `const options = Array.from({ length: 200 }, (_, i) => ({ text: "Project " + i, cost: 100 + i, category: i % 2 ? "Parks" : "Roads", description: "Plot " + i * 7 }));
	const names = Array.from({ length: 20 }, (_, i) => "Name " + (i + 1));
	const voters = Array.from({ length: 13 }, (_, i) => ({ weight: [1.25, 0.1, 2][i % 3], group: [i % 2 ? "South" : "North", i % 4 < 2 ? "Young" : "Old"] }));
	const asked = { title: "The district", weightDecimals: 2, votesMayShow: true, groupMinimum: 3, cellMin: 2, quorum: 1.5, questions: [
		{ text: "What should be built?", options, maxCost: 600, funds: 1000, optional: true, categories: { Parks: { max: 2 } } },
		{ text: "Who should audit?", kind: "borda", points: [3, 1], seats: 2, options: ["Ada", "Bo", "Cy"] },
		{ text: "What should it be called?", kind: "ranking", ties: true, options: names },
		{ text: "How are we doing?", kind: "scale", min: 1, max: 3, optional: true },
	], breakdowns: [{ name: "Bank", groups: ["North", "South", "Island"] }, { name: "Age", groups: ["Young", "Old"] }] };`

// An election is a poll that the module has asked for. Its first voter is left for the page.
type election struct {
	*office
	poll  *voting.Poll
	links []string
}

func (o *office) hold(t *testing.T, written string, answers func(voter int) []voting.Answer) election {
	printed := strings.Fields(o.organise(t, o.gateway, false, written+`
		const poll = await organiser.createPoll({ ...plan, ...asked, voters, rollSize: voters.length, keygenWindowMs: 120_000 });
		console.log(poll.id, ...voters.map((terms, place) => poll.issue(poll.numberOf(place), terms).link));`))
	var id uint64
	_, err := fmt.Sscan(printed[0], &id)
	must(t, err)
	poll, err := voting.New(o.client).Open(t.Context(), id)
	must(t, err)
	e := election{&office{network: o.network, browser: o.browser, tab: &tab{t: t}}, poll, printed[1:]}
	for voter, link := range e.links[1:] {
		e.castWith(poll, link, answers(voter))
	}
	return e
}

func placing(options int, best ...int) voting.Answer {
	places := slices.Repeat(voting.Answer{voting.NoAnswer}, options)
	for place, option := range best {
		places[option] = place + 1
	}
	return places
}

func (e election) end() {
	job, err := e.client.Job(e.t.Context(), e.poll.Job.Id)
	must(e.t, err)
	must(e.t, organising.New(e.client).Move(e.t.Context(), e.Treasury, job, time.Now().Add(notice)))
	e.awaitResult(e.t, e.poll)
}

func wantSameJSON[T any](t testing.TB, ofGo, ofJavaScript []byte, options ...cmp.Option) {
	t.Helper()
	var want, got T
	must(t, json.Unmarshal(ofGo, &want))
	must(t, json.Unmarshal(ofJavaScript, &got))
	if diff := cmp.Diff(want, got, options...); diff != "" {
		t.Errorf("Go (-) and JavaScript (+) differ:\n%s", diff)
	}
}

// compare holds the module's result, the page's CSV and the second verifier's audit to Go's. It returns the public page, verified.
func (e election) compare() *tab {
	t, id := e.t, fmt.Sprint(e.poll.Job.Id)
	page := e.browser.open(t, desktop, e.gateway+"/polls/"+id)
	saved := func(kind string) []byte {
		content, err := os.ReadFile(page.download("#"+kind, "poll-"+id+"-result."+kind))
		must(t, err)
		return content
	}
	ofTheCheck := func(key string, _ any) bool { return key == "trusted" || key == "signers" }
	wantSameJSON[map[string]any](t, []byte(e.cli(t, "results", id, "--json")), saved("json"), cmpopts.IgnoreMapEntries(ofTheCheck), cmpopts.EquateApprox(1e-12, 0))
	unmarked := func(table string) string { return strings.TrimPrefix(table, "\ufeff") }
	if diff := cmp.Diff(unmarked(e.cli(t, "results", id, "--csv")), unmarked(string(saved("csv")))); diff != "" {
		t.Errorf("the command's CSV (-) and the page's (+) differ:\n%s", diff)
	}

	archive := filepath.Join(t.TempDir(), "poll.zip")
	e.cli(t, "export", id, "--output", archive)
	second, err := e.secondAudit(archive)
	if err != nil {
		t.Fatalf("%v: %s", err, second)
	}
	type report struct {
		Established bool
		Checks      []struct{ Name, Verdict string }
		Counts      []json.Number
		Questions   []struct {
			Winners, Tied []string
			Carried       *bool
			Quota         float64
			Stages        [][]json.Number
		}
	}
	wantSameJSON[report](t, []byte(e.cli(t, "audit", archive, "--json")), second, cmpopts.EquateEmpty(), cmpopts.SortSlices(strings.Compare))
	e.wantDamageFound(archive)

	page = e.browser.open(t, desktop, e.gateway+"/results/"+id)
	page.click("#verify")
	page.await("#verdict .good", "")
	return page
}

func (e election) secondAudit(archive string) ([]byte, error) {
	return exec.CommandContext(e.t.Context(), needNode(e.t), "../verifier/audit.mjs", archive, "--genesis", e.GenesisPath, "--json").CombinedOutput()
}

// wantDamageFound alters the details and each share's first byte, and drops the ballots.
func (e election) wantDamageFound(archive string) {
	zipped, err := zip.OpenReader(archive)
	must(e.t, err)
	defer zipped.Close()
	folder := e.t.TempDir()
	for _, file := range zipped.File {
		if strings.Contains(file.Name, "/") {
			continue
		}
		content, err := fs.ReadFile(zipped, file.Name)
		must(e.t, err)
		if file.Name == "details" || strings.HasSuffix(file.Name, ".share-proof") {
			content[0] ^= 1
		}
		must(e.t, os.WriteFile(filepath.Join(folder, file.Name), content, 0o600))
	}
	report, _ := e.secondAudit(folder) // the report tells
	wantAll(e.t, string(report), `"name":"details","verdict":"faulty"`, `"fault":"wrong share"`, `"fault":"ballot dropped"`)
}

// inspectOnPaper is for a tab of the desktop's width.
func (page *tab) inspectOnPaper(name string) {
	page.t.Helper()
	const withinA4 = 700
	page.do(chromedp.EmulateViewport(withinA4, 1000))
	call(page, emulation.SetEmulatedMedia, emulation.SetEmulatedMediaParams{Media: "print"})
	if evaluate[bool](page, `[...document.querySelectorAll("table")].map(e => e.getBoundingClientRect()).some(box => box.width == 0 || box.right > innerWidth)`) {
		page.t.Errorf("a table of %s is not printed whole", name)
	}
	page.photograph(name + "-paper")
}

func TestElections(t *testing.T) {
	if testing.Short() {
		t.Skip("the race detector has nothing to see in a browser")
	}
	o := newSmallOffice(t, devnet.Config{Profile: "standard"})
	chair := o.launchChair()
	var both sync.WaitGroup
	both.Go(func() { t.Run("Council", o.council) })
	both.Go(func() { t.Run("District", o.district) })
	both.Wait()

	o.await("#answers", "Nobody wins: the quorum was not met")
	wantAll(t, o.text("main"), "Not carried", "It needed 4, and had 3", "under Meek's rule")
	o.inspect("elections-console-result")
	wantAll(t, o.cli(t, "count", o.download("#blt", "poll-1.blt")), "Ada Lind")
	chair.compare()
}

// launchChair writes a narrow ranked poll in the console. Too few vote in it for its quorum.
func (o *office) launchChair() election {
	o.fill("q0-kind", "motion", "q0-majority", "3/2", "poll-quorum", "75%", "poll-tie_break", "lot")
	o.await("#fit", "majority")
	o.fill("q0-majority", "75%")
	o.click("#add-question")
	o.fill("q1-text", "Who should chair?", "q1-kind", "stv", "q1-rule", "meek")
	o.click("#q1-more")
	o.fill("q1-table", "Text\tDescription\nAda\t\"Two\nlines, \"\"quoted\"\"\"\nBo\t\nCy\t"+strings.Repeat("é", 2049))
	o.click("#q1-take-table")
	o.await("#fit", "description")
	o.fill("q1-option2-description", "Brief", "q1-options", "Ada Lind\nBo\nCy", "q1-options", "Bo\nCy", "q1-options", "Bo\nCy\nAda Lind")
	o.click("#add-question", "#q2-more")
	o.fill("q2-text", "What should we buy?", "q2-options", "Oars\nSails", "q2-option0-cost", "30", "q2-option0-category", "Boats", "q2-category0-max_cost", "40", "q2-funds", "60")
	o.await("#fit", "Sails")
	o.inspectAtBothWidths("elections-console-form")
	o.fill("q2-option1-cost", "50")
	o.await("#fit:empty", "")
	o.tryASurveysRoll()
	closes := time.Now().Add(briefly)
	berlin, err := time.LoadLocation("Europe/Berlin")
	must(o.t, err)
	o.fill("closes-after", "date", "closes-date", closes.In(berlin).Format("2006-01-02T15:04:05"))
	o.launchAsItIs()

	saved, err := os.ReadFile(o.download("#merge", "poll-1-links.csv"))
	must(o.t, err)
	merge, err := csv.NewReader(strings.NewReader(string(saved))).ReadAll()
	must(o.t, err)
	poll, err := voting.New(o.client).Open(o.t.Context(), 1)
	must(o.t, err)
	for i, row := range merge[1:4] {
		o.castWith(poll, row[5], []voting.Answer{{0}, placing(3, 2, i%2), {0, 1}})
	}
	o.click("#preview")
	o.await("iframe", "")
	preview := o.browser.open(o.t, phone, evaluate[string](o.tab, `document.querySelector("iframe").src`))
	preview.click("#q1-describe")
	preview.await(".row:has(#q1-add-2)", "Two\nlines, \"quoted\"")
	wantAll(o.t, preview.text("main"), "at least 75%", "Boats: They may cost at most 40", "Funds to award: 60")
	o.click("#close")
	return election{office: o, poll: poll}
}

// tryASurveysRoll imports one that a transferable vote cannot have, and then the plain one again.
func (o *office) tryASurveysRoll() {
	path := filepath.Join(o.t.TempDir(), "panel.csv")
	must(o.t, os.WriteFile(path, []byte("email,group,age,weight\na@example.org,North,Old,1.255\nb@example.org,South,Young,0.5\n"), 0o600))
	o.click("#tab-import")
	o.upload("file", path)
	o.await("main", "panel.csv")
	o.fill("column-more-0", "3", "reading-weight_decimals", "3", "reading-decimal_mark", "point")
	o.await("#import", "weighing 1.755")
	o.await("#import", "age: Young")
	o.await("#fit", "this roll has weights")
	o.inspect("elections-console-import")
	o.upload("file", smallRoll(o.t))
	o.await("main", "members.csv")
	o.click("#tab-write")
}

func (o *office) council(t *testing.T) {
	e := o.hold(t, council, func(voter int) []voting.Answer {
		first := voter * voter % 23 % 17
		return []voting.Answer{{max(0, voter%5-2)}, placing(20, first, (first+1+voter%7)%20)}
	})
	line := o.browser.newDevice(t, o.gateway)
	release := line.withhold(t, "GetBlobs") // the form does not need the descriptions
	page := line.browser.open(t, phone, e.links[0])
	page.awaitScreen("questions")
	wantAll(t, page.text("main"), "Your ranking will be published", "Seats to fill: 3", "up to 11", "at least 2/3", "ForAgainstAbstain")
	page.fill("q1-search", "zoe")
	page.await("#q1", "Found: 1 of 20")
	release()
	page.click("#q1-describe", ".about summary")
	page.await(".about", "<b>Ferries</b> for allhttps://example.org/zoe")
	page.inspect("elections-search")
	page.click(input("q0", 0), "#q1-add-3")
	page.fill("q1-search", "")
	page.click("#q1-add-0")
	evaluate[chromedp.Void](page, `{ const choice = document.querySelector("#language select"); choice.value = "ar"; choice.dispatchEvent(new Event("change")) }`)
	page.await("#q0", "ممتنع")
	page.inspect("elections-arabic")
	fingerprint := page.encrypt()
	wantAll(t, page.text(".answers"), "1. Zoë Lind2. Candidate Fotheringay-1")
	page.cast()
	page.wantReceipt("counted", fingerprint)

	e.end()
	page = e.compare()
	wantAll(t, page.text("main"), "Carried", "For: 122 · Against: 40 · Abstain: 40", "Elected: ", "It needed 101, and had 202", "the quota, 51")
	for range 11 {
		page.click(".stepping .pager button:last-child")
	}
	page.await(".stepping [role=status]", "Stage 12")
	page.await(".round", "Excluded")
	page.click("#all-stages")
	page.inspectAtBothWidths("elections-rounds")
	page.click("#all-stages")
	page.inspectOnPaper("elections-rounds")
}

func (o *office) district(t *testing.T) {
	e := o.hold(t, district, func(voter int) []voting.Answer {
		return []voting.Answer{{voter % 3, 10 + voter%2*2, 199}, placing(3, 0), placing(20, voter%4, 19), {1 + voter%3}}
	})
	line := o.browser.newDevice(t, o.gateway)
	page := line.browser.open(t, phone, e.links[0])
	page.awaitScreen("questions")
	line.wantQuickStart()
	wantAll(t, page.text("main"), "1.25 times", "North · Young", "a group's result: 3", "comparing results: 2", "from the first place: 3 · 1")
	page.click(input("q0", 1), input("q0", 3), input("q0", 199))
	page.await(".gauge.over", "Parks · Chosen: 3 of 2")
	page.click(".purse summary", ".purse .item button")
	page.await(".purse", "Spent: 402 of 600")
	page.click("#q1-add-0", "#q1-add-1", "#q1-add-2", "#q1-remove-1") // the third finds no place
	page.fill("q0-search", "19")
	page.inspect("elections-basket")
	fingerprint := page.encrypt()
	wantAll(t, page.text(".answers"), "Project 3Project 199Who should audit?1. AdaWhat")
	page.cast()
	page.wantReceipt("counted", fingerprint)

	e.end()
	page = e.compare()
	wantAll(t, page.text("#answers"), "Funded: 7 options, for 927 of 1,000", "Elected: Ada\nTied: Bo; Cy")
	wantAll(t, page.text("#answers .small"), "Funded: ")
	wantAll(t, page.text(".cross-tab"), "by Bank", "by Age", "Everyone13 votedweight 14.65")
	page.do(chromedp.EmulateViewport(phone, 800))
	page.inspect("elections-district")
	page.inspectOnPaper("elections-district")
}
