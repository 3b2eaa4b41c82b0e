package organiser

import (
	"archive/zip"
	"bytes"
	"crypto/ed25519"
	"encoding/json"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/organiser/roll"
)

func TestAnOfficesSpreadsheet(t *testing.T) {
	o := &office{T: t}
	var err error
	o.Desk, err = Open(Config{Keys: testKeys, Path: filepath.Join(t.TempDir(), "desk.sqlite")})
	o.must(err)
	defer o.Close()
	id, err := o.NewDraft(draft("1h"))
	o.must(err)
	o.must(o.Import(id, "list.csv", []byte("Members 2027,,,\nSurname,First name,Contact,Region\nLind,Ana,a@example.org,North\nDiaz,Ana,b@example.org,Nrth\nEze,Bo,,\n")))
	status, err := o.Status(id)
	o.must(err)
	status.Reading.Layout.Group, status.Reading.Regroup = 4, map[string]string{"Nrth": "North", "": "South"}
	o.must(o.SetReading(id, status.Reading))
	in, err := o.ReadRoll(id)
	o.must(err)
	want := roll.Roll{
		{Row: 3, Name: "Ana Lind", Email: "a@example.org", Weight: 1, Group: "North"},
		{Row: 4, Name: "Ana Diaz", Email: "b@example.org", Weight: 1, Group: "North"},
		{Row: 5, Name: "Bo Eze", Weight: 1, Group: "South"},
	}
	if !slices.Equal(in.roll, want) || in.Faults != nil || in.Top[1].Cell(2) != "Ana" {
		t.Errorf("got %+v", in)
	}
}

// A workbook of 1 KB can repeat a long text in every cell, and JSON has six bytes for each "<".
func TestAFilesLongCellsAreNotAllSentToThePage(t *testing.T) {
	t.Parallel()
	o := &office{T: t}
	var err error
	o.Desk, err = Open(Config{Keys: testKeys, Path: filepath.Join(t.TempDir(), "desk.sqlite")})
	o.must(err)
	defer o.Close()
	long, wide := strings.Repeat("<", 20_000), strings.Repeat(","+strings.Repeat("<", 100), 50)
	for name, rows := range map[string]string{
		"long cells":   strings.Repeat("x"+long+",\n", 100),
		"a long group": "a@example.org," + strings.Repeat(long, 100),
		"many faults":  strings.Repeat(strings.Repeat("<", 100)+",\n", 15_000),
		"wide rows":    strings.Repeat("x,"+wide+"\n", 400),
	} {
		id, err := o.NewDraft(draft("1h"))
		o.must(err)
		o.must(o.Import(id, "list.csv", []byte("Email,Group\n"+rows)))
		in, err := o.ReadRoll(id)
		o.must(err)
		if sent, _ := json.Marshal(in); len(sent) > 8<<20 {
			t.Errorf("%s: the page is sent %d MiB", name, len(sent)>>20)
		}
	}
}

// A list with no headings loses its first voter, unlisted, unless that row has a good address.
func TestOrganiserImportDropsTheFirstVoter(t *testing.T) {
	t.Parallel()
	for name, file := range map[string]string{
		"a mistyped address": "ann at example.org\nbob@example.org\ncy@example.org\n",
		"a pasted address":   "Ann Lee <ann@example.org>\nbob@example.org\ncy@example.org\n",
		"no address":         "Ann Lee,\nBob Ray,bob@example.org\nCy Day,cy@example.org\n",
	} {
		t.Run(name, func(t *testing.T) {
			o := &office{T: t}
			var err error
			o.Desk, err = Open(Config{Keys: testKeys, Path: filepath.Join(t.TempDir(), "console.sqlite")})
			o.must(err)
			defer o.Close()
			id, err := o.NewDraft(draft("1h"))
			o.must(err)
			o.must(o.Import(id, "list.csv", []byte(file)))
			in, err := o.ReadRoll(id)
			o.must(err)
			if in.Voters < 3 && len(in.Faults)+len(in.LeftOut)+len(in.Doubts) == 0 {
				t.Errorf("of 3 rows, %d are voters; there is no fault, doubt or row left out: %v", in.Voters, in.roll)
			}
		})
	}
}

func TestNoVoterIsTakenForATitleOrForHeadings(t *testing.T) {
	t.Parallel()
	o := &office{T: t}
	var err error
	o.Desk, err = Open(Config{Keys: testKeys, Path: filepath.Join(t.TempDir(), "desk.sqlite")})
	o.must(err)
	defer o.Close()
	for file, reading := range map[string]Reading{
		// The headings were shown as a row to mend, and left out, before the organiser said that they are headings.
		"Courriel\nann@example.org\nbob@example.org\ncy@example.org\n": {Layout: roll.Layout{Header: true, Email: 1}, LeftOut: []int{1}},
		"Ann,\nBob,\nIsmail,North\n":                                   {Layout: roll.Layout{Name: 1, Group: 2}},
	} {
		id, err := o.NewDraft(draft("1h"))
		o.must(err)
		o.must(o.Import(id, "list.csv", []byte(file)))
		o.must(o.SetReading(id, reading))
		in, err := o.ReadRoll(id)
		o.must(err)
		if in.Voters != 3 {
			t.Errorf("%q has the voters %v", file, in.roll)
		}
	}
}

