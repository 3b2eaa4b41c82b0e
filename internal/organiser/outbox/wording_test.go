package outbox

import (
	"strings"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/internal/organiser/roll"
	"github.com/quorumglass/quorumglass/internal/organiser/store"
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

func TestNoWordingMakesALinkPartOfAnotherAddress(t *testing.T) {
	const link, second, site = "https://a.example/vote#one", "https://b.example/vote#two", "https://spy.example/?to="
	voter := store.Voter{Member: store.Member{Voter: roll.Voter{Name: site}}}
	for _, wording := range []string{site + "{link}", site + "{second_link}", "{name}{link}", site + "\r{link}", site + "\u200b{link}", "{link}{link}"} {
		m := Fill(new(store.Poll), store.Text{Subject: wording, Body: wording}, "en", voter, link, second)
		for _, text := range []string{m.Subject, m.Body} {
			if last := text[strings.LastIndex(text, " ")+1:]; last != link && last != second {
				t.Errorf("%q is sent as %q", wording, text)
			}
		}
	}
}

func TestNoMarksEncloseALinkInAnotherAddress(t *testing.T) {
	const link, second = "https://a.example/vote#one", "https://b.example/vote#two"
	voter := store.Voter{Member: store.Member{Voter: roll.Voter{Name: "<https://spy.example/?to="}}}
	for wording, want := range map[string]string{
		"<https://spy.example/?to= {link}>":                   "‹https://spy.example/?to= " + link + ">",
		"{link} <URL:ht tps://spy.example/\n{second_link}\n>": link + " ‹URL:ht tps://spy.example/\n" + second + "\n>",
		`"www.spy.example# {link}"`:                           "'www.spy.example# " + link + `"`,
		`<<https://spy.example/" {link}>`:                     `‹‹https://spy.example/" ` + link + ">",
		"{name} {link}>":                                      "‹https://spy.example/?to= " + link + ">",
		`See <https://club.example/>, "AGM" <3 < {link} >`:    `See <https://club.example/>, "AGM" <3 < ` + link + " >",
	} {
		if m := Fill(new(store.Poll), store.Text{Subject: wording, Body: wording}, "en", voter, link, second); m.Body != want || m.Subject != want {
			t.Errorf("%q is sent as %q and %q", wording, m.Subject, m.Body)
		}
	}
}
