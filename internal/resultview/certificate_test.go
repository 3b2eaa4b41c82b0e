package resultview

import (
	"encoding/json"
	"fmt"
	"reflect"
	"regexp"
	"strings"
	"testing"

	"github.com/quorumglass/quorumglass/internal/organiser"
)

// votesOf is one question of seven candidates, of whom the last has all the weight.
func votesOf(weight json.Number) []QuestionResult {
	q := QuestionResult{Text: "Chair", Kind: "pick", Blank: "0"}
	for _, name := range []string{"Ada", "Bram", "Chen", "Dara", "Eve", "Finn"} {
		q.Options = append(q.Options, optionResult{Option: name, Total: "0"})
	}
	q.Options = append(q.Options, optionResult{Option: "Gus <b>", Total: weight})
	return []QuestionResult{q}
}

func TestACertificateOfManyContestsAndCandidatesHasEveryTotal(t *testing.T) {
	result := Result{
		Ballots: 5, Weight: "12.5", Questions: votesOf("12.5"),
		Online: &Part{Ballots: 3, Weight: "10", Questions: votesOf("10")}, Paper: &Part{Ballots: 2, Weight: "2.5", Questions: votesOf("2.5")},
	}
	c := Certificate{Title: "Elections", Network: new(organiser.Network)}
	for poll := range uint64(30) {
		c.Contests = append(c.Contests, Certified{Poll: poll + 1, Title: fmt.Sprint("Office ", poll+1), Voters: 12, Ballots: 5, Schedule: result.Schedule()})
	}
	var page strings.Builder
	c.WriteText(&page)
	text := strings.Join(strings.Fields(regexp.MustCompile("<.*?>").ReplaceAllString(page.String(), " ")), " ")
	for _, want := range []string{"weighing 12.5", "Ballots 3 2 5 Their weight 10 2.5 12.5", "Votes, by weight Online Paper Combined Ada 0 0 0", "Gus &lt;b&gt; 10 2.5 12.5 (blank) 0 0 0"} {
		if got := strings.Count(text, want); got != len(c.Contests) {
			t.Errorf("%d contests have %q", got, want)
		}
	}
	saved, _ := json.Marshal(result)
	if read, err := ScheduleIn(saved); err != nil || !reflect.DeepEqual(read, result.Schedule()) {
		t.Errorf("a saved result gives %v, %v", read, err)
	}
}
