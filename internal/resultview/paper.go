package resultview

import (
	"encoding/json"
	"fmt"
	"io"

	"github.com/quorumglass/quorumglass/internal/display"
	"github.com/quorumglass/quorumglass/internal/net/client/observing"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

// A Part is the online ballots of a result that has paper, or the paper ones.
type Part struct {
	Ballots uint32      `json:"ballots"`
	Weight  json.Number `json:"weight"`
	// StruckOff is only the paper's. Those beyond its Ballots spoilt their papers, or gave none in this contest.
	StruckOff uint32 `json:"struck_off,omitempty"`
	// Proved is never true of paper.
	Proved    bool             `json:"proved"`
	Questions []QuestionResult `json:"questions"`

	name, rests string
}

// addParts is given a result that has paper.
func (v *Result) addParts(result *observing.Result, questions []Question) {
	online, paper := result.Job.GetFinal().GetTurnout(), result.Paper
	v.Online = &Part{
		Ballots: online.GetBallots(), Weight: Weighed(online.GetWeight(), v.Decimals), Proved: !result.Unproved,
		Questions: newQuestionResults(questions, paper.Online, online.GetWeight()), name: "Online", rests: "Proved",
	}
	if result.Unproved {
		v.Online.rests = "In the signed log, which no longer has their proofs"
	}
	v.Paper = &Part{
		Ballots: paper.Ballots, Weight: Weighed(paper.Weight, v.Decimals), StruckOff: paper.StruckOff,
		Questions: newQuestionResults(questions, paper.Questions, paper.Weight), name: "Paper",
		rests: fmt.Sprintf("Of %s struck off, none of whom voted online. The totals are the registrar's word, and are not proved", display.Count(paper.StruckOff, "member")),
	}
	for i, blank := range paper.Blanks {
		if q := &v.Paper.Questions[i]; q.Blank == "" && q.Asked == nil && records.MayBeBlank(result.Job.Spec().Questions[i]) {
			q.Blank, q.outcome.Blank = Weighed(blank, v.Decimals), blank
		}
	}
}

// Parts returns none unless paper has been added.
func (v Result) Parts() []*Part {
	if v.Paper == nil {
		return nil
	}
	return []*Part{v.Online, v.Paper}
}

// Heading names the part, and its turnout.
func (p Part) Heading() string {
	return fmt.Sprintf("%s: %s%s", p.name, display.Count(p.Ballots, "ballot"), weighing(p.Ballots, p.Weight))
}

// Rests says what its figures rest on.
func (p Part) Rests() string { return p.rests + "." }

// PaperNote says what the main figures are of, if the poll takes paper.
func (v Result) PaperNote() string {
	switch {
	case v.OnlineOnly:
		return "These are only the online ballots. The election takes paper too, and nothing is decided until that is added."
	case v.Paper != nil:
		return fmt.Sprintf("This combines %d online and %d on paper. Paper totals are not proved, and so neither are the combined ones.", v.Online.Ballots, v.Paper.Ballots)
	}
	return ""
}

// OfGroups follows a group's name, since paper is not divided by group.
func (v Result) OfGroups() string {
	if v.Paper == nil {
		return ""
	}
	return " (online only)"
}

// Proves names the figures that the log and its proofs are of.
func (v Result) Proves() string {
	if v.Paper == nil {
		return "these figures"
	}
	return "the online figures"
}

func (v Result) writeParts(w io.Writer) {
	for _, part := range v.Parts() {
		fmt.Fprintf(w, "\n%s. %s\n", part.Heading(), part.Rests())
		v.WriteQuestions(w, part.Questions)
	}
}

// addCounted adds a group's rows, with what they count and whether that is proved, if the poll takes paper.
func (s *resultSheet) addCounted(v Result, g groupResult, counted string, isProved bool) {
	first := len(s.rows)
	if s.addGroup(g); v.Paper == nil {
		return
	}
	for _, row := range s.rows[first:] {
		if row.labelled != nil {
			row.labelled["counted"], row.labelled["proved"] = counted, map[bool]string{true: "yes", false: "no"}[isProved]
		}
	}
}

// certifiedParts gives a question's online and paper totals, if they are few enough for one page.
func (v Result) certifiedParts(question int) string {
	if v.Paper == nil || len(v.Questions[question].Options) > mostCertifiedOptions {
		return ""
	}
	return fmt.Sprintf(". Online%s. Paper%s", v.Online.Questions[question].listedTotals(), v.Paper.Questions[question].listedTotals())
}
