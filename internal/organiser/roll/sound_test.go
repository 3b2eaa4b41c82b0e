package roll_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/quorumglass/quorumglass/internal/organiser/roll"
)

func TestASoundRollNeedsNoDecision(t *testing.T) {
	for _, file := range []string{
		"name,weight\n田中,5\n株式会社総合計画,7\n佐藤,4\nTổng công ty Sông Đà,9\n",
		"name,email,weight\nAnn,a@x.org,1\nBob,b@x.org,1\nCy,,2\nDi,d@x.org,1\n",
		"name,address\nAnn,\"1 High St\nLeeds, LS1\nYorkshire, UK\"\nBob,York\nCy,Hull\nDi,Ely\n",
		"name,address\nAnn,\"1 High St,\nHeadingley,\nLeeds,\nUK\"\nBob,York\nCy,Hull\nDi,Ely\n",
		"name,email,note\nAnn,a@x.org,\"Away, so ask\nproxy@x.org\"\nBob,,\nCy,,\nDi,,\n",
		"name,email\n\"Smith, Ann\nc/o Bob\",a@x.org\nBob,b@x.org\nCy,\nDi,\n",
		"note,name\n\"Paid 1,200\nowes 3,5\",Ann\n,Bob\n,Cy\n,Di\n",
		"name\nAnn\n#ABC\nCy\nDi\n",
	} {
		if voters, doubts := examine(t, file, roll.Decisions{}); len(voters) != 4 || doubts != nil {
			t.Errorf("%q gives %d voters, and %v", file, len(voters), []roll.Problem(doubts))
		}
	}
}

func TestSmallWeightsAreSeldomTakenForSubtotals(t *testing.T) {
	random, doubted := rand.New(rand.NewPCG(1, 2)), 0
	for n := range 3000 {
		voters := make(roll.Roll, 60)
		for i := range voters {
			voters[i] = roll.Voter{Name: fmt.Sprint("Member ", i), Weight: 1 + random.Uint64N(3)}
			if random.IntN(3) < n%3 {
				voters[i].Email = "m@x.org"
			}
		}
		if voters.MayBeTotals() != nil {
			doubted++
		}
	}
	if t.Log(doubted); doubted > 3 {
		t.Errorf("%d of 3000 honest rolls are doubted", doubted)
	}
	if _, doubts := examine(t, "name,weight\nA,1\nB,1\nNorth,2\nC,1\nD,2\nSouth,3\n", roll.Decisions{}); doubts == nil {
		t.Error("small subtotals that divide the whole roll get passes")
	}
}

func TestStrayQuotesSwallowNoRowOfAnyWidth(t *testing.T) {
	for _, file := range []string{
		"name,email,note\nAnn,a@x.org,\"paid\nBob,b@x.org\nCy,c@x.org,late\"\nDi,d@x.org,\n",
		"name,email,note\nAnn,a@x.org,\"paid\nBob,b@x.org,late, twice\"\n",
		"name, email, note\nAnn, a@x.org, \"paid\nBob, b@x.org, late\"\n",
		"name,email\n\"Ann,a@x.org\nBob\",b@x.org\n",
		"name,weight,note\nAnn,1,\"paid\nBob,2\nCy,3,late\"\n",
		"name,note\nAnn,\"paid\nBob,late\"\n",
		"name,note\nAnn,\"paid\nBob,\nCy,late\"\n",
		"name,note\nAnn,\"paid\nBob\nCy,late\"\n",
		"name,weight\n\"Flat 1,5\nFlat 2\",7\n",
		"note,town,name,weight\n\"paid,York,Ann,2\nlate,Ely,Bob\",2\n",
		"name\n\"Ann\nBob\nCy\"\n",
	} {
		if _, err := roll.Parse([]byte(file)); !strings.Contains(fmt.Sprint(err), "runs on to the next quote") {
			t.Errorf("%q gives %v", file, err)
		}
	}
}

func TestThreeDecimalsAreReadOnlyByAStatedMark(t *testing.T) {
	const unclear = "thousands or decimals"
	for _, test := range []struct {
		separator, weights string
		mark               roll.Mark
		want               string
	}{
		{",", "1.250 2.500 1", "", unclear},
		{",", "1.250 2.500 1", roll.Point, "[1250 2500 1000]"},
		{";", "12,345 20 67,655", roll.Comma, "[12345 20000 67655]"},
		{",", "1,250 2,500 1", "", unclear},
		{";", "1.250 2.500 1", "", unclear},
		{"\t", "1.250 2.500 1", "", unclear},
		{",", "1.234 350", "", unclear},
		{",", "1.200 50", "", unclear},
		{",", "1.200 1.200.000", "", unclear},
		{",", "1,234.5 0.75 2,000,000", "", "[1234500 750 2000000000]"},
		{";", "1.234,5 0,75", "", "[1234500 750]"},
		{";", "1.234,5", roll.Point, "does not have the decimal mark"},
		{",", "1.000 5", "", unclear},
		{",", "1,200,000 1,200.5 1.200", roll.Point, "[1200000000 1200500 1200]"},
	} {
		file := "name" + test.separator + "weight\n"
		for i, weight := range strings.Fields(test.weights) {
			file += fmt.Sprintf("Flat %d%s%q\n", i, test.separator, weight)
		}
		sheet, err := roll.Parse([]byte(file))
		if err != nil {
			t.Fatal(err)
		}
		voters, err := sheet.Read(roll.Layout{Header: true, Name: 1, Weight: 2, Decimals: 3, Mark: test.mark})
		var weights []uint64
		for _, v := range voters {
			weights = append(weights, v.Weight)
		}
		if got := fmt.Sprint(weights, err); !strings.Contains(got, test.want) {
			t.Errorf("%q gives %s, want %s", file, got, test.want)
		}
	}
}

