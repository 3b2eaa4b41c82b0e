package roll_test

import (
	"errors"
	"strings"
	"testing"

	"github.com/quorumglass/quorumglass/internal/organiser/roll"
)

func readNumbered(text string, choice roll.Choice) (roll.Roll, error) {
	sheet, err := roll.Parse([]byte(text))
	if err != nil {
		return nil, err
	}
	choice.Member = "No"
	layout, err := sheet.Layout(choice)
	if err != nil {
		return nil, err
	}
	sheet.JoinNames(layout)
	voters, err := sheet.Read(layout)
	if doubts := sheet.Doubts(layout, voters, roll.Decisions{}); err == nil && doubts != nil {
		err = doubts
	}
	return voters, err
}

func TestAMemberNumberSurvivesASpreadsheet(t *testing.T) {
	key := func(number string) string { return roll.Voter{MemberNo: number}.Key() }
	for number, spellings := range map[string][]string{
		"004196": {"4196", "4196.0", "4196,00", "4,196", "4.196", "4 196", "4’196", "4,196.00", "'004196", `="004196"`, "4.196E+03", "４１９６"},
		"ab-7":   {"AB-7"},
		"0":      {"000"},
	} {
		for _, spelling := range spellings {
			if key(spelling) != key(number) {
				t.Errorf("%s is not %s", spelling, number)
			}
		}
	}
	for _, pair := range [][2]string{{"1.1", "1.10"}, {"1E0", "1"}, {"A01", "A1"}, {"10", "1"}, {"1.000", "1"}, {"1-2", "12"}} {
		if key(pair[0]) == key(pair[1]) {
			t.Errorf("%s is taken for %s", pair[0], pair[1])
		}
	}
}

func TestNumbersSayWhoIsWho(t *testing.T) {
	const text = "No,Vorname,Name,Email,Sprache,Straße,Ort,Mobil,link\n" +
		"007,Ann,Berg,home@example.org,DE,Am Kai 1,Kiel,+4917,secret\n8,Bo,Berg,home@example.org,fr_ca,,,,\n9,Ann,Berg,,English,,Ulm,,\n10,Ann,Berg,,,,,,\n"
	voters, err := readNumbered(text, roll.Choice{Name: "Vorname", Surname: "Name", Language: "Sprache", Postal: []string{"Straße", "Ort"}})
	if err != nil || len(voters) != 4 {
		t.Fatal(voters, err)
	}
	want := roll.Voter{Row: 2, Name: "Ann Berg", Email: "home@example.org", Weight: 1, MemberNo: "007", Profile: roll.Profile{Language: "de", Postal: "Am Kai 1\nKiel", Other: "Name\tBerg\nMobil\t+4917\n"}}
	if voters[0] != want || voters[1].Language != "fr-CA" || voters[2].Language != "en" || voters[2].Postal != "Ulm" {
		t.Errorf("got %+v", voters)
	}
	if _, err := roll.NewList(roll.Whole(voters, roll.Form{}), roll.Decisions{}); err != nil {
		t.Error(err)
	}
	if checked, err := want.Checked(); checked != want {
		t.Errorf("checking gives %+v, %v", checked, err)
	}
}

func TestABadNumberIsRefusedByItsRow(t *testing.T) {
	for row, want := range map[string]string{
		"007,Bo,":         "member number 007 is also in row 2",
		",Bo,":            "no member number",
		"-,Bo,":           "no member number",
		"1.23457E+15,Bo,": "has lost digits",
		"No,Name,":        "looks like a heading",
		"#REF!,Bo,":       "has the error",
		"8,Bo,Klingon":    "not the code of a language",
	} {
		_, err := readNumbered("No,Name,Lang\n7,Ann,en\n"+row+"\n", roll.Choice{Language: "Lang"})
		if problems, _ := errors.AsType[roll.Problems](err); len(problems) == 0 || problems[0].Row != 3 || !strings.Contains(problems[0].What, want) {
			t.Errorf("%s: got %v, want %q", row, err, want)
		}
	}
}
