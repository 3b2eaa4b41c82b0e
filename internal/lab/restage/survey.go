package restage

import (
	"bytes"
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strconv"

	"github.com/quorumglass/quorumglass/internal/organiser/plan"
)

// Columns with one prefix, such as Q2_1 to Q2_10, are one question.
var questionColumn = regexp.MustCompile(`^([qQ]\d+)(_\d+)?$`)

func isAnswer(cell string) bool {
	return !slices.Contains([]string{"", "NA", "-1", "Not selected"}, cell)
}

// A block is the columns of one question, and the answers that they hold.
type block struct {
	plan.Question
	columns []int
	answers []string
}

func parseSurvey(data []byte, breakdowns []string) (*Election, error) {
	rows, err := csv.NewReader(bytes.NewReader(data)).ReadAll()
	if err != nil || len(rows) < 2 {
		return nil, cmp.Or(err, errors.New("it has no respondents"))
	}
	headings, rows := rows[0], rows[1:]
	for _, name := range append([]string{"weight"}, breakdowns...) {
		if !slices.Contains(headings, name) {
			return nil, fmt.Errorf("it has no column %q", name)
		}
	}
	e, blocks := &Election{Breakdowns: breakdowns}, findBlocks(headings)
	for i := range blocks {
		blocks[i].chooseKind(rows)
		e.Questions = append(e.Questions, blocks[i].Question)
	}
	for _, row := range rows {
		var v Voter
		if v.Weight, err = strconv.ParseFloat(row[slices.Index(headings, "weight")], 64); err != nil {
			return nil, err
		}
		for _, name := range breakdowns {
			v.Groups = append(v.Groups, row[slices.Index(headings, name)])
		}
		for _, b := range blocks {
			v.Answers = append(v.Answers, b.answer(row))
		}
		e.Voters = append(e.Voters, v)
	}
	return e, nil
}

func findBlocks(headings []string) (blocks []block) {
	for column, heading := range headings {
		match := questionColumn.FindStringSubmatch(heading)
		if match == nil {
			continue
		}
		if len(blocks) == 0 || blocks[len(blocks)-1].Text != match[1] {
			blocks = append(blocks, block{Question: plan.Question{Text: match[1]}})
		}
		b := &blocks[len(blocks)-1]
		b.columns, b.Options = append(b.columns, column), append(b.Options, plan.Option{Text: heading})
	}
	return blocks
}

// chooseKind makes a pick of any number, if no column has two answers. Otherwise one column is a pick of one, and several are a scale.
func (b *block) chooseKind(rows [][]string) {
	all, areTicks := map[string]bool{}, true
	for _, column := range b.columns {
		own := map[string]bool{}
		for _, row := range rows {
			if isAnswer(row[column]) {
				own[row[column]], all[row[column]] = true, true
			}
		}
		areTicks = areTicks && len(own) < 2
	}
	if areTicks {
		b.Min, b.Max = new(uint32), new(uint32(len(b.columns)))
		return
	}
	if b.answers = slices.Sorted(maps.Keys(all)); len(b.columns) == 1 {
		b.Min, b.Options = new(uint32), plan.Options(b.answers...)
		return
	}
	b.Kind, b.Optional, b.Min, b.Max = "scale", true, new(uint32(1)), new(uint32(len(b.answers)))
}

func (b *block) answer(row []string) Answer {
	var options, steps []int
	for option, column := range b.columns {
		if isAnswer(row[column]) {
			options, steps = append(options, option), append(steps, 1+max(0, slices.Index(b.answers, row[column])))
		}
	}
	answer := listed(options, steps...)
	if b.Kind == "scale" {
		answer.Text = valuesOf(answer.Adds, len(b.columns), "none")
	} else if b.answers != nil && steps != nil {
		answer = listed([]int{steps[0] - 1}, 1)
	}
	return answer
}
