package votecmd

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"

	"github.com/quorumglass/quorumglass/internal/cli/command"
	"github.com/quorumglass/quorumglass/internal/count"
	"github.com/quorumglass/quorumglass/internal/crypto/question"
	"github.com/quorumglass/quorumglass/internal/display"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
	"github.com/quorumglass/quorumglass/internal/resultview"
)

// parseAnswers reads one argument for each question.
func parseAnswers(questions []resultview.Question, args []string) ([]voting.Answer, error) {
	if len(args) != len(questions) {
		return nil, command.Usagef("the poll has %s, and you gave %s", display.Count(len(questions), "question"), display.Count(len(args), "answer"))
	}
	answers := make([]voting.Answer, len(questions))
	for i, q := range questions {
		var err error
		if answers[i], err = parseAnswer(q, args[i]); err != nil {
			return nil, command.Usagef("question %d: %v", i+1, err)
		}
	}
	return answers, nil
}

func parseAnswer(q resultview.Question, text string) (voting.Answer, error) {
	mayBeBlank := (q.Shape.Kind == question.Pick && (q.Min == 0 || q.Optional)) || (q.MayLeaveOut() && q.Min == 0)
	switch named := indexOf(q.Options, text); {
	case mayBeBlank && named >= 0 && strings.EqualFold(text, resultview.BlankAnswer):
		return nil, fmt.Errorf("%q is the name of an option, and also means a blank answer: write %q or %q", text, spell(named+1, q.Options), spellBlank(q.Options))
	case q.Shape.Ranks():
		return parseRanking(q, text)
	case q.Shape.Kind != question.Pick && len(q.Options) == 1: // a label may hold a comma
		value, err := parseValue(q, text)
		return voting.Answer{value}, err
	case q.Shape.Kind != question.Pick:
		return parseList(text, ",", func(text string) (int, error) { return parseValue(q, text) })
	case isBlank(q, text):
		return voting.Answer{}, nil
	}
	return parseOptions(q, text, ",")
}

func isBlank(q resultview.Question, text string) bool {
	return strings.EqualFold(strings.TrimLeft(text, "#"), resultview.BlankAnswer) && indexOf(q.Options, text) < 0
}

func parseList(text, separator string, parse func(string) (int, error)) (values voting.Answer, err error) {
	for part := range strings.SplitSeq(text, separator) {
		value, err := parse(strings.TrimSpace(part))
		if err != nil {
			return nil, err
		}
		values = append(values, value)
	}
	return values, nil
}

// parseOptions reads a list of options, or the name of one that holds the separator.
func parseOptions(q resultview.Question, text, separator string) (voting.Answer, error) {
	if indexOf(q.Options, text) >= 0 {
		option, err := parseOption(q, text)
		return voting.Answer{option}, err
	}
	return parseList(text, separator, func(text string) (int, error) { return parseOption(q, text) })
}

// parseRanking reads options in order, the best first, with = between those that tie.
func parseRanking(q resultview.Question, text string) (voting.Answer, error) {
	places, next := slices.Repeat(voting.Answer{voting.NoAnswer}, len(q.Options)), 1
	tiers := strings.Split(text, ",")
	if q.MayLeaveOut() && isBlank(q, text) {
		tiers = nil
	} else if indexOf(q.Options, text) >= 0 { // a name such as "Smith, Ann"
		tiers = []string{text}
	}
	for _, tier := range tiers {
		options, err := parseOptions(q, strings.TrimSpace(tier), "=")
		if err != nil {
			return nil, err
		}
		if len(options) > 1 && !q.Ties {
			return nil, errors.New("it allows no ties")
		}
		for _, option := range options {
			if places[option] != voting.NoAnswer {
				return nil, fmt.Errorf("%q is listed twice", q.Options[option])
			}
			places[option] = next
		}
		next += len(options)
	}
	if most := q.Shape.Places(); most > 0 && (next-1 > most || next-1 < q.Min) {
		return nil, fmt.Errorf("list %s of the options, not %d", resultview.Between(q.Min, most), next-1)
	}
	if missing := slices.Index(places, voting.NoAnswer); missing >= 0 && !q.MayLeaveOut() {
		return nil, fmt.Errorf("every option must be listed, and %q is not", q.Options[missing])
	}
	return places, nil
}

