package client

import (
	"testing"
)

func TestNoPageSkipsWhatFollowsAFullOne(t *testing.T) {
	for _, c := range []struct{ a, b, want VotedRows }{
		{VotedRows{Next: 5, More: true}, VotedRows{Next: 9}, VotedRows{Next: 5, More: true}},
		{VotedRows{Next: 5, More: true}, VotedRows{Next: 9, More: true}, VotedRows{Next: 5, More: true}},
		{VotedRows{Next: 5}, VotedRows{Next: 9, More: true}, VotedRows{Next: 9, More: true}},
		{VotedRows{Next: 5}, VotedRows{Next: 9}, VotedRows{Next: 9}},
	} {
		for _, got := range []VotedRows{joinRows(c.a, c.b), joinRows(c.b, c.a)} {
			if got.Next != c.want.Next || got.More != c.want.More {
				t.Errorf("%+v and %+v make %+v", c.a, c.b, got)
			}
		}
	}
}
