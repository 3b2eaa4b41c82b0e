package roll_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"github.com/quorumglass/quorumglass/internal/organiser/roll"
)

func read(text string, choice roll.Choice) (roll.Roll, error) {
	sheet, err := roll.Parse([]byte(text))
	if err != nil {
		return nil, err
	}
	layout, err := sheet.Layout(choice)
	if err != nil {
		return nil, err
	}
	if err := sheet.SpreadGroups(layout.Group); err != nil {
		return nil, err
	}
	voters, err := sheet.Read(layout)
	sheet.Doubts(layout, voters.JoinGroups(), roll.Decisions{}) // for the fuzz targets to reach
	return voters, err
}

func describe(voters roll.Roll) string {
	var rows []string
	for _, v := range voters {
		rows = append(rows, fmt.Sprintf("%d|%s|%s|%d|%s", v.Row, v.Name, v.Email, v.Weight, v.Group))
	}
	return strings.Join(rows, " / ")
}

func utf16(order unicode.Endianness, text string) string {
	encoded, _ := unicode.UTF16(order, unicode.UseBOM).NewEncoder().String(text)
	return encoded
}

var accepted = []struct {
	name, text string
	choice     roll.Choice
	want       string
}{
	{name: "ages are not weights", text: "Name,Age\nAnn,34\nBob,71\n", want: "2|Ann||1| / 3|Bob||1|"},
	{name: "a heading has no vote", text: "Email\na@x.org\n", want: "2||a@x.org|1|"},
	{name: "other columns", text: "Email,Name,Region\na@x.org,Ann,North", want: "2|Ann|a@x.org|1|"},
	{name: "any order and case", text: "GROUP, Weight ,E-mail Address,full name\nN,3,a@x.org,Ann", want: "2|Ann|a@x.org|3|N"},
	{name: "semicolons", text: "Name;Weight\r\nSmith, Ann;2,00\r\n", want: "2|Smith, Ann||2|"},
	{name: "a comma in a heading", text: "Name;Town, county;Weight\nAnn;Ely, Cambs;2\n", want: "2|Ann||2|"},
	{name: "all in quotes", text: "\"name\";\"weight\"\n\"Ann \"\"A\"\"\";2\n", want: `2|Ann "A"||2|`},
	{name: "Excel's CSV UTF-8", text: "\ufeffName,Weight\r\nZoë,2\r\n", want: "2|Zoë||2|"},
	{name: "Excel's CSV", text: "Name,Weight\r\nZo\xeb O\x92Neil,2\r\n", want: "2|Zoë O’Neil||2|"},
	{name: "Excel's Unicode text", text: utf16(unicode.LittleEndian, "Name\tNote\tWeight\r\n李\t\t2\r\n"), want: "2|李||2|"},
	{name: "big-endian", text: utf16(unicode.BigEndian, "name\n李\n"), want: "2|李||1|"},
	{name: "Macintosh lines", text: "name\rAnn\rBob", want: "2|Ann||1| / 3|Bob||1|"},
	{name: "a declared separator", text: "sep=;\r\nname\r\nSmith, Ann\r\n", want: "2|Smith, Ann||1|"},
	{name: "empty rows and columns", text: ";;;\n;name;weight;\n\n;Ann;2;note\n;;;\n;;;\n", want: "4|Ann||2|"},
	{name: "a cell of two lines", text: "name,street\nAnn,\"1 Lane\nEly\"\nBob,\n", want: "2|Ann||1| / 3|Bob||1|"},
	{name: "pasted spaces", text: "email\n\u00a0a@x.org\u200b \n", want: "2||a@x.org|1|"},
	{name: "thousands that are plain", text: "name;weight\nAnn;1\u202f200\nBob;1'200.00", want: "2|Ann||1200| / 3|Bob||1200|"},
	{name: "namesakes with addresses", text: "name,email\nAnn,a@x.org\nAnn,b@x.org\nBob,", want: "2|Ann|a@x.org|1| / 3|Ann|b@x.org|1| / 4|Bob||1|"},
	{name: "a bare list", text: "a@x.org\nb@x.org\n", want: "1||a@x.org|1| / 2||b@x.org|1|"},
	{"chosen by heading", "Mitglied;Anteile\nAnn;7", roll.Choice{Name: "mitglied", Weight: "Anteile"}, "2|Ann||7|"},
	{"chosen by number", "Big,10\nSmall,1", roll.Choice{NoHeader: true, Name: "1", Weight: "2"}, "1|Big||10| / 2|Small||1|"},
	{"a weight that is not one", "name,weight\nAnn,61.5", roll.Choice{Weight: roll.None}, "2|Ann||1|"},
}

