// Package resultview shows polls and their results as text, JSON, CSV and a printed report.
package resultview

import (
	"encoding/json"
	"fmt"
	"io"

	"github.com/quorumglass/quorumglass/api"
	counting "github.com/quorumglass/quorumglass/internal/count"
	"github.com/quorumglass/quorumglass/internal/display"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/client/observing"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
)

type Result struct {
	Poll      uint64            `json:"poll"`
	Title     string            `json:"title"`
	Voters    uint32            `json:"voters"`
	Ballots   uint32            `json:"ballots"`
	Weight    json.Number       `json:"weight"`
	Decimals  counting.Decimals `json:"weight_decimals,omitempty"`
	Quorum    json.Number       `json:"quorum,omitempty"`
	QuorumMet *bool             `json:"quorum_met,omitempty"`
	Questions []QuestionResult  `json:"questions"`
	// Inquorate is a console's sentence on a meeting that lacked its quorum.
	Inquorate string `json:"inquorate,omitempty"`
	// OnlineOnly says that the poll takes paper, and none has been added. Once it has, the figures above combine these two.
	OnlineOnly bool               `json:"online_only,omitempty"`
	Online     *Part              `json:"online,omitempty"`
	Paper      *Part              `json:"paper,omitempty"`
	Groups     []groupResult      `json:"groups,omitempty"`
	Trusted    []string           `json:"trusted"`
	Signers    []observing.Signer `json:"signers"`
	Moves      CloseMoves         `json:"close_moves,omitempty"`
	// ShutOut is nil unless voters may have been shut out.
	ShutOut *observing.ShutOut `json:"shut_out,omitempty"`
	Full    bool               `json:"full,omitempty"`
	// Unproved says that the proofs have outlived their retention, or were waived.
	Unproved bool `json:"unproved,omitempty"`
	// Locked tells a script, which sees no warning, that the result is not public yet. The console's saved copy outlives that, and leaves it out.
	Locked bool `json:"locked,omitempty"`

	shares  int
	Boxed   bool `json:"-"`
	margins []string
}

func New(result *observing.Result) Result {
	s := Summarize(result.Job)
	v := Result{Poll: s.Poll, Title: s.Title, Voters: s.Voters, Ballots: s.Ballots, Weight: s.Weight, shares: len(result.Job.GetShares())}
	v.Trusted, v.Signers, v.Unproved, v.Inquorate = result.Trusted, result.Signers, result.Unproved, result.Inquorate
	v.Full, v.Boxed, v.Moves = client.WasFull(result.Job), result.Job.Boxed(), organising.Moves(result.Job)
	if result.ShutOut.Possible() {
		v.ShutOut, v.margins = &result.ShutOut, marginsOf(result)
	}
	spec := result.Job.Spec()
	v.Decimals = counting.Decimals(spec.GetWeightDecimals())
	if v.OnlineOnly = result.IsOnlineOnly(); spec.GetQuorum() > 0 && !v.OnlineOnly {
		v.Quorum, v.QuorumMet = Weighed(spec.Quorum, v.Decimals), new(result.QuorumMet())
	}
	questions, weight := DescribeQuestions(spec, &api.Details{Conditions: result.Conditions}), result.Job.GetTurnout().GetWeight()
	if result.Paper != nil {
		v.Ballots, weight = result.Turnout()
		v.Weight = Weighed(weight, v.Decimals)
		v.addParts(result, questions)
	}
	v.Questions = newQuestionResults(questions, result.Questions, weight)
	for i := range v.Questions {
		v.Questions[i].isOnlineOnly = v.OnlineOnly
	}
	for i, decision := range newDecisionViews(result) {
		v.Questions[i].DecisionView = decision
	}
	for _, g := range result.Groups {
		v.Groups = append(v.Groups, groupResult{
			display.Plain(g.Breakdown), display.Plain(g.Name), g.Ballots, Weighed(g.Weight, v.Decimals), g.Withheld, newQuestionResults(questions, g.Questions, g.Weight),
		})
	}
	return v
}

// weighing goes on from a number of ballots, if they do not weigh just that.
func weighing(ballots uint32, weight json.Number) string {
	if string(weight) == fmt.Sprint(ballots) {
		return ""
	}
	return ", weighing " + string(weight)
}

func (v Result) QuorumNote() string {
	switch {
	case v.QuorumMet == nil:
		return ""
	case *v.QuorumMet:
		return fmt.Sprintf(" The quorum of %s was met.", v.Quorum)
	}
	return fmt.Sprintf(" The quorum of %s was not met, so nothing is decided.", v.Quorum)
}

func (v Result) WriteQuestions(w io.Writer, questions []QuestionResult) {
	for _, q := range questions {
		fmt.Fprintln(w)
		if q.Text != v.Title {
			fmt.Fprintln(w, q.Text)
		}
		q.WriteText(w)
	}
}

func (v Result) WriteText(w io.Writer) {
	fmt.Fprintf(w, "Poll %d: %s\n", v.Poll, v.Title)
	if note := v.PaperNote(); note != "" {
		fmt.Fprintln(w, note)
	}
	v.WriteQuestions(w, v.Questions)
	v.writeParts(w)
	for _, g := range v.Groups {
		fmt.Fprintf(w, "\nGroup %s: %s%s", g.label()+v.OfGroups(), display.Count(g.Ballots, "ballot"), weighing(g.Ballots, g.Weight))
		if g.Withheld {
			fmt.Fprint(w, ". Withheld, so that no result covers only a few voters")
		}
		fmt.Fprintln(w, ".")
		v.WriteQuestions(w, g.Questions)
	}
	fmt.Fprintf(w, "\n%d of %d voted (%.1f%%)", v.Ballots, v.Voters, 100*float64(v.Ballots)/float64(max(v.Voters, 1)))
	fmt.Fprintf(w, "%s.%s\n", weighing(v.Ballots, v.Weight), v.QuorumNote())
	v.Moves.WriteText(w)
	v.WriteShutOut(w)
	if v.Unproved {
		fmt.Fprintf(w, "Checked: only that the signed log has %s.\n", v.Proves())
		WriteTrusted(w, v.Trusted)
		fmt.Fprintln(w, `To check those too, give "quorumglass audit" an archive of the poll.`)
		return
	}
	fmt.Fprintf(w, "Checked: the signed log has %s, and %d proofs show them to be the decryption of its total.\n", v.Proves(), v.shares)
	WriteTrusted(w, v.Trusted)
	if v.Boxed {
		fmt.Fprintln(w, "The keepers' boxes signed for the total.")
	}
	WriteSigners(w, "These members signed for the ballots:", v.Signers)
	fmt.Fprintf(w, "To check those too: quorumglass audit %d\n", v.Poll)
}

// WriteShutOut puts the margins beside the signs, so that a reader can tell whether the missing ballots could matter.
func (v Result) WriteShutOut(w io.Writer) {
	if v.Full {
		fmt.Fprintln(w, client.FullNote)
	}
	if v.ShutOut == nil {
		return
	}
	WriteSigns(w, v.ShutOut.Sentences())
	for _, sentence := range v.margins {
		fmt.Fprintln(w, sentence)
	}
}

// WriteSigns writes sentences that may have gateways' URLs.
func WriteSigns(w io.Writer, sentences []string) {
	for _, sentence := range sentences {
		fmt.Fprintln(w, display.Plain(sentence))
	}
}
