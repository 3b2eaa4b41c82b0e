package roll_test

import (
	"archive/zip"
	"bytes"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"

	"github.com/quorumglass/quorumglass/internal/organiser/roll"
)

// examine reads a file as the command and the console do.
func examine(t *testing.T, file string, decided roll.Decisions) (roll.Roll, roll.Problems) {
	t.Helper()
	sheet, err := roll.Parse([]byte(file))
	if err != nil {
		t.Fatalf("%q: %v", file, err)
	}
	sheet.DropTitles()
	layout, err := sheet.Layout(roll.Choice{})
	if err != nil {
		t.Fatalf("%q: %v", file, err)
	}
	voters, err := sheet.Read(layout)
	if err != nil {
		t.Fatalf("%q: %v", file, err)
	}
	voters = voters.JoinGroups()
	return voters, sheet.Doubts(layout, voters, decided)
}

// cells writes a row's values for a workbook.
func cells(values ...string) string {
	return "<c><v>" + strings.Join(values, "</v></c><c><v>") + "</v></c>"
}

// withRows returns a workbook of names and groups, which has Ann and then these rows.
func withRows(rows string) string {
	return string(workbookOf("<s/>", "<w><row>"+cells("name", "group")+"</row><row>"+cells("Ann", "North")+"</row>"+rows+"</w>"))
}

func twoSheets(first, second string) string {
	return zipOf(map[string]string{
		"xl/workbook.xml":            `<w><sheets><sheet id="1" name="One"/><sheet id="2" name="Two"/></sheets></w>`,
		"xl/_rels/workbook.xml.rels": `<r><Relationship Id="1" Target="1.xml"/><Relationship Id="2" Target="2.xml"/></r>`,
		"xl/1.xml":                   "<w><row>" + cells(first) + "</row><row>" + cells("Ann") + "</row></w>",
		"xl/2.xml":                   "<w><row>" + cells(second) + "</row><row>" + cells("Bob") + "</row></w>",
	})
}

func zipOf(parts map[string]string) string {
	var data bytes.Buffer
	archive := zip.NewWriter(&data)
	for name, content := range parts {
		file, _ := archive.Create(name)
		io.WriteString(file, content)
	}
	archive.Close()
	return data.String()
}

func TestEachDoubtStandsUntilItIsDecided(t *testing.T) {
	weighed := roll.Decisions{WeightChosen: true}
	for _, test := range []struct {
		file, says string
		decided    roll.Decisions
	}{
		{"Name,E-mail,Voting weight\nAda,a@x.org,5\nBram,b@x.org,2\n", `column 3, "Voting weight", has numbers`, weighed},
		{"name;Anteil\nAda;12,5 %\nBram;n/a\n", `"Anteil"`, weighed},
		{"name;Tantièmes\nAda;125/1000\nBram;\n", `"Tantièmes"`, weighed},
		{"name;Capital\nAda;€1.200,50\nBram;100 shares\n", `"Capital"`, weighed},
		{"name;Part\nAda;12.5025%\nBram;87.4975%\n", `"Part"`, weighed},
		{"name;Units\nAda;1,200.5025\n", `"Units"`, weighed},
		{"name;Part\nAda;125 / 1000\n", `"Part"`, weighed},
		{"name;Capital\nAda;CHF 500\n", `"Capital"`, weighed},
		{"name;Area\nAda;85 m²\nBram;120m²\n", `"Area"`, weighed},
		{"name;Stimmrecht\nAda;5 Stimmen\nBram;1 Stimme\nChen;2\n", `"Stimmrecht"`, weighed},
		{"name;Proxies\nAda;-\nBram;–\nChen;2\n", `"Proxies"`, weighed},
		{"name;Shares\nAda;٥\n", `"Shares"`, weighed},
		{"name;Shares\nAda;'5\n", `"Shares"`, weighed},
		{withRows(`<row ht="0.0">` + cells("Bo") + "</row>"), "row 3: it is hidden", roll.Decisions{HiddenRows: roll.Keep}},
		{"name,weight,Weight in 2030\nAda,1,2\n", `"Weight in 2030"`, weighed},
		{withRows("<row>" + cells("Bo", "North") + "<c><f>A1*2</f></c></row>"), "column 3 has numbers", weighed},
		{withRows(`<row hidden="1">` + cells("Bo") + `</row><row ht="0">` + cells("Cy") + "</row>"), "row 3: it is hidden, by a filter or by hand (the first of 2", roll.Decisions{HiddenRows: roll.Keep}},
		{twoSheets("name", "name"), `the sheet "Two"`, roll.Decisions{FirstSheet: true}},
		{"name,weight\nAnn,2\nBob,3\nI alt,5\n", `row 4: "I alt", with weight 5, may be a row of totals`, roll.Decisions{NoTotals: true}},
		{"name,group\nAnn,Québec\nBob,quebec\n", `"quebec" may be the same as "Québec" in row 2`, roll.Decisions{GroupsAsWritten: true}},
		{"name,group\nAnn,North-East\nBob,North East\n", "may be the same", roll.Decisions{GroupsAsWritten: true}},
	} {
		if _, doubts := examine(t, test.file, roll.Decisions{}); len(doubts) != 1 || !strings.Contains(doubts[0].String(), test.says) {
			t.Errorf("want the one doubt %q, got %v", test.says, []roll.Problem(doubts))
		}
		if _, doubts := examine(t, test.file, test.decided); doubts != nil {
			t.Errorf("%+v leaves %v", test.decided, doubts)
		}
	}
}

