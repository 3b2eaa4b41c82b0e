package moduletest

import (
	"fmt"
	"strings"
	"testing"

	"github.com/quorumglass/quorumglass/internal/count"
)

func TestAMotionInAnotherOrderIsRefusedAsInGo(t *testing.T) {
	isRefused := map[[3]string]bool{
		{"Against the sale", "For the sale", "Abstain"}: true,
		{"B) I vote no, keep it", "Sell", "Pass"}:       true,
		{"Reject the bid", "Accept the bid", "Pass"}:    true,
		{"No to the sale", "Yes to the sale", "Pass"}:   true,
		{"Accept the bid", "Reject the bid", "Pass"}:    false,
		{"Reject the bid", "Accept another", "Pass"}:    false,
		{"Do not approve it", "Approve it", "Pass"}:     true,
		{"I don’t agree", "I agree", "Don't know"}:      true,
		{"Not for the sale", "For the sale", "Pass"}:    true,
		{"Approve it", "Don't approve it", "Pass"}:      false,
		{"Do not reject it", "Reject it", "Pass"}:       false,
		{"Sell", "Sell", "Pass"}:                        true,
		{"For the sale", "Against the sale", "Abstain"}: false,
		{"No objection", "For another way", "Pass"}:     false,
	}
	for side, names := range count.SideNames {
		for name := range strings.SplitSeq(names, "|") {
			for place := range count.Sides {
				options := [3]string{"Sell", "Keep", "Pass"}
				options[place] = name
				isRefused[options] = place != side
			}
		}
	}
	var cases [][3]string
	for options := range isRefused {
		cases = append(cases, options)
	}
	for i, got := range ask[[]string](t, "motion", cases) {
		if want, inGo := isRefused[cases[i]], count.CheckSides(cases[i][:]); (got.Value == nil) != want || (inGo != nil) != want {
			t.Errorf("%q gives %v in Go, and %+v in JavaScript", cases[i], inGo, got)
		}
	}
}

func TestARefusedMotionIsToldHowToKeepItsOrder(t *testing.T) {
	const advice = `if the order is right, begin the first with "Yes," and the second with "No,"`
	refused, advised := []string{"Not for profit", "For profit", "Abstain"}, []string{"Yes, Not for profit", "No, For profit", "Abstain"}
	got := ask[[]string](t, "motion", [][]string{refused, advised})
	for _, refusal := range []any{count.CheckSides(refused), got[0]} {
		if !strings.Contains(fmt.Sprint(refusal), advice) {
			t.Errorf("the refusal is %v", refusal)
		}
	}
	if err := count.CheckSides(advised); err != nil || got[1].Value == nil {
		t.Errorf("%q gives %v in Go, and %+v in JavaScript", advised, err, got[1])
	}
}
