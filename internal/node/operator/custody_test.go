package operator

import (
	"testing"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

// Of members a, b and c, the first is leaving and the second stays. Its heirs are h and i.
func TestALeaverWaitsOnlyForWhatCanStillHappen(t *testing.T) {
	job := &api.Job{Drawn: &api.Drawn{Committee: []*api.Member{{Operator: []byte("a")}, {Operator: []byte("b")}, {Operator: []byte("c")}}}}
	heir := func(name string, whole bool) *api.Keeper {
		return &api.Keeper{Seat: 1, Operator: []byte(name), From: []byte("a"), Whole: whole}
	}
	b := func(whole bool) *api.Keeper { return &api.Keeper{Seat: 2, Operator: []byte("b"), Whole: whole} }
	for name, test := range map[string]struct {
		leaver, staying string
		keepers         records.Keepers
		done            bool
	}{
		"no heir":                            {"a", "b", records.Keepers{b(true)}, false},
		"an heir that lacks pieces":          {"a", "bh", records.Keepers{heir("h", false), b(true)}, false},
		"an heir that is away":               {"a", "b", records.Keepers{heir("h", true), b(true)}, false},
		"a keeper that lacks pieces":         {"a", "bh", records.Keepers{heir("h", true), b(false)}, false},
		"all who stay are whole":             {"a", "bh", records.Keepers{heir("h", true), b(true)}, true},
		"a member is back, and none can ask": {"a", "bch", records.Keepers{heir("h", true), b(true)}, true},
		"an heir, which has a seat to give":  {"h", "bc", records.Keepers{heir("h", true), b(true)}, false},
		"an heir that is being replaced":     {"h", "bi", records.Keepers{heir("i", false), b(true)}, false},
		"an heir that has been replaced":     {"h", "bi", records.Keepers{heir("i", true), b(true)}, true},
	} {
		c := custody{job: job, keepers: test.keepers, staying: map[string]uint64{}}
		for _, operator := range test.staying {
			c.staying[string(operator)] = 1
		}
		if done := c.exhausted([]byte(test.leaver)); done != test.done {
			t.Errorf("%s: done is %v", name, done)
		}
	}
}
