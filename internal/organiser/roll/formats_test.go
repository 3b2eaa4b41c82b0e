package roll_test

import (
	"fmt"
	"html"
	"strings"
	"testing"

	"github.com/quorumglass/quorumglass/internal/organiser/roll"
)

// formatted returns a sheet whose one voter has the same cell, in one format, under each heading.
func formatted(t *testing.T, code, cell string) *roll.Sheet {
	styles := `<s><numFmts><numFmt numFmtId="164" formatCode="` + html.EscapeString(code) + `"/></numFmts><cellXfs><xf/><xf numFmtId="164"/></cellXfs></s>`
	rows := "<w><row>" + cells("no", "zip", "group", "weight") + "</row><row>" + strings.Repeat(cell, 4) + "</row></w>"
	sheet, err := roll.Parse(styledWorkbookOf(styles, "<s/>", rows))
	if err != nil {
		t.Fatal(err)
	}
	return sheet
}

func number(stored string) string { return `<c s="1"><v>` + stored + "</v></c>" }

var everyUse = roll.Layout{Header: true, Member: 1, Postal: []int{2}, Group: 3, Weight: 4, Decimals: 3}

func TestAWorkbooksCellsAreReadAsTheyAreShown(t *testing.T) {
	for _, test := range []struct {
		code, cell, want string
		weight           uint64
	}{
		{"00000", number("2134"), "02134", 2134_000},
		{`"M-"0000`, number("40"), "M-0040", 40_000},
		{`\M\-0000`, number("123456"), "M-123456", 123456_000},
		{`00000\-0000`, number("21340001"), "02134-0001", 21340001_000},
		{`[<=99999]00000;00000\-0000`, number("2134"), "02134", 2134_000},
		{`[<=99999]00000;00000\-0000`, number("21340001"), "02134-0001", 21340001_000},
		{`[<=9999999]###\-####;\(###\)\ ###\-####`, number("6175550123"), "(617) 555-0123", 6175550123_000},
		{`"Ward "General`, number("3"), "Ward 3", 3_000},
		{`[Blue]00"/"000_)`, number("7012"), "07/012", 7012_000},
		{"0.00", number("1.1"), "1.10", 1_100},
		{"0.0#", number("1.5"), "1.5", 1_500},
		{"0", number("2.5"), "3", 2_500},
		{"[$€-407]#,##0.00", number("1234567.125"), "€1,234,567.13", 1234567_125},
		{"0.0%", number("0.125"), "12.5%", 125},
		{"0.00E+00", number("123456789"), "123456789", 123456789_000},
		{";;;", number("7"), "7", 7_000},
		{`"M-"@`, `<c s="1" t="inlineStr"><is><t>40</t></is></c>`, "M-40", 40_000},
		{"00000", `<c s="1" t="inlineStr"><is><t>40</t></is></c>`, "40", 40_000},
	} {
		voters, err := formatted(t, test.code, test.cell).Read(everyUse)
		want := roll.Voter{Row: 2, MemberNo: test.want, Group: test.want, Weight: test.weight, Profile: roll.Profile{Postal: test.want}}
		if err != nil || voters[0] != want {
			t.Errorf("%s in the format %s gives %+v, %v; want %+v", test.cell, test.code, voters, err, want)
		}
	}
}

func TestAFormatThatIsNotUnderstoodIsRefusedWhereItIsRead(t *testing.T) {
	for _, code := range []string{"# ?/?", "0.0,"} {
		if _, err := formatted(t, code, number("1.5")).Read(everyUse); !strings.Contains(fmt.Sprint(err), "cell A2 holds 1.5, and its format") {
			t.Errorf("%s gives %v", code, err)
		}
	}
}

func TestAnOlderRollKeepsItsNumbersAndGroups(t *testing.T) {
	sheet := formatted(t, `"M-"0000`, number("40"))
	sheet.DropFormats(everyUse)
	voters, err := sheet.Read(everyUse)
	if want := (roll.Voter{Row: 2, MemberNo: "40", Group: "40", Weight: 40_000, Profile: roll.Profile{Postal: "M-0040"}}); err != nil || voters[0] != want {
		t.Errorf("got %+v, %v", voters, err)
	}
	for _, test := range []struct {
		memberNo string
		asShown  bool
	}{{"40", false}, {"M-0040", true}} {
		if places, err := formatted(t, `"M-"0000`, number("40")).Pick(roll.Roll{{MemberNo: test.memberNo}}, roll.Columns{Member: "no", AsShown: test.asShown}); len(places) != 1 {
			t.Errorf("a list does not name member %s: %v", test.memberNo, err)
		}
	}
}