// imported returns what the console first makes of a file.
func imported(t *testing.T, file string) *Import {
	o := &office{T: t}
	var err error
	o.Desk, err = Open(Config{Keys: testKeys, Path: filepath.Join(t.TempDir(), "desk.sqlite")})
	o.must(err)
	defer o.Close()
	id, err := o.NewDraft(draft("1h"))
	o.must(err)
	o.must(o.Import(id, "list.csv", []byte(file)))
	in, err := o.ReadRoll(id)
	o.must(err)
	return in
}

func TestHeadingsWithASurnameAreNotQuestioned(t *testing.T) {
	t.Parallel()
	if in := imported(t, "Name,Surname,Contact\nAnn,Lee,ann@example.org\n"); in.Voters != 1 || in.roll[0].Name != "Ann Lee" || in.Doubts != nil {
		t.Errorf("got %+v", in)
	}
}

// Each of these rows would be made as long as the first, to hold its name.
func TestShortRowsAreNotFilledOutToAFarColumn(t *testing.T) {
	t.Parallel()
	in := imported(t, "Surname"+strings.Repeat(",", 2000)+"Name\n"+strings.Repeat("a\n", 2000))
	if len(in.Faults) != 1 || in.Faults[0].Row.Number != 0 {
		t.Errorf("there are %d faults", len(in.Faults))
	}
}

// filteredWorkbook has four members with shares, of whom a filter hides the last.
func filteredWorkbook() []byte {
	sheet := ""
	for i, row := range []string{"Name,Shares,Group", "Ann,5,North", "Bob,2,north.", "Cy,1,South", "Di,9,South"} {
		sheet += fmt.Sprintf(`<row hidden="%t"><c><v>%s</v></c></row>`, i == 4, strings.ReplaceAll(row, ",", "</v></c><c><v>"))
	}
	var data bytes.Buffer
	archive := zip.NewWriter(&data)
	for name, content := range map[string]string{
		"xl/workbook.xml":            `<w><sheets><sheet id="1"/></sheets></w>`,
		"xl/_rels/workbook.xml.rels": `<r><Relationship Id="1" Target="s.xml"/></r>`,
		"xl/s.xml":                   "<w>" + sheet + "</w>",
	} {
		file, _ := archive.Create(name)
		io.WriteString(file, content)
	}
	archive.Close()
	return data.Bytes()
}

func TestNoDraftIsLaunchedWhileItsRollIsInDoubt(t *testing.T) {
	t.Parallel()
	o := &office{T: t}
	var err error
	o.Desk, err = Open(Config{Path: filepath.Join(t.TempDir(), "desk.sqlite")})
	o.must(err)
	defer o.Close()
	id, err := o.NewDraft(draft("1h"))
	o.must(err)
	o.must(o.Import(id, "members.xlsx", filteredWorkbook()))
	p, err := o.db.Polls.Get(id)
	o.must(err)
	try := func() (*proposal, error) {
		return propose(o.db.Tables, p, &client.Genesis{Profile: "toy"}, ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)))
	}
	refused := func(words string) {
		t.Helper()
		_, err := try()
		o.refused(err, words)
	}
	refused("Row 5: it is hidden")
	p.Reading.HiddenRows = roll.Skip
	refused(`"Shares", has numbers`)
	p.Reading.Layout.Weight = 2
	refused("votes may show")
	p.Plan.VotesMayShow = true
	proposed, err := try()
	o.must(err)
	if want := []roll.Group{{Name: "North", Voters: 2, Weight: 7}, {Name: "South", Voters: 1, Weight: 1}}; !slices.Equal(proposed.voters.Groups(), want) {
		t.Errorf("got %v", proposed.voters)
	}
}

func TestBothColumnsOfANameAreGuessed(t *testing.T) {
	for headings, want := range map[string]string{"Vorname;Nachname": "A B", "Nachname;Vorname": "B A", "Name;Vorname": "B A", "Prénom;Nom": "A B", "Name;Branch name": "A"} {
		if in := imported(t, headings+";E-Mail\nA;B;a@example.org\n"); in.Voters != 1 || in.roll[0].Name != want {
			t.Errorf("%s gives %v, want %s", headings, in.roll, want)
		}
	}
}
