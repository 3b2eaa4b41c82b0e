package actions

import (
	"slices"
	"strings"
	"testing"
)

func TestAnyChangeToALogIsFound(t *testing.T) {
	var log []Entry
	for i, roll := range []string{"club", "", "other", "club", "club"} {
		r := Record{Who: "ann", Roll: roll, Counts: Counts{Exported: 1 << i}}
		if i > 0 {
			r.Follows = []string{log[i-1].Digest}
		}
		log = append(log, New(r, "bo@example.org"))
	}
	whole := Summarise(slices.Values(log), "club")
	if whole.Fault != "" || whole.Exported != 1+2+8+16 || whole.Entries != 5 || whole.Digest != log[4].Digest {
		t.Fatalf("got %+v", whole)
	}
	for i := range log {
		for name, spoil := range map[string]func(l []Entry) []Entry{
			"deleted":    func(l []Entry) []Entry { return slices.Delete(l, i, i+1) },
			"reworded":   func(l []Entry) []Entry { l[i].Text = strings.Replace(l[i].Text, "ann", "eve", 1); return l },
			"renamed":    func(l []Entry) []Entry { l[i].Detail = "cy@example.org"; return l },
			"made anew":  func(l []Entry) []Entry { l[i].Who = "eve"; l[i] = New(l[i].Record, ""); return l },
			"moved":      func(l []Entry) []Entry { l[i], l[(i+1)%5] = l[(i+1)%5], l[i]; return l },
			"slipped in": func(l []Entry) []Entry { return slices.Insert(l, i, New(Record{Follows: l[i].Follows}, "")) },
		} {
			// A change at the very end leaves a sound chain, and shows only against a digest that somebody has kept.
			got := Summarise(slices.Values(spoil(slices.Clone(log))), "club")
			if got.Fault == "" && (i < len(log)-1 || got.Digest == whole.Digest) {
				t.Errorf("entry %d can be %s unseen", i, name)
			}
		}
	}
	log[1].Salt, log[1].Detail = "", ""
	if Summarise(slices.Values(log), "club") != whole {
		t.Error("erasing a name changes the log")
	}
}
