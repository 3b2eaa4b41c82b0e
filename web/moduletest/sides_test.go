package moduletest

import (
	"slices"
	"strings"
	"testing"

	"github.com/quorumglass/quorumglass/internal/count"
)

func TestAMotionsSidesAreStatedAndNeverGuessed(t *testing.T) {
	type motion struct {
		Options []string `json:"options,omitempty"`
		For     string   `json:"for,omitempty"`
		Against string   `json:"against,omitempty"`
		Abstain string   `json:"abstain,omitempty"`
		// want is empty for a refusal.
		want string
	}
	listed := func(options string) motion { return motion{Options: strings.Split(options, "|")} }
	kept := func(options string) motion { return motion{Options: strings.Split(options, "|"), want: options} }
	motions := []motion{
		{want: "For|Against|Abstain"},
		{For: "Sell the hall", Against: "Keep the hall", want: "Sell the hall|Keep the hall|Abstain"},
		{For: "Not for profit", Against: "For profit", want: "Not for profit|For profit|Abstain"},
		{Abstain: "No opinion", want: "For|Against|No opinion"},
		{For: "Ja", Against: "Nein", Abstain: "Enthaltung", want: "Ja|Nein|Enthaltung"},
		{For: "No", Against: "Yes"},
		{For: "Sell", Against: "Sell"},
		{For: "Sell", Options: []string{"Yes", "No", "Abstain"}},
		kept("Yes|No|Abstain"),
		kept("FOR|against|Abstain"),
		kept("Yes, Not for profit|No, For profit|Abstain"),
		listed("No|Yes|Abstain"),
		listed("Yes|Abstain|No"),
		listed("Yes|No"),
		listed("Yes, now|No, never|Yes, later"),
		listed("Keep the hall|Sell the hall|Abstain"),
		listed("Not in favour of the sale|In favour of the sale|Abstain"),
		listed("I do not approve|I do approve|Abstain"),
		listed("We do not approve|We approve|Abstain"),
		listed("Nein|Ja|Enthaltung"),
	}
	for i, got := range ask[[]string](t, "motion", motions) {
		m := motions[i]
		inGo, err := count.MotionOptions(m.Options, [3]string{m.For, m.Against, m.Abstain})
		if err != nil {
			inGo = nil
		}
		if strings.Join(inGo, "|") != m.want || !slices.Equal(got.Value, inGo) {
			t.Errorf("%+v gives %q, %v in Go, and %+v in JavaScript", m, inGo, err, got)
		}
	}
}
