package seal_test

import (
	"strings"
	"testing"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/seal"
)

func TestEachTroubleWarnsAndNamesItsGateways(t *testing.T) {
	for want, troubles := range map[string][]*api.Trouble{
		"": nil,
		"were not running, at some time from a minute before the close: a.": {{Url: "a", Absent: true}},
		"be reached at some time from a minute before the close: a.":        {{Url: "a", Unreachable: true}},
		"given up, up to 5 in all, at these gateways: a, b.":                {{Url: "a", GivenUp: 2}, {Url: "b", GivenUp: 3}},
		"at the seal, up to 4 in all, at these gateways: b.":                {{Url: "b", Awaited: 4}},
	} {
		sealed := &api.Sealed{Troubles: troubles}
		signs := seal.Examine(&api.Job{Sealed: sealed}, nil)
		if said := strings.Join(signs.Record(), " "); signs.Possible() != sealed.Warns() || !strings.HasSuffix(said, want) {
			t.Errorf("%v is told as %q", troubles, said)
		}
	}
}