func TestWeightsWithAUnitOfTwoWordsGoUnread(t *testing.T) {
	for _, rows := range []string{"Ada,500 ordinary shares\nBram,20 preference shares\n", "Ada,80 square metres\nBram,1 square metre\n"} {
		if _, doubts := examine(t, "name,Holding\n"+rows, roll.Decisions{}); doubts == nil {
			t.Errorf("everyone weighs 1, and nothing is asked of %q", rows)
		}
	}
}

func TestAPlainRollRaisesNoDoubt(t *testing.T) {
	for _, file := range []string{
		"name,street,joined,born\nAnn,1 High Street,2021-03-04,01.02.1980\nBob,2 Lane,2020-01-01,3/4/1975\n",
		"name,group\nA,Ward 1-2\nB,Ward 12\nC,A-\nD,A\nE,A+\n",
		"serial,name,weight\n0,Ann,1\n1,Bob,1\n",
		twoSheets("name", "Notes"),
		withRows(`<row hidden="1"/><row hidden="0">` + cells("Bo", "North") + "</row>"),
		withRows("<row>" + cells("Bo") + `<c t="str"><f>""</f><v></v></c></row>`),
	} {
		if _, doubts := examine(t, file, roll.Decisions{}); doubts != nil {
			t.Error(doubts)
		}
	}
}

func TestACellWithNoValueIsNamed(t *testing.T) {
	for file, says := range map[string]string{
		withRows("<row>" + cells("Bo") + `<c t="e"><f>X()</f><v>#N/A</v></c></row>`): `cell B3 has the error "#N/A"`,
		withRows(`<row><c t="e"><v>#REF!</v></c></row>`):                             `cell A3 has the error "#REF!"`,
		withRows("<row>" + cells("Bo") + "<c><f>B2</f><v/></c></row>"):               "cell B3 has a formula with no saved value",
		withRows("<row><c><f>Z9</f></c></row>"):                                      "cell A3 has a formula with no saved value",
		"name;group\nAnn;#NV\n":                                                      "cell B2",
		"name;group\nAnn;#I/T\n":                                                     "cell B2",
		"name;group\nAnn;#N.D.\n":                                                    "cell B2",
		"name;group\nAnn;#n/a\n":                                                     "cell B2",
		"name;group\nAnn;#YOK\n":                                                     "cell B2",
		"name;group\nAnn;#Error\n":                                                   "cell B2",
		"name\n#¡REF!\n":                                                             "cell A2",
		"name,group\nAnn,Err:502\n":                                                  "cell B2",
	} {
		if voters, err := read(file, roll.Choice{}); !strings.Contains(fmt.Sprint(err), says) {
			t.Errorf("want %q, got %q and %v", says, describe(voters), err)
		}
	}
}

func TestAZeroThatWasNeverCalculatedIsNoValue(t *testing.T) {
	for settings, refused := range map[string]bool{`<calcPr fullCalcOnLoad="1"/>`: true, `<calcPr/>`: false} {
		_, err := read(zipOf(map[string]string{
			"xl/workbook.xml":            `<w><sheets><sheet id="1"/></sheets>` + settings + "</w>",
			"xl/_rels/workbook.xml.rels": `<r><Relationship Id="1" Target="1.xml"/></r>`,
			"xl/1.xml":                   "<w><row>" + cells("name", "group") + "</row><row>" + cells("Ann") + "<c><f>Z9</f><v>0</v></c></row></w>",
		}), roll.Choice{})
		if (err != nil) != refused || refused && !strings.Contains(err.Error(), "cell B2 has a formula with no saved value") {
			t.Errorf("with %s: %v", settings, err)
		}
	}
}

