package plan

import (
	"strings"
	"testing"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
)

// Six or more of 11 go with a chance of 0.000296 if each has 0.1, and of 0.01165 if each has 0.2.
func TestOddsIncludeLosingTheThreshold(t *testing.T) {
	odds := Odds(&api.JobSpec{Committee: 11, Threshold: 6}, keptBy("network", false, "A", "B", "C", "D"))
	for _, want := range []string{"If fewer than 6 are left", "1 chance in 3,300 if a tenth", "1 chance in 86 if a fifth"} {
		if !strings.Contains(odds, want) {
			t.Errorf("want %q in: %s", want, odds)
		}
	}
}

func TestTheOddsSayWhatRankingsAndBreakdownsReveal(t *testing.T) {
	sites := []*api.Breakdown{{Name: "site", Groups: []string{"north", "south"}}}
	const rankings, groups, cells = "ranking is published", "its voter's groups", "as few as 4"
	for spec, want := range map[*api.JobSpec]string{
		{}: "",
		{Questions: []*api.Question{{Kind: api.Question_KIND_STV}}}: rankings,
		{Breakdowns: sites}: groups,
		{Breakdowns: sites, UsedBreakdowns: []uint32{0}, GroupMinimum: 20, CellMinimum: 4}: groups + cells,
	} {
		spec.Committee, spec.Threshold = 3, 2
		for _, words := range []string{rankings, groups, cells} {
			if strings.Contains(Odds(spec, genesis.Keepers{}), words) != strings.Contains(want, words) {
				t.Errorf("%v has: %s", spec, Odds(spec, genesis.Keepers{}))
			}
		}
	}
}

// keptBy has a replica and an operator for each name, of which one that is empty is not given.
func keptBy(network string, partiesOnly bool, names ...string) genesis.Keepers {
	g, settings := &genesis.Genesis{Name: network, Signers: genesis.TwoThirds(len(names))}, genesis.Settings{PartiesOnly: partiesOnly}
	for i, name := range names {
		key := genesis.Hex{byte(i)}
		if g.Replicas = append(g.Replicas, genesis.Replica{Key: key}); name != "" {
			settings.Parties = append(settings.Parties, genesis.Party{Name: name, Replica: key, Operator: key})
		}
	}
	return g.KeepersUnder(settings)
}

func TestASmallNetworkIsToldInPartiesAndNotInChances(t *testing.T) {
	for _, c := range []struct {
		keepers   genesis.Keepers
		threshold uint32
		want      string
	}{
		{keptBy("n", true, "A", "B", "C", "D"), 2, "“A”, “B”, “C”, “D”. Any 2 of them"},
		{keptBy("n", true, "A", "B", "C", "D", "E"), 3, "Any 3 of them"},
		{keptBy("n", true, "A", "B", "C", "D", "E"), 4, "Any 3 of them"},
		{keptBy("n", true, "A", "B", "C", "D", "E"), 2, "Any 2 of them"},
		{keptBy("n", false, "A", "A", "B", "C"), 3, "“A”, “B”, “C”. One party by itself"},
		{keptBy("n", false, "A", "B", "C", ""), 3, "and by others"},
		{keptBy("n", false, "", "", "", ""), 3, "may all be one party"},
		{keptBy("n"+genesis.AloneMark, false, "A", "B", "C", "D"), 3, "founded alone"},
	} {
		if got := Odds(&api.JobSpec{Committee: 4, Threshold: c.threshold}, c.keepers); !strings.Contains(got, c.want) || strings.Contains(got, "chance") {
			t.Errorf("want %q and no chances in: %s", c.want, got)
		}
	}
}
