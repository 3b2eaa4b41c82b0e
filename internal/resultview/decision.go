package resultview

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/quorumglass/quorumglass/api"
	counting "github.com/quorumglass/quorumglass/internal/count"
	"github.com/quorumglass/quorumglass/internal/count/blt"
	"github.com/quorumglass/quorumglass/internal/crypto/question"
	"github.com/quorumglass/quorumglass/internal/display"
	"github.com/quorumglass/quorumglass/internal/net/client/observing"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

// A DecisionView is what a question decides. It is zero for one that only counts, and for any group's results.
type DecisionView struct {
	records.Declaration
	Majority string    `json:"majority,omitempty"`
	Base     *BaseView `json:"base,omitempty"`
	Seats    uint32    `json:"seats,omitempty"`
	Funds    uint64    `json:"funds,omitempty"`
	Rule     string    `json:"rule,omitempty"`
	// Moves says what each stage of a transferable vote did.
	Moves []string `json:"moves,omitempty"`

	decision    observing.Decision
	stages      StageTable
	LacksQuorum bool `json:"-"`
	// isInquorate is of the meeting's quorum, which does not enter the count.
	isInquorate bool
}

// A BaseView is what a motion's majority was measured against, if not the votes for and against.
type BaseView struct {
	// Of is "present" or "roll".
	Of string `json:"of"`
	// Weight is the organiser's figure, or that of the ballots if they weighed more.
	Weight json.Number `json:"weight"`
	// Given is the organiser's figure, if the ballots weighed more.
	Given json.Number `json:"given,omitempty"`
}

func newBaseView(result *observing.Result, base *api.Question_Base) *BaseView {
	if base == nil {
		return nil
	}
	_, cast := result.Turnout()
	decimals := counting.Decimals(result.Job.Spec().GetWeightDecimals())
	v := &BaseView{Of: strings.ToLower(strings.TrimPrefix(base.Of.String(), "OF_")), Weight: Weighed(base.Weight, decimals)}
	if cast > base.Weight {
		v.Weight, v.Given = Weighed(cast, decimals), v.Weight
	}
	return v
}

// words go on from "over half of".
func (v BaseView) words() string {
	whom := map[string]string{"present": "present", "roll": "on the roll"}[v.Of]
	if v.Given != "" {
		return fmt.Sprintf("the %s that voted, which is more than the %s %s by the organiser's count", v.Weight, v.Given, whom)
	}
	return fmt.Sprintf("the %s %s, by the organiser's count", v.Weight, whom)
}

func newDecisionViews(result *observing.Result) (views []DecisionView) {
	if result.IsOnlineOnly() {
		return nil
	}
	spec := result.Job.Spec()
	questions := Questions(spec)
	for i, d := range result.Decisions {
		q := questions[i]
		stages := StageTable{q.Options, d.Stages}
		views = append(views, DecisionView{
			Declaration: d.Declare(q.Options), Majority: q.Majority, Seats: q.Seats, Funds: q.Funds, Rule: q.Rule, Moves: stages.steps(),
			Base: newBaseView(result, spec.Questions[i].Base), decision: d, stages: stages, LacksQuorum: !result.QuorumMet(), isInquorate: result.Inquorate != "",
		})
	}
	return views
}

// Verdict puts the decision in a few lines, or in none if there is none.
func (v DecisionView) Verdict() (lines []string) {
	switch {
	case v.Carried == nil && v.Winners == nil:
		return nil
	case v.LacksQuorum && v.Carried != nil:
		return []string{"Not carried: the quorum was not met"}
	case v.LacksQuorum:
		return []string{"Nobody wins: the quorum was not met"}
	case v.Carried != nil:
		return []string{v.motionVerdict()}
	case v.Funds > 0:
		lines = append(lines, fmt.Sprintf("Funded: %s, for %d of %d", display.Count(len(v.Winners), "option"), v.Spent, v.Funds))
	case v.Spent > 0:
		lines = append(lines, "Funded: "+strings.Join(v.Winners, "; "))
	case len(v.Winners) > 0:
		lines = append(lines, "Elected: "+strings.Join(v.Winners, "; "))
	}
	switch {
	case v.TooManyTies:
		lines = append(lines, "Undecided, among too many ties to follow: "+strings.Join(v.Tied, "; "))
	case len(v.Tied) > 0:
		lines = append(lines, "Tied: "+strings.Join(v.Tied, "; "))
	case v.ByLot:
		lines = append(lines, "A tie was broken by lot")
	}
	return lines
}

func (v DecisionView) motionVerdict() string {
	verdict := "Not carried"
	if *v.Carried && v.isInquorate {
		verdict = "Carried, but the meeting lacked its quorum"
	} else if *v.Carried {
		verdict = "Carried"
	}
	if v.Base != nil {
		return fmt.Sprintf("%s: it needed %s of %s", verdict, cmp.Or(v.Majority, "over half"), v.Base.words())
	}
	if v.Majority == "" {
		return verdict
	}
	return fmt.Sprintf("%s: it needed a majority of %s", verdict, v.Majority)
}

// fate says in a word what became of an option, if it won or tied.
func (v DecisionView) fate(option int) string {
	won := slices.Contains(v.decision.Winners, option)
	switch {
	case v.Carried != nil && option == 0 && *v.Carried:
		return "carried"
	case v.Carried != nil && option == 0:
		return "not carried"
	case won && v.Funds > 0:
		return "funded"
	case won:
		return "elected"
	case slices.Contains(v.decision.Tied, option):
		return "tied"
	}
	return ""
}

// ErrNoBallots is why [WriteBLT] has nothing to write for a poll.
var ErrNoBallots = errors.New("has no question of the kind stv, and no other kind opens ballots")

// WriteBLT writes the ballots of a poll's question by transferable vote.
func WriteBLT(w io.Writer, result *observing.Result) error {
	spec := result.Job.Spec()
	index := question.IndexSTV(records.Questions(spec))
	if index < 0 {
		return fmt.Errorf("poll %d %w", result.Job.GetId(), ErrNoBallots)
	}
	q := spec.Questions[index]
	file := blt.File{Election: records.Election(q, result.Precincts), Names: q.Options, Title: q.Text}
	_, err := w.Write(file.Bytes())
	return err
}
