package browsertest

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/chromedp/chromedp/kb"

	"github.com/quorumglass/quorumglass/internal/cli/devnet"
)

func TestADraftKeepsWhatWasWritten(t *testing.T) {
	o := newSmallOffice(t, devnet.Config{})
	holds := func(id, want string) {
		t.Helper()
		value := func() string {
			return evaluate[string](o.tab, "document.getElementById('"+id+"')?.value ?? 'no field'")
		}
		if !eventually(func() bool { return value() == want }) {
			t.Fatalf("%s holds %q, want %q", id, value(), want)
		}
	}
	o.fill("q0-options", "Ann Lee\nJon Smyth\nCy Eze")
	o.click("#q0-more")
	o.fill("q0-option0-description", "Ann's", "q0-option1-description", "John's", "q0-option2-description", "Cy's", "q0-seats", "2")
	o.fill("q0-options", "Ann Lee\nJon Smyth\nDi Roy")
	holds("q0-option2-description", "")
	o.fill("q0-options", "John Smith\nAnne Lee\nDi Roy")
	holds("q0-option0-description", "John's")

	o.fill("q0-kind", "scale")
	holds("q0-options", "John Smith\nAnne Lee\nDi Roy")
	o.fill("q0-kind", "borda")
	holds("q0-seats", "2")
	o.click("#q0-more")
	holds("q0-option1-description", "Ann's")
	o.click("#tab-launch")
	o.await("main", "Seats")
	o.await("main", "Locked")

	path := filepath.Join(t.TempDir(), "staff.csv")
	must(t, os.WriteFile(path, []byte("email,region,grade\na@example.org,A,A\nb@example.org,B,B\nc@example.org,C,C\n"), 0o600))
	o.click("#tab-import")
	o.upload("file", path)
	o.await("main", "staff.csv")
	o.fill("column-group", "2", "column-more-0", "3")
	o.await("#import", "grade: C")
	evaluate[bool](o.tab, `Object.assign([...document.querySelectorAll("#import select")].at(-1), {value: "B"}).dispatchEvent(new Event("change"))`)
	o.await("#unmerge", "")
	o.await("#import", "region: C")
	if groups := evaluate[int](o.tab, `document.querySelectorAll("#import select").length`); groups != 5 {
		t.Errorf("one merge leaves %d groups of 6", groups)
	}
}

func TestADraftsFailureToSaveStaysOutOfDialogs(t *testing.T) {
	o := newSmallOffice(t, devnet.Config{})
	o.press("#delete", kb.Enter)
	o.await("dialog[open]", "Delete this poll?")
	o.fill("poll-spare", "5000000000")
	const failure = "could not be saved"
	o.await("#outcome, .outcome", failure)
	if text := o.text("dialog"); strings.Contains(text, failure) {
		t.Errorf("the dialog says: %s", text)
	}
}

func TestAFailureToSaveEndsWithItsCause(t *testing.T) {
	o := newSmallOffice(t, devnet.Config{})
	const failure = "could not be saved"
	isSaved := func() bool {
		return evaluate[bool](o.tab, `dispatchEvent(new Event("beforeunload", { cancelable: true }))`)
	}
	o.fill("poll-spare", "5000000000")
	o.await("#outcome", failure)
	o.fill("poll-spare", "5")
	if !eventually(isSaved) {
		t.Fatal("a sound draft is not saved")
	}
	if text := o.text("#outcome"); strings.Contains(text, failure) {
		t.Errorf("a saved draft says: %s", text)
	}
	o.fill("poll-spare", "5000000000")
	o.click("#delete", "#confirm")
	o.await("#new-poll", "")
	if !isSaved() {
		t.Error("a deleted draft still waits to be saved")
	}
}
