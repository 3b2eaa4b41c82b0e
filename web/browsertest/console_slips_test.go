package browsertest

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/quorumglass/quorumglass/internal/cli/devnet"
)

func TestTheConsoleAsksAboutAMistypedNumberAndRegion(t *testing.T) {
	o := newSmallOffice(t, devnet.Config{})
	path := filepath.Join(t.TempDir(), "holders.csv")
	must(t, os.WriteFile(path, []byte(`Card,Name,Weight,Group
9,Ivy Ro,1,North
9,I. Ro,1,North
10,Jon Su,2,North
11,Kim Ta,2,North
12,Lee Um,2,Nroth
`), 0o600))
	o.visit("#/")
	o.click("#new-election")
	o.await("h1", "Untitled election")
	o.upload("file", path)
	o.fill("column-member", "1")
	o.click("#add-up")
	o.await("#import", "would get no link")
	o.click("#decide-one_holder-true")
	o.await("#import", "Next: contests")

	o.click("#import a.primary", "#add-each-0", "#c1", "#c1-remove", "#confirm", "#more")
	o.fill("poll-title", "Elections", "poll-committee", "3", "c0-q0-options", "Ada\nBram")
	o.click("#tab-launch")
	o.await("main", `may be a slip for "North"`)
	o.click("#tab-write", "#poll-leaves_out", "#tab-launch")
	o.await("#warnings", `"Nroth", which has 1 member`)
}
