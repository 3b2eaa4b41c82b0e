package organiser

import (
	"reflect"
	"testing"

	"github.com/quorumglass/quorumglass/internal/organiser/roll"
)

func TestAnotherFileIsReadAsTheEarlierOneWas(t *testing.T) {
	parse := func(text string) *roll.Sheet {
		sheet, err := roll.Parse([]byte(text))
		if err != nil {
			t.Fatal(err)
		}
		return sheet
	}
	for name, test := range map[string]struct {
		earlier, later string
		chosen, want   roll.Layout
	}{
		"columns move": {
			"Email,Tongue,Branch\na@x.org,fr,N", "branch,Tongue,Email\nN,fr,a@x.org",
			roll.Layout{Header: true, Email: 1, Language: 2, Group: 3}, roll.Layout{Header: true, Email: 3, Language: 2, Group: 1},
		},
		"a weight stays unread": {
			"Email,Weight\na@x.org,2", "Email,Weight,Language\na@x.org,2,fr",
			roll.Layout{Header: true, Email: 1}, roll.Layout{Header: true, Email: 1, Language: 3},
		},
		"two columns with one heading move": {
			"Name,Address,Address\nAnn,1 High Street,Ely", "Unit,Name,Address,Address\nA,Ann,1 High Street,Ely",
			roll.Layout{Header: true, Name: 1, Postal: []int{2, 3}}, roll.Layout{Header: true, Name: 2, Postal: []int{3, 4}},
		},
		"there are no headings": {"a@x.org,N", "b@x.org,S", roll.Layout{Email: 1, Group: 2}, roll.Layout{Email: 1, Group: 2}},
		"headings are added":    {"a@x.org,N", "Name,Email\nBo,b@x.org", roll.Layout{Email: 1, Group: 2}, roll.Layout{Header: true, Email: 2, Name: 1}},
		"headings are dropped":  {"Email,Branch\na@x.org,N", "a@x.org,N", roll.Layout{Header: true, Email: 1, Group: 2}, roll.Layout{Email: 1}},
		"one address has two numbers": {
			"Name\nAnn", "Email,Member no\na@x.org,1\nA@x.org,2", roll.Layout{Header: true, Name: 1}, roll.Layout{Header: true, Email: 1},
		},
	} {
		later := parse(test.later)
		got := readAsBefore(guessReading("", later), Reading{Layout: test.chosen}, later.Rows[0], parse(test.earlier).Rows[0]).Layout
		if !reflect.DeepEqual(got, test.want) {
			t.Errorf("%s: got %+v", name, got)
		}
	}
}
