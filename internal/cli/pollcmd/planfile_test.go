package pollcmd

import (
	"fmt"
	"strings"
	"testing"
)

func TestAPollsFileWithManyKeysGetsOneComplaint(t *testing.T) {
	var distinct strings.Builder
	for i := range 20_000 {
		fmt.Fprintf(&distinct, "k%d: a\n", i)
	}
	repeated := strings.Repeat("title: a\n", 300)
	for _, text := range []string{repeated, "title: a\n---\n" + repeated, distinct.String()} {
		if err := new(pollFlags).decode([]byte(text)); err == nil || len(err.Error()) > 200 {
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
	if err := new(pollFlags).decode([]byte(text.String())); err == nil || !strings.Contains(err.Error(), "its aliases repeat") {
		t.Errorf("it gave %.300v", err)
	}
}

func FuzzPollsFile(f *testing.F) {
	f.Add("title: Budget #2\nquestions:\n  - &q {text: Which?, options: [a, {text: b, cost: 010}]}\n  - <<: *q\n---\n")
	f.Add("closes: 1h\nquestions:\n  - text: >\n      Adopt?\n    options: [For, Against]\n    categories: {parks: {}}\n")
	f.Fuzz(func(t *testing.T, text string) {
		if err := new(pollFlags).decode([]byte(text)); err != nil && len(err.Error()) > 1000*(len(text)+1) {
			t.Errorf("%d bytes gave a complaint of %d", len(text), len(err.Error()))
		}
	})
}
