package plan

import (
	"strings"
	"testing"

	"github.com/quorumglass/quorumglass/internal/organiser/roll"
)

func TestAMajoritysBaseIsSignedIntoTheRequest(t *testing.T) {
	voters := roll.Roll{{Weight: 150}, {Weight: 250}, {Weight: 625}}
	for _, test := range []struct{ kind, of, present, want string }{
		{"motion", "", "", "At least 2/3 of the votes for and against"},
		{"motion", "Voting", "", "At least 2/3 of the votes for and against"},
		{"motion", "roll", "", "At least 2/3 of the 10.25 on the roll"},
		{"motion", "present", "7.75", "At least 2/3 of the 7.75 present or represented"},
		{"motion", "present", "", "needs their number"},
		{"motion", "present", "11", "the whole roll has only 10.25"},
		{"motion", "present", "50%", "not plainly a number"},
		{"motion", "", "4", "no motion has"},
		{"motion", "all", "", "none of voting, present, roll"},
		{"number", "roll", "", "only a motion can"},
	} {
		q := Question{Text: "Sell", Kind: test.kind, Majority: "2/3", MajorityOf: test.of}
		if test.kind == "number" {
			q.Max = new(uint32(5))
		}
		p := Poll{Closes: "1h", Present: test.present, Questions: []Question{q}}
		var got string
		if spec, err := p.Spec(voters, roll.Form{Decimals: 2}, nil); err != nil {
			got = err.Error()
		} else {
			for _, term := range Terms(spec, nil, voters.Size()) {
				got += term.Text + "\n"
			}
			if copied := Written(spec, nil)[0].MajorityOf; copied != test.of && test.of != "Voting" {
				t.Errorf("a copy of %+v has a majority of %q", test, copied)
			}
		}
		if !strings.Contains(got, test.want) {
			t.Errorf("%+v gives %s", test, got)
		}
	}
}