// Each group takes more memory than a voter does, and 180,000 took a console past 256 MiB.
func TestAColumnWithFarTooManyGroupsIsRefused(t *testing.T) {
	var text strings.Builder
	text.WriteString("email,group\n")
	for i := range 10_001 {
		fmt.Fprintf(&text, "v%d@example.org,%[1]d\n", i)
	}
	if _, err := read(text.String(), roll.Choice{}); err == nil || !strings.Contains(err.Error(), "over 10000 groups") {
		t.Errorf("got %v", err)
	}
}

func TestWhatSpreadsheetsWrite(t *testing.T) {
	for _, test := range accepted {
		voters, err := read(test.text, test.choice)
		if got := describe(voters); err != nil || got != test.want {
			t.Errorf("%s: got %q and %v, want %q", test.name, got, err, test.want)
		}
	}
}

var refused = []struct {
	text   string
	choice roll.Choice
	rows   []int
	says   string
}{
	{text: "email\nann@x.org\nb@x.org\n Ann@X.org \n", rows: []int{4}, says: "also in row 2"},
	{text: "email\nzoë@x.org\nzoe\u0308@x.org\n", rows: []int{3}, says: "also in row 2"},
	{text: "email\nann @x.org\nAnn <a@x.org>\na\u200bnn@x.org\nann\n", rows: []int{2, 3, 4, 5}, says: "not an email address"},
	{text: "name\nAnn Lee\nann  lee\n", rows: []int{3}, says: "also in row 2"},
	{text: "Big,10\nSmall,1\n", rows: []int{1}, says: "header or a voter"},
	{text: "Big,2\nSmall,1\n", choice: roll.Choice{Name: "1", Weight: "2"}, rows: []int{1}, says: "header or a voter"},
	{text: "Members 2030\nname\nAnn\n", rows: []int{1}, says: "headings seem to be in row 2"},
	{text: "a@x.org,10\nb@x.org,1\n", rows: []int{1}, says: "which column"},
	{text: "Member,weight\nAnn,1\n", rows: []int{1}, says: "which column"},
	{text: "name,email;weight\n", rows: []int{1}, says: "separates"},
	{text: "email,Email,name\na@x.org,b@x.org,Ann", rows: []int{1}, says: "could both be"},
	{text: "name,age\nAnn,3", choice: roll.Choice{Weight: "shares"}, rows: []int{1}, says: `no column "shares"`},
	{text: "name;weight\nAnn;1.000\nBob;1,000\nCy;12,500\n", rows: []int{2}, says: "thousands or decimals"},
	{text: "name;weight\nA;1,5\nB;0\nC;\nD;-1\nE;1E+06\nF;5%\nG;99999999999999999999\n", rows: []int{2, 3, 4, 5, 6, 7, 8}, says: "more than 0 decimals"},
	{text: "name,weight\nAnn,1,000\n", rows: []int{2}, says: "3 cells"},
	{text: "name\nBig,10\n", rows: []int{2}, says: "2 cells"},
	{text: "name,weight\nAnn,2\nTotal,2\n,2\nName,1\n", rows: []int{3, 4, 5}, says: "totals"},
	{text: "name,weight\nAnn,2\nBob,3\nTotal shares,9\nSumme:,9\nSous-total,9\nTotal for 2030,5\n", rows: []int{4, 5, 6, 7}, says: "totals"},
	{text: "name,weight\nAnn,2\nBob,3\nSuma,5\n", rows: []int{4}, says: "totals"},
	{text: "name\nAnn\n---\n", rows: []int{3}, says: "is no name"},
	{text: "name,weight\nAnn,1.23E+11\nBob,1.25E+01\n", rows: []int{2, 3}, says: "lost digits"},
	{text: "name\n\"A\nnn\"\n\"Bob\nCy\n", rows: []int{3}, says: "quote"},
	{text: "email\nzo\xeb@x.org\n", rows: []int{2}, says: "a guess"},
	{text: "PK\x03\x04", rows: []int{0}, says: "workbook"},
	{text: "n\x00a\x00m\x00e\x00", rows: []int{0}, says: "not text"},
	{text: "name\n", rows: []int{0}, says: "no voters"},
	{text: ",,\n", rows: []int{0}, says: "empty"},
}

func TestNothingIsGuessed(t *testing.T) {
	for _, test := range refused {
		voters, err := read(test.text, test.choice)
		problems, _ := errors.AsType[roll.Problems](err)
		var rows []int
		for _, problem := range problems {
			rows = append(rows, problem.Row)
		}
		if !slices.Equal(rows, test.rows) || !strings.Contains(err.Error(), test.says) {
			t.Errorf("%q gave %q and %+v, want %q in rows %v", test.text, describe(voters), []roll.Problem(problems), test.says, test.rows)
		}
	}
}

