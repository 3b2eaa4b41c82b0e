package seal

import (
	"strings"
	"testing"

	"github.com/quorumglass/quorumglass/api"
)

func TestTheTwoKindsOfWarning(t *testing.T) {
	const oneOut = "One gateway was out"
	absent, unreachable := &api.Trouble{Url: "https://a", Absent: true}, &api.Trouble{Url: "https://b", Unreachable: true}
	for name, test := range map[string]struct {
		troubles []*api.Trouble
		served   uint32
		cutShort bool
		begins   string
	}{
		"one is absent":                      {[]*api.Trouble{absent}, 1, false, oneOut},
		"one cannot be reached":              {[]*api.Trouble{unreachable}, 3, false, oneOut},
		"and none is known to have served":   {[]*api.Trouble{absent}, 0, false, Doubt},
		"and time ran out":                   {[]*api.Trouble{absent}, 1, true, Doubt},
		"two are out":                        {[]*api.Trouble{absent, unreachable}, 1, false, Doubt},
		"one is out, and the cap is reached": {[]*api.Trouble{absent, {GivenUp: 2}}, 1, false, Doubt},
		"the one that is out counts a voter": {[]*api.Trouble{{Url: "https://a", Absent: true, GivenUp: 1}}, 1, false, "1 voter who came in time was not counted"},
		"two count voters":                   {[]*api.Trouble{{Url: "https://a", GivenUp: 2}, {Url: "https://b", Awaited: 10}, {GivenUp: 5}}, 0, true, "Up to 12 voters who came in time were not counted"},
	} {
		signs := Examine(&api.Job{Sealed: &api.Sealed{Troubles: test.troubles, CutShort: test.cutShort}, GatewaysServed: test.served}, nil)
		told, record := strings.Join(signs.Sentences(), " "), strings.Join(signs.Record(), " ")
		if !signs.Possible() || !strings.HasPrefix(told, test.begins) || !strings.HasPrefix(record, test.begins) || !strings.HasSuffix(signs.Clause(), "may have been shut out") {
			t.Errorf("%s: readers are told %q, and the record says %q", name, told, record)
		}
		if strings.Contains(told, "https://") != (test.begins == Doubt) || !strings.Contains(record, "https://") {
			t.Errorf("%s: gateways are named wrongly in %q, or in %q", name, told, record)
		}
		if strings.Contains(told, "its cap") != (signs.OverWeight > 0) {
			t.Errorf("%s: the cap is told of wrongly in %q", name, told)
		}
	}
	if signs := Examine(&api.Job{Sealed: new(api.Sealed), GatewaysServed: 2}, nil); signs.Headline()+signs.Clause() != "" || signs.Sentences() != nil {
		t.Errorf("a clean seal says %q", signs.Sentences())
	}
}
