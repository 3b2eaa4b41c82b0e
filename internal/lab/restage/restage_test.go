package restage

import (
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/internal/cli/devnet"
	"github.com/quorumglass/quorumglass/internal/cli/devnet/devnettest"
)

// These are made up.
var samples = []struct {
	extension, text, published string
	breakdowns                 []string
}{
	{extension: ".blt", text: "3 2\n5 1 3 0\n2 2 0\n1 3 0\n0\nAda\nBo\nCy\nWard\n", published: `{"winners": [1, 3], "quota": 3,
		"stages": [["5.00000", "2.00000", "1.00000"], ["3.00000", "2.00000", "3.00000"]]}`},
	{extension: ".toi", text: "# ALTERNATIVE NAME 1: Ada\n# ALTERNATIVE NAME 2: Bo\n# ALTERNATIVE NAME 3: Cy\n4: 1\n3: 2,{1,3}\n2: 3,2\n1: {1,3},2\n", published: `{"winners": [2]}`},
	{extension: ".pb", published: `{"winners": ["a", "c"]}`, text: "META\nkey;value\nbudget;100.5\nvote_type;ordinal\nmax_length;2\n" +
		"PROJECTS\nproject_id;cost;name\na;80;Park\nb;60;Library\nc;5;Benches\nVOTES\nvoter_id;vote\n1;a,b\n2;a,c\n3;b\n"},
	{extension: ".csv", breakdowns: []string{"age", "town"}, text: "weight,Q1,Q2_1,Q2_2,Q3_1,Q3_2,age,town\n" +
		strings.Repeat("0.75,a,1,NA,1,-1,old,X\n1.23456,b,2,3,1,1,young,X\n", 20)},
}

func TestEachFormatIsHeldAndComesOutAsPublished(t *testing.T) {
	binary := devnettest.Binary(t)
	network := devnettest.Start(t, devnet.Config{Binary: binary, Gateways: 2, Stakes: devnet.EqualStakes(4)})
	var polls sync.WaitGroup
	defer polls.Wait()
	for _, sample := range samples {
		stage := Stage{Network: network, Binary: binary, Dir: t.TempDir(), Committee: 3, Open: time.Minute, Log: t.Output()}
		election, err := parse(sample.extension, []byte(sample.text), sample.breakdowns)
		if err != nil {
			t.Fatal(err)
		}
		polls.Go(func() {
			result, err := stage.Hold(t.Context(), election)
			if err == nil && sample.published != "" {
				err = result.Compare([]byte(sample.published))
			}
			election.Voters = election.Voters[1:]
			switch {
			case err != nil:
				t.Errorf("%s: %v", sample.extension, err)
			case result.Released() != len(sample.breakdowns):
				t.Errorf("%s: %d groups are released", sample.extension, result.Released())
			case result.checkTotals(election) == nil || result.Compare([]byte(`{"winners": [1]}`)) == nil:
				t.Errorf("%s: the result passes for that of other ballots, or with other winners", sample.extension)
			}
		})
	}
}

func FuzzParse(f *testing.F) {
	for _, sample := range samples {
		f.Add(sample.extension, sample.text)
	}
	f.Fuzz(func(t *testing.T, extension, text string) {
		e, err := parse(extension, []byte(text), nil)
		for i := 0; err == nil && i < len(e.Voters); i++ {
			if len(e.Voters[i].Answers) != len(e.Questions) {
				t.Fatalf("voter %d has %d answers to %d questions", i, len(e.Voters[i].Answers), len(e.Questions))
			}
		}
	})
}
