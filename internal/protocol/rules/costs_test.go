package rules_test

import (
	"testing"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/protocol/rules"
	"github.com/quorumglass/quorumglass/internal/protocol/rules/rulespb"
)

func TestLargeCostsNeedEdition4AndTheirRefusalsLast(t *testing.T) {
	const large = 1_000_000_001
	for name, q := range map[string]*api.Question{
		"a limit":            {Costs: []uint64{1, 2}, MaxCost: large},
		"a cost":             {Costs: []uint64{1, large}, MaxCost: 2},
		"a category's limit": {Costs: []uint64{1, 2}, Categories: []*api.Question_Category{{Options: []uint32{0}, MaxCost: large}}},
	} {
		w := boxedWorld(t, boxedGenesis())
		q.Options, q.Max = []string{"Pool", "Park"}, 2
		request := func() *rulespb.Command {
			spec := w.specV3()
			spec.Questions[0] = q
			return w.request("alice", spec)
		}
		early := request()
		for range 2 {
			if err := w.submit(early, 0).Err; api.ReasonOf(err) != api.Reason_REASON_INVALID_JOB || !rules.Lasts(err) {
				t.Errorf("%s, asked for under edition 3: %v", name, err)
			}
			w.must(&rulespb.Command{Kind: &rulespb.Command_Edition{Edition: &rulespb.Edition{Number: rules.FourthEdition}}})
		}
		w.pass(records.MaxLifetime)
		w.must(request())
	}
}
