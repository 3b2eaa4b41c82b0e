package restage

import (
	"bytes"
	"cmp"
	"encoding/csv"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/quorumglass/quorumglass/internal/organiser/plan"
)

// A budget is a Pabulib file: sections of rows, each a map from the section's headings.
type budget struct {
	sections map[string][]map[string]string
	projects []string
	err      error // the first
}

func parseBudget(data []byte) (*Election, error) {
	reader := csv.NewReader(bytes.NewReader(data))
	reader.Comma, reader.FieldsPerRecord, reader.LazyQuotes = ';', -1, true
	rows, err := reader.ReadAll()
	b := budget{sections: map[string][]map[string]string{}, err: err}
	var section string
	var headings []string
	for _, row := range rows {
		switch {
		case len(row) == 1:
			section, headings = row[0], nil
		case headings == nil:
			headings = row
		default:
			fields := map[string]string{}
			for i := range min(len(row), len(headings)) {
				fields[headings[i]] = row[i]
			}
			b.sections[section] = append(b.sections[section], fields)
		}
	}
	q := b.question()
	e := &Election{Questions: []plan.Question{q}}
	for _, vote := range b.sections["VOTES"] {
		e.Voters = append(e.Voters, Voter{Weight: 1, Answers: []Answer{b.answer(q, vote)}})
	}
	return e, b.err
}

func (b *budget) number(text string) uint64 {
	n, err := strconv.ParseUint(cmp.Or(text, "0"), 10, 31)
	b.err = cmp.Or(b.err, err)
	return n
}

func (b *budget) question() plan.Question {
	meta := map[string]string{}
	for _, row := range b.sections["META"] {
		meta[row["key"]], _, _ = strings.Cut(row["value"], ".") // costs are whole, so a limit's fraction buys nothing
	}
	q := plan.Question{Text: "Which projects?", Funds: b.number(meta["budget"])}
	for _, project := range b.sections["PROJECTS"] {
		b.projects = append(b.projects, project["project_id"])
		q.Options = append(q.Options, plan.Option{Text: project["project_id"], Description: project["name"], Cost: new(b.number(project["cost"]))})
	}
	all := uint64(len(q.Options))
	least, most := uint32(b.number(meta["min_length"])), uint32(min(all, cmp.Or(b.number(meta["max_length"]), all)))
	switch meta["vote_type"] {
	case "approval", "choose-1":
		q.Kind, q.Min, q.Max, q.MaxCost = "pick", &least, &most, b.number(meta["max_sum_cost"])
	case "cumulative":
		q.Kind, q.Max = "budget", new(uint32(b.number(meta["max_sum_points"])))
	case "ordinal":
		for q.Kind, q.Min = "borda", &least; most > 0; most-- {
			q.Points = append(q.Points, most)
		}
	default:
		b.err = cmp.Or(b.err, fmt.Errorf("its vote_type is %q, not approval, cumulative or ordinal", meta["vote_type"]))
	}
	return q
}

func (b *budget) answer(q plan.Question, vote map[string]string) Answer {
	var options, points []int
	given := strings.Split(vote["points"], ",")
	for i, project := range strings.FieldsFunc(vote["vote"], func(r rune) bool { return r == ',' }) {
		option := slices.Index(b.projects, project)
		if option < 0 || (q.Kind == "budget" && i >= len(given)) {
			b.err = cmp.Or(b.err, fmt.Errorf("voter %s names the project %q, which is not listed, or gives it no points", vote["voter_id"], project))
			return Answer{}
		}
		options, points = append(options, option), append(points, 1)
		switch q.Kind {
		case "budget":
			points[i] = int(b.number(given[i]))
		case "borda":
			points[i] = len(q.Points) - i
		}
	}
	answer := listed(options, points...)
	if q.Kind == "budget" {
		answer.Text = valuesOf(answer.Adds, len(q.Options), "0")
	}
	return answer
}

// valuesOf writes a value for each of so many options.
func valuesOf(values map[int]int, options int, otherwise string) string {
	texts := slices.Repeat([]string{otherwise}, options)
	for option, value := range values {
		texts[option] = fmt.Sprint(value)
	}
	return strings.Join(texts, ",")
}
