package roll_test

import (
	"strings"
	"testing"

	"github.com/quorumglass/quorumglass/internal/organiser/roll"
)

func TestWhichGroupsMayBeMisspelt(t *testing.T) {
	for want, pairs := range map[bool]string{
		true:  "Quebec/Qubec,Québec/QC,North/Nroth,North/N,North/orth,East/Eats,Quebec/Quebec Region,Saskatchewan/Saskachewen,Ward 1/Ward 01,Ward 1/1,Ward 1/Wrad 1,Север/Севр",
		false: "North/South,East/West,Northern/Southern,North Region/South Region,Ward 1/Ward 2,Ward 1/Ward 12,1/12,Zone A/Zone B,A/B,NY/NJ,Rail/Road,Quebec/Ontario,东区/西区",
	} {
		for pair := range strings.SplitSeq(pairs, ",") {
			if a, b, _ := strings.Cut(pair, "/"); roll.MayBeMisspelt(a, b) != want || roll.MayBeMisspelt(b, a) != want {
				t.Errorf("%s: want %v", pair, want)
			}
		}
	}
	for name, want := range map[string]bool{roll.NoGroup: true, "-": true, "?": true, "N/A": true, "NA": false, "Overseas": false} {
		if roll.NamesNoGroup(name) != want {
			t.Errorf("%s: want %v", name, want)
		}
	}
}
