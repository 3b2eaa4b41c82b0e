package roll_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/quorumglass/quorumglass/internal/organiser/roll"
)

func TestTheWeightsOfOneAddressAreAddedUpOnlyOnRequest(t *testing.T) {
	const flats = "Flat 1,a@example.org,1.17,East;Flat 2,b@example.org,2,West;Flat 3,A@example.org,0.83,east"
	for _, test := range []struct {
		rows  string
		addUp bool
		want  string
	}{
		{flats, false, "row 3: A@example.org is also in row 1"},
		{flats, true, fmt.Sprint(roll.Roll{{Row: 1, Name: "Flat 1", Email: "a@example.org", Weight: 200, Group: "East"}, {Row: 2, Name: "Flat 2", Email: "b@example.org", Weight: 200, Group: "West"}})},
		{flats + ";Flat 4,b@example.org,1,East", true, "row 4: its weight cannot be added to that of row 2"},
		{flats + ";Flat 4,b@example.org,none,West", true, "row 4: the weight"},
		{flats + ";Flat 4,b@example.org,11258999068426,West", true, "add up to more than the limit"},
		{"Flat 1,,1,;Flat 1,,2,", true, `"Flat 1" is also in row 1`},
	} {
		var rows [][]string
		for row := range strings.SplitSeq(test.rows, ";") {
			rows = append(rows, strings.Split(row, ","))
		}
		voters, err := roll.NewSheet(rows).Read(roll.Layout{Name: 1, Email: 2, Weight: 3, Group: 4, Decimals: 2, AddUp: test.addUp})
		if got := fmt.Sprint(voters, err); !strings.Contains(got, test.want) {
			t.Errorf("%s gives %s, want %s", test.rows, got, test.want)
		}
	}
}

func TestAHoldersDetailsMayBeInAnyOfTheirRows(t *testing.T) {
	layout := roll.Layout{Header: true, Member: 1, Name: 2, Email: 3, Weight: 4, Postal: []int{5}, Language: 6, AddUp: true}
	sheet, _ := roll.Parse([]byte("no,name,email,weight,street,language,phone\n6,,,1200,,,\n6,Fay Or,fay@example.org,300,1 Elm St,fr,555\n6,\"OR, Fay\",Fay@example.org,1,2 Elm St,de,\n"))
	voters, err := sheet.Read(layout)
	want := roll.Voter{Row: 2, MemberNo: "6", Name: "Fay Or", Email: "fay@example.org", Weight: 1501, Profile: roll.Profile{Language: "fr", Postal: "1 Elm St", Other: "phone\t555\n"}}
	if doubts := sheet.Doubts(layout, voters, roll.Decisions{WeightChosen: true}); err != nil || voters[0] != want || doubts != nil {
		t.Errorf("got %+v, %v, and the doubts %v", voters, err, doubts)
	}
}

func TestRowsOfOneNumberThatNameTwoPeopleAreADoubt(t *testing.T) {
	layout := roll.Layout{Member: 1, Name: 2, Email: 3, Weight: 4, AddUp: true}
	for _, rows := range []string{
		"9,Ivy Ro,home@example.org,1\n09,Jon Su,home@example.org,2",
		"9,Ivy Ro,,1\n9,,ivy@example.org,2\n9,Ivy Ro,other@example.org,2",
	} {
		sheet, _ := roll.Parse([]byte(rows))
		voters, err := sheet.Read(layout)
		doubts, settled := sheet.Doubts(layout, voters, roll.Decisions{}), sheet.Doubts(layout, voters, roll.Decisions{OneHolder: true})
		if err != nil || len(doubts) != 1 || doubts[0].Doubt != roll.OtherHolder || settled != nil {
			t.Errorf("%q gives %v, the doubts %v, and then %v", rows, err, doubts, settled)
		}
	}
}
