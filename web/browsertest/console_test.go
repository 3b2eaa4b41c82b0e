package browsertest

import (
	"bufio"
	"encoding/csv"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"
	_ "time/tzdata"

	"github.com/chromedp/cdproto/dom"
	"github.com/chromedp/cdproto/emulation"
	"github.com/chromedp/cdproto/runtime"
	"github.com/chromedp/chromedp"

	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

// Of the 5,000 rows, 50 repeat an address, 25 have a bad one and 25 have none. One bad one is mended.
const (
	rows          = 5000
	members       = rows - 50 - 24
	addressed     = members - 25
	undeliverable = 1
	// briefCopy is how long the copy of the poll is open, in which a few dozen ballots must be cast.
	briefCopy = 50 * time.Second
)

func member(row int) string { return fmt.Sprintf("m%04d@example.org", row) }

// messyRoll is as a German spreadsheet would save it.
func messyRoll(t testing.TB) string {
	var text strings.Builder
	text.WriteString("\ufeffMember no.;Surname, first name;Contact;Branch\r\n")
	first, last := strings.Fields("Ada Bo Chen Dara Emil Zoë Goran Hana Ivo Jun Kemi"), strings.Fields("Okafor Lind Haddad Müller Novak Silva Tanaka")
	for i := range rows {
		address, branch := member(i), []string{"North bank", "South bank", "Old town", "NORTH BANK "}[i%4]
		switch {
		case i%100 == 99:
			address = strings.ToUpper(member(i - 9))
		case i%200 == 50:
			address = strings.Replace(address, "@", " at ", 1)
		case i%200 == 150:
			address = ""
		case i%10 == 3:
			address = "  " + address + "\u200b"
		case i == 7:
			address = "gone@example.net"
		case i > rows-9:
			branch = "The island"
		}
		fmt.Fprintf(&text, "%d;\"%s, %s\";%s;%s\r\n", 1000+i, last[i%7], first[i%11], address, branch)
		if i%500 == 0 {
			text.WriteString(";;;\r\n")
		}
	}
	path := filepath.Join(t.TempDir(), "members.csv")
	must(t, os.WriteFile(path, []byte(text.String()), 0o600))
	return path
}

// An office is an organiser at the console.
type office struct {
	*network
	*tab
	mail    *mailpit
	browser *browser
	dir     string
	kill    func()
}

// passphrase is another for each console.
func (o *office) passphrase() string { return "größer, 100% " + o.dir }

// startConsole runs the product's own command, and opens the address that it prints.
func (o *office) startConsole(flags ...string) {
	command := exec.Command(o.binary, append([]string{"console", "--dir", o.dir}, flags...)...)
	command.Env = append(os.Environ(), "QUORUMGLASS_PASSPHRASE="+o.passphrase())
	command.Stderr = o.t.Output()
	output, err := command.StdoutPipe()
	must(o.t, err)
	o.kill = start(o.t, command)
	for lines := bufio.NewScanner(output); lines.Scan(); {
		if address := strings.TrimSpace(lines.Text()); strings.HasPrefix(address, "http") {
			o.tab = o.browser.open(o.t, desktop, address)
			call(o.tab, emulation.SetTimezoneOverride, emulation.SetTimezoneOverrideParams{TimezoneID: "Europe/Berlin"})
			return
		}
	}
	o.t.Fatal("the console printed no address")
}

// fill takes pairs of a field's id and its value.
func (page *tab) fill(pairs ...string) {
	page.t.Helper()
	for i := 0; i < len(pairs); i += 2 {
		page.await("#"+pairs[i], "")
		evaluate[chromedp.Void](page, fmt.Sprintf(`{
			const field = document.getElementById(%q);
			field.value = %q;
			for (const type of ["input", "change"]) field.dispatchEvent(new Event(type));
		}`, pairs[i], pairs[i+1]))
	}
}

func (page *tab) upload(id, path string) {
	page.t.Helper()
	page.await("#"+id, "")
	// An object's id outlasts a redraw, which a node's does not.
	field, err := chromedp.Call(page.ctx, runtime.Evaluate, runtime.EvaluateParams{Expression: fmt.Sprintf("document.getElementById(%q)", id)})
	must(page.t, err)
	call(page, dom.SetFileInputFiles, dom.SetFileInputFilesParams{Files: []string{path}, ObjectID: field.Result.ObjectID})
}

func (page *tab) hash() string { return evaluate[string](page, "location.hash") }

func (page *tab) visit(hash string) { evaluate[string](page, fmt.Sprintf("location.hash = %q", hash)) }

// opened clicks a button that opens a tab, and opens that address in a tab of the test's.
func (o *office) opened(selector string) *tab {
	evaluate[chromedp.Void](o.tab, `window.opened = ""; window.open = (url) => { opened = origin + url }; undefined`)
	o.click(selector)
	eventually(func() bool { return evaluate[string](o.tab, "opened") != "" })
	page := o.browser.open(o.t, desktop, "about:blank")
	page.do(chromedp.Navigate(evaluate[string](o.tab, "opened")))
	return page
}

// So that no step is a race with the clock, the mail
// is tried on a poll that is open for a week, and the result on a brief copy of it.
func TestConsole(t *testing.T) {
	if testing.Short() {
		t.Skip("the console is a process of its own, where the race detector does not look")
	}
	t.Parallel()
	o := &office{browser: startBrowser(t), mail: startMailpit(t), network: startNetwork(t, "toy", 5, 2), dir: t.TempDir(), tab: &tab{t: t}}
	step := func(name string, do func()) {
		began := time.Now()
		do()
		t.Logf("%s: %.1f s", name, time.Since(began).Seconds())
	}
	o.startConsole()
	step("join", o.join)
	step("write", o.write)
	step("import", o.importRoll)
	long := strings.TrimSuffix(o.hash(), "/import")
	step("launch", o.launch)
	step("copy", o.launchBriefCopy)
	brief := strings.TrimSuffix(o.hash(), "/invitations")
	o.visit(long)
	step("send", o.send)
	step("vote and replace", o.voteAndReplace)
	step("remind", o.remind)
	o.visit(brief)
	step("publish", o.publish)
	step("back up", func() { o.backUp(long) })
	step("say who was added", func() { o.recall(long) })
}

func (o *office) join() {
	o.fill("network-address", "http://127.0.0.1:1")
	o.click("#look-up")
	o.await("#outcome", "No Quorumglass network answers")
	o.fill("network-address", o.gateway)
	o.click("#look-up")
	o.await("main pre", fmt.Sprintf("%x", o.Genesis.ID()))
	o.inspect("console-join")
	o.click("#join")
	o.await("#balance", "0 coins in your account")
	o.inspect("console-first")
}

func (o *office) write() {
	o.click("#new-poll", "#more")
	o.fill("poll-spare", "2.000")
	o.await("#outcome", "“2.000” was not taken")
	o.fill("poll-title", "Harbour district: spring ballot", "poll-organiser", "Harbour Residents' Association", "poll-contact", "clerk@harbour.example",
		"poll-committee", "3", "poll-min_ballots", "3", "poll-group_minimum", "10",
		"q0-text", "What should the old boathouse become?", "q0-options", "A library\nA market hall\nA sauna\n")
	for i, kind := range []string{"scale", "number", "budget", "quadratic", "ranking", "borda"} {
		q := fmt.Sprintf("q%d-", i+1)
		o.click("#add-question")
		o.fill(q+"kind", kind, q+"text", "A question of the kind "+kind, q+"options", "The ferry\nThe cycle path")
	}
	o.fill("q1-text", "These are well run.")
	o.click("#preview")
	const previewed = `document.querySelector("iframe")?.contentDocument?.body?.textContent.includes("of the kind borda") ?? false`
	if !eventually(func() bool { return evaluate[bool](o.tab, previewed) }) {
		o.t.Fatalf("there is no preview: %s", o.text("#outcome"))
	}
	o.inspect("console-preview")
	o.click("#close")
	o.do(chromedp.Reload())
	o.await("#q6-options", "The cycle path")
	o.inspect("console-write")
	for q := 6; q >= 2; q-- {
		o.click(fmt.Sprintf("#q%d-remove", q), "#confirm")
	}
}

func (o *office) importRoll() {
	o.click("#tab-import")
	bad := filepath.Join(o.t.TempDir(), "members.xlsx")
	must(o.t, os.WriteFile(bad, []byte("PK\x03\x04 and no more"), 0o600))
	o.upload("file", bad)
	o.await("#outcome", "This workbook is damaged")
	o.inspect("console-bad-file")
	o.upload("file", messyRoll(o.t))
	o.fill("column-group", "4")
	o.await("#import", "fewer than 10 voters: The island")
	wantAll(o.t, o.text("#import"), "50 duplicates", "25 rows to mend", "M0090@EXAMPLE.ORG is also in row", `"m0050 at example.org" is not an email address`)
	o.inspect("console-import")
	evaluate[bool](o.tab, `Object.assign(document.querySelector("[aria-label='Merge The island into']"), {value: "Old town"}).dispatchEvent(new Event("change"))`)
	o.await("#import tr", "Old town1,229")
	o.click("#unmerge")
	o.await("#import tr", "The island6")
	o.fill("cell-53-3", member(50))
	o.await("#import", "24 rows to mend")
	o.click("#leave-out-repeats")
	o.await("#import", "50 rows left out")
	o.click("#leave-out-faults")
	o.await("#import", "74 rows left out")
	o.await("#import", `"Member no.", has numbers that may be weights`)
	o.click("#decide-weight_chosen-true")
	o.await("#undecide", "Undo")
	o.click("#decide-header_chosen-true")
	o.await("#import", "Next: launch")
}

func (o *office) launch() {
	o.click("#tab-write", "#more")
	o.fill("poll-spare", "5000000000")
	o.await("#outcome", "could not be saved")
	o.click("#tab-launch")
	o.await("main .notice", "Your last change to a draft could not be saved")
	o.click("#tab-write")
	o.fill("poll-title", "Harbour district: spring ballot")

	o.click("#tab-launch", "#launch")
	o.await("#outcome", "your account holds 0")
	account, err := keyfile.ParsePublic(o.text("#account"))
	must(o.t, err)
	must(o.t, o.client.Transfer(o.t.Context(), o.Treasury, account, 50_000))
	o.await("#price", "holds 50,000")
	o.click("#outcome button")
	o.inspect("console-launch")
	o.click("#launch")
	o.await("#state", "Closes")
}

func (o *office) launchBriefCopy() {
	berlin, err := time.LoadLocation("Europe/Berlin")
	must(o.t, err)
	o.click("#copy")
	closes := time.Now().Add(briefCopy).Truncate(time.Second)
	o.fill("poll-title", "Harbour district: the boathouse", "closes-after", "date", "closes-date", closes.In(berlin).Format("2006-01-02T15:04:05"))
	o.click("#tab-launch", "#launch")
	// That tab is shown already, and its link draws it again. A click amid that would be lost.
	o.await("#merge", "")
	evaluate[string](o.tab, `document.querySelector("#merge").dataset.old = "yes"`)
	o.click("#tab-invitations")
	file, err := os.Open(o.download("#merge:not([data-old])", "poll-2-links.csv"))
	must(o.t, err)
	defer file.Close()
	merge, err := csv.NewReader(file).ReadAll()
	must(o.t, err)
	poll, err := voting.New(o.client).Open(o.t.Context(), 2)
	must(o.t, err)
	if spec := poll.Job.Spec(); spec.ClosesMs != closes.UnixMilli() || spec.RollSize != members || len(merge) != 1+members {
		o.t.Fatalf("%d links for %v", len(merge)-1, spec)
	}
	// The first 48 vote: 24 of the north bank for the library, and 12 each of the others for the next options.
	for i, row := range merge[1:49] {
		o.castWith(poll, row[5], []voting.Answer{{i % 4 % 3}, {1 + i%3, 3}})
	}
}

func (o *office) castWith(poll *voting.Poll, link string, answers []voting.Answer) {
	pass, err := client.ParsePass(link[strings.Index(link, "#")+1:])
	must(o.t, err)
	made, err := poll.Make(pass, answers)
	must(o.t, err)
	_, err = voting.New(o.client).Cast(o.t.Context(), made.Data)
	must(o.t, err)
}

func (o *office) publish() {
	o.await("#answers", "A library")
	o.await("#archive-state", "Saved")
	o.await("#audit-state", "Passed")
	wantAll(o.t, o.text("main"), "48 of 4,926 voted", "A library: 24 votes\nA market hall: 12 votes")
	o.inspect("console-result")
	o.click(".filters button:nth-child(3)")
	o.await(".filters [aria-pressed=true]", "South bank")
	o.await(".chart li", "A market hall12100.0%")
	o.click(".filters button:last-child")
	o.await("main", "never decrypted")

	saved, err := os.ReadFile(o.download("#csv", "poll-2-result.csv"))
	must(o.t, err)
	wantAll(o.t, string(saved), o.cli(o.t, "results", "2", "--csv"))
	o.cli(o.t, "audit", o.download("#archive", "poll-2.zip"))
	report := o.opened("#report")
	wantAll(o.t, report.text("main"), "A library", "48 of 4926 voted", "South bank: 12 voted", "Withheld", "found no fault")
	if strings.Contains(report.text("main"), "on trust") {
		o.t.Error("the report takes on trust what the audit has checked")
	}
	report.inspect("console-report")

	public := o.browser.open(o.t, phone, o.text("#public-page"))
	public.await("#answers", "A library")
	public.click("#verify")
	public.await("#verdict .good", "")
	public.inspect("shared")
}

// backUp ends on another computer, which does not know of the last voter who was added to the open poll, or of the last replacement.
func (o *office) backUp(open string) {
	o.visit("#/settings")
	o.await("#balance", "")
	o.inspect("console-settings")
	backup := o.download("#backup", "quorumglass-backup-"+time.Now().Format(time.DateOnly)+".age")
	o.visit(open + "/voters")
	o.addVoter("Add a voter", "after@example.org")
	o.await("#outcome", "is added")
	o.click("#voter-20")
	o.fill("replace-email", "moved@example.org")
	o.click("#replace")
	o.await("#outcome", "The old link can no longer vote")
	o.kill()
	passphrase := o.passphrase()
	o.dir = o.t.TempDir()
	o.startConsole()
	o.upload("restore", backup)
	o.click("#confirm")
	o.await("dialog[open]", "not this backup's passphrase")
	o.fill("restore-passphrase", passphrase)
	o.click("#confirm")
	o.await("main tr", "spring ballot")
	o.await("main tr", "Result ready")
	o.inspect("console-polls")
}

func (o *office) addVoter(title, email string) {
	o.click("#add-voter")
	o.await("dialog[open]", title)
	o.fill("new-email", email)
	if evaluate[bool](o.tab, `!!document.getElementById("new-group-0")`) {
		o.fill("new-group-0", "South bank")
	}
	if title != "Add a voter" {
		o.inspect("console-recall")
	}
	o.click("#add")
}

func (o *office) recall(open string) {
	o.visit(open + "/voters")
	// The dialog asks once the console has heard from the network.
	eventually(func() bool {
		o.click("#add-voter")
		o.await("dialog[open] #new-email", "")
		defer o.click("#close")
		return strings.Contains(o.text("dialog"), "The old link was that of")
	})
	o.addVoter("Where did the new link go?", "moved@example.org")
	o.await("#outcome", "That is noted")
	eventually(func() bool {
		o.click("#add-voter")
		o.await("dialog[open]", "Email address")
		defer o.click("#close")
		return strings.Contains(o.text("dialog"), "1 voter whom this console does not know of")
	})
	o.addVoter("Who was added before?", "after@example.org")
	o.await("#outcome", "keeps the link that they have")
	o.addVoter("Add a voter", "after@example.org")
	o.await("dialog", "is a voter already")
}
