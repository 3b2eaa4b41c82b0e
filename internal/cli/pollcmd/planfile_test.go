package pollcmd

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/quorumglass/quorumglass/internal/organiser/roll"
)

func TestAPollsFileWithManyKeysGetsOneComplaint(t *testing.T) {
	var distinct strings.Builder
	for i := range 20_000 {
		fmt.Fprintf(&distinct, "k%d: a\n", i)
	}
	repeated := strings.Repeat("title: a\n", 300)
	for _, text := range []string{repeated, "title: a\n---\n" + repeated, distinct.String()} {
		if err := decodeInto(new(pollFlags), []byte(text)); err == nil || len(err.Error()) > 200 {
			t.Errorf("%.30q gave %.300v", text, err)
		}
	}
}

func TestAliasesOfALargeMappingAreRefusedUndecoded(t *testing.T) {
	var text strings.Builder
	text.WriteString("questions: [&q {")
	for i := range 9000 {
		fmt.Fprintf(&text, "k%d: a, ", i)
	}
	text.WriteString("}" + strings.Repeat(", *q", 3000) + "]")
	if err := decodeInto(new(pollFlags), []byte(text.String())); err == nil || !strings.Contains(err.Error(), "its aliases repeat") {
		t.Errorf("it gave %.300v", err)
	}
}

func FuzzPollsFile(f *testing.F) {
	f.Add("title: Budget #2\nquestions:\n  - &q {text: Which?, options: [a, {text: b, cost: 010}]}\n  - <<: *q\n---\n")
	f.Add("closes: 1h\nquestions:\n  - text: >\n      Adopt?\n    options: [For, Against]\n    categories: {parks: {}}\n")
	f.Fuzz(func(t *testing.T, text string) {
		if err := decodeInto(new(pollFlags), []byte(text)); err != nil && len(err.Error()) > 1000*(len(text)+1) {
			t.Errorf("%d bytes gave a complaint of %d", len(text), len(err.Error()))
		}
	})
}

func TestASlipInAPollsFileIsNamed(t *testing.T) {
	for text, want := range map[string]string{
		`voters: "40"`:                "no quotes",
		"voters: 040":                 "leading zero",
		`shuffle: "true"`:             "no quotes",
		"questions:\n\t- text: Sell":  "line 2 is indented with a tab",
		"title:\u00a0Sell\nvoters: 4": "line 1 has a no-break space",
		"```yaml\ntitle: Sell\n```":   "line 1 is a Markdown fence",
	} {
		path := filepath.Join(t.TempDir(), "poll.yaml")
		if err := errors.Join(os.WriteFile(path, []byte(text), 0o600), new(pollFlags).load(path)); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("%q gives %v", text, err)
		}
	}
}

func TestAWordInAPollsFileMayHaveCapitals(t *testing.T) {
	var p pollFlags
	if err := decodeInto(&p, []byte("{tie-break: LOT, decimal-mark: Comma, hidden-rows: Skip, closes: 1h, questions: [{text: Sell, kind: Motion}]}")); err != nil {
		t.Fatal(err)
	}
	if spec, err := p.Preview(); !spec.GetTiesByLot() || p.DecimalMark != roll.Comma || p.HiddenRows != roll.Skip {
		t.Errorf("got %v, %v and %+v", spec, err, p.Decisions)
	}
}

func TestAPollsFileOfCountlessItemsIsRefusedUnparsed(t *testing.T) {
	text := "questions: [{options: [" + strings.Repeat("a,", 1<<20) + "b]}]"
	if err := decodeInto(new(pollFlags), []byte(text)); err == nil || !strings.Contains(err.Error(), "too large") {
		t.Errorf("it gave %.300v", err)
	}
}
