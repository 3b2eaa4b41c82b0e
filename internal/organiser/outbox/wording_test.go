package outbox

import (
	"strings"
	"testing"
	"time"
)

func TestARollCannotAddMarkup(t *testing.T) {
	const hostile = `<img src="//spy.example">{link}`
	got := asHTML([]string{"Dear {name} <3", "{link}", "Or:\n{second_link}"}, []string{"{name}", hostile}, hostile, "https://a.example/vote#one", "https://b.example/vote#two")
	for part, want := range map[string]int{
		"<img": 0, "&lt;3</p>": 1, `href="https://a.example/vote#one"`: 1, `href="https://b.example/vote#two"`: 1, "Or:<br>": 1, ">https://b.example</a>": 1,
	} {
		if strings.Count(got, part) != want {
			t.Errorf("want %s %d times in %s", part, want, got)
		}
	}
}

func TestADateInMailHasItsOffset(t *testing.T) {
	shanghai := time.Date(2027, time.March, 1, 4, 27, 0, 0, time.FixedZone("CST", 8*3600))
	if got := shanghai.Format(DateFormat); got != "Monday 1 March 2027 at 04:27 (UTC+08:00)" {
		t.Error(got)
	}
}
