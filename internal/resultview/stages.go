package resultview

import (
	"fmt"
	"io"
	"strings"

	counting "github.com/quorumglass/quorumglass/internal/count"
	"github.com/quorumglass/quorumglass/internal/display"
)

// A StageTable shows how a transferable vote was counted.
type StageTable struct {
	Candidates []string
	Stages     []counting.Stage
}

func (t StageTable) names(options ...int) string {
	names := make([]string, len(options))
	for i, option := range options {
		names[i] = display.Plain(t.Candidates[option])
	}
	return strings.Join(names, "; ")
}

// steps says what each stage did.
func (t StageTable) steps() []string {
	steps := make([]string, len(t.Stages))
	for i, stage := range t.Stages {
		switch stage.Step {
		case counting.FirstPreferences:
			steps[i] = "first preferences"
		case counting.Surplus:
			steps[i] = "the surplus of " + t.names(stage.Option)
		case counting.Surpluses:
			steps[i] = "the surpluses"
		case counting.Exclusion:
			steps[i] = t.names(stage.Option) + " is excluded"
		}
		if len(stage.Elected) > 0 {
			steps[i] += ". Elected: " + t.names(stage.Elected...)
		}
	}
	return steps
}

func (t StageTable) numberedSteps() []string {
	steps := t.steps()
	for i, step := range steps {
		steps[i] = fmt.Sprintf("Stage %d: %s", i+1, step)
	}
	return steps
}

// tables returns the totals as rows of cells, a few stages to a table. The first row and column have the labels.
func (t StageTable) tables() (tables [][][]string) {
	const stagesAcross = 5
	for from := 0; from < len(t.Stages); from += stagesAcross {
		row := func(label string, value func(stage int) any) []string {
			cells := []string{label}
			for stage := from; stage < min(from+stagesAcross, len(t.Stages)); stage++ {
				cells = append(cells, fmt.Sprint(value(stage)))
			}
			return cells
		}
		rows := [][]string{row("", func(stage int) any { return fmt.Sprint("Stage ", stage+1) })}
		for option := range t.Candidates {
			rows = append(rows, row(t.names(option), func(stage int) any { return t.Stages[stage].Totals[option] }))
		}
		tables = append(tables, append(rows, row("(quota)", func(stage int) any { return t.Stages[stage].Quota })))
	}
	return tables
}

func (t StageTable) WriteText(w io.Writer) {
	for _, step := range t.numberedSteps() {
		fmt.Fprintln(w, step)
	}
	for _, rows := range t.tables() {
		fmt.Fprintln(w)
		display.Table(w, func(w io.Writer) { writeCells(w, rows) })
	}
}

func writeCells(w io.Writer, rows [][]string) {
	var width int // one for all lines the points up
	for _, row := range rows {
		for _, cell := range row[1:] {
			width = max(width, len(cell))
		}
	}
	for _, row := range rows {
		fmt.Fprint(w, row[0])
		for _, cell := range row[1:] {
			fmt.Fprintf(w, "\t%*s", width, cell)
		}
		fmt.Fprintln(w)
	}
}