func TestALaterFileDoesNotLoseItsAddressesInSilence(t *testing.T) {
	sheet := roll.NewSheet([][]string{{"name", "email"}, {"Ann", "a@x.org"}})
	first := roll.Columns{Name: "name", Email: "work", Unread: []string{"email"}}
	if _, err := sheet.Layout(sheet.Like(first, roll.Choice{})); !strings.Contains(fmt.Sprint(err), `no column "work"`) {
		t.Errorf("got %v", err)
	}
}

func TestOneMailboxInTwoSpellingsIsARepeat(t *testing.T) {
	for _, again := range []string{"'m4@x.org'", "ｍ4@x.org"} {
		if _, err := read("email\nm4@x.org\n"+again, roll.Choice{}); !strings.Contains(fmt.Sprint(err), "is also in row 2") {
			t.Errorf("%s gives %v", again, err)
		}
	}
}

func TestNotesAndSummariesBesideAddressesAreNoSecondRoll(t *testing.T) {
	sheetOf := func(text string) string {
		var rows string
		for row := range strings.SplitSeq(text, ";") {
			rows += "<row>" + cells(strings.Split(row, ",")...) + "</row>"
		}
		return "<w>" + rows + "</w>"
	}
	for second, isDoubted := range map[string]bool{
		"Branch,Count,Share;North,1,50;South,1,50":         false,
		"Branch name,Count;North,1;South,1":                false,
		"Company name,Acme;Registered address,High Street": false,
		"Member,Street;Bob,High Street":                    true,
		"Member name,Postal address;Bob,High Street":       true,
		"Tenant name,Address;Bob,High Street":              true,
		"Owner,Address;Bob,High Street":                    true,
		"Surname,Town;Lee,York":                            true,
	} {
		_, doubts := examine(t, zipOf(map[string]string{
			"xl/workbook.xml":            `<w><sheets><sheet id="1" name="One"/><sheet id="2" name="Two"/></sheets></w>`,
			"xl/_rels/workbook.xml.rels": `<r><Relationship Id="1" Target="1.xml"/><Relationship Id="2" Target="2.xml"/></r>`,
			"xl/1.xml":                   sheetOf("Member,Email,Branch;Ann,a@x.org,North"),
			"xl/2.xml":                   sheetOf(second),
		}), roll.Decisions{})
		if (doubts != nil) != isDoubted {
			t.Errorf("%s gives %v", second, []roll.Problem(doubts))
		}
	}
}

func TestASoundRowIsNoRepeatOfABadOne(t *testing.T) {
	_, err := read("email,weight\na@x.org,\nb@x.org,1\na@x.org,1\na@x.org,\na@x.org,1\n", roll.Choice{})
	problems, _ := errors.AsType[roll.Problems](err)
	var rows []int
	for _, problem := range problems {
		rows = append(rows, problem.Row)
	}
	if fmt.Sprint(rows) != "[2 5 5 6]" {
		t.Errorf("rows %v are bad: %v", rows, err)
	}
}

func TestASummaryOfMembersByAddressIsNoSecondRoll(t *testing.T) {
	for _, sheet := range []struct {
		headings, row []string
		isRoll        bool
	}{
		{[]string{"Branch", "Address", "Members"}, []string{"North", "High Street", "1"}, false},
		{[]string{"Building", "Street address", "Owners"}, []string{"A", "High Street", "24"}, false},
		{[]string{"Action", "Owner", "Web address"}, []string{"Book the hall", "Bo", "example.org"}, false},
		{[]string{"Branch", "Address", "Members"}, []string{"North", "High Street", "Bo Lind"}, true},
		{[]string{"Branch", "Address", "Member"}, []string{"North", "High Street", "104"}, true},
	} {
		_, doubts := examine(t, zipOf(map[string]string{
			"xl/workbook.xml":            `<w><sheets><sheet id="1" name="One"/><sheet id="2" name="Two"/></sheets></w>`,
			"xl/_rels/workbook.xml.rels": `<r><Relationship Id="1" Target="1.xml"/><Relationship Id="2" Target="2.xml"/></r>`,
			"xl/1.xml":                   "<w><row>" + cells("Name", "Email") + "</row><row>" + cells("Ann", "a@x.org") + "</row></w>",
			"xl/2.xml":                   "<w><row>" + cells(sheet.headings...) + "</row><row>" + cells(sheet.row...) + "</row></w>",
		}), roll.Decisions{})
		if (doubts != nil) != sheet.isRoll {
			t.Errorf("%q over %q: the doubts are %v", sheet.headings, sheet.row, []roll.Problem(doubts))
		}
	}
}
