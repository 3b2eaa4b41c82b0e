package browsertest

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/quorumglass/quorumglass/internal/cli/devnet"
)

func TestTheConsoleAsksWhatItUsedToGuess(t *testing.T) {
	o := newSmallOffice(t, devnet.Config{})
	o.fill("q0-kind", "motion", "q0-against-text", "Keep the hall", "q0-for-text", "Sell the hall")
	o.inspect("console-sides")
	o.click("#preview")
	o.await("iframe", "")
	preview := o.browser.open(t, phone, evaluate[string](o.tab, `document.querySelector("iframe").src`))
	preview.await("#q0", "For: Sell the hall")
	wantAll(t, preview.text("#q0"), "Against: Keep the hall", "Abstain")
	o.click("#close")

	path := filepath.Join(t.TempDir(), "flats.csv")
	must(t, os.WriteFile(path, []byte(`Vorname;Nachname;E-Mail;Weight
Owner;One;owner.one@gmail.com;1.200
Owner;One;owner.one@gmail.com;1.300
Owner;Two;two@example.org;2.000
Owner;Three;three@example.org;500
Owner;One;ownerone@googlemail.com;7
`), 0o600))
	o.click("#tab-import")
	o.upload("file", path)
	o.await("#import", "the first of 3 such rows")
	if asked := strings.Count(o.text("#import"), "thousands or decimals"); asked != 1 {
		t.Errorf("the mark is asked for %d times", asked)
	}
	o.inspect("console-decimal-mark")
	o.click("#decide-decimal_mark-comma")
	o.await("#import", "1 row with an earlier row's address")
	o.inspect("console-holdings")
	o.click("#add-up")
	o.await("#import", "weighing 5,007")
	wantAll(t, o.text("#import"), "same mailbox as owner.one@gmail.com in row 2")
	o.click("#leave-out-doubted")
	o.await("#import", "weighing 5,000")
	o.click("#poll-votes_may_show")
	o.await("#import", "Next: launch")
	o.click("#tab-launch")
	o.await("main", "Counts as against")
	wantAll(t, o.text("main"), "Sell the hall", "Keep the hall")

	// Version 3.1 copied a motion's wording as a list.
	evaluate[bool](o.tab, `(async () => {
		const [path, headers] = ["/api/polls/" + location.hash.split("/")[2], { Authorization: "Bearer " + localStorage.getItem("token") }];
		const { plan, versions } = await (await fetch(path, { headers })).json();
		plan.questions = [{ text: "Sell it?", kind: "motion", options: ["Sell", "Keep", "Pass"] }];
		await fetch(path + "/plan?version=" + versions.plan, { method: "PUT", headers, body: JSON.stringify(plan) });
		location.hash = location.hash.replace("launch", "write");
	})() !== null`)
	o.await("#fit", "does not say which option is for")
	wantAll(t, o.text("main"), "Against: “Keep”")
	o.click("#q0-take-sides")
	o.await("#fit:empty", "")
	if against := evaluate[string](o.tab, `document.getElementById("q0-against-text").value`); against != "Keep" {
		t.Errorf("against is worded %q", against)
	}
}
