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