func TestARollReadsAlikeHoweverItIsTyped(t *testing.T) {
	const clean = "name;weight;group\nAda;1200;Québec\nBram;1;Québec\nChen;2;North\n"
	want, _ := examine(t, clean, roll.Decisions{})
	for _, change := range [][2]string{
		{"Québec", "Québec."}, {"Québec", "Que\u0301bec"}, {"Québec", "QUÉBEC"}, {"Québec", "québec"}, {"Québec", "Ｑｕéｂｅｃ"},
		{"1200", "1.200E+03"}, {"1200", "1,20000E+03"}, {"1200", "１２００"},
		{"group", "Group:"}, {"weight", "ｗｅｉｇｈｔ"}, {"name", "Our members\n\nname"},
	} {
		got, doubts := examine(t, strings.Replace(clean, change[0], change[1], 1), roll.Decisions{})
		if doubts != nil || !slices.EqualFunc(got, want, func(a, b roll.Voter) bool { a.Row = b.Row; return a == b }) {
			t.Errorf("with %q: got %q and %v", change[1], describe(got), []roll.Problem(doubts))
		}
	}
	if got, _ := examine(t, "Our members\nEmail\na@x.org\n", roll.Decisions{}); describe(got) != "3||a@x.org|1|" {
		t.Errorf("a title above one column gives %q", describe(got))
	}
	if late := (roll.Voter{Group: "north."}).SpeltAs(want.GroupNames()); late.Group != "North" {
		t.Error("a latecomer's spelling finds no group")
	}
}

func TestNobodyIsDroppedOrMadeUpInSilence(t *testing.T) {
	for file, want := range map[string]string{
		"email\tstreet\na@x.org\t\"\nb@x.org\tHigh St\nc@x.org\t\"\n":                    "runs on to the next quote",
		"name,street,town\nAnn,\",York\nBo,\",Hull\n":                                    "runs on to the next quote",
		"name,email\nAnn,a@x.org\n#SAKNAS,\n":                                            "has the error",
		"name,email,weight\nAnn,a@x.org,2\nBo,b@x.org,3\nIs-gyfanswm,,5\nCy,c@x.org,4\n": `"Is-gyfanswm", with weight 5, may be`,
		"name,weight\nNorth,5\nAnn,2\nBo,3\nSouth,11\nCy,4\nDi,7\n":                      `"North", with weight 5, may be`,
		twoSheets("Member", "Member"):                                                    `the sheet "Two"`,
		"name,address\nAnn,\"1 High St\nYork, UK\"\n":                                    "<nil> []",
		"name,weight\nAnn,1\nBo,1\nCy,2\nDi,1\nEd,1\nFay,1\n":                            "<nil> []",
	} {
		var doubts []roll.Problem
		sheet, err := roll.Parse([]byte(file))
		if err == nil {
			layout, unclear := sheet.Layout(roll.Choice{})
			if unclear != nil {
				layout.Name = 1
			}
			var voters roll.Roll
			voters, err = sheet.Read(layout)
			doubts = sheet.Doubts(layout, voters, roll.Decisions{})
		}
		if got := fmt.Sprintln(err, doubts); !strings.Contains(got, want) {
			t.Errorf("%.80q gives %s, want %s", file, got, want)
		}
	}
}

func TestAWorkbooksNumbersAreReadAsTyped(t *testing.T) {
	sheet, err := roll.Parse(workbookOf("<s/>", "<w><row>"+cells("Ann", "7.0000000000000007E-2", "1.1000000000000001")+"</row><row>"+cells("Bo", "1.125", "2")+"</row></w>"))
	if err != nil {
		t.Fatal(err)
	}
	got, err := sheet.Read(roll.Layout{Name: 1, Weight: 2, Group: 3, Decimals: 3})
	if want := (roll.Roll{{Row: 1, Name: "Ann", Weight: 70, Group: "1.1"}, {Row: 2, Name: "Bo", Weight: 1125, Group: "2"}}); !slices.Equal(got, want) {
		t.Errorf("got %v, %v", got, err)
	}
}
