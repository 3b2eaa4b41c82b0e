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

func (t StageTable) WriteText(w io.Writer) {
	for i, step := range t.steps() {
		fmt.Fprintf(w, "Stage %d: %s\n", i+1, step)
	}
	const stagesAcross = 5
	for from := 0; from < len(t.Stages); from += stagesAcross {
		fmt.Fprintln(w)
		display.Table(w, func(w io.Writer) { t.writeColumns(w, from, min(from+stagesAcross, len(t.Stages))) })
	}
}

func (t StageTable) writeColumns(w io.Writer, from, to int) {
	width := len(fmt.Sprint("Stage ", to)) // one for all lines the points up
	for _, stage := range t.Stages[from:to] {
		for _, total := range stage.Totals {
			width = max(width, len(total.String()), len(stage.Quota.String()))
		}
	}
	row := func(label string, value func(stage int) any) {
		fmt.Fprint(w, label)
		for stage := from; stage < to; stage++ {
			fmt.Fprintf(w, "\t%*v", width, value(stage))
		}
		fmt.Fprintln(w)
	}
	row("", func(stage int) any { return fmt.Sprint("Stage ", stage+1) })
	for option := range t.Candidates {
		row(t.names(option), func(stage int) any { return t.Stages[stage].Totals[option] })
	}
	row("(quota)", func(stage int) any { return t.Stages[stage].Quota })
}
