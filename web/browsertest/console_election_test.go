package browsertest

import (
	"archive/zip"
	"bytes"
	"crypto/sha256"
	"encoding/csv"
	"flag"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	cdppage "github.com/chromedp/cdproto/page"
	"github.com/chromedp/chromedp"
	"golang.org/x/sync/errgroup"

	"github.com/quorumglass/quorumglass/internal/cli/devnet"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

var (
	electionSize    = flag.Int("election-size", 40, "how many members the console's election has, from four for each region")
	electionRegions = flag.Int("election-regions", 3, "how many regions it has, from 2 to 63")
	electionProfile = flag.String("election-profile", "toy", "the profile of its network")
)

// The first contest is for all, and then each region has a seat. Those of the first two are by transferable vote.
func (o *office) writeElection(size, regions int) {
	lines := []string{"Email;Région"}
	for i := range size {
		lines = append(lines, fmt.Sprintf("%s;Zone %02d", member(i), i%regions))
	}
	path := filepath.Join(o.t.TempDir(), "union.csv")
	must(o.t, os.WriteFile(path, []byte(strings.Join(lines, "\r\n")), 0o600))
	o.visit("#/")
	o.click("#new-election")
	o.await("h1", "Untitled election")
	o.timed("import", func() {
		o.upload("file", path)
		o.fill("column-group", "2")
		o.await("#import", "Zone 01")
		o.await("#import", "Next: contests")
	})
	o.click("#import a.primary", "#add-contest", "#more")
	o.fill("poll-title", "Elections <i>2027</i>", "poll-organiser", "The union", "poll-committee", "3", "poll-min_ballots", "3", "earliest_close-choice", "0s")
	o.click("#poll-locked")
	o.fill("c0-title", "President", "c0-q0-options", "Ada\nBram")
	o.click("#add-each-0")
	o.await("#fit", "“Seat for Zone 00”")
	for region := range regions {
		id := fmt.Sprint("c", region+1)
		if region > 0 {
			o.click("#" + id)
		}
		if region < 2 {
			o.fill(id+"-q0-kind", "stv")
		}
		o.fill(id+"-q0-options", fmt.Sprintf("Chen %d\nDara %[1]d\nEve %[1]d", region))
		if region > 0 {
			o.click("#" + id)
		}
	}
	o.click("#c1-more")
	o.fill("c1-min_ballots", fmt.Sprint(size/regions+2))
	o.inspectAtBothWidths("console-contests")
	o.click("#tab-launch")
	o.await("#warnings", `"Seat for Zone 00" is too small`)
	o.click("#terms-1")
	o.inspectAtBothWidths("console-election-review")
	o.click("#tab-write", "#c1", "#c1-more")
	o.fill("c1-min_ballots", "")
}

func TestASecretaryRunsAnElection(t *testing.T) {
	if testing.Short() {
		t.Skip("the console is a process of its own, where the race detector does not look")
	}
	o, regions := newSmallOffice(t, devnet.Config{Profile: *electionProfile}), *electionRegions
	o.visit("#/settings")
	o.await("#account", "")
	account, err := keyfile.ParsePublic(o.text("#account"))
	must(t, err)
	must(t, o.client.Transfer(t.Context(), o.Treasury, account, 500_000))
	o.writeElection(*electionSize, regions)
	o.timed("launch", o.launchAsItIs)
	o.inspect("console-election-open")
	var links []string
	o.timed("save the links", func() {
		rows, err := csv.NewReader(strings.NewReader(o.downloaded("#merge", "poll-2-links.csv"))).ReadAll()
		must(t, err)
		for _, row := range rows[1:] {
			links = append(links, regexp.MustCompile(`http[^ ,]+`).FindString(strings.Join(row, " ")))
		}
	})

	o.click("#close-early")
	o.await("dialog", "until these have enough votes")
	o.click("#close")

	// Four of each region vote, of whom the last votes otherwise.
	var casting errgroup.Group
	casting.SetLimit(8)
	for i, link := range links[:4*regions] {
		casting.Go(func() error { return o.castIn(2, link, i/regions/3) })
		answer := []int{1 + i/regions/3}
		if i%regions < 2 {
			answer = [][]int{{3, 1, 2}, {2, 3, 1}}[i/regions/3]
		}
		casting.Go(func() error { return o.castIn(uint64(3+i%regions), link, answer...) })
	}
	must(t, casting.Wait())
	o.click("#tab-turnout")
	o.await(".tiles", fmt.Sprint(4*regions, " of "))
	o.await("#turnout", "Région: Zone 01")
	o.inspectAtBothWidths("console-election-turnout")
	o.click("#tab-voters", "#voter-0", "#terms")
	o.fill("terms-group-0", "Zone 01")
	o.click("#change-terms")
	o.await("dialog", "has voted")
	o.click("#close", "#extend", "#confirm")
	o.await("#outcome", "It now closes")
	o.timed("close, until all is audited", func() {
		o.click("#close-early", "#confirm")
		o.await("#audit-state", "Passed")
		o.await("#report", "")
	})
	o.await("#outcomes", fmt.Sprintf("Ada: %d, Bram: %d", 3*regions, regions))
	o.await("#outcomes", "Elected: Dara 1")
	o.inspectAtBothWidths("console-election-result")
	o.click("#release", "#confirm")
	o.await("#certificate.primary", "")

	report := o.opened("#report")
	report.await("main", fmt.Sprint("Eve ", regions-1))
	if text := report.text("main"); strings.Count(text, "has also audited") != regions+1 {
		t.Errorf("the report says:\n%s", text)
	}
	certificate := o.opened("#certificate")
	certificate.await("#verdict", "The audit passed")
	certificate.await("h1", "Elections <i>2027</i>")
	certificate.await("main", "Elected: Ada")
	certificate.await("main", fmt.Sprintf("with %d members", *electionSize))
	certificate.inspectAtBothWidths("certificate")
	certificate.await("#schedule", fmt.Sprint("Eve ", regions-1))
	evaluate[bool](certificate, `document.getElementById("schedule").hidden = true`) // which leaves the page that is signed
	printed, err := chromedp.Call(certificate.ctx, cdppage.PrintToPDF, cdppage.PrintToPDFParams{})
	must(t, err)
	if *screenshots != "" {
		must(t, os.WriteFile(filepath.Join(*screenshots, "certificate.pdf"), printed.Data, 0o600))
	}
	if pages := bytes.Count(printed.Data, []byte("/Type /Page\n")); pages != 1 {
		t.Errorf("the certificate has %d pages", pages)
	}
	all, err := zip.OpenReader(o.download("#archives", "election-2.zip"))
	must(t, err)
	defer all.Close()
	for poll := range regions + 1 {
		archive, err := all.Open(fmt.Sprintf("poll-%d.zip", 2+poll))
		must(t, err)
		content, err := io.ReadAll(archive)
		must(t, err)
		certificate.await("main", fmt.Sprintf("%x", sha256.Sum256(content)))
	}
}
