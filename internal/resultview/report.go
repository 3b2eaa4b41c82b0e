package resultview

import (
	_ "embed"
	"fmt"
	"html/template"
	"io"
	"slices"
	"strings"

	"github.com/quorumglass/quorumglass/internal/crypto/question"
	"github.com/quorumglass/quorumglass/internal/display"
	"github.com/quorumglass/quorumglass/internal/net/client/observing"
	"github.com/quorumglass/quorumglass/internal/organiser/plan"
)

//go:embed report.html
var reportHTML string

// A reportRow is an option in the printable report.
type reportRow struct {
	Option, Figures string
	// Percent is its bar's length.
	Percent float64
}

// WriteReport writes a result as one HTML document, for printing.
func WriteReport(w io.Writer, result *observing.Result) error {
	return writeHTML(w, "poll", reportOf(result))
}

func writeHTML(w io.Writer, name string, data any) error {
	report, err := template.New("").Funcs(template.FuncMap{
		"headline": QuestionResult.headline,
		"label":    groupResult.label,
		"rows":     QuestionResult.reportRows,
		"matrix":   QuestionResult.matrixText,
		"stages":   QuestionResult.reportStages,
	}).Parse(reportHTML)
	if err != nil {
		return err
	}
	return report.ExecuteTemplate(w, name, data)
}

func reportOf(result *observing.Result) map[string]any {
	v, job := New(result), result.Job
	var shutOut strings.Builder
	v.WriteShutOut(&shutOut)
	return map[string]any{
		"Result": v, "Spec": job.Spec(), "ShutOut": shutOut.String(), "Revoked": job.GetFinal().GetRoll().GetRevoked(),
		"Trusted":  slices.DeleteFunc(slices.Clone(v.Trusted), func(what string) bool { return what == observing.TrustedPaper }), // which no audit confirms
		"Turnout":  fmt.Sprintf("%.1f%%", 100*float64(v.Ballots)/float64(max(v.Voters, 1))),
		"Weighing": weighing(v.Ballots, v.Weight), "Quorum": v.QuorumNote(),
		"Closed": display.LocalTime(display.LedgerTime(job.ClosesMs())), "Moves": v.Moves.Sentences(), "For": plan.DescribeElectorate(job.Spec()),
	}
}

func (q QuestionResult) reportRows() (rows []reportRow) {
	largest := int64(1)
	for _, o := range q.rows() {
		largest = max(largest, o.total)
	}
	for i, o := range q.rows() {
		row := reportRow{Option: o.Option, Percent: 100 * float64(max(o.total, 0)) / float64(largest)}
		if o.Mean != nil {
			row.Percent = 100 * *o.Mean / float64(q.rule.Max)
		}
		if q.Stages != nil {
			row.Figures = fmt.Sprint("first preferences: ", o.Total)
		} else if q.rule.Ranks() {
			row.Figures = fmt.Sprintf("place %d · Borda score %s", o.Place, o.Total)
		} else {
			row.Figures = strings.ReplaceAll(strings.Trim(q.describe(o), "\t █▏▎▍▌▋▊▉"), "\t", " · ")
		}
		row.Figures += strings.ReplaceAll(q.remarks(i), "\t", " · ")
		rows = append(rows, row)
	}
	return rows
}

// matrixText gives the counts of a scale's steps, a ranking's pairs or a transferable vote's stages, if there are any.
func (q QuestionResult) matrixText() string {
	var text strings.Builder
	switch q.rule.Kind {
	case question.Scale:
		q.writeMatrix(&text, q.Steps, func(option, step int) any { return q.Options[option].Counts[step] })
	case question.Ranking:
		q.writePairs(&text)
	}
	return text.String()
}

// reportStages has tables of cells, in which a long name wraps by itself. In lines of text it would push the figures out of their columns.
func (q QuestionResult) reportStages() map[string]any {
	if q.rule.Kind != question.STV {
		return nil
	}
	return map[string]any{"Steps": q.stages.numberedSteps(), "Tables": q.stages.tables()}
}
