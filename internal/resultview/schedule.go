package resultview

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"
)

// A Schedule has every total of one contest. It goes behind the page of a certificate that is signed, which has room for few.
type Schedule struct {
	// Weight is that of all its ballots. It is empty if they weigh just their number.
	Weight json.Number     `json:"weight,omitempty"`
	Tables []ScheduleTable `json:"tables"`
}

// A ScheduleTable's rows each begin with a label, and so do its Columns.
type ScheduleTable struct {
	Caption string     `json:"caption"`
	Columns []string   `json:"columns"`
	Rows    [][]string `json:"rows"`
}

// Schedule gives the online, paper and combined figures side by side, if it has paper.
func (v Result) Schedule() *Schedule {
	return scheduleOf(&Part{Ballots: v.Ballots, Weight: v.Weight, Questions: v.Questions}, v.Online, v.Paper)
}

// ScheduleIn is [Result.Schedule] for a result that was saved as JSON, by this version or an earlier one.
func ScheduleIn(saved []byte) (*Schedule, error) {
	var v struct {
		Part
		Online, Paper *Part
	}
	if err := json.Unmarshal(saved, &v); err != nil {
		return nil, err
	}
	return scheduleOf(&v.Part, v.Online, v.Paper), nil
}

// scheduleOf reads only fields that JSON has.
func scheduleOf(whole, online, paper *Part) *Schedule {
	parts, names := []*Part{whole}, []string{"Total"}
	if paper != nil {
		parts, names = []*Part{online, paper, whole}, []string{"Online", "Paper", "Combined"}
	}
	across := func(label string, figure func(*Part) any) []string {
		row := []string{label}
		for _, part := range parts {
			row = append(row, fmt.Sprint(figure(part)))
		}
		return row
	}
	s := new(Schedule)
	turnout, unit := [][]string{across("Ballots", func(p *Part) any { return p.Ballots })}, ""
	if slices.ContainsFunc(parts, func(p *Part) bool { return weighing(p.Ballots, p.Weight) != "" }) {
		s.Weight, unit = whole.Weight, ", by weight"
		turnout = append(turnout, across("Their weight", func(p *Part) any { return p.Weight }))
	}
	s.Tables = []ScheduleTable{{"Turnout", slices.Concat([]string{""}, names), turnout}}
	for i, q := range whole.Questions {
		totals := ScheduleTable{Caption: cmp.Or(q.Text, "Question"), Columns: slices.Concat([]string{cmp.Or(totalsOfKinds[q.Kind], "Votes") + unit}, names)}
		if q.Asked != nil {
			totals.Caption += " · " + q.Asked.Sentence()
		}
		for o, option := range q.named() {
			totals.Rows = append(totals.Rows, across(cmp.Or(option.Option, "All answers"), func(p *Part) any { return p.Questions[i].Options[o].Total }))
		}
		if slices.ContainsFunc(parts, func(p *Part) bool { return p.Questions[i].Blank != "" }) {
			totals.Rows = append(totals.Rows, across("(blank)", func(p *Part) any { return cmp.Or(p.Questions[i].Blank, "–") }))
		}
		s.Tables = append(s.Tables, totals)
		for at, part := range parts {
			s.Tables = append(s.Tables, part.Questions[i].furtherTables(names[at]+unit)...)
		}
	}
	return s
}

// totalsOfKinds says what an option's total is, where it is not its votes.
var totalsOfKinds = map[string]string{
	"scale": "Sum of the ratings", "number": "Sum of the answers", "budget": "Sum of the shares", "quadratic": "Votes for, less those against",
	"ranking": "Borda score", "borda": "Borda score", "stv": "First preferences",
}

// furtherTables has a scale's steps, a ranking's pairs or a transferable vote's stages, a few columns to a table.
func (q QuestionResult) furtherTables(of string) (tables []ScheduleTable) {
	var caption string
	var columns []string
	var figure func(option, column int) any
	switch {
	case q.Stages != nil:
		caption, figure = "Votes after each stage", func(option, stage int) any { return q.Stages[stage][option] }
		for stage, move := range q.Moves {
			columns = append(columns, fmt.Sprintf("Stage %d: %s", stage+1, move))
		}
	case q.Steps != nil:
		caption, columns, figure = "Who gave each rating", q.Steps, func(option, step int) any { return q.Options[option].Counts[step] }
	case q.Options[0].Beats != nil:
		caption, figure = "Votes that placed the row above the column", func(option, other int) any { return q.Options[option].Beats[other] }
		for _, o := range q.Options {
			columns = append(columns, o.Option)
		}
	}
	const columnsAcross = 6
	for from := 0; from < len(columns); from += columnsAcross {
		to := min(from+columnsAcross, len(columns))
		table := ScheduleTable{Caption: caption, Columns: slices.Concat([]string{of}, columns[from:to])}
		for option, o := range q.Options {
			row := []string{cmp.Or(o.Option, "All answers")}
			for column := from; column < to; column++ {
				row = append(row, fmt.Sprint(figure(option, column)))
			}
			table.Rows = append(table.Rows, row)
		}
		tables = append(tables, table)
	}
	return tables
}