// parseValue takes a number or a label. Like parseOption it refuses to guess.
func parseValue(q resultview.Question, text string) (int, error) {
	step := indexOf(q.Labels, text)
	labelled := text != "" && step >= 0
	value, err := strconv.Atoi(strings.TrimLeft(text, "#"))
	onScale := err == nil && value >= q.Min && value <= q.Max
	switch {
	case labelled && onScale && value != q.Min+step:
		return 0, fmt.Errorf("%q is the label of one step and the number of another: write %q or %q", text, spell(q.Min+step, q.Labels), spell(value, q.Labels))
	case labelled && isShared(q.Labels, text):
		return 0, fmt.Errorf("%q is the label of several steps: write the number, such as %q", text, spell(q.Min+step, q.Labels))
	case labelled && q.Optional && strings.EqualFold(text, resultview.BlankAnswer):
		return 0, fmt.Errorf("%q is the label of a step, and also means no answer: write %q or %q", text, spell(q.Min+step, q.Labels), spellBlank(q.Labels))
	case labelled:
		return q.Min + step, nil
	case q.Optional && strings.EqualFold(strings.TrimLeft(text, "#"), resultview.BlankAnswer):
		return voting.NoAnswer, nil
	case err != nil && q.Labels != nil:
		return 0, fmt.Errorf("%q is neither a number nor one of the scale's labels", text)
	case err != nil:
		return 0, fmt.Errorf("%q is not a whole number", text)
	case value < 0 && q.Shape.Kind != question.Quadratic: // or -1 would pass for no answer
		return 0, fmt.Errorf("%q is below zero", text)
	}
	return value, nil
}

// indexOf finds a name, in any case unless it is there exactly.
func indexOf(names []string, text string) int {
	if exact := slices.Index(names, text); exact >= 0 {
		return exact
	}
	return slices.IndexFunc(names, func(name string) bool { return strings.EqualFold(name, text) })
}

// isShared reports whether indexOf had several names to choose from.
func isShared(names []string, text string) bool {
	return indexOf(names, text) >= 0 && slices.ContainsFunc(names[indexOf(names, text)+1:], func(name string) bool {
		return name == text || (strings.EqualFold(name, text) && !slices.Contains(names, text))
	})
}

// spell writes a number with as many # before it as tell it from all the names.
func spell(number int, names []string) string {
	text := fmt.Sprint("#", number)
	for slices.Contains(names, text) {
		text = "#" + text
	}
	return text
}

// spellBlank is spell for no answer.
func spellBlank(labels []string) string {
	text := "#" + resultview.BlankAnswer
	for indexOf(labels, text) >= 0 {
		text = "#" + text
	}
	return text
}

// parseOption takes a name, or a place with any number of # before it. It refuses
// to guess between two options, since a vote cannot be taken back.
func parseOption(q resultview.Question, text string) (int, error) {
	named := indexOf(q.Options, text)
	place, err := strconv.Atoi(strings.TrimLeft(text, "#"))
	isPlace := err == nil && place >= 1 && place <= len(q.Options)
	switch {
	case isShared(q.Options, text):
		return 0, fmt.Errorf("%q is the name of several options: write the place, such as %q", text, spell(named+1, q.Options))
	case isPlace && (named < 0 || named == place-1):
		return place - 1, nil
	case isPlace:
		return 0, fmt.Errorf("%q is the name of option %d and the place of another: write %q or %q", text, named+1, spell(named+1, q.Options), spell(place, q.Options))
	case named >= 0:
		return named, nil
	case q.Kind == "motion" && indexOf(count.Sides[:], text) >= 0: // whatever its wording
		return indexOf(count.Sides[:], text), nil
	}
	return 0, fmt.Errorf("%q is neither an option's name nor a place from 1 to %d", text, len(q.Options))
}

// An answerView says in words what a ballot holds for one question.
type answerView struct {
	Question string   `json:"question"`
	Answer   []string `json:"answer"`
}

func newAnswerViews(questions []resultview.Question, answers []voting.Answer) []answerView {
	views := make([]answerView, len(questions))
	for i, q := range questions {
		views[i] = answerView{Question: q.Text, Answer: []string{}}
		for j, value := range answers[i] {
			views[i].Answer = append(views[i].Answer, describeEntry(q, j, value))
		}
	}
	return views
}

// describeEntry puts entry i of an answer in words.
func describeEntry(q resultview.Question, i, value int) string {
	said := q.NameOf(value)
	switch {
	case q.Shape.Kind == question.Pick:
		return q.Options[value]
	case q.MayLeaveOut() && value == voting.NoAnswer:
		said = "unranked"
	case q.Optional && value == voting.NoAnswer:
		said = "no answer"
	case q.Shape.Ranks():
		said = fmt.Sprint("place ", value)
	}
	if q.Options[i] == "" {
		return said
	}
	return q.Options[i] + ": " + said
}

func writeAnswers(w io.Writer, answers []answerView) {
	for _, a := range answers {
		fmt.Fprintf(w, "  %s\n", a.Question)
		if len(a.Answer) == 0 {
			fmt.Fprintln(w, "    (blank)")
		}
		for _, line := range a.Answer {
			fmt.Fprintf(w, "    %s\n", line)
		}
	}
}