func TestARowThatMayBeTotalsIsPointedOut(t *testing.T) {
	for text, want := range map[string]int{
		"name,weight\nAnn,2\nTotal Energies,7\nBob,3\n":    1,
		"name,weight\nAnn,2\nBob,3\nI alt,5\n":             1,
		"name\nAnn\nBob\nSuma\nSoma De\n":                  2,
		"name,weight\nAnn,3\nSuma,2\nBo,4\nSoma De,12\n":   2,
		"name,weight\nSuma,5\n":                            1,
		"name,weight\nAnn,2\nBob,2\n":                      0,
		"name,weight\nAnn,2\nBob,3\nCy,5\nSumner,1\n":      0,
		"name,email,weight\nA,,2\nB,,3\nTotal,t@x.org,5\n": 0,
	} {
		voters, err := read(text, roll.Choice{})
		if got := voters.MayBeTotals(); err != nil || len(got) != want {
			t.Errorf("%q gave %v and %v, want %d", text, got, err, want)
		}
	}
}

// A spreadsheet that puts semicolons or tabs between cells puts no quotes around a comma.
func TestATitleMayHaveAComma(t *testing.T) {
	for _, separator := range []string{";", "\t"} {
		sheet, err := roll.Parse([]byte(strings.ReplaceAll("Members, January 2027;\n;\nName;Email\nAnn;\nLee, Bo;b@x.org\n", ";", separator)))
		if err != nil || sheet.Separator != separator {
			t.Errorf("got %+v and %v", sheet, err)
		}
	}
}

func TestTextThatIsLargerThanAnyRollIsRefused(t *testing.T) {
	if testing.Short() {
		t.Skip("this reads millions of cells")
	}
	t.Parallel()
	for name, text := range map[string]string{
		"countless rows":        strings.Repeat("a\n", 2<<20),
		"countless cells":       strings.Repeat("a"+strings.Repeat(",", 10_000)+"\n", 2000),
		"one vast row":          "name,email\na" + strings.Repeat(",", 1<<20),
		"one row of many lines": "name,email\n" + strings.Repeat("\"a\n\",", 1<<20),
	} {
		if _, err := roll.Parse([]byte(text)); err == nil || !strings.Contains(err.Error(), "too large") {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestAWorkbooksRowsMayBeRagged(t *testing.T) {
	sheet := roll.NewSheet([][]string{nil, {"Name", "Group", "Weight"}, {"Ann", "N", "2", "a note"}, {"Bob", "", "1"}, {"Cy", "N", "4"}})
	layout, _ := sheet.Layout(roll.Choice{})
	voters, err := sheet.Read(layout)
	if err != nil || voters[0].Row != 3 || voters.Weight() != 7 || !slices.Equal(voters.Groups(), []roll.Group{{Name: "N", Voters: 2, Weight: 6}, {Voters: 1, Weight: 1}}) {
		t.Errorf("got %q in groups %v, and %v", describe(voters), voters.Groups(), err)
	}
}

func FuzzRead(f *testing.F) {
	for _, test := range accepted {
		f.Add(test.text, test.choice.Name, test.choice.Weight, test.choice.NoHeader)
	}
	for _, test := range refused {
		f.Add(test.text, test.choice.Name, test.choice.Weight, test.choice.NoHeader)
	}
	f.Fuzz(func(t *testing.T, text, name, weight string, noHeader bool) {
		voters, err := read(text, roll.Choice{Name: name, Weight: weight, NoHeader: noHeader})
		if problems, _ := errors.AsType[roll.Problems](err); (len(problems) == 0) == (len(voters) == 0) {
			t.Fatalf("got %d voters and %v", len(voters), err)
		}
		seen := map[string]bool{"": true}
		for _, v := range voters {
			if seen[v.Key()] || v.Weight < 1 || v.Weight > roll.MaxWeight {
				t.Fatalf("accepted %+v", v)
			}
			seen[v.Key()] = true
		}
	})
}

// The weight is 1,200, with no quotes.
func TestAWeightWithACommaIsReadAsOne(t *testing.T) {
	t.Parallel()
	voters, err := read("email,weight,notes\nann@example.org,1,200,\nbob@example.org,800,\n", roll.Choice{})
	if err == nil {
		t.Errorf("a row of four cells under three headings is taken, with weight %d", voters[0].Weight)
	}
}

func TestAWeightWithACommaIsRefusedInTheFirstRowToo(t *testing.T) {
	voters, err := read("ann@example.org,1,200\nbob@example.org,800\n", roll.Choice{Email: "1", Weight: "2"})
	if err == nil || !strings.Contains(err.Error(), "1 or 1,200") {
		t.Errorf("got %q and %v", describe(voters), err)
	}
}

func TestLeavingOutAWorkbooksFirstRowFaultsNoOther(t *testing.T) {
	sheet := roll.NewSheet([][]string{{"Ann"}, {"Bob"}, {"Cy", "a note"}})
	sheet.Take([]int{1})
	if voters, err := sheet.Read(roll.Layout{Name: 1}); len(voters) != 2 {
		t.Error(err)
	}
}
